package io.tieline.connectors.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.event.EventQuery;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class IsolatedNodeTest extends SinkTestBase {
  @Override
  int getNodesPerSite() {
    return 3;
  }

  @Test
  void eventsComeFromAnotherNodeWhileThePolledOneIsCutOff() throws Exception {
    cluster.getNetwork().split(List.of("a-1"), List.of("a-2", "a-3", "b"));
    powersW.put("a1", 1_000_000L);
    EventQuery query = EventQuery.ALL.withTypes(List.of("overload_start")).withWaitMs(500);
    waitUntil(() -> assertThat(client.readEvents(query).get().events()).isNotEmpty());
  }
}
