package io.tieline.testkit.history;

import static io.tieline.testkit.history.HistoryFixture.SECOND;
import static io.tieline.testkit.history.HistoryFixture.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.salvage.SalvageOptions;
import io.tieline.engine.salvage.SalvageReport;
import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.cluster.SimulatedSalvage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The salvage of a directory whose copy was interrupted is never reported as complete. */
final class DamagedLogSalvageTest {
  private static final int SEQUENCE_OFFSET = 16;

  enum Damage {
    TRUNCATED,
    EMPTIED,
    MISSING,
    MISSING_WITH_SPARE
  }

  private final HistoryFixture site = new HistoryFixture(1, 1, 0);
  private final SimulatedNode node = site.waitForOwner();

  @ParameterizedTest
  @EnumSource
  void aLogWithoutItsEndIsReported(Damage damage) {
    site.startTraffic();
    site.world.runFor(7 * SECOND);
    site.stopTraffic();
    NavigableMap<String, byte[]> files = new TreeMap<>(node.getDisk().captureImage());
    assertThat(salvageFiles(files).problems()).isEmpty();
    String name = findNewestLog(files);
    switch (damage) {
      case TRUNCATED -> files.put(name, Arrays.copyOf(files.get(name), 100));
      case EMPTIED -> files.put(name, new byte[0]);
      case MISSING -> files.remove(name);
      case MISSING_WITH_SPARE -> files.subMap(name, "log.").clear();
    }

    assertThat(salvageFiles(files).problems())
        .anyMatch(problem -> problem.contains(name + " is truncated or missing"));
  }

  @Test
  void theSegmentsAfterTheEndOfATruncatedLogAreSent() {
    site.sendAndSeal(SECOND);
    Map<String, byte[]> formerImage = node.getDisk().captureImage();
    int formerCount = site.getReadingCount();
    site.sendAndSeal(SECOND);
    Map<String, byte[]> files = new TreeMap<>(formerImage);
    files.putAll(HistoryFixture.readSegmentFiles(node));
    files.computeIfPresent(
        findNewestLog(files), (_, bytes) -> Arrays.copyOf(bytes, bytes.length - 1));
    node.losePower();
    node.getDisk().restoreImage(formerImage);
    node.start();
    site.waitForOwner();

    SalvageReport report = salvageFiles(files);

    assertThat(report.savedCount()).isEqualTo(site.getReadingCount() - formerCount);
    assertThat(report.isComplete()).isFalse();
    site.checkEveryReadingIsStoredOnce();
  }

  /** A spare has zeros, or the header of the file from which it was recycled. */
  private static String findNewestLog(Map<String, byte[]> files) {
    return files.keySet().stream()
        .filter(name ->
            name.startsWith("log-")
                && ByteBuffer.wrap(Objects.requireNonNull(files.get(name)))
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .getLong(SEQUENCE_OFFSET)
                    == Long.parseLong(name.substring("log-".length())))
        .max(String::compareTo)
        .orElseThrow();
  }

  private SalvageReport salvageFiles(Map<String, byte[]> files) {
    SimulatedDisk disk = new SimulatedDisk(site.world, node.getDisk().getSegmentBytes());
    disk.restoreImage(files);
    return new SimulatedSalvage(site.cluster, SITE).salvageDirectory(disk, SalvageOptions.DEFAULT);
  }
}
