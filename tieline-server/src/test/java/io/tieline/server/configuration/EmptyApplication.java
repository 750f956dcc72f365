package io.tieline.server.configuration;

import io.tieline.api.ActorType;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The only application on this module's test class path. */
public final class EmptyApplication implements Application {
  @Override
  public String getName() {
    return "empty";
  }

  @Override
  public List<ActorType> createTypes(Map<String, String> settings) {
    return List.of();
  }

  @Override
  public Graph readTopology(Path file, List<String> sites, Map<String, String> settings) {
    return new Graph(List.of());
  }
}
