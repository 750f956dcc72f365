package io.tieline.engine.identity;

import io.tieline.store.RowBatch;
import io.tieline.store.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One leader's recent batches, in which each saved event links to the previous one of its source.
 * Each event has a <i>position</i>, which counts the events of all batches from 1. The batches stay
 * encoded, so an event costs only its link until it is read.
 */
public final class EventChain {
  /** The step of an event that was not above its source's {@link Marks}. */
  static final int BELOW_MARKS = 0;

  /** The step of an event above them that is no distance from a mark. */
  static final int IRREGULAR = Integer.MIN_VALUE;

  /** One proposed batch. */
  public static final class Entry {
    private final long firstPosition;

    /** Each has the distance to the previous event above the step. */
    private final long[] links;

    private final long proposedMs;
    private @Nullable RowBatch rows;
    private boolean hasStoredRows;

    private Entry(long firstPosition, RowBatch rows, long proposedMs) {
      this.firstPosition = firstPosition;
      this.rows = rows;
      this.proposedMs = proposedMs;
      links = new long[rows.getPositionCount()];
    }

    /** Replaces the proposed rows by those that were stored; null for none. */
    public void setStoredRows(@Nullable RowBatch storedRows) {
      rows = storedRows;
      hasStoredRows = true;
    }

    public long getEndPosition() {
      return firstPosition + links.length;
    }
  }

  /** The event at {@code index} of {@code entry}. It stays valid after the chain has freed it. */
  public record ProposedRow(Entry entry, int index) {
    /** Returns whether the entry is applied, and has stored the event. */
    public boolean isStored() {
      Rows row = new Rows();
      if (entry.hasStoredRows && entry.rows != null) {
        entry.rows.readRows(index, index + 1, row);
      }
      return row.getCount() > 0;
    }
  }

  /** Visits a source's events, newest first. */
  final class Cursor {
    private final Rows row = new Rows();
    private long nextPosition;
    private @Nullable Entry entry;
    private int index;

    Cursor moveTo(long position) {
      nextPosition = position;
      return this;
    }

    /** Returns false if the chain has no further event from {@code minPosition} on. */
    boolean moveToNextEvent(long minPosition) {
      Entry next = nextPosition < minPosition ? null : findEntry(nextPosition);
      entry = next;
      if (next != null) {
        index = (int) (nextPosition - next.firstPosition);
        long distance = next.links[index] >>> Integer.SIZE;
        nextPosition = distance == 0 ? 0 : nextPosition - distance;
      }
      return next != null;
    }

    long getPosition() {
      return Objects.requireNonNull(entry).firstPosition + index;
    }

    /**
     * Returns by how much the event raised the mark of sequences, or negated that of timestamps.
     */
    int getStep() {
      return (int) Objects.requireNonNull(entry).links[index];
    }

    /** Returns a table that has only the event, or no row if that was not stored after all. */
    Rows readRow() {
      RowBatch rows = Objects.requireNonNull(entry).rows;
      row.clear();
      if (rows != null) {
        rows.readRows(index, index + 1, row);
      }
      return row;
    }
  }

  final Cursor cursor = new Cursor();
  private final long retentionMs;
  private final int maxEventCount;

  /** Those before {@link #firstIndex} are null. */
  private final List<@Nullable Entry> entries = new ArrayList<>();

  /** By entry, so that a search reads no entry. */
  private final LongArrayList firstPositions = new LongArrayList();

  private int firstIndex;
  private long endPosition = 1;
  private long appliedPosition = 1;
  private long[] lastLinks = new long[0];
  private long lastFirstPosition;

  /** Applied events stay for {@code retentionMs}, up to {@code maxEventCount} of them. */
  public EventChain(long retentionMs, int maxEventCount) {
    this.retentionMs = retentionMs;
    this.maxEventCount = maxEventCount;
  }

  /** Gives the next positions to the events of {@code rows}. */
  public Entry addBatch(RowBatch rows, long nowMs) {
    Entry entry = new Entry(endPosition, rows, nowMs);
    entries.add(entry);
    firstPositions.addLong(endPosition);
    lastLinks = entry.links;
    lastFirstPosition = endPosition;
    endPosition = entry.getEndPosition();
    return entry;
  }

  /** Frees the last batch, in which no event was saved. Its positions stay used. */
  public void removeLastBatch() {
    entries.removeLast();
    firstPositions.removeAt(entries.size());
  }

  /** Returns the position of the last batch's first event. */
  public long getBatchPosition() {
    return lastFirstPosition;
  }

  /** Returns the position below which every event is applied. */
  public long getAppliedPosition() {
    return appliedPosition;
  }

  /** Returns the position that the first event of the next batch gets. */
  public long getEndPosition() {
    return endPosition;
  }

  /** Returns the saved event at {@code position}; null if that is applied, or 0. */
  public @Nullable ProposedRow findUnappliedRow(long position) {
    if (position < appliedPosition) {
      return null;
    }
    Entry entry = Objects.requireNonNull(findEntry(position));
    return new ProposedRow(entry, (int) (position - entry.firstPosition));
  }

  /** {@code position} is in the last batch, and {@code previousPosition} is 0 for none. */
  void linkEvent(long position, long previousPosition, int step) {
    long distance = position - previousPosition;
    lastLinks[(int) (position - lastFirstPosition)] =
        (distance > Integer.MAX_VALUE ? 0 : distance) << Integer.SIZE
            | Integer.toUnsignedLong(step);
  }

  /** Records that {@code entry} is applied. The events from {@code neededPosition} on stay. */
  public void onApplied(Entry entry, long neededPosition) {
    appliedPosition = entry.getEndPosition();
    for (Entry first; (first = getEntry(firstIndex)) != entry; entries.set(firstIndex++, null)) {
      if (first.getEndPosition() > neededPosition
          || (entry.proposedMs - first.proposedMs < retentionMs
              && appliedPosition - first.firstPosition < maxEventCount)) {
        break;
      }
    }
    if (firstIndex > entries.size() / 2) {
      entries.subList(0, firstIndex).clear();
      firstPositions.clear();
      entries.forEach(kept -> firstPositions.addLong(Objects.requireNonNull(kept).firstPosition));
      firstIndex = 0;
    }
  }

  private Entry getEntry(int index) {
    return Objects.requireNonNull(entries.get(index));
  }

  private @Nullable Entry findEntry(long position) {
    int start = firstIndex;
    int end = entries.size() - 1;
    if (end < start || position < firstPositions.getLong(start)) {
      return null;
    }
    // A duplicate is usually in the batch of its original.
    start = position >= firstPositions.getLong(end) ? end : start;
    while (start < end) {
      int middle = (start + end + 1) >>> 1;
      if (firstPositions.getLong(middle) <= position) {
        start = middle;
      } else {
        end = middle - 1;
      }
    }
    return getEntry(start);
  }
}
