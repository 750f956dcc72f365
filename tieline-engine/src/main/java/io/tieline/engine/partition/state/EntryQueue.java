package io.tieline.engine.partition.state;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;

/**
 * Lets a follower apply entries without evaluating any view, which is two thirds of their cost.
 *
 * <p>A view can be rebuilt from its inputs at any time, except for its derived fields, which depend
 * on history. So each entry of the owner carries a checkpoint with the derived fields that changed
 * in the entries that the owner has applied since its previous one. A follower holds an entry until
 * a later checkpoint covers it, and copies the checkpoint's derived fields. Covered entries collect
 * in a buffer, and are applied to the sources alone in runs.
 *
 * <p>{@link #catchUp} rebuilds the views and applies the held entries in full. That gives the state
 * of a replica that never deferred anything, so <b>anything that reads or changes views, sources or
 * the time on a follower must call it first</b>. Ids and links are never deferred.
 */
public final class EntryQueue {
  private static final int MAX_HELD_BYTES = 16 << 20;
  private static final int MAX_HELD_ENTRY_COUNT = 32_768;

  /** About two events per source. This bounds what a new owner has to apply before it serves. */
  private static final int COVERED_BYTES_PER_ACTOR = 32;

  /**
   * Bounds a run to a few milliseconds. Partitions with equal load fill their buffers together, so
   * all their runs can fall between two heartbeats.
   */
  private static final int MAX_COVERED_BYTES = 256 << 10;

  /** A rebuild reads every source, so this many entries are applied in full after a forced one. */
  private static final int FULL_ENTRY_COUNT = 32;

  private static final int MAX_RECORD_HEADER_BYTES = 32;

  private record HeldEntry(EntryType type, long index, WireReader body, int byteCount) {}

  private final ActorGraph graph;
  private final DerivedChanges derivedChanges;
  private final ArrayDeque<HeldEntry> heldEntries = new ArrayDeque<>();
  private final WireWriter records = new WireWriter();

  /** Copies of the covered entries, so that the collector does not move them again and again. */
  private WireWriter coveredEntries = new WireWriter(0);

  private int heldBytes;
  private int remainingFullEntryCount;
  private boolean owned;
  private long lastOwnerTimeMs;

  /** The index through which the derived fields are exact. */
  private long appliedIndex;

  EntryQueue(ActorGraph graph, DerivedChanges derivedChanges, long appliedIndex) {
    this.graph = graph;
    this.derivedChanges = derivedChanges;
    this.appliedIndex = appliedIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the owner time of the last committed entry, which may still be held. */
  public long getLastOwnerTimeMs() {
    return lastOwnerTimeMs;
  }

  /** Continues at {@code index}, to which a forced recovery has moved the log. */
  void skipTo(long index) {
    catchUp();
    appliedIndex = index;
  }

  /** Sets whether this replica is the owner, which applies each entry at once and in full. */
  public void setOwned(boolean owned) {
    this.owned = owned;
    if (owned) {
      catchUp();
      coveredEntries = new WireWriter(0);
      derivedChanges.restart(appliedIndex);
    }
  }

  /** Writes the header of an entry of the owner. */
  public WireWriter writeHeader(WireWriter output, EntryType type, long timeMs, long wallClockMs) {
    derivedChanges.write(output.writeByte(type.ordinal()), appliedIndex, records);
    return output.writeVarLong(timeMs).writeVarLong(wallClockMs);
  }

  /** Call this when the replica has accepted the entry whose header was written last. */
  public void onProposed() {
    derivedChanges.restart(appliedIndex);
  }

  /** Applies or holds a committed entry; {@code input} is positioned after its type. */
  void addEntry(EntryType type, long index, WireReader input) {
    int byteCount = input.getRemaining();
    long baseIndex = input.readVarLong();
    long coveredIndex = baseIndex + input.readVarLong();
    int recordBytes = input.readVarInt();
    int recordOffset = input.skipBytes(recordBytes);
    lastOwnerTimeMs =
        new WireReader(input.getArray(), input.getPosition(), input.getRemaining()).readVarLong();
    if (owned || remainingFullEntryCount > 0) {
      remainingFullEntryCount = Math.max(0, remainingFullEntryCount - 1);
      applyEntry(type, index, input);
      return;
    }
    heldEntries.add(new HeldEntry(type, index, input, byteCount));
    heldBytes += byteCount;
    boolean hasGap = heldEntries.element().index() <= baseIndex;
    if (hasGap || heldBytes > MAX_HELD_BYTES || heldEntries.size() > MAX_HELD_ENTRY_COUNT) {
      remainingFullEntryCount = graph.evaluator.isSuspended() ? FULL_ENTRY_COUNT : 0;
      catchUp();
    } else if (heldEntries.element().index() <= coveredIndex) {
      graph.evaluator.suspend();
      coverHeldEntries(coveredIndex);
      derivedChanges.applyRecords(new WireReader(input.getArray(), recordOffset, recordBytes));
    }
  }

  /** Brings the whole graph up to the last committed entry. */
  public void catchUp() {
    if (graph.evaluator.isSuspended()) {
      applyCoveredEntries();
      graph.evaluator.rebuildViews();
    }
    while (!heldEntries.isEmpty()) {
      HeldEntry entry = removeHeldEntry();
      applyEntry(entry.type(), entry.index(), entry.body());
    }
  }

  private HeldEntry removeHeldEntry() {
    HeldEntry entry = heldEntries.remove();
    heldBytes -= entry.byteCount();
    return entry;
  }

  private void coverHeldEntries(long lastIndex) {
    int actorCount = graph.getSources().getCount() + graph.getViews().getCount();
    int capacity = Math.min(COVERED_BYTES_PER_ACTOR * actorCount, MAX_COVERED_BYTES);
    while (!heldEntries.isEmpty() && heldEntries.element().index() <= lastIndex) {
      HeldEntry entry = removeHeldEntry();
      WireReader body = entry.body();
      // A large entry touches most rows by itself, so copying it would gain nothing.
      if (entry.byteCount() > capacity / 4
          || coveredEntries.getLength() + entry.byteCount() + MAX_RECORD_HEADER_BYTES > capacity) {
        applyCoveredEntries();
        applyEntry(entry.type(), entry.index(), body);
      } else {
        coveredEntries.ensureCapacity(capacity - coveredEntries.getLength());
        coveredEntries.writeByte(entry.type().ordinal()).writeVarLong(entry.index());
        coveredEntries.writeVarLong(body.getRemaining());
        coveredEntries.writeRaw(body.getArray(), body.getPosition(), body.getRemaining());
      }
    }
  }

  private void applyCoveredEntries() {
    WireReader input = new WireReader(coveredEntries.getArray(), 0, coveredEntries.getLength());
    coveredEntries.reset();
    while (input.hasRemaining()) {
      EntryType type = input.readEnum(EntryType.VALUES);
      long index = input.readVarLong();
      int length = input.readVarInt();
      applyEntry(type, index, new WireReader(input.getArray(), input.skipBytes(length), length));
    }
  }

  private void applyEntry(EntryType type, long index, WireReader body) {
    graph.applyEntry(type, index, body);
    appliedIndex = index;
  }
}
