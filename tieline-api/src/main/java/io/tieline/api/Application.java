package io.tieline.api;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;

/**
 * A set of actor types and a reader for their topology. Found through {@link
 * java.util.ServiceLoader}.
 */
public interface Application {
  /** Returns the application on the class path that has this name. */
  static Application find(String name) {
    List<Application> applications =
        ServiceLoader.load(Application.class).stream().map(ServiceLoader.Provider::get).toList();
    return applications.stream()
        .filter(application -> application.getName().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "unknown application '"
                    + name
                    + "'; the class path has "
                    + applications.stream().map(Application::getName).toList()));
  }

  /** Returns the name that a node's configuration file uses to select this application. */
  String getName();

  /**
   * Returns the version of this application's code. Each partition logs the version that computes
   * its rows, and only nodes with that version own it. The default is a hash of the class files in
   * the jar or directory that holds this class; override it if code elsewhere can change a row.
   */
  default String getVersion() {
    return ClassFileHashes.INSTANCE.get(getClass());
  }

  /**
   * Returns whether this version gives every event the effect that {@code formerVersion} gave it.
   * Otherwise a partition whose nodes lack the former code waits for an operator, instead of
   * applying its recent events again with this code.
   */
  default boolean appliesEventsLike(String formerVersion) {
    return false;
  }

  /**
   * Returns the actor types, each after the types that it links. A type's position is its type
   * index, which is stored on disk: later versions may only append types, fields and optional event
   * fields.
   *
   * @param settings the application settings of {@code cluster init} and {@code cluster set}
   * @throws IllegalArgumentException if a setting is unknown or invalid
   */
  List<ActorType> createTypes(Map<String, String> settings);

  /**
   * Reads a topology file.
   *
   * @param sites the cluster's sites; if empty, the file may name any site
   * @throws IllegalArgumentException if the file is invalid, with a message that names the line
   */
  Graph readTopology(Path file, List<String> sites, Map<String, String> settings)
      throws IOException;

  /**
   * Reads the file of {@code topology apply --changes}, with the parameters of {@link
   * #readTopology}.
   */
  default TopologyChanges readTopologyChanges(
      Path file, List<String> sites, Map<String, String> settings) throws IOException {
    throw new IllegalArgumentException(
        "the application " + getName() + " has no format for topology changes");
  }

  /**
   * Returns {@code graph} as {@link #readTopology} would build it, with the same sources in the
   * same views. The cluster calls it after it has merged conflicting topology changes. Override it
   * if some links are derived from other links or from sites. It must not block.
   */
  default Graph rebuildGraph(Graph graph, List<String> sites, Map<String, String> settings) {
    return graph;
  }

  /** Writes a file from which {@link #readTopology} builds the views of {@code graph}. */
  default void writeTopology(Graph graph, Writer output) throws IOException {
    throw new IllegalArgumentException(
        "the application " + getName() + " cannot export its topology");
  }
}
