package io.tieline.engine.recording;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The starts and ends of sources' conditions that events have caused, until an owner has logged
 * them.
 *
 * <p>Every replica fills its own queue while it applies the events, and each entry of transitions
 * names the position that it has reached. A new owner therefore continues where the former one
 * stopped. The queue is no replicated state: only the owner's decides what is logged, so replicas
 * may run different versions of the application's tests.
 */
public final class CaptureQueue {
  /** About a million captures. */
  private static final long DEFAULT_MAX_BYTES = 64 << 20;

  private static final int CAPTURE_BYTES = 56;

  /** The version of the entry that caused a capture, and the number of its earlier captures. */
  public record Position(long version, int ordinal) {
    /** Follows every capture of {@code version}. */
    public static Position createEnd(long version) {
      return new Position(version, Integer.MAX_VALUE);
    }

    boolean includesCapture(long otherVersion, int otherOrdinal) {
      return otherVersion < version || (otherVersion == version && otherOrdinal <= ordinal);
    }

    WireWriter write(WireWriter output) {
      return output.writeVarLong(version).writeVarLong(ordinal);
    }

    static Position read(WireReader input) {
      return new Position(input.readVarLong(), input.readVarInt());
    }
  }

  /**
   * Consecutive captures of one view that all start, or all end, a condition.
   *
   * @param row the view's row after the last of them
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Run(ActorAddress view, String condition, boolean starts, long[] row) {}

  public record Capture(
      long version, int ordinal, int handle, long unixMs, Run run, int byteCount) {}

  /** The sources that have captures of one condition, and the state after the last of each. */
  private static final class QueuedSources {
    int[] counts = new int[0];
    final BitSet states = new BitSet();

    /** By handle: the last capture, if {@link CaptureQueue#cancelEnd} may apply to it. */
    final Int2ObjectHashMap<Capture> cancelableEnds = new Int2ObjectHashMap<>();
  }

  private final ArrayDeque<Capture> captures = new ArrayDeque<>();
  private final Map<String, QueuedSources> queuedSources = new HashMap<>();
  private final Map<ActorAddress, Run> lastRuns = new HashMap<>();
  private final Set<Capture> canceledEnds = new HashSet<>();
  private long maxBytes = DEFAULT_MAX_BYTES;
  private long byteCount;
  private long lastVersion;
  private int nextOrdinal;
  private long overflowVersion;
  private long overflowMs;

  public void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether an owner has nothing to log. */
  public boolean isEmpty() {
    return captures.isEmpty() && overflowMs == 0;
  }

  public int getCount() {
    return captures.size();
  }

  /** Returns up to {@code maxCount} of the oldest captures. */
  public List<Capture> listCaptures(int maxCount) {
    return captures.stream().limit(maxCount).toList();
  }

  public boolean hasCapture(IntPredicate handleFilter) {
    return captures.stream().anyMatch(capture -> handleFilter.test(capture.handle()));
  }

  /** Returns since when captures are being dropped; 0 if they are not. */
  public long getOverflowMs() {
    return overflowMs;
  }

  /** Drops all captures from now on, until an owner has emptied the queue and logged the gap. */
  public void recordOverflow(long version, long unixMs) {
    if (overflowMs == 0) {
      overflowVersion = version;
      overflowMs = unixMs;
    }
  }

  void endOverflow() {
    overflowMs = 0;
  }

  /** Returns whether the source is in the condition once its captures are logged. */
  boolean containsSource(String condition, int handle, boolean recorded) {
    QueuedSources queued = captures.isEmpty() ? null : queuedSources.get(condition);
    return queued == null || handle >= queued.counts.length || queued.counts[handle] == 0
        ? recorded
        : queued.states.get(handle);
  }

  /** Returns the run that a capture continues; null if it needs a new one. */
  public @Nullable Run findRun(ActorAddress view, String condition, boolean starts) {
    Run run = lastRuns.get(view);
    return run != null && run.starts() == starts && run.condition().equals(condition) ? run : null;
  }

  /**
   * {@code nowMs} is the time of the entry {@code version}, and {@code unixMs} that of the event.
   * {@code cancelable} is true for the end of a period that only a delay has caused.
   */
  public void addCapture(
      long version, long nowMs, int handle, long unixMs, Run run, boolean cancelable) {
    if (byteCount >= maxBytes) {
      recordOverflow(version, nowMs);
    }
    if (overflowMs != 0) {
      return;
    }
    nextOrdinal = version == lastVersion ? nextOrdinal : 0;
    lastVersion = version;
    boolean startsRun = !run.equals(lastRuns.put(run.view(), run));
    int size = CAPTURE_BYTES + (startsRun ? CAPTURE_BYTES + Long.BYTES * run.row().length : 0);
    captures.add(new Capture(version, nextOrdinal++, handle, unixMs, run, size));
    byteCount += size;
    QueuedSources queued = queuedSources.computeIfAbsent(run.condition(), _ -> new QueuedSources());
    if (handle >= queued.counts.length) {
      queued.counts = Arrays.copyOf(queued.counts, handle + handle / 2 + 16);
    }
    queued.counts[handle]++;
    queued.states.set(handle, run.starts());
    if (cancelable) {
      queued.cancelableEnds.put(handle, captures.getLast());
    } else {
      queued.cancelableEnds.remove(handle);
    }
  }

  /**
   * Continues a period instead of starting another, if the source's last capture is a cancelable
   * end from {@code minEndMs} on. No owner has proposed a capture of the present {@code version}.
   *
   * @return whether it has canceled an end
   */
  public boolean cancelEnd(long version, String condition, int handle, long minEndMs) {
    QueuedSources queued = queuedSources.get(condition);
    Capture end = queued == null ? null : queued.cancelableEnds.remove(handle);
    if (queued == null || end == null || end.version() != version || end.unixMs() < minEndMs) {
      return false;
    }
    canceledEnds.add(end);
    queued.states.set(handle);
    return true;
  }

  /** Such a capture keeps its position, but causes no transition. */
  public boolean isCanceled(Capture capture) {
    return !canceledEnds.isEmpty() && canceledEnds.contains(capture);
  }

  /** Removes the captures up to {@code logged}. */
  void removeCaptures(Position logged) {
    while (!captures.isEmpty()
        && logged.includesCapture(captures.element().version(), captures.element().ordinal())) {
      Capture capture = captures.remove();
      byteCount -= capture.byteCount();
      QueuedSources queued = Objects.requireNonNull(queuedSources.get(capture.run().condition()));
      if (--queued.counts[capture.handle()] == 0) {
        queued.cancelableEnds.remove(capture.handle());
      }
      if (isCanceled(capture)) {
        canceledEnds.remove(capture);
      }
    }
    if (captures.isEmpty()) {
      lastRuns.clear();
    }
    if (logged.includesCapture(overflowVersion, Integer.MAX_VALUE)) {
      // The owner had room for what this replica has dropped, or it logs the gap in this entry.
      endOverflow();
    }
  }
}
