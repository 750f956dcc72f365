package io.tieline.testkit.link;

import static io.tieline.testkit.link.LoadedGrid.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.Service;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The frames of sites that have dedicated relays, and the loss of one. */
final class LargeSiteTest {
  private static final int SITE_COUNT = 2;

  private final LoadedGrid grid = new LoadedGrid(SITE_COUNT, 20, 160);

  @Test
  void ownersForwardNothingAndViewsSurviveTheLossOfARelay() {
    grid.addSubscribers(20);
    grid.waitUntilFresh();
    Set<String> ownerNames =
        grid.cluster.getMergedMap().getSites().stream()
            .flatMap(site -> site.partitions().stream())
            .flatMap(partition -> partition.replicas().stream())
            .collect(Collectors.toSet());
    grid.world.runFor(500 * MS);

    grid.resetLags();
    checkFramesOfOwners(ownerNames);
    // Two rounds and their commits. A relay that held back partials or regions would add up to 60
    // ms.
    assertThat(grid.getMeanWaitNs(LoadedGrid.Step.SUBSCRIBER)).isLessThan(32 * MS);

    List<SimulatedNode> relays =
        grid.cluster.listNodes().stream()
            .filter(node -> !ownerNames.contains(node.getName()))
            .toList();
    relays.getFirst().losePower();
    for (int step = 0; step < 50; step++) {
      grid.world.runFor(25 * MS);
      assertThat(grid.readLinks()).allMatch(read -> read.reason() == null, "is fresh");
    }
  }

  private void checkFramesOfOwners(Set<String> ownerNames) {
    Map<Service, Integer> frameCounts = new HashMap<>();
    Set<String> linkPeerNames = new HashSet<>();
    grid.world.setFrameFilter((from, to, service, frame) -> {
      if (ownerNames.contains(from.getHost())) {
        frameCounts.merge(service, 1, Integer::sum);
        // Within its site, an owner also serves the partition's other replicas.
        if (service == Service.LINK
            && (to.getPeer().name().isEmpty()
                || !to.getPeer().site().equals(from.getPeer().site()))) {
          linkPeerNames.add(to.getHost());
        }
      }
      return frame;
    });
    grid.world.runFor(1_000 * MS);
    grid.world.setFrameFilter((from, to, service, frame) -> frame);

    assertThat(linkPeerNames)
        .doesNotContainAnyElementsOf(ownerNames)
        .noneMatch(name -> name.startsWith("client"));
    // 50 rounds to two followers, 25 heartbeats to the other two, and as many replies.
    // Catalogs and requests for proofs add some. With rounds of 10 ms the total is about 500.
    assertThat(frameCounts.get(Service.REPLICATION)).isLessThan(360 * ownerNames.size());
    // A frame per round to each site and to about two replicas, and credit for inputs.
    assertThat(frameCounts.get(Service.LINK)).isLessThan(250 * ownerNames.size());
  }
}
