package io.tieline.engine.timeline;

import io.tieline.engine.recording.EventRows;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The actors that a read selects: a view and the views below it, with their sources.
 *
 * @param keys sorted; empty selects every actor. Besides the views' keys it has those of sources
 *     that have moved into them, and the complements of those that have left them
 * @param incarnations sorted. They take precedence over {@code keys}, which are of present actors
 * @param unreachableSites their views may be missing from {@code keys}, so they must not be read
 */
@SuppressWarnings("ArrayRecordComponent")
record Scope(
    long[] keys, List<Incarnation> incarnations, long digest, List<String> unreachableSites) {
  static final Scope ALL = create(LongStream.empty(), List.of());

  /** Whether an actor's events are selected. A union keeps the first of two constants. */
  enum Membership {
    INCLUDED,
    /** They are if they name a selected parent, which no event of a view does. */
    BY_PARENT,
    EXCLUDED
  }

  /**
   * A removed actor, whose id may be used again. It has the events of {@code key} that were
   * recorded after the previous incarnation, until {@code endMs} inclusive.
   */
  record Incarnation(long key, long endMs, Membership membership) {
    static final Comparator<Incarnation> ORDER =
        Comparator.comparingLong(Incarnation::key)
            .thenComparingLong(Incarnation::endMs)
            .thenComparing(Incarnation::membership);

    static void write(WireWriter output, Incarnation value) {
      output
          .writeLong(value.key)
          .writeVarLong(value.endMs)
          .writeVarLong(value.membership.ordinal());
    }

    static Incarnation read(WireReader input) {
      return new Incarnation(
          input.readLong(), input.readVarLong(), input.readEnum(Membership.values()));
    }
  }

  static Scope create(LongStream keys, List<String> unreachableSites) {
    return create(keys, Stream.empty(), unreachableSites);
  }

  private static Scope create(
      LongStream keys, Stream<Incarnation> incarnations, List<String> unreachableSites) {
    long[] sorted = keys.sorted().toArray();
    int count = 0;
    long digest = 0;
    for (long key : sorted) {
      if (count == 0 || key != sorted[count - 1]) {
        sorted[count++] = key;
        digest = extendDigest(digest, key);
      }
    }
    List<Incarnation> distinct = new ArrayList<>();
    for (Incarnation next : incarnations.sorted(Incarnation.ORDER).toList()) {
      if (distinct.isEmpty()
          || distinct.getLast().key() != next.key()
          || distinct.getLast().endMs() != next.endMs()) {
        distinct.add(next);
        digest = extendDigest(extendDigest(digest, next.key()), next.endMs());
        digest = extendDigest(digest, next.membership().ordinal());
      }
    }
    return new Scope(Arrays.copyOf(sorted, count), distinct, digest, unreachableSites);
  }

  private static long extendDigest(long digest, long value) {
    return Long.rotateLeft(digest, 29) * 0x9e3779b97f4a7c15L + value;
  }

  Scope addActors(LongStream addedKeys, List<Incarnation> addedIncarnations) {
    return create(
        LongStream.concat(Arrays.stream(keys), addedKeys),
        Stream.concat(incarnations.stream(), addedIncarnations.stream()),
        unreachableSites);
  }

  Scope addScope(Scope other) {
    return addActors(Arrays.stream(other.keys), other.incarnations);
  }

  Scope withUnreachableSites(List<String> sites) {
    return new Scope(keys, incarnations, digest, sites);
  }

  WireWriter write(WireWriter output) {
    output.writeVarLong(keys.length).writeLongs(keys, 0, keys.length);
    return output.writeList(incarnations, Incarnation::write);
  }

  static Scope read(long digest, WireReader input) {
    long[] keys = new long[input.readCount()];
    input.readLongs(keys, 0, keys.length);
    return new Scope(keys, input.readList(Incarnation::read), digest, List.of());
  }

  int getEntryCount() {
    return keys.length + incarnations.size();
  }

  boolean isAll() {
    return keys.length == 0;
  }

  boolean containsKey(long key) {
    return isAll() || Arrays.binarySearch(keys, key) >= 0;
  }

  boolean hasIncarnation(long key) {
    return findIncarnation(key, 0) >= 0;
  }

  /** Returns whether it selects the view that had {@code key} at the time {@code recordedMs}. */
  boolean containsView(long key, long recordedMs) {
    int index = findIncarnation(key, recordedMs);
    return index < 0
        ? containsKey(key)
        : incarnations.get(index).membership() == Membership.INCLUDED;
  }

  boolean containsEvent(Rows rows, int row) {
    long actorKey = rows.get(row, EventRows.ACTOR_KEY);
    long parentKey = rows.get(row, EventRows.PARENT_KEY);
    long recordedMs = rows.get(row, EventRows.RECORDED);
    int index = findIncarnation(actorKey, recordedMs);
    if (index < 0) {
      return containsKey(actorKey)
          || (containsView(parentKey, recordedMs) && !containsKey(~actorKey));
    }
    return switch (incarnations.get(index).membership()) {
      case INCLUDED -> true;
      case BY_PARENT -> containsView(parentKey, recordedMs);
      case EXCLUDED -> false;
    };
  }

  /** Returns the index of the first one of {@code key} that ends at or after the time, or -1. */
  private int findIncarnation(long key, long recordedMs) {
    int index = 0;
    for (int limit = incarnations.size(); index < limit; ) {
      int middle = (index + limit) >>> 1;
      Incarnation candidate = incarnations.get(middle);
      if (candidate.key() < key || (candidate.key() == key && candidate.endMs() < recordedMs)) {
        index = middle + 1;
      } else {
        limit = middle;
      }
    }
    return index < incarnations.size() && incarnations.get(index).key() == key ? index : -1;
  }
}
