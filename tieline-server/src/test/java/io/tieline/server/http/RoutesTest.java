package io.tieline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.node.Node;
import io.tieline.server.configuration.ServerConfiguration;
import io.tieline.server.disk.FileDisk;
import io.tieline.server.metrics.ServerMetrics;
import io.tieline.transport.ClientAdmission;
import io.tieline.transport.NettyLoop;
import io.tieline.transport.TransportOptions;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

class RoutesTest {
  @Test
  void theOpenApiFileHasExactlyTheRoutesAndTheirRoles(@TempDir Path directory) throws Exception {
    JsonNode document;
    try (InputStream input = Routes.class.getResourceAsStream("/io/tieline/server/openapi.yaml")) {
      document = new YAMLMapper().readTree(input);
    }
    List<String> documented = new ArrayList<>();
    document
        .get("paths")
        .forEachEntry((path, methods) ->
            methods.forEachEntry((method, operation) -> {
              String summary = operation.get("summary").asString();
              String access =
                  operation.has("security")
                      ? "public"
                      : summary.contains("Needs the role")
                          ? summary.replaceFirst(".*Needs the role (\\w+).*", "$1")
                          : "any_token";
              documented.add((method + " " + access).toUpperCase(Locale.ROOT) + " " + path);
            }));
    assertThat(createRoutes(directory))
        .map(route -> route.method() + " " + route.access() + " " + route.path())
        .containsExactlyInAnyOrderElementsOf(documented);
    assertThat(document.findValuesAsString("$ref"))
        .isNotEmpty()
        .noneMatch(reference -> document.at(reference.substring(1)).isMissingNode());
  }

  private static List<Route> createRoutes(Path directory) throws Exception {
    ServerConfiguration configuration =
        ServerConfiguration.read(
            Files.writeString(
                directory.resolve("node.yaml"), "{name: a, site: a, data_directory: data}"),
            false);
    try (NettyLoop loop =
            new NettyLoop(TransportOptions.forClient("a", Throwable::printStackTrace));
        FileDisk disk = new FileDisk(configuration.dataDirectory(), loop)) {
      return loop.submit(
              () -> {
                Node node = new Node(loop, disk, configuration.self(), configuration.application());
                return new Routes(
                        configuration.self(),
                        node,
                        new NodeBridge(loop, node.getDirectory()),
                        new ServerMetrics(configuration, loop, node))
                    .createRoutes(
                        new RequestGuard(ClientAdmission.OPEN.authenticator(), Set.of(), Set.of()),
                        new ArrivalEstimator(() -> 0));
              })
          .get();
    }
  }
}
