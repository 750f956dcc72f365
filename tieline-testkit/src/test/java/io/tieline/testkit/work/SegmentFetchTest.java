package io.tieline.testkit.work;

import static io.tieline.testkit.work.AgedPartition.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.store.Segment;
import io.tieline.store.file.SegmentFetcher;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The copies of an old partition's files. */
class SegmentFetchTest {
  private static final int CHUNK_BYTES = 256 << 10;

  private final SimulatedWorld world = new SimulatedWorld(1);

  private static SegmentFetcher getFetcher(SimulatedNode node) {
    return node.getNode().getHistoryService().getFetcher();
  }

  @Test
  void anEmptyNodeFetchesOldEventsAtTheLimitedRate() {
    world.replaceConstant(CHUNK_BYTES, 32_000);
    AgedPartition partition = new AgedPartition(world, 200, 3, List.of()).logEvents(30, 1);
    long storedBytes = partition.countStoredBytes(Segment.Kind.EVENTS);
    SimulatedNode node =
        partition.cluster.listNodes().stream()
            .filter(other -> other != partition.getOwner())
            .findFirst()
            .orElseThrow();
    partition.cluster.listNodes().forEach(each -> each.getDisk().setSyncLatency(1_000, 1_000));
    node.kill();
    node.getDisk().erase();
    node.start();

    partition.cluster.waitUntil(
        "the first chunk", 10 * SECOND_NS, () -> getFetcher(node).getFetchedBytes() > 0);
    long startNs = world.getTimeNs();
    partition.cluster.waitUntil(
        "all chunks", 10 * SECOND_NS, () -> getFetcher(node).getFetchedBytes() >= storedBytes);

    assertThat(storedBytes * SECOND_NS / (world.getTimeNs() - startNs)).isLessThan(32 << 20);
  }

  @Test
  void aDownloadContinuesAfterATimeoutOfItsOnlySource() {
    world.replaceConstant(CHUNK_BYTES, 4_000);
    AgedPartition partition = new AgedPartition(world, 200, 1, List.of()).logEvents(2, 1);
    Segment segment = partition.getCatalog().segments().getFirst();
    SimulatedNode source = partition.getOwner();
    SegmentFetcher fetcher = getFetcher(partition.cluster.addNodes("b", 1).getFirst());
    CompletableFuture<SegmentFetcher.Result> result = new CompletableFuture<>();
    fetcher.fetchSegment(
        segment, () -> List.of(source.getInfo().endpoint()), false, result::complete);
    partition.cluster.waitUntil("the first chunk", SECOND_NS, () -> fetcher.getFetchedBytes() > 0);

    source.getLoop().pause();
    world.runFor(3 * SECOND_NS);
    source.getLoop().resume();

    assertThat(partition.cluster.waitForResult(result).fetched()).isTrue();
    assertThat(fetcher.getFetchedBytes()).isEqualTo(segment.byteCount());
  }
}
