package io.tieline.testkit.partition;

import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.grid.GridApplication;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries of disk format 4 keep the values and ages that release 0.3.0 computed for them. */
class CarriedFieldReplayTest {
  private final ScriptedCluster cluster = new ScriptedCluster(new GridApplication(), 1);
  private final long startMs = cluster.loop.getWallClockMs();

  private void definePartition(boolean format4) {
    cluster.getPartition(0).logsFormat4Ticks = format4;
    cluster.define(List.of(List.of(ScriptedCluster.createTransformer("T1", 1_000, "M1"))));
    cluster.runForMs(1_500);
  }

  private void saveReading(long sequence, long offsetMs, long energyWh) {
    cluster.save(
        new Reading("M1", 0, sequence, startMs + offsetMs, List.of(100L, 230_000L, energyWh)));
  }

  private long readField(String field) {
    return cluster.read("meter/M1").value().getOrDefault(field, NULL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatedTimestampEndsTheAgeOnlyInFormat4(boolean format4) {
    definePartition(format4);
    saveReading(1, 0, 1_000);
    saveReading(2, 500, NULL);
    saveReading(3, 500, NULL);
    saveReading(5, 1_000, NULL);
    assertThat(readField("energy_age_ms")).isEqualTo(format4 ? NULL : -1_000);
    saveReading(4, 800, 1_010);
    assertThat(readField("energy_wh")).isEqualTo(format4 ? 1_000 : 1_010);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateValueWithTheNewestTimestampIsIgnoredOnlyInFormat4(boolean format4) {
    definePartition(format4);
    saveReading(1, 0, 1_000);
    saveReading(3, 500, NULL);
    saveReading(2, 500, 1_010);
    assertThat(readField("energy_wh")).isEqualTo(format4 ? 1_000 : 1_010);
  }
}
