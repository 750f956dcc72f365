package io.tieline.testkit.rule;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** Faults at chosen steps of the protocols that spread rules and inhibits. */
final class RuleFaults {
  private static final long POLL_INTERVAL_NS = 20_000;

  private RuleFaults() {}

  /** Keeps partitions from spreading their policies by themselves. */
  static void dropOffers(SimulatedCluster cluster) {
    replaceInFrames(cluster, "rule.offer-policy", "rule.other-method");
  }

  /** Lets no policy be offered or read, as if the other partitions had no owners. */
  static void dropPolicyRequests(SimulatedCluster cluster) {
    replaceInFrames(cluster, "-policy", "-absent");
  }

  private static void replaceInFrames(SimulatedCluster cluster, String text, String replacement) {
    cluster
        .getWorld()
        .setFrameFilter((from, to, service, frame) ->
            new String(frame, StandardCharsets.ISO_8859_1)
                .replace(text, replacement)
                .getBytes(StandardCharsets.ISO_8859_1));
  }

  /** Isolates {@code site} when the first frame with {@code text} is sent. */
  static void isolateSiteAtFrame(SimulatedCluster cluster, String site, String text) {
    cluster
        .getWorld()
        .setFrameFilter((from, to, service, frame) -> {
          if (new String(frame, StandardCharsets.ISO_8859_1).contains(text)) {
            cluster.getWorld().setFrameFilter((_, _, _, later) -> later);
            cluster.getNetwork().isolate(site);
          }
          return frame;
        });
  }

  /**
   * Restarts and isolates {@code site} once it has accepted the next rule file, and before it gets
   * the commit.
   */
  static void isolateSiteAfterStaging(RuleFixture fixture, String site) {
    RuleBook book = findBook(fixture, "transformer/T0");
    pollRevision(fixture, site, book, book.policy.revision);
  }

  private static void pollRevision(
      RuleFixture fixture, String site, RuleBook book, long formerRevision) {
    if (book.policy.revision == formerRevision) {
      fixture
          .cluster
          .getWorld()
          .schedule(POLL_INTERVAL_NS, () -> pollRevision(fixture, site, book, formerRevision));
    } else {
      fixture.cluster.listNodes(site).forEach(SimulatedNode::kill);
      fixture.cluster.getNetwork().isolate(site);
      fixture.cluster.listNodes(site).forEach(SimulatedNode::start);
    }
  }

  private static RuleBook findBook(RuleFixture fixture, String view) {
    int partitionId = fixture.cluster.locatePartition(ActorAddress.parse(view));
    PartitionHost host = fixture.findOwner(view).getNode().getPartitionHost();
    return Objects.requireNonNull(host.findOwnedState(partitionId)).getRules();
  }
}
