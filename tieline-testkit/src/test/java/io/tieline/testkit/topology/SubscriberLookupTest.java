package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A topology change makes no subscriber search for its actors. */
final class SubscriberLookupTest {
  private final GridDraft draft = new GridDraft();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, draft.buildGraph(Map.of()));
  private int lookupCount;

  @Test
  void aSubscriberFollowsAMovedActorWithoutASearch() {
    SimulatedClient client = cluster.addClient("a");
    List<ViewSubscription> subscriptions =
        Stream.of("transformer/T4", "meter/M12")
            .map(name -> client.getLinkClient().subscribe(ActorAddress.parse(name), _ -> {}))
            .toList();
    cluster.getWorld().runFor(2_000 * MS);
    countLookups(client);

    draft.sites[4] = "c";
    applyDraft();

    assertThat(lookupCount).isZero();
    assertThat(subscriptions)
        .allMatch(view ->
            Objects.requireNonNull(view.getSnapshot())
                    .getFreshness(client.getLoop().getNowNs(), client.getLoop().getWallClockMs())
                    .reason()
                == null);
  }

  @Test
  void aSubscriberWhoseProofsAreLateLocatesNothing() {
    cluster
        .getNetwork()
        .addRule(
            SimulatedNetwork.selectPaths(List.of("b", "c"), List.of("a")),
            _ -> PathConditions.withDelay(650 * MS));
    SimulatedClient client = cluster.addClient("a");
    List<ViewSubscription> subscriptions =
        Stream.of("region/R0", "substation/S4", "transformer/T7", "meter/M12")
            .map(name -> client.getLinkClient().subscribe(ActorAddress.parse(name), _ -> {}))
            .toList();
    cluster.getWorld().runFor(6_000 * MS);
    assertThat(subscriptions).allMatch(view -> view.getState() == ViewSubscription.State.PRESENT);
    countLookups(client);

    draft.transformers[0] = 1;
    applyDraft();

    assertThat(lookupCount).isZero();
  }

  private void countLookups(SimulatedClient client) {
    cluster
        .getWorld()
        .setFrameFilter((from, to, service, frame) -> {
          if (from.equals(client.getLoop()) && new String(frame, ISO_8859_1).contains(".locate")) {
            lookupCount++;
          }
          return frame;
        });
  }

  private void applyDraft() {
    TopologyEditor editor =
        new TopologyEditor(cluster.createAdminClient("a"), cluster.getMergedMap());
    cluster.waitForResult(
        editor.applyPlan(
            TopologyPlanner.planChange(
                cluster.waitForResult(editor.readTopology()), draft.buildGraph(Map.of()))));
    cluster.getWorld().runFor(3_000 * MS);
  }
}
