package io.tieline.devtools.local;

import io.tieline.devtools.process.JavaProcess;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.runtime.Endpoint;
import java.nio.file.Path;
import java.util.Objects;

/** A node as listed in {@code cluster.json}. {@code address} is its binary endpoint. */
public record LocalNode(
    String name,
    String site,
    String httpUrl,
    long pid,
    String dataDirectory,
    String address,
    String logFile,
    String rack) {
  public LocalNode {
    // The files of release 0.1.0 lack this member.
    rack = Objects.requireNonNullElse(rack, "");
  }

  public NodeInfo toNodeInfo() {
    return new NodeInfo(name, site, Endpoint.parse(address), httpUrl, rack, name);
  }

  public JavaProcess toProcess() {
    return new JavaProcess(pid, Path.of(logFile));
  }

  LocalNode withPid(long newPid) {
    return new LocalNode(name, site, httpUrl, newPid, dataDirectory, address, logFile, rack);
  }

  Path resolveSyncDelayFile() {
    return Path.of(logFile).resolveSibling("sync-delay");
  }

  Path resolveConfigurationFile() {
    return Path.of(logFile).resolveSibling("node.yaml");
  }
}
