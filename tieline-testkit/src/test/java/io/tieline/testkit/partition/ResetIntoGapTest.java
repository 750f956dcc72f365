package io.tieline.testkit.partition;

import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.protocol.ingest.EventResult.SEQUENCE_CONFLICT;
import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A counter restarts at a sequence whose first reading never arrived. */
class ResetIntoGapTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(List.of(List.of(createTransformer("T", 10_000, "M1"))));

  @Test
  void rejectsAResetThatFollowsALateReading() {
    assertThat(saveReadings(measureReading(0))).containsExactly(SAVED);
    measureReading(1);
    Reading late = measureReading(2);
    assertThat(saveReadings(measureReading(3))).containsExactly(SAVED);
    assertThat(saveReadings(measureReading(4))).containsExactly(SAVED);

    List<EventResult> results = saveReadings(late, measureReading(1));
    assertThat(results).startsWith(SAVED);
    KnownIssue.expectFailure(
        "SEQUENCE_CONFLICT", () -> assertThat(results).endsWith(SEQUENCE_CONFLICT));
  }

  private Reading measureReading(long sequence) {
    cluster.runForMs(2_000);
    return new Reading("M1", 0, sequence, cluster.loop.getWallClockMs(), List.of(1L, NULL, NULL));
  }

  private List<EventResult> saveReadings(Reading... readings) {
    List<EventResult> results = cluster.submit(0, "", false, List.of(readings));
    cluster.getPartition(0).commitProposals();
    return results;
  }
}
