package io.tieline.engine.ingest;

import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.protocol.ingest.FeedToken;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Detects an HTTP gateway that shares its feed name with another writer.
 *
 * <p>A writer id identifies a chain of tokens, and one gateway with concurrent requests can have
 * several chains. Each request repeats the unacknowledged events, so those chains write the same
 * sources. Concurrent chains that write mostly different sources are different processes.
 */
final class TokenChains {
  /** Exceeds the duration of a request, during which its chain sends no other. */
  private static final long CHAIN_TIMEOUT_NS = 2_000_000_000L;

  /** Sources are sampled for this long, and compared after {@link #COMPARISON_NS}. */
  private static final long SAMPLING_NS = 1_000_000_000L;

  private static final long COMPARISON_NS = SAMPLING_NS + CHAIN_TIMEOUT_NS;
  private static final int MAX_SAMPLE_COUNT = 64;
  private static final int MAX_CHAIN_COUNT = 64;
  private static final int SEVERAL_WRITERS = -1;

  private record FeedKey(int partitionId, String feed) {}

  private static final class Chain {
    final long firstSeenNs;
    long lastSeenNs;
    boolean conflicting;

    Chain(long firstSeenNs) {
      this.firstSeenNs = firstSeenNs;
    }
  }

  private static final class FeedChains {
    final Map<Integer, Chain> chainsByWriterId = new HashMap<>();
    final Int2IntHashMap writerIdsByHandle = new Int2IntHashMap(FeedToken.NO_WRITER);
    long sampleStartNs;

    /** Removes the chains that have ended, and returns whether none remains. */
    boolean removeEndedChains(long nowNs) {
      chainsByWriterId.values().removeIf(chain -> nowNs - chain.lastSeenNs > CHAIN_TIMEOUT_NS);
      if (chainsByWriterId.size() < 2) {
        writerIdsByHandle.clear();
      }
      return chainsByWriterId.isEmpty();
    }

    /** Ends the sample once each chain from before it has outlasted the comparison, or ended. */
    void compareSources() {
      var concurrentChains =
          chainsByWriterId.values().stream()
              .filter(chain -> chain.firstSeenNs <= sampleStartNs)
              .toList();
      if (concurrentChains.stream()
          .anyMatch(chain -> chain.lastSeenNs - sampleStartNs < COMPARISON_NS)) {
        return;
      }
      long sharedCount =
          writerIdsByHandle.values().stream()
              .filter(writerId -> writerId == SEVERAL_WRITERS)
              .count();
      if (concurrentChains.size() > 1 && 2 * sharedCount < writerIdsByHandle.size()) {
        concurrentChains.forEach(chain -> chain.conflicting = true);
      }
      writerIdsByHandle.clear();
    }
  }

  private final Map<FeedKey, FeedChains> feeds = new HashMap<>();
  private final EventBatchReader reader = new EventBatchReader();
  private final EventStage stage = new EventStage();
  private long nextSweepNs;

  /**
   * Records a batch, or a confirmation if {@code batch} is null. Returns whether the writer must
   * give up the name.
   */
  boolean recordMessage(
      int partitionId, String feedName, int writerId, @Nullable ByteBuffer batch, long nowNs) {
    if (nowNs >= nextSweepNs) {
      nextSweepNs = nowNs + CHAIN_TIMEOUT_NS;
      feeds.values().removeIf(feed -> feed.removeEndedChains(nowNs));
    }
    FeedChains feed =
        feeds.computeIfAbsent(new FeedKey(partitionId, feedName), _ -> new FeedChains());
    feed.removeEndedChains(nowNs);
    if (feed.chainsByWriterId.size() == MAX_CHAIN_COUNT
        && !feed.chainsByWriterId.containsKey(writerId)) {
      return false;
    }
    Chain chain = feed.chainsByWriterId.computeIfAbsent(writerId, _ -> new Chain(nowNs));
    chain.lastSeenNs = nowNs;
    if (!feed.writerIdsByHandle.isEmpty() && nowNs - feed.sampleStartNs >= COMPARISON_NS) {
      feed.compareSources();
    }
    if (batch != null && feed.chainsByWriterId.size() > 1) {
      sampleSources(feed, writerId, batch, nowNs);
    }
    return chain.conflicting;
  }

  private void sampleSources(FeedChains feed, int writerId, ByteBuffer batch, long nowNs) {
    Int2IntHashMap writerIds = feed.writerIdsByHandle;
    if (writerIds.isEmpty()) {
      feed.sampleStartNs = nowNs;
    }
    boolean sampling = nowNs - feed.sampleStartNs < SAMPLING_NS;
    stage.openBatch(reader.openBatch(batch));
    for (int start = 0; start < reader.getCount(); start += EventStage.CAPACITY) {
      stage.selectEvents(start, EventStage.CAPACITY);
      stage.decodeColumns(EventStage.HANDLES, EventStage.HANDLES + EventStage.CAPACITY);
      for (int index = 0; index < stage.getCount(); index++) {
        int handle = (int) stage.values[EventStage.HANDLES + index];
        int formerId = writerIds.get(handle);
        if (formerId != FeedToken.NO_WRITER && formerId != writerId) {
          writerIds.put(handle, SEVERAL_WRITERS);
        } else if (sampling && writerIds.size() < MAX_SAMPLE_COUNT) {
          writerIds.put(handle, writerId);
        }
      }
    }
    reader.closeBatch();
  }
}
