package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.formats.EventFormat;
import io.tieline.protocol.cluster.ActorRemoval;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RemovalQueryTest extends ClusterTestBase {
  @Override
  List<String> listSites() {
    return List.of("a", "b");
  }

  private static List<String> listRemovedIds(MessageSink sink, List<Long> firstVersions)
      throws Exception {
    return sink.listRemovals(firstVersions, List.of()).get().stream()
        .map(removal -> removal.address().id())
        .toList();
  }

  /** No node has both of the versions in the client's map. */
  @Test
  void listsTheRemovalsOfBothSidesOfANetworkPartition() throws Exception {
    applyMeters("a", List.of("M1", "M2"), List.of("B1", "B2"));
    try (MessageSink sink = createSink(EventFormat.JSON, "broker")) {
      waitForTopologyVersions(sink);
      List<Long> firstVersions = ActorRemoval.includeEarlierChanges(sink.listTopologyVersions());
      splitSites();
      applyMeters("a", List.of("M1"), List.of("B1", "B2"));
      applyMeters("b", List.of("M1"), List.of("B1"));
      waitForTopologyVersions(sink);
      waitUntil(() -> assertThat(listRemovedIds(sink, firstVersions)).containsExactly("M2", "B2"));

      signalNode("a-1", "STOP");
      try {
        waitUntil(() -> assertThat(listRemovedIds(sink, firstVersions)).containsExactly("B2"));
      } finally {
        signalNode("a-1", "CONT");
      }
    }
  }

  private static void waitForTopologyVersions(MessageSink sink) {
    waitUntil(() ->
        assertThat(sink.listTopologyVersions())
            .containsExactly(readTopologyVersion(sink, 0), readTopologyVersion(sink, 1)));
  }
}
