package io.tieline.engine.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.raft.Discontinuity;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.junit.jupiter.api.Test;

final class VersionJumpTest {
  private static final long TIME_SECONDS = 1_800_000_000L;
  private static final long MARGIN = 1L << 26;

  private final long exportedVersion =
      VersionJump.createAbove(0, createDiscontinuity(0)).firstVersion();

  @Test
  void anEntryOfFormat2KeepsItsVersionAndANewJumpExceedsIt() {
    byte[] encoded = new WireWriter().writeLong(7).writeVarLong(TIME_SECONDS * 1000).toByteArray();
    Discontinuity stored = Discontinuity.read(new WireReader(encoded));

    assertThat(stored.format2()).isTrue();
    assertThat(VersionJump.createForFormat2(0, stored, 1_000_000, false).firstVersion())
        .isEqualTo((TIME_SECONDS << 20) + 1_000_000 * MARGIN + 1)
        .isLessThan(exportedVersion);
  }

  @Test
  void aFormerOwnerThatRestartsStaysBelowTheNewOwnerAndDefersItsJump() {
    VersionJump restart = VersionJump.createDuringExport(exportedVersion, createDiscontinuity(5));

    assertThat(restart.firstVersion()).isLessThan(createImportJump(0).firstVersion());
    assertThat(restart.deferredVersion()).isEqualTo(exportedVersion + (5 << 20));
  }

  @Test
  void aClockThatIsADayBehindDefersNoMargin() {
    assertThat(createImportJump(-86_400).firstVersion()).isGreaterThan(exportedVersion + MARGIN);
  }

  @Test
  void aDeferredMarginSurvivesASnapshotAndARestart() {
    VersionHistory history = new VersionHistory();
    long version = history.startNext(1, 0, createImportJump(1));
    WireWriter snapshot = new WireWriter();
    history.writeSnapshot(snapshot);

    VersionHistory restored = new VersionHistory();
    restored.restoreSnapshot(new WireReader(snapshot.toByteArray()), ActorGraph.SNAPSHOT_VERSION);
    restored.startNext(2, version, VersionJump.createAbove(version, createDiscontinuity(10)));

    assertThat(restored.getDeferredVersion()).isEqualTo(exportedVersion + MARGIN);
  }

  private VersionJump createImportJump(long elapsedSeconds) {
    return VersionJump.createWithMargin(
        exportedVersion + VersionJump.INITIAL_IMPORT_MARGIN,
        exportedVersion + MARGIN,
        createDiscontinuity(elapsedSeconds));
  }

  private static Discontinuity createDiscontinuity(long elapsedSeconds) {
    return new Discontinuity(Long.MAX_VALUE, (TIME_SECONDS + elapsedSeconds) * 1000, false);
  }
}
