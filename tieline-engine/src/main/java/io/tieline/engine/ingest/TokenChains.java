package io.tieline.engine.ingest;

import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.protocol.ingest.FeedToken;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Detects an HTTP gateway that shares its feed name with another writer.
 *
 * <p>A writer id identifies a chain of tokens, and one gateway with concurrent requests can have
 * several chains. Each request repeats the unacknowledged events, so those chains write the same
 * sources. Concurrent chains that write mostly different sources are different processes, unless
 * they {@linkplain #mayBePipelined may be pipelined}.
 */
final class TokenChains {
  /** Exceeds the duration of a request, during which its chain sends no other. */
  private static final long CHAIN_TIMEOUT_NS = 2_000_000_000L;

  /**
   * A sample's warm-up ends once each chain has sent a message this long after its start. An event
   * from before the sample that is still unacknowledged has then been repeated in each chain.
   */
  private static final long WARM_UP_NS = 500_000_000L;

  private static final long MIN_SAMPLE_DURATION_NS = 3_000_000_000L;

  /** A gateway whose tokens are older at their confirmation cannot keep a feed live. */
  private static final long MAX_TIMELY_TOKEN_AGE_NS = 500_000_000L;

  private static final int MAX_SINGLE_PROCESS_BALANCE = 2;
  private static final int MAX_CHAIN_COUNT = 64;

  private record FeedKey(int partitionId, String feed) {}

  private static final class Chain {
    final int writerId;
    final long firstSeenNs;
    long lastSeenNs;

    /** The writer id under whose unique name the chain must continue, if any. */
    int newWriterId = FeedToken.NO_WRITER;

    /** The confirmations with timely tokens minus the others, since the sample started. */
    int timelyTokenBalance;

    Chain(int writerId, long firstSeenNs) {
      this.writerId = writerId;
      this.firstSeenNs = firstSeenNs;
    }
  }

  private static final class FeedChains {
    final Map<Integer, Chain> chainsByWriterId = new HashMap<>();

    /** Null while there is only one chain. */
    @Nullable WriterSample sample;

    /**
     * The samples in which the present chains shared their sources, minus the others. One late
     * reply can keep a chain from repeating all of the few events of a sample.
     */
    int singleProcessBalance;

    /** Removes the chains that have ended, and returns whether none remains. */
    boolean removeEndedChains(long nowNs) {
      chainsByWriterId.values().removeIf(chain -> nowNs - chain.lastSeenNs > CHAIN_TIMEOUT_NS);
      if (chainsByWriterId.size() < 2) {
        sample = null;
      }
      return chainsByWriterId.isEmpty();
    }

    void updateSample(long nowNs) {
      if (sample != null && sample.getFirstWriteNs() <= nowNs - CHAIN_TIMEOUT_NS) {
        compareSources(sample, nowNs);
      }
      if (sample == null && chainsByWriterId.size() > 1) {
        sample = new WriterSample(nowNs);
        chainsByWriterId.values().forEach(chain -> chain.timelyTokenBalance = 0);
      }
    }

    /** Ends the sample once each chain from before its first write has had time to repeat it. */
    private void compareSources(WriterSample current, long nowNs) {
      var concurrentChains =
          chainsByWriterId.values().stream()
              .filter(chain -> chain.firstSeenNs <= current.getFirstWriteNs())
              .toList();
      long endNs =
          Math.max(
              current.startNs + MIN_SAMPLE_DURATION_NS,
              current.getFirstWriteNs() + CHAIN_TIMEOUT_NS);
      if (concurrentChains.stream().anyMatch(chain -> chain.lastSeenNs < endNs)) {
        return;
      }
      sample = null;
      boolean repeatsEvents = current.hasMostlySharedSources(nowNs - CHAIN_TIMEOUT_NS);
      ToIntFunction<Chain> findProcessId =
          chain -> repeatsEvents ? current.findProcessId(chain.writerId) : chain.writerId;
      if (concurrentChains.stream().mapToInt(findProcessId).distinct().count() <= 1) {
        if (concurrentChains.size() == chainsByWriterId.size()) {
          singleProcessBalance = Math.min(singleProcessBalance + 1, MAX_SINGLE_PROCESS_BALANCE);
        }
      } else if (singleProcessBalance >= (current.hasOldToken ? 0 : 1)) {
        singleProcessBalance--;
      } else if (repeatsEvents || !mayBePipelined(concurrentChains)) {
        for (Chain chain : chainsByWriterId.values()) {
          chain.newWriterId = findProcessId.applyAsInt(chain);
        }
      }
    }
  }

  private final Map<FeedKey, FeedChains> feeds = new HashMap<>();
  private final EventBatchReader reader = new EventBatchReader();
  private final EventStage stage = new EventStage();
  private long nextSweepNs;

  /**
   * Returns whether one gateway that repeats no events can have sent {@code chains}. It starts them
   * before its first reply, and passes a token only after the requests in flight are acknowledged.
   */
  private static boolean mayBePipelined(List<Chain> chains) {
    LongSummaryStatistics startTimesNs =
        chains.stream().mapToLong(chain -> chain.firstSeenNs).summaryStatistics();
    return startTimesNs.getMax() - startTimesNs.getMin() <= CHAIN_TIMEOUT_NS
        && chains.stream().allMatch(chain -> chain.timelyTokenBalance < 0);
  }

  /** Returns the writer id with which to continue, or {@link FeedToken#NO_WRITER} for no change. */
  int recordBatch(int partitionId, String feedName, int writerId, ByteBuffer batch, long nowNs) {
    FeedChains feed = recordMessage(partitionId, feedName, writerId, nowNs);
    Chain chain = feed.chainsByWriterId.get(writerId);
    if (chain == null) {
      return FeedToken.NO_WRITER;
    }
    WriterSample sample = feed.sample;
    if (sample != null) {
      boolean inWarmUp =
          feed.chainsByWriterId.values().stream()
              .anyMatch(other -> other.lastSeenNs - sample.startNs < WARM_UP_NS);
      forEachHandle(batch, handle -> sample.recordWrite(handle, writerId, inWarmUp, nowNs));
    }
    return chain.newWriterId;
  }

  /** Returns the same as {@link #recordBatch}. {@code tokenAgeNs} is unsigned. */
  int recordConfirmation(
      int partitionId, String feedName, int writerId, long tokenAgeNs, long nowNs) {
    FeedChains feed = recordMessage(partitionId, feedName, writerId, nowNs);
    Chain chain = feed.chainsByWriterId.get(writerId);
    if (chain == null) {
      return FeedToken.NO_WRITER;
    }
    boolean timely = Long.compareUnsigned(tokenAgeNs, MAX_TIMELY_TOKEN_AGE_NS) <= 0;
    chain.timelyTokenBalance += timely ? 1 : -1;
    if (feed.sample != null) {
      feed.sample.hasOldToken |= !timely;
    }
    return chain.newWriterId;
  }

  private FeedChains recordMessage(int partitionId, String feedName, int writerId, long nowNs) {
    if (nowNs >= nextSweepNs) {
      nextSweepNs = nowNs + CHAIN_TIMEOUT_NS;
      feeds.values().removeIf(feed -> feed.removeEndedChains(nowNs));
    }
    FeedChains feed =
        feeds.computeIfAbsent(new FeedKey(partitionId, feedName), _ -> new FeedChains());
    feed.removeEndedChains(nowNs);
    if (!feed.chainsByWriterId.containsKey(writerId)) {
      if (feed.chainsByWriterId.size() == MAX_CHAIN_COUNT) {
        return feed;
      }
      feed.singleProcessBalance = 0;
    }
    Chain chain = feed.chainsByWriterId.computeIfAbsent(writerId, _ -> new Chain(writerId, nowNs));
    chain.lastSeenNs = nowNs;
    feed.updateSample(nowNs);
    return feed;
  }

  private void forEachHandle(ByteBuffer batch, IntConsumer consumer) {
    stage.openBatch(reader.openBatch(batch));
    for (int start = 0; start < reader.getCount(); start += EventStage.CAPACITY) {
      stage.selectEvents(start, EventStage.CAPACITY);
      stage.decodeColumns(EventStage.HANDLES, EventStage.HANDLES + EventStage.CAPACITY);
      for (int index = 0; index < stage.getCount(); index++) {
        consumer.accept((int) stage.values[EventStage.HANDLES + index]);
      }
    }
    reader.closeBatch();
  }
}
