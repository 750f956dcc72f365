package io.tieline.testkit.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.link.LinkClient;
import io.tieline.protocol.link.ViewSubscription;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Binary links at the limit of a node's heap. */
class LinkMemoryTest {
  private final LinkTestCluster cluster = new LinkTestCluster(1, 1, 3);

  private List<ViewSubscription> subscribeAll(List<ModelActor> actors) {
    LinkClient links = cluster.startClient("a", true).links();
    return actors.stream().map(actor -> links.subscribe(actor.address, updated -> {})).toList();
  }

  private static boolean isServed(ViewSubscription subscription) {
    return subscription.getSnapshot() != null && subscription.getError() == null;
  }

  @Test
  void excessLinksGetAnErrorAndAreServedOnceOthersClose() {
    cluster.connectClientsToFirstNode();
    cluster.world.setMaxHeapBytes(8 << 20);
    cluster.getNode("a0").loop.crash(true);
    cluster.startNode("a0");
    cluster.moveOwnership(LinkTestCluster.getPartitionId("a0"), "a0", false);
    List<ModelActor> actors = cluster.addActors("meter", "a0", 3_000);
    List<ViewSubscription> subscriptions = subscribeAll(actors);
    cluster.runFor(3 * LinkTestCluster.SECOND);

    List<ViewSubscription> served =
        subscriptions.stream().filter(LinkMemoryTest::isServed).toList();
    List<ViewSubscription> refused =
        subscriptions.stream().filter(subscription -> subscription.getError() != null).toList();
    assertThat(served).hasSizeBetween(1_500, 2_500);
    assertThat(refused).hasSize(actors.size() - served.size());

    List<ViewSubscription> smallClient = subscribeAll(List.of(cluster.getRegion("a0")));
    cluster.runFor(LinkTestCluster.SECOND);
    assertThat(smallClient).allMatch(LinkMemoryTest::isServed);

    served.forEach(ViewSubscription::close);
    // A closed subscription keeps its link for 3 s.
    cluster.runFor(6 * LinkTestCluster.SECOND);
    assertThat(refused).allMatch(LinkMemoryTest::isServed);
  }

  @Test
  @Tag("slow")
  void oneConnectionCarriesAsManyLinksAsTheHeapAllows() {
    List<ViewSubscription> subscriptions = subscribeAll(cluster.addActors("meter", "a0", 280_000));
    cluster.waitUntil(
        () ->
            isServed(subscriptions.getLast())
                && subscriptions.stream().allMatch(LinkMemoryTest::isServed),
        20 * LinkTestCluster.SECOND);
  }
}
