package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;

/**
 * Identifies the states in which a partition froze sources for an export. A partition that has an
 * id still has every reading that it saved before; a takeover or a rollback that loses such a
 * reading loses the id too.
 */
final class FreezeIds {
  /** Every partition has this id. */
  static final long INITIAL_ID = 0;

  private static final int MAX_COUNT = 256;

  /** An id is the last batch's number above this many bits of the wall clock. */
  private static final int CLOCK_BITS = 20;

  private final ArrayDeque<Long> ids = new ArrayDeque<>();

  private long lastTimeMs;

  void addFreeze(long lastBatch, long wallClockMs, long maxSavedMs) {
    lastTimeMs = Math.max(wallClockMs, maxSavedMs);
    ids.add(lastBatch << CLOCK_BITS | (wallClockMs & ((1 << CLOCK_BITS) - 1)));
    if (ids.size() > MAX_COUNT) {
      ids.remove();
    }
  }

  long getLastId() {
    return ids.isEmpty() ? INITIAL_ID : ids.getLast();
  }

  /**
   * Returns a bound on the saved times before the last freeze. An origin that loses the freeze can
   * save later readings, which the exported state has not counted.
   */
  long getLastTimeMs() {
    return lastTimeMs;
  }

  boolean containsId(long id) {
    long lastBatch = id >>> CLOCK_BITS;
    return lastBatch == 0
        || ids.contains(id)
        || (ids.size() == MAX_COUNT && lastBatch <= ids.getFirst() >>> CLOCK_BITS);
  }

  void writeSnapshot(WireWriter output) {
    output.writeList(ids, WireWriter::writeVarLong).writeVarLong(lastTimeMs);
  }

  void restoreSnapshot(WireReader input) {
    ids.addAll(input.readList(WireReader::readVarLong));
    lastTimeMs = input.readVarLong();
  }
}
