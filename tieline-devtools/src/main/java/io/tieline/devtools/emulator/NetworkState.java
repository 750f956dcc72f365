package io.tieline.devtools.emulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * What the emulator does, as stored in {@code network.json}.
 *
 * @param revision increases with each change
 */
public record NetworkState(
    long revision,
    List<Route> routes,
    List<SitePair> sitePairs,
    List<Block> blocks,
    List<NodeConditions> nodeConditions) {
  public NetworkState {
    // The files of release 0.1.0 lack this member.
    nodeConditions = Objects.requireNonNullElse(nodeConditions, List.of());
  }

  /**
   * A proxy port for one ordered pair of nodes. {@code fromNode} is empty if all nodes of {@code
   * fromSite} share the port.
   */
  public record Route(
      String fromNode,
      String fromSite,
      String toNode,
      String toSite,
      int proxyPort,
      int targetPort) {}

  /** The conditions of each direction between two sites; 0 means none. */
  public record Conditions(double roundTripMs, double lossPercent, double mbitS) {
    public static final Conditions NONE = new Conditions(0, 0, 0);

    public Conditions {
      checkRanges("round trip", roundTripMs, lossPercent, mbitS);
    }
  }

  /** The conditions of what one node sends, on top of those between sites; 0 means none. */
  public record NodeConditions(String node, double delayMs, double lossPercent, double mbitS) {
    public NodeConditions {
      checkRanges("delay", delayMs, lossPercent, mbitS);
    }

    public static NodeConditions createEmpty(String node) {
      return new NodeConditions(node, 0, 0, 0);
    }
  }

  public record SitePair(String firstSite, String secondSite, Conditions conditions) {
    public boolean connects(String site, String otherSite) {
      return (firstSite.equals(site) && secondSite.equals(otherSite))
          || (firstSite.equals(otherSite) && secondSite.equals(site));
    }
  }

  /** One direction that is dropped. Each end is a site or a node. */
  public record Block(String from, String to) {}

  /** Returns every pair of sites, with round trips spread evenly from 30 to 80 ms. */
  public static List<SitePair> createDefaultPairs(List<String> sites) {
    int pairCount = sites.size() * (sites.size() - 1) / 2;
    List<SitePair> pairs = new ArrayList<>();
    for (int distance = 1; distance < sites.size(); distance++) {
      for (int index = 0; index + distance < sites.size(); index++) {
        double roundTripMs = 30 + 50.0 * pairs.size() / Math.max(1, pairCount - 1);
        pairs.add(
            new SitePair(
                sites.get(index), sites.get(index + distance), new Conditions(roundTripMs, 0, 0)));
      }
    }
    return pairs;
  }

  public NetworkState withSitePairs(List<SitePair> newSitePairs) {
    return new NetworkState(revision + 1, routes, newSitePairs, blocks, nodeConditions);
  }

  public NetworkState withBlocks(List<Block> newBlocks) {
    return new NetworkState(revision + 1, routes, sitePairs, newBlocks, nodeConditions);
  }

  /** Returns a copy in which {@code conditions} replace those of their node. */
  public NetworkState withNodeConditions(NodeConditions conditions) {
    List<NodeConditions> updated = new ArrayList<>(nodeConditions);
    updated.removeIf(other -> other.node().equals(conditions.node()));
    if (!conditions.equals(NodeConditions.createEmpty(conditions.node()))) {
      updated.add(conditions);
    }
    return new NetworkState(revision + 1, routes, sitePairs, blocks, updated);
  }

  NodeConditions findNodeConditions(String node) {
    return nodeConditions.stream()
        .filter(conditions -> conditions.node().equals(node))
        .findFirst()
        .orElse(NodeConditions.createEmpty(node));
  }

  private static void checkRanges(
      String timeName, double timeMs, double lossPercent, double mbitS) {
    if (!(timeMs >= 0
        && timeMs <= 10_000
        && lossPercent >= 0
        && lossPercent <= 100
        && (mbitS == 0 || mbitS >= 0.01))) {
      throw new IllegalArgumentException(
          timeName
              + " must be 0 to 10000 ms, loss 0 to 100 percent and bandwidth at least 0.01 Mbit/s; got "
              + timeMs
              + " ms, "
              + lossPercent
              + " percent and "
              + mbitS
              + " Mbit/s");
    }
  }

  Conditions findConditions(String site, String otherSite) {
    return sitePairs.stream()
        .filter(pair -> pair.connects(site, otherSite))
        .map(SitePair::conditions)
        .findFirst()
        .orElse(Conditions.NONE);
  }

  boolean isBlocked(String fromNode, String fromSite, String toNode, String toSite) {
    return blocks.stream()
        .anyMatch(block ->
            (block.from().equals(fromNode) || block.from().equals(fromSite))
                && (block.to().equals(toNode) || block.to().equals(toSite)));
  }
}
