package io.tieline.testkit.upgrade;

import static io.tieline.api.ActorSchema.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

final class Format3DataTest extends FormatDataChecks {
  Format3DataTest() throws IOException {
    super("format-3");
  }

  /** The backup lacks the last 20 rounds of readings. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsEachReadingOfIrregularMetersOnce(boolean usesBackup) throws IOException {
    ReleaseArchive archive = selectSingleSite("irregular-");
    if (usesBackup) {
      restoreBackup(archive, "a");
    } else {
      archive.startNodes(cluster, "a");
      checkHealthy();
      checkRows("rows");
    }
    long maxRound = usesBackup ? 39 : 60;

    checkResults("readings", maxRound, EventResult.DUPLICATE);
    checkResults("unsent_readings", maxRound, EventResult.SAVED);
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);
    cluster.getWorld().runFor(15_000_000_000L);
    checkResults("readings", maxRound, EventResult.DUPLICATE);
    checkResults("unsent_readings", maxRound, EventResult.DUPLICATE);
  }

  /** Format 3 kept no values, so such a reading may be taken for a copy with another timestamp. */
  private boolean reusesSavedKey(JsonNode reading) {
    return reading.has("sequence")
        && answers
            .get("readings")
            .valueStream()
            .anyMatch(saved ->
                !saved.equals(reading)
                    && Stream.of("meter_id", "generation", "sequence")
                        .allMatch(key -> saved.path(key).equals(reading.path(key))));
  }

  /** A reading's power is the number of its round. */
  private void checkResults(String member, long maxRound, EventResult expected) {
    BlockingClient client = new BlockingClient(cluster, "a");
    for (JsonNode reading : answers.get(member)) {
      long powerW = reading.get("power_w").asLong();
      if (powerW <= maxRound) {
        EventResult result =
            client.writeEvent(
                reading.get("meter_id").asString(),
                reading.get("generation").asLong(),
                reading.has("sequence") ? reading.get("sequence").asLong() : NULL,
                reading.get("timestamp_ms").asLong(),
                powerW,
                NULL,
                NULL);
        boolean mayConflict = member.equals("unsent_readings") && reusesSavedKey(reading);
        assertThat(result)
            .as("%s", reading)
            .isIn(expected, mayConflict ? EventResult.SEQUENCE_CONFLICT : expected);
      }
    }
  }
}
