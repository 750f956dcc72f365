package io.tieline.examples.parking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.client.ClientOptions;
import io.tieline.client.Event;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.View;
import io.tieline.client.WriterOptions;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.ViewStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParkingClusterTest {
  @TempDir Path directory;

  @Test
  void countsFreeSpacesAcrossSites() throws Exception {
    Graph graph =
        new ParkingApplication().readTopology(Path.of("garages.csv"), List.of(), Map.of());
    try (LocalCluster cluster =
            LocalCluster.start(
                directory, LocalClusterOptions.create("parking", graph.listSites()), graph);
        TielineClient client =
            TielineClient.connect(
                ClientOptions.forUrls(List.of(cluster.getNode("south-1").httpUrl())));
        EventWriter writer = client.openWriter(WriterOptions.forType("gate"))) {
      // Both gates are silent, which is not out of date for a gate.
      await()
          .atMost(Duration.ofSeconds(30))
          .ignoreException(IOException.class)
          .untilAsserted(() -> {
            long[] garage = client.get(ActorAddress.parse("garage/station")).snapshot().copyRow();
            assertThat(garage[RowLayout.SOURCE_COUNT]).isEqualTo(2);
            assertThat(garage[RowLayout.HELD_COUNT]).isZero();
          });
      assertThat(sendPassage(writer, "station-in", 2, 30)).isEqualTo(EventResult.SAVED);
      assertThat(sendPassage(writer, "station-in", 2, 30)).isEqualTo(EventResult.DUPLICATE);
      assertThat(sendPassage(writer, "station-in", 1, 12)).isEqualTo(EventResult.SAVED);
      assertThat(sendPassage(writer, "station-out", 1, -2)).isEqualTo(EventResult.SAVED);
      assertThat(sendPassage(writer, "harbour-main", 1, 4)).isEqualTo(EventResult.SAVED);
      assertThat(sendPassage(writer, "harbour-main", 2, 5_000))
          .isEqualTo(EventResult.INVALID_FIELD);

      await()
          .atMost(Duration.ofSeconds(30))
          .ignoreException(IOException.class)
          .untilAsserted(() -> {
            View city = client.get(ActorAddress.parse("city/springfield"));
            assertThat(city.getField("free_space_count")).isEqualTo(200 - 30 - 12 + 2);
            assertThat(city.getField("full_garage_count")).isEqualTo(1);
            assertThat(city.getStatus()).isEqualTo(ViewStatus.FRESH);
          });
      assertThat(sendPassage(writer, "harbour-main", 3, -2)).isEqualTo(EventResult.SAVED);
      EventQuery query =
          EventQuery.ALL.withView("city/springfield").withTypes(List.of("full_start", "full_end"));
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() ->
              assertThat(client.readEvents(query).get().events())
                  .map(RecordedEvent::type, RecordedEvent::view)
                  .containsExactly(
                      tuple("full_start", "garage/harbour"), tuple("full_end", "garage/harbour")));
    }
  }

  private static EventResult sendPassage(
      EventWriter writer, String gateId, long sequence, long carChange) throws Exception {
    return writer
        .send(
            Event.of(gateId, 1_000 * sequence)
                .withSequence(sequence)
                .withField("car_change", carChange))
        .get(30, TimeUnit.SECONDS);
  }
}
