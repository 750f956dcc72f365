package io.tieline.testkit.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.CacheBudget;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.HeapBudget;
import io.tieline.runtime.HeapShare;
import io.tieline.runtime.MemoryBudget;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class HeapShareTest {
  private static final long HEAP_BYTES = 10_000;
  private static final long SECOND_NS = 1_000_000_000L;

  private final HeapBudget heap = new HeapBudget(HEAP_BYTES);

  /** Returns an account that holds all that {@code share} admits. */
  private MemoryBudget.Account fillShare(HeapShare share) {
    MemoryBudget.Account account = heap.createBudget(share, HEAP_BYTES).openAccount();
    for (int count = 0; count < HEAP_BYTES; count++) {
      account.tryReserveBytes(1);
    }
    return account;
  }

  @Test
  void theSharesOfClientStateFitInTheHeap() {
    long totalBytes =
        Arrays.stream(HeapShare.values())
            .mapToLong(share ->
                switch (share) {
                  // These are outside the ceiling: two ports and the handshakes, and two pools.
                  case CONNECTIONS -> 3 * share.computeBytes(HEAP_BYTES);
                  case POOL -> 2 * share.computeBytes(HEAP_BYTES);
                  default -> fillShare(share).getReservedBytes();
                })
            .sum();
    assertThat(totalBytes).isLessThan(HEAP_BYTES);
  }

  @ParameterizedTest
  @EnumSource
  void eachShareIsAvailableByItself(HeapShare share) {
    recordOccupancies(HEAP_BYTES / 2);
    assertThat(fillShare(share).getReservedBytes()).isEqualTo(share.computeBytes(HEAP_BYTES));
  }

  @Test
  void otherDataLowersTheCeilingToTheGuaranteedPart() {
    long linkBytes = fillShare(HeapShare.LINKS).getReservedBytes();
    MemoryBudget buffer = heap.createBudget(HeapShare.ROUTER_BUFFER, 0);
    recordOccupancies(linkBytes + 3_000);
    assertThat(buffer.getLimitBytes()).isEqualTo(1_000);
    recordOccupancies(linkBytes + 5_000);
    assertThat(buffer.getLimitBytes()).isEqualTo(250);
    heap.recordOccupancy(linkBytes);
    assertThat(buffer.getLimitBytes()).isEqualTo(1_500);
  }

  @Test
  void aLargeAccountExcludesNoSmallOneAtTheCeiling() {
    fillShare(HeapShare.LINKS);
    MemoryBudget requests = heap.createBudget(HeapShare.REQUESTS, 100);
    MemoryBudget.Account largeAccount = requests.openAccount();
    assertThat(largeAccount.tryReserveBytes(requests.getLimitBytes())).isTrue();
    assertThat(largeAccount.tryReserveBytes(1)).isFalse();
    long admittedCount =
        IntStream.range(0, 1_000)
            .filter(index -> requests.openAccount().tryReserveBytes(4))
            .count();
    assertThat(admittedCount).isEqualTo(2_500 / 8 / 4);
  }

  private void recordOccupancies(long occupiedBytes) {
    for (int count = 0; count < 8; count++) {
      heap.recordOccupancy(occupiedBytes);
    }
  }

  @Test
  void aCacheIsEvictedForRefusedWork() {
    SimulatedWorld world = new SimulatedWorld(1);
    world.setMaxHeapBytes(HEAP_BYTES);
    EventLoop loop = world.startProcess("a1", new Peer("a1", "a", Role.NODE));
    AtomicBoolean evicted = new AtomicBoolean();
    new CacheBudget(loop, HeapShare.ROUTES, () -> evicted.set(true)).setUsedBytes(1_600);
    world.runFor(SECOND_NS);
    assertThat(evicted).isFalse();

    MemoryBudget requests = loop.getHeapBudget().createBudget(HeapShare.REQUESTS, HEAP_BYTES);
    assertThat(requests.openAccount().tryReserveBytes(2_500)).isFalse();
    world.runFor(SECOND_NS);
    assertThat(evicted).isTrue();
  }
}
