package io.tieline.devtools.local;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The shape of a local cluster.
 *
 * @param emulatedInSite whether traffic inside a site also passes the emulator, which blocks
 *     between nodes need. It costs a proxy hop on each commit, so benchmarks turn it off
 * @param jvmOptions added to each node's defaults
 * @param tls whether nodes use TLS and require tokens
 */
public record LocalClusterOptions(
    String application,
    Map<String, String> applicationSettings,
    List<String> sites,
    int nodesPerSite,
    boolean emulatedInSite,
    List<String> jvmOptions,
    boolean tls) {
  public LocalClusterOptions {
    if (nodesPerSite < 1 || nodesPerSite > 250) {
      throw new IllegalArgumentException(
          "nodes per site must be from 1 to 250, got " + nodesPerSite);
    }
  }

  /** Returns the options of a cluster with three nodes per site. */
  public static LocalClusterOptions create(String application, List<String> sites) {
    return new LocalClusterOptions(application, Map.of(), sites, 3, true, List.of(), false);
  }

  /**
   * Returns the JVM options of each process. With more nodes than cores, the optimizing compilers
   * would take half of the machine for minutes. Clusters for high rates, which emulate nothing
   * inside a site, need the optimized code, and keep them up to two nodes per core.
   */
  List<String> listProcessOptions() {
    boolean oversubscribed =
        sites.size() * nodesPerSite
            > (emulatedInSite ? 1 : 2) * Runtime.getRuntime().availableProcessors();
    return Stream.concat(
            oversubscribed ? Stream.of("-XX:TieredStopAtLevel=1") : Stream.empty(),
            jvmOptions.stream())
        .toList();
  }

  public LocalClusterOptions withApplicationSettings(Map<String, String> settings) {
    return new LocalClusterOptions(
        application, settings, sites, nodesPerSite, emulatedInSite, jvmOptions, tls);
  }

  public LocalClusterOptions withNodesPerSite(int count) {
    return new LocalClusterOptions(
        application, applicationSettings, sites, count, emulatedInSite, jvmOptions, tls);
  }

  public LocalClusterOptions withEmulatedInSite(boolean emulated) {
    return new LocalClusterOptions(
        application, applicationSettings, sites, nodesPerSite, emulated, jvmOptions, tls);
  }

  public LocalClusterOptions withTls(boolean enabled) {
    return new LocalClusterOptions(
        application, applicationSettings, sites, nodesPerSite, emulatedInSite, jvmOptions, enabled);
  }

  public LocalClusterOptions withJvmOptions(List<String> options) {
    return new LocalClusterOptions(
        application, applicationSettings, sites, nodesPerSite, emulatedInSite, options, tls);
  }
}
