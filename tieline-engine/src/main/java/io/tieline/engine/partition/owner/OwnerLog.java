package io.tieline.engine.partition.owner;

import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.feed.FeedStatus;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.recording.Recording;
import io.tieline.protocol.link.ClockDrift;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;

/** Proposes the owner's entries, stamped with the owner time, and converts between its clocks. */
final class OwnerLog {
  static final long NS_PER_MS = 1_000_000;

  /** Leaves room below {@link Replica#MAX_COMMAND_BYTES} for the records that cross it. */
  private static final int ENTRY_BUDGET_BYTES = 256 << 10;

  private final EventLoop loop;
  private final Replica replica;
  private final WireWriter header = new WireWriter();
  private final long startNs;
  private final long startTimeMs;
  private final long staleAfterNs;
  private long graphStartNs;
  private long lastProposalNs;
  private long lastProposalIndex;
  private long appliedIndex;

  /** The entry whose commit {@link #checkStall} awaits, and since when. */
  private long watchedIndex;

  private long watchStartNs;

  /** {@code startTimeMs} is the owner time now. */
  OwnerLog(EventLoop loop, Replica replica, long startTimeMs, long staleAfterMs) {
    this.loop = loop;
    this.replica = replica;
    this.startTimeMs = startTimeMs;
    startNs = loop.getNowNs();
    graphStartNs = startNs;
    staleAfterNs = staleAfterMs * NS_PER_MS;
  }

  long getStartNs() {
    return startNs;
  }

  /** Returns since when this owner has had the present views and links. */
  long getGraphStartNs() {
    return graphStartNs;
  }

  void onGraphReplaced() {
    graphStartNs = loop.getNowNs();
  }

  long getNowNs() {
    return loop.getNowNs();
  }

  long getStaleAfterNs() {
    return staleAfterNs;
  }

  /** Returns the current owner time. */
  long getTimeMs() {
    return startTimeMs + (loop.getNowNs() - startNs) / NS_PER_MS;
  }

  long getLastProposalNs() {
    return lastProposalNs;
  }

  /** Returns whether a proof with the time {@code timeNs} is stale now. */
  boolean isExpired(long timeNs) {
    return ClockDrift.getUpperBound(loop.getNowNs() - timeNs) > staleAfterNs;
  }

  long convertToMonotonicNs(long ownerTimeMs) {
    return startNs + (ownerTimeMs - startTimeMs) * NS_PER_MS;
  }

  long convertToWallClockMs(long timeNs) {
    return replica.getMedianWallClockMs() - (loop.getNowNs() - timeNs) / NS_PER_MS;
  }

  /**
   * Returns whether an entry with {@code records} takes no further record. Every entry whose size
   * depends on the input asks this, and leaves the remaining records to the next entry.
   */
  boolean isEntryFull(WireWriter records) {
    return records.getLength() >= loop.varyConstant(ENTRY_BUDGET_BYTES, 64, 512);
  }

  /** Returns a buffer with the header of an entry, valid until the next call. */
  WireWriter startEntry(EntryType type) {
    return type.writeHeader(header.reset(), getTimeMs(), replica.getMedianWallClockMs());
  }

  /** Proposes the started entry, followed by {@code body}. Returns its index, or -1 if refused. */
  long proposeEntry(ByteBuffer body) {
    long index = replica.propose(header, body);
    if (index >= 0) {
      lastProposalNs = loop.getNowNs();
      lastProposalIndex = index;
    }
    return index;
  }

  long proposeEntry(EntryType type, WireWriter body) {
    startEntry(type);
    return proposeEntry(body.toBuffer());
  }

  /**
   * Logs a gap if an entry has waited for as long as one, and later entries have advanced the owner
   * time. Sources become silent in those, although the owner may be refusing their events, and can
   * log no loss of a feed until its last tick is applied. Call this regularly.
   */
  void checkStall(long silentAfterMs) {
    if (!isApplied(watchedIndex)) {
      if (lastProposalIndex == watchedIndex
          || !Recording.isGap((loop.getNowNs() - watchStartNs) / NS_PER_MS, silentAfterMs)) {
        return;
      }
      WireWriter record = new WireWriter();
      ActorGraph.writeFeedStatus(
          record, "", FeedStatus.STALLED, convertToWallClockMs(watchStartNs));
      if (proposeEntry(EntryType.TICK, record) < 0) {
        return;
      }
    }
    watchedIndex = lastProposalIndex;
    watchStartNs = loop.getNowNs();
  }

  void logWarning(String message) {
    loop.getLog().logWarning("partition " + replica.getGroupId() + ": " + message);
  }

  void runBeforeNextRound(Runnable task) {
    replica.runBeforeNextRound(task);
  }

  void onApplied(long index) {
    appliedIndex = index;
  }

  /** Returns whether this owner's entry at {@code index} is applied; true for 0. */
  boolean isApplied(long index) {
    return index <= appliedIndex;
  }
}
