package io.tieline.devtools.local;

import io.tieline.devtools.process.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The content of {@code cluster.json}. */
record ClusterFile(
    int formatVersion,
    List<LocalNode> nodes,
    long emulatorPid,
    boolean initialized,
    LocalClusterOptions options) {
  static final String NAME = "cluster.json";
  static final int FORMAT_VERSION = 1;

  static ClusterFile read(Path directory) throws IOException {
    Path file = directory.resolve(NAME);
    if (!Files.exists(file)) {
      throw new IOException(
          "no local cluster in " + directory + "; create one with 'tieline local start'");
    }
    ClusterFile content = JsonFiles.read(file, ClusterFile.class);
    if (content.formatVersion() != FORMAT_VERSION) {
      throw new IOException(
          file
              + " has format version "
              + content.formatVersion()
              + "; this release supports "
              + FORMAT_VERSION);
    }
    return content;
  }

  LocalNode getNode(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "unknown node '"
                    + name
                    + "'; the nodes are "
                    + nodes.stream().map(LocalNode::name).toList()));
  }

  ClusterFile withNodes(List<LocalNode> newNodes) {
    return new ClusterFile(formatVersion, newNodes, emulatorPid, initialized, options);
  }

  ClusterFile withEmulatorPid(long pid) {
    return new ClusterFile(formatVersion, nodes, pid, initialized, options);
  }

  ClusterFile withInitialized() {
    return new ClusterFile(formatVersion, nodes, emulatorPid, true, options);
  }
}
