package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs an {@link IngestRequest} on a stream of its own, which it closes at the deadline. */
final class PendingRequest implements ResultListener {
  /** Bounds the work of one callback, so that a large request does not delay heartbeats. */
  private static final int MAX_EVENTS_PER_STEP = 8192;

  /** The caller lists every event that is not acknowledged, so each advances the deadline. */
  private static final long ERROR_RESERVE_NS = 400;

  private static final long BUSY_DELAY_NS = 5_000_000L;
  private static final long FEED_STEP_NS = 20_000_000L;

  /** The end of the timeout that is left for collecting tokens. */
  private static final long TOKEN_TIMEOUT_NS = 400_000_000L;

  /** While unanswered events delay the reply, its tokens are renewed at this interval. */
  private static final long TOKEN_RENEWAL_NS = 100_000_000L;

  /**
   * How long a feed's reply, and so its next token, waits for the events of sources that are
   * moving.
   */
  private static final long MOVE_TIMEOUT_NS = 100_000_000L;

  /** Replaces that while they hold back a confirmation. It covers a look-up and a batch. */
  private static final long ROUTING_TIMEOUT_NS = 400_000_000L;

  private final BitSet movingIndexes = new BitSet();
  private final EventLoop loop;
  private final long timeoutNs;
  private final IngestStream stream;
  private final @Nullable RequestFeed feed;
  private final Timer timer;
  private final long startNs;
  private Consumer<IngestReply> callback;
  private EventBuffer events;
  private byte[] results;
  private long feedDeadlineNs = Long.MAX_VALUE;
  private int acknowledgedCount;
  private int notShownCount;
  private int offeredCount;
  private int resultCount;
  private int movingCount;
  private long tokenRequestNs;
  private long nextRenewalNs;

  /** When to reply; {@link Long#MAX_VALUE} until the request is complete or has timed out. */
  private long replyNs = Long.MAX_VALUE;

  PendingRequest(
      IngestRouter router, ClusterMap map, IngestRequest request, Consumer<IngestReply> callback) {
    this.callback = callback;
    events = request.events();
    timeoutNs = request.timeoutNs();
    loop = router.loop;
    timer = loop.createTimer(this::advanceRequest);
    startNs = loop.getNowNs();
    results = new byte[events.getCount()];
    Arrays.fill(results, (byte) EventResult.OWNER_UNREACHABLE.ordinal());
    stream =
        new IngestStream(router, request.typeIndex(), request.feed(), request.backfill(), this);
    stream.locator.enableUnknownCache();
    feed =
        request.feed().isEmpty() || request.backfill()
            ? null
            : new RequestFeed(stream, request, map, this::scheduleStep);
    stream.requestFeedKey = feed == null ? findBackfillKey(request) : feed.key;
    if (feed != null) {
      stream.locator.setRelocationListener(this::onRelocation);
    }
  }

  /** Backfill starts no instance, but belongs to that of its token. */
  private static String findBackfillKey(IngestRequest request) {
    FeedToken token = request.confirmedToken();
    return token == null || token.instanceId() == FeedKey.NO_INSTANCE || request.feed().isEmpty()
        ? ""
        : FeedKey.createKey(request.feed(), token.instanceId());
  }

  void scheduleStep() {
    timer.scheduleBy(loop.getNowNs());
  }

  private void onRelocation(long index) {
    if (!movingIndexes.get((int) index)) {
      movingIndexes.set((int) index);
      movingCount++;
      scheduleStep();
    }
  }

  @Override
  public void onNotShown(long index) {
    notShownCount++;
  }

  @Override
  public void onResult(long index, EventResult result) {
    if (stream.isClosed()) {
      return;
    }
    if (movingCount > 0 && movingIndexes.get((int) index)) {
      movingCount--;
    }
    results[(int) index] = (byte) result.ordinal();
    acknowledgedCount += result.isAcknowledged() ? 1 : 0;
    if (++resultCount == results.length) {
      scheduleStep();
    }
  }

  private long computeDeadlineNs() {
    long reserveNs =
        Math.min(timeoutNs / 2, ERROR_RESERVE_NS * (results.length - acknowledgedCount));
    return Math.min(feedDeadlineNs, startNs + timeoutNs - reserveNs);
  }

  /**
   * Returns the number of events of moving sources for which the reply no longer waits. The reply
   * ends the request's confirmations, so it waits longer for events that hold one back. Moved
   * sources that report in turn would otherwise prevent the confirmation of every request.
   */
  private int countAbandonedEvents(long nowNs) {
    if (movingCount == 0 || nowNs - startNs < MOVE_TIMEOUT_NS) {
      return 0;
    }
    return nowNs - startNs < ROUTING_TIMEOUT_NS && feed != null && feed.waitsForRoutes()
        ? 0
        : movingCount;
  }

  private void advanceRequest() {
    if (stream.isClosed()) {
      return;
    }
    long nowNs = loop.getNowNs();
    long deadlineNs = computeDeadlineNs();
    if (offeredCount < results.length && nowNs < deadlineNs) {
      int toIndex =
          Math.min(results.length, offeredCount + loop.varyConstant(MAX_EVENTS_PER_STEP, 1, 16));
      offeredCount = stream.offerRange(events, offeredCount, toIndex, true);
      if (offeredCount < results.length) {
        timer.scheduleBy(offeredCount < toIndex ? nowNs + BUSY_DELAY_NS : nowNs);
      }
    }
    if (feed != null && offeredCount == results.length) {
      feed.confirmTokens();
    }
    boolean complete = resultCount + countAbandonedEvents(nowNs) == results.length;
    if (feed != null) {
      if (complete
          ? tokenRequestNs == 0
          : nowNs >= Math.max(deadlineNs - TOKEN_TIMEOUT_NS, tokenRequestNs + TOKEN_RENEWAL_NS)) {
        tokenRequestNs = nowNs;
        if (complete) {
          feedDeadlineNs = nowNs + TOKEN_TIMEOUT_NS;
        }
        feed.requestTokens();
        nextRenewalNs = nowNs + 2 * FEED_STEP_NS;
      } else if (complete && nowNs >= nextRenewalNs) {
        feed.renewTokens();
        nextRenewalNs = nowNs + 2 * FEED_STEP_NS;
      }
      complete &= feed.hasTokens(nowNs - tokenRequestNs);
      timer.scheduleBy(nowNs + FEED_STEP_NS);
    }
    if (replyNs == Long.MAX_VALUE && (complete || nowNs >= deadlineNs)) {
      replyNs = nowNs + (feed == null ? 0 : feed.getReplyDelayNs());
    }
    if (nowNs < replyNs) {
      timer.scheduleBy(replyNs == Long.MAX_VALUE ? deadlineNs : replyNs);
      return;
    }
    timer.cancel();
    Arrays.fill(results, offeredCount, results.length, (byte) EventResult.OVERLOADED.ordinal());
    FeedToken token = feed == null ? null : feed.createToken();
    String stopMessage =
        stream.getLanes().stream()
            .map(lane -> lane.queue.route.getStopMessage())
            .filter(message -> !message.isEmpty())
            .findFirst()
            .orElse("");
    stream.close();
    callback.accept(new IngestReply(results, notShownCount, token, stopMessage));
    releaseMemory();
  }

  /** The caller's budget ends with the reply, but open look-ups keep this request reachable. */
  private void releaseMemory() {
    callback = reply -> {};
    events = new EventBuffer(0);
    results = new byte[0];
  }
}
