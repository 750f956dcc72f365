package io.tieline.engine.ingest;

import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.protocol.ingest.FeedToken;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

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

  /** Sources are sampled for this long, and compared after {@link #COMPARISON_NS}. */
  private static final long SAMPLING_NS = 1_000_000_000L;

  private static final long COMPARISON_NS = SAMPLING_NS + CHAIN_TIMEOUT_NS;

  /** A gateway whose tokens are older at their confirmation cannot keep a feed live. */
  private static final long MAX_TIMELY_TOKEN_AGE_NS = 500_000_000L;

  private static final int MAX_SAMPLES_PER_CHAIN = 64;
  private static final int MAX_CHAIN_COUNT = 64;

  private record FeedKey(int partitionId, String feed) {}

  private static final class Chain {
    final int writerId;
    final long firstSeenNs;
    long lastSeenNs;

    /** The writer id under whose unique name the chain must continue, if any. */
    int newWriterId = FeedToken.NO_WRITER;

    /** The number of sources that the chain has added to the sample. */
    int sampledCount;

    /** The confirmations with timely tokens minus the others, since the sample started. */
    int timelyTokenBalance;

    Chain(int writerId, long firstSeenNs) {
      this.writerId = writerId;
      this.firstSeenNs = firstSeenNs;
    }
  }

  private static final class FeedChains {
    final Map<Integer, Chain> chainsByWriterId = new HashMap<>();
    final Int2ObjectHashMap<Set<Integer>> writerIdsByHandle = new Int2ObjectHashMap<>();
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
      long sharedCount = writerIdsByHandle.values().stream().filter(ids -> ids.size() > 1).count();
      boolean repeatsEvents = 2 * sharedCount >= writerIdsByHandle.size();
      List<Integer> processIds =
          concurrentChains.stream()
              .map(chain -> repeatsEvents ? findProcessId(chain.writerId) : chain.writerId)
              .toList();
      if (Set.copyOf(processIds).size() > 1
          && (repeatsEvents || !mayBePipelined(concurrentChains))) {
        for (int index = 0; index < processIds.size(); index++) {
          concurrentChains.get(index).newWriterId = processIds.get(index);
        }
      }
      writerIdsByHandle.clear();
    }

    /** Returns the lowest writer id that shared sources connect to {@code writerId}. */
    private int findProcessId(int writerId) {
      Set<Integer> connectedIds = new HashSet<>(Set.of(writerId));
      for (boolean changed = true; changed; ) {
        changed = false;
        for (Set<Integer> writerIds : writerIdsByHandle.values()) {
          if (!Collections.disjoint(connectedIds, writerIds)) {
            changed |= connectedIds.addAll(writerIds);
          }
        }
      }
      return Collections.min(connectedIds);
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
    if (feed.chainsByWriterId.size() > 1) {
      sampleSources(feed, chain, batch, nowNs);
    }
    return chain.newWriterId;
  }

  /** Returns the same as {@link #recordBatch}. {@code tokenAgeNs} is unsigned. */
  int recordConfirmation(
      int partitionId, String feedName, int writerId, long tokenAgeNs, long nowNs) {
    Chain chain =
        recordMessage(partitionId, feedName, writerId, nowNs).chainsByWriterId.get(writerId);
    if (chain == null) {
      return FeedToken.NO_WRITER;
    }
    chain.timelyTokenBalance +=
        Long.compareUnsigned(tokenAgeNs, MAX_TIMELY_TOKEN_AGE_NS) <= 0 ? 1 : -1;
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
    if (feed.chainsByWriterId.size() == MAX_CHAIN_COUNT
        && !feed.chainsByWriterId.containsKey(writerId)) {
      return feed;
    }
    Chain chain = feed.chainsByWriterId.computeIfAbsent(writerId, _ -> new Chain(writerId, nowNs));
    chain.lastSeenNs = nowNs;
    if (!feed.writerIdsByHandle.isEmpty() && nowNs - feed.sampleStartNs >= COMPARISON_NS) {
      feed.compareSources();
    }
    return feed;
  }

  private void sampleSources(FeedChains feed, Chain chain, ByteBuffer batch, long nowNs) {
    if (feed.writerIdsByHandle.isEmpty()) {
      feed.sampleStartNs = nowNs;
      for (Chain other : feed.chainsByWriterId.values()) {
        other.sampledCount = 0;
        other.timelyTokenBalance = 0;
      }
    }
    boolean sampling = nowNs - feed.sampleStartNs < SAMPLING_NS;
    stage.openBatch(reader.openBatch(batch));
    for (int start = 0; start < reader.getCount(); start += EventStage.CAPACITY) {
      stage.selectEvents(start, EventStage.CAPACITY);
      stage.decodeColumns(EventStage.HANDLES, EventStage.HANDLES + EventStage.CAPACITY);
      for (int index = 0; index < stage.getCount(); index++) {
        int handle = (int) stage.values[EventStage.HANDLES + index];
        Set<Integer> writerIds = feed.writerIdsByHandle.get(handle);
        if (writerIds != null) {
          writerIds.add(chain.writerId);
        } else if (sampling && chain.sampledCount < MAX_SAMPLES_PER_CHAIN) {
          chain.sampledCount++;
          feed.writerIdsByHandle.put(handle, new HashSet<>(Set.of(chain.writerId)));
        }
      }
    }
    reader.closeBatch();
  }
}
