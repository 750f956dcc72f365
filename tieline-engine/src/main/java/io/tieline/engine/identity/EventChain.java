package io.tieline.engine.identity;

import io.tieline.store.RowBatch;
import io.tieline.store.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One leader's recent batches, in which each saved event links to the previous one of its source.
 * Each event has a <i>position</i>, which counts the events of all batches from 1. The batches stay
 * encoded, so an event costs only its link until it is read.
 */
public final class EventChain {
  /** In a link: the event was above its source's {@link Marks}. The other bits are a distance. */
  private static final int ABOVE_MARKS = Integer.MIN_VALUE;

  /** One proposed batch. */
  public static final class Entry {
    private final long firstPosition;
    private final int[] links;
    private final long proposedMs;
    private @Nullable RowBatch rows;

    private Entry(long firstPosition, RowBatch rows, long proposedMs) {
      this.firstPosition = firstPosition;
      this.rows = rows;
      this.proposedMs = proposedMs;
      links = new int[rows.getPositionCount()];
    }

    /** Replaces the proposed rows by those that were stored; null for none. */
    public void setStoredRows(@Nullable RowBatch storedRows) {
      rows = storedRows;
    }

    public long getEndPosition() {
      return firstPosition + links.length;
    }
  }

  /** Reads a source's stored or proposed events, newest first. */
  final class Cursor {
    private final Rows row = new Rows();
    private long position;
    private boolean aboveMarks;

    Cursor moveTo(long newPosition) {
      position = newPosition;
      return this;
    }

    /** Returns false if the chain has no further event from {@code minPosition} on. */
    boolean readNextEvent(long minPosition) {
      row.clear();
      while (row.getCount() == 0) {
        Entry entry = position < minPosition ? null : findEntry(position);
        if (entry == null) {
          return false;
        }
        int index = (int) (position - entry.firstPosition);
        int distance = entry.links[index] & ~ABOVE_MARKS;
        aboveMarks = entry.links[index] < 0;
        position = distance == 0 ? 0 : position - distance;
        if (entry.rows != null) {
          entry.rows.readRows(index, index + 1, row);
        }
      }
      return true;
    }

    /** Returns a table whose only row is the event. */
    Rows getRow() {
      return row;
    }

    /** Returns whether the event's key was above those of all that its source had saved before. */
    boolean wasAboveMarks() {
      return aboveMarks;
    }
  }

  final Cursor cursor = new Cursor();
  private final long retentionMs;
  private final int maxEventCount;

  /** Those before {@link #firstIndex} are null. */
  private final List<@Nullable Entry> entries = new ArrayList<>();

  private int firstIndex;
  private long endPosition = 1;
  private long appliedPosition = 1;
  private int[] lastLinks = new int[0];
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
    lastLinks = entry.links;
    lastFirstPosition = endPosition;
    endPosition = entry.getEndPosition();
    return entry;
  }

  /** Frees the last batch, in which no event was saved. Its positions stay used. */
  public void removeLastBatch() {
    entries.removeLast();
  }

  /** Returns the position of the last batch's first event. */
  public long getBatchPosition() {
    return lastFirstPosition;
  }

  /** Returns the position below which every event is applied. */
  public long getAppliedPosition() {
    return appliedPosition;
  }

  /** {@code position} is in the last batch, and {@code previousPosition} is 0 for none. */
  void linkEvent(long position, long previousPosition, boolean aboveMarks) {
    long distance = position - previousPosition;
    lastLinks[(int) (position - lastFirstPosition)] =
        (distance > Integer.MAX_VALUE ? 0 : (int) distance) | (aboveMarks ? ABOVE_MARKS : 0);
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
      firstIndex = 0;
    }
  }

  private Entry getEntry(int index) {
    return Objects.requireNonNull(entries.get(index));
  }

  private @Nullable Entry findEntry(long position) {
    int start = firstIndex;
    int end = entries.size() - 1;
    if (end < start || position < getEntry(start).firstPosition) {
      return null;
    }
    // A duplicate is usually in the batch of its original.
    start = position >= getEntry(end).firstPosition ? end : start;
    while (start < end) {
      int middle = (start + end + 1) >>> 1;
      if (getEntry(middle).firstPosition <= position) {
        start = middle;
      } else {
        end = middle - 1;
      }
    }
    return getEntry(start);
  }
}
