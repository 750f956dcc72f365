package io.tieline.devtools.local;

import io.tieline.devtools.emulator.EmulatorCounters;
import io.tieline.devtools.emulator.NetworkEmulator;
import io.tieline.devtools.emulator.NetworkState;
import io.tieline.devtools.emulator.NetworkState.Block;
import io.tieline.devtools.emulator.NetworkState.Conditions;
import io.tieline.devtools.emulator.NetworkState.SitePair;
import io.tieline.devtools.process.JavaProcess;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.devtools.process.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Controls a local cluster's network emulator. Each change is in force when its method returns. */
public final class LocalNetwork {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private final EmulatorCounters counters;

  LocalNetwork(Path directory) {
    this.directory = directory;
    counters = new EmulatorCounters(directory);
  }

  public NetworkState getState() throws IOException {
    return JsonFiles.read(directory.resolve(NetworkEmulator.STATE_FILE), NetworkState.class);
  }

  public long getCrossSiteBytes() {
    return counters.getCrossSiteBytes();
  }

  /** Returns the bytes between sites on the paths that a partition had blocked before. */
  public long getHealedPathBytes() {
    return counters.getHealedPathBytes();
  }

  /** Replaces the conditions of every pair of sites with the result of {@code change}. */
  public void changeConditions(UnaryOperator<Conditions> change)
      throws IOException, InterruptedException {
    NetworkState state = getState();
    apply(
        state.withSitePairs(
            state.sitePairs().stream()
                .map(pair ->
                    new SitePair(
                        pair.firstSite(), pair.secondSite(), change.apply(pair.conditions())))
                .toList()));
  }

  public void setConditions(String site, String otherSite, Conditions conditions)
      throws IOException, InterruptedException {
    NetworkState state = getState();
    if (state.sitePairs().stream().noneMatch(pair -> pair.connects(site, otherSite))) {
      throw new IllegalArgumentException(
          "expected two different sites of "
              + ClusterFile.read(directory).options().sites()
              + ", got '"
              + site
              + "' and '"
              + otherSite
              + "'");
    }
    apply(
        state.withSitePairs(
            state.sitePairs().stream()
                .map(pair ->
                    pair.connects(site, otherSite)
                        ? new SitePair(site, otherSite, conditions)
                        : pair)
                .toList()));
  }

  /** Replaces the conditions of what one node sends to other nodes. */
  public void setNodeConditions(NetworkState.NodeConditions conditions)
      throws IOException, InterruptedException {
    NetworkState state = getState();
    ClusterFile cluster = ClusterFile.read(directory);
    LocalNode node = cluster.getNode(conditions.node());
    if (!hasNodeRoutes(state, cluster)) {
      throw new IllegalArgumentException(
          "this cluster emulates only the traffic between sites, so it cannot set the conditions of node "
              + node.name());
    }
    apply(state.withNodeConditions(conditions));
  }

  private static boolean hasNodeRoutes(NetworkState state, ClusterFile cluster) {
    return state.routes().stream().anyMatch(route -> route.fromSite().equals(route.toSite()))
        || (cluster.options().nodesPerSite() == 1
            && state.routes().stream().noneMatch(route -> route.fromNode().isEmpty()));
  }

  /** Replaces the partition. */
  public void setBlocks(List<Block> blocks) throws IOException, InterruptedException {
    NetworkState state = getState();
    ClusterFile cluster = ClusterFile.read(directory);

    for (Block block : blocks) {
      for (String name : List.of(block.from(), block.to())) {
        boolean isSite = cluster.options().sites().contains(name);
        if (!isSite && cluster.nodes().stream().noneMatch(node -> node.name().equals(name))) {
          throw new IllegalArgumentException(
              "'" + name + "' is neither a node nor one of the sites " + cluster.options().sites());
        }
        if (!hasNodeRoutes(state, cluster) && (!isSite || block.from().equals(block.to()))) {
          throw new IllegalArgumentException(
              "this cluster emulates only the traffic between sites, so it cannot block "
                  + block.from()
                  + ":"
                  + block.to());
        }
      }
    }
    apply(state.withBlocks(blocks));
  }

  /**
   * Replaces the partition with one that blocks both directions between two sets of sites or nodes.
   */
  public void split(List<String> side, List<String> otherSide)
      throws IOException, InterruptedException {
    List<Block> blocks = new ArrayList<>();
    for (String name : side) {
      for (String otherName : otherSide) {
        blocks.add(new Block(name, otherName));
        blocks.add(new Block(otherName, name));
      }
    }
    setBlocks(blocks);
  }

  public void heal() throws IOException, InterruptedException {
    setBlocks(List.of());
  }

  JavaProcess getProcess() throws IOException {
    return new JavaProcess(ClusterFile.read(directory).emulatorPid(), getLogFile());
  }

  JavaProcess startProcess() throws IOException {
    return JavaProcess.start(
        getLogFile(),
        ClusterFile.read(directory).options().listProcessOptions(),
        NetworkEmulator.class.getName(),
        List.of(directory.toString()));
  }

  private Path getLogFile() {
    return directory.resolve("network.log");
  }

  private void apply(NetworkState state) throws IOException, InterruptedException {
    JavaProcess process = getProcess();
    JsonFiles.write(directory.resolve(NetworkEmulator.STATE_FILE), state);
    Polling.waitUntil(
        () -> counters.getRevision() >= state.revision() || !process.isRunning(), TIMEOUT);
    if (counters.getRevision() < state.revision()) {
      throw new IOException(
          "the network emulator is not running; start the cluster with 'tieline local start', and see "
              + getLogFile());
    }
  }
}
