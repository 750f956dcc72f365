package io.tieline.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.LinkPriority;
import io.tieline.runtime.Clocks;
import io.tieline.runtime.SleepDetector;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ViewSnapshotTest {
  private static final long SECOND_NS = 1_000_000_000;

  private static Freshness readMixedRow(Proof proof, long nowNs) {
    long[] row = {0, RowLayout.MIXED_TOPOLOGY, 0, 0, 0, 7};
    return new ViewSnapshot(
            ActorAddress.parse("region/R1"),
            new ActorSchema("region", List.of("power_w"), LinkPriority.HIGH, true, null),
            1,
            row,
            new ViewSnapshot.TimedProof(proof, SECOND_NS, 0, 1_000, null, 0))
        .getFreshness(nowNs, 0);
  }

  @Test
  void comparingProofsReadsNoClock() {
    AtomicInteger readCount = new AtomicInteger();
    SleepDetector detector =
        new SleepDetector(
            new Clocks() {
              @Override
              public long readMonotonicNs() {
                return SECOND_NS;
              }

              @Override
              public long readWallClockMs() {
                return 0;
              }

              @Override
              public long readBootClockNs() {
                readCount.incrementAndGet();
                return SECOND_NS;
              }
            });
    Proof proof = new Proof(SECOND_NS, 0, StaleReason.INPUT_UNREACHABLE);
    var earlier = new ViewSnapshot.TimedProof(proof, SECOND_NS, 0, 1_000, detector, 0);
    var afterSleep =
        new ViewSnapshot.TimedProof(proof, SECOND_NS, 50, 1_000, detector, 2 * SECOND_NS);
    readCount.set(0);
    assertThat(afterSleep.endsStaleness(earlier)).isTrue();
    assertThat(readCount).hasValue(0);
  }

  @Test
  void mixedRowNamesTheTopologyWhateverItsProof() {
    Proof proof = new Proof(SECOND_NS, 0, StaleReason.INPUT_UNREACHABLE);
    assertThat(
            List.of(
                readMixedRow(proof, SECOND_NS),
                readMixedRow(proof, 5 * SECOND_NS),
                readMixedRow(Proof.NONE, SECOND_NS)))
        .allMatch(freshness -> freshness.status() == ViewStatus.STALE)
        .allMatch(freshness -> freshness.reason() == StaleReason.TOPOLOGY_CHANGING);
  }
}
