package io.tieline.protocol.link;

import io.tieline.api.LinkPriority;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The publishing end of one connection, for any encoding. It fills frames from its streams as
 * credit allows, shares them between priorities by weight, and converts proofs to the subscriber's
 * clock.
 */
final class Publisher {
  /** The inverse weights of the priorities: under congestion they get 16/21, 4/21 and 1/21. */
  private static final int[] COST_PER_BYTE = {1, 4, 16};

  private static final int MAX_CHUNK_BYTES = 8 << 10;
  private static final int MAX_FLUSH_BYTES = 256 << 10;

  /** Credit is also charged for what a frame costs on the network beyond its records. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  private static final long LOSSY_SWEEP_INTERVAL_NS = 30_000_000;
  private static final long HEARTBEAT_AFTER_NS = LinkCache.TICK_NS * 4 / 5;

  /** The streams of one priority that have work, served in turn. */
  private static final class PriorityClass {
    final ArrayDeque<PublisherStream> streams = new ArrayDeque<>(0);
    long virtualTime;
  }

  final EventLoop loop;
  final PublisherLimits limits;
  final Set<PublisherChannel> channels = new LinkedHashSet<>();

  /** Whether the pool has the publisher in its queue. */
  boolean flushRequested;

  long flushRequestNs;
  long sentRowCount;

  /** The shortest time between two sweeps of a stream, if the subscriber has asked for one. */
  long sweepIntervalNs;

  /**
   * Whether an {@link AddressSession} has subscriptions. One for a missing actor has no channel.
   */
  boolean hasAddressedLinks;

  private final PublisherPool pool;
  private final FrameEncoder encoder;
  private final Runnable timeoutListener;
  private final CreditWindow window;
  private final Timer bulkTimer;
  private final PriorityClass[] classes = new PriorityClass[LinkPriority.values().length];

  /** Each writes one record about a channel or link; they precede every stream's records. */
  private final Set<Runnable> notices = new LinkedHashSet<>();

  private long virtualTime;
  private boolean hasToken;
  private long tokenNs;
  private long tokenArrivalNs;
  private long lastFrameNs;
  private long backlogStartNs = Long.MAX_VALUE;
  private boolean frameRequired;
  private boolean closed;

  Publisher(PublisherPool pool, FrameEncoder encoder, Runnable timeoutListener) {
    this.pool = pool;
    this.encoder = encoder;
    this.timeoutListener = timeoutListener;
    loop = pool.loop;
    limits = pool.limits;
    window = new CreditWindow(limits);
    bulkTimer = loop.createTimer(this::requestFlush);
    lastFrameNs = loop.getNowNs();
    for (int index = 0; index < classes.length; index++) {
      classes[index] = new PriorityClass();
    }
    pool.addPublisher(this);
  }

  /**
   * Handles credit with {@code newTokenNs}, the subscriber's clock when it sent it. Each token
   * gives a lower bound on that clock; the best is kept, so one that was delayed adds no age.
   */
  void onCredit(long requestId, long newTokenNs) {
    long nowNs = loop.getNowNs();
    if (!hasToken || newTokenNs >= convertTime(nowNs)) {
      hasToken = true;
      tokenNs = newTokenNs;
      tokenArrivalNs = nowNs;
    }
    boolean wasOverdue = isCreditOverdue();
    if (window.onCredit(requestId, nowNs)) {
      encoder.setRoundTripNs(window.getBaseRoundTripNs());
    }
    if (wasOverdue && !isCreditOverdue()) {
      pool.promotePublisher(this);
    }
    if (hasWork()) {
      requestFlush();
    }
  }

  private long convertTime(long timeNs) {
    return tokenNs + ClockDrift.getLowerBound(timeNs - tokenArrivalNs);
  }

  /** Each lost frame stalls those behind it, so a lossy connection gets fewer frames. */
  long getSweepIntervalNs() {
    return Math.max(sweepIntervalNs, window.isLossy(loop.getNowNs()) ? LOSSY_SWEEP_INTERVAL_NS : 0);
  }

  Proof convertProof(Proof proof) {
    return proof.convertTimes(this::convertTime);
  }

  void scheduleStream(PublisherStream stream) {
    PriorityClass priorityClass = classes[stream.kind.priority.ordinal()];
    if (priorityClass.streams.isEmpty()) {
      priorityClass.virtualTime = Math.max(priorityClass.virtualTime, virtualTime);
    }
    stream.scheduled = true;
    priorityClass.streams.add(stream);
    long dueNs = lastFrameNs + pool.getBulkIntervalNs();
    if (stream.isUrgent() || loop.getNowNs() >= dueNs) {
      requestFlush();
    } else if (!flushRequested) {
      // Usually an urgent row's frame takes the stream along before then.
      bulkTimer.scheduleBy(dueNs);
    }
  }

  void unscheduleStream(PublisherStream stream) {
    if (stream.scheduled) {
      classes[stream.kind.priority.ordinal()].streams.remove(stream);
    }
  }

  void addNotice(Runnable notice) {
    notices.add(notice);
    requestFlush();
  }

  void removeNotice(Runnable notice) {
    notices.remove(notice);
  }

  /** Makes the next flush send a frame even if it has no records. */
  void requireFrame() {
    frameRequired = true;
    requestFlush();
  }

  private void requestFlush() {
    if (!flushRequested && hasToken && window.hasCredit(loop.getNowNs())) {
      pool.requestFlush(this);
    }
  }

  /** Returns whether the subscriber expects frames. */
  boolean isActive() {
    return !channels.isEmpty() || hasAddressedLinks;
  }

  boolean isCreditOverdue() {
    return window.isOverdue(loop.getNowNs());
  }

  /** Sends heartbeats and delayed proofs, and detects a subscriber that has stopped. */
  void runTick(long nowNs) {
    if ((hasToken ? window.getUnansweredNs(nowNs) : nowNs - lastFrameNs) > limits.timeoutNs()) {
      timeoutListener.run();
    } else if (isActive() && window.hasCredit(nowNs)) {
      channels.forEach(PublisherChannel::scheduleDueStreams);
      if (nowNs - lastFrameNs >= HEARTBEAT_AFTER_NS) {
        requireFrame();
      }
    }
  }

  private boolean hasWork() {
    return frameRequired || !notices.isEmpty() || selectClassIndex() >= 0;
  }

  private int selectClassIndex() {
    int selected = -1;
    for (int index = 0; index < classes.length; index++) {
      if (!classes[index].streams.isEmpty()
          && (selected < 0 || classes[index].virtualTime < classes[selected].virtualTime)) {
        selected = index;
      }
    }
    return selected;
  }

  /** Sends what credit allows, and returns whether that was anything. */
  boolean flush() {
    long nowNs = loop.getNowNs();
    int flushedBytes = 0;
    bulkTimer.cancel();
    while (!closed && hasWork() && window.hasCredit(nowNs)) {
      if (flushedBytes >= loop.varyConstant(MAX_FLUSH_BYTES, 128, 2000)) {
        requestFlush();
        break;
      }
      fillFrame(Math.min(window.getFrameLimitBytes(), loop.getFrameLimitBytes()));
      if (encoder.getLength() > 0 || frameRequired) {
        int frameBytes = encoder.getLength() + FRAME_OVERHEAD_BYTES;
        frameRequired = false;
        backlogStartNs = hasWork() ? Math.min(backlogStartNs, nowNs) : Long.MAX_VALUE;
        encoder.setDrainTimeNs(
            pool.overloadDetector.isOverloaded(nowNs)
                ? LinkFormat.NO_DRAIN_TIME
                : convertTime(Math.min(backlogStartNs, nowNs)));
        encoder.sendFrame(window.addFrame(frameBytes, nowNs));
        flushedBytes += frameBytes;
        lastFrameNs = nowNs;
      }
    }
    return flushedBytes > 0;
  }

  private void fillFrame(int limitBytes) {
    while (!notices.isEmpty() && encoder.getLength() < limitBytes) {
      Iterator<Runnable> iterator = notices.iterator();
      Runnable notice = iterator.next();
      iterator.remove();
      notice.run();
    }
    for (int index = selectClassIndex();
        index >= 0 && encoder.getLength() < limitBytes;
        index = selectClassIndex()) {
      PriorityClass priorityClass = classes[index];
      PublisherStream stream = priorityClass.streams.remove();
      int startBytes = encoder.getLength();
      stream.writeSweep(encoder, Math.min(limitBytes, startBytes + MAX_CHUNK_BYTES));
      virtualTime = priorityClass.virtualTime;
      priorityClass.virtualTime += (long) (encoder.getLength() - startBytes) * COST_PER_BYTE[index];
      stream.scheduled = stream.hasWork();
      if (stream.scheduled) {
        priorityClass.streams.add(stream);
      }
    }
  }

  /** Stops sending. The caller closes the links and channels. */
  void close() {
    closed = true;
    bulkTimer.cancel();
    pool.removePublisher(this);
  }
}
