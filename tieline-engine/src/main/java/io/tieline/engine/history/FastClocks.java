package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.BitSet;
import java.util.function.LongPredicate;

/**
 * The handles that have ever saved a reading whose timestamp was far ahead of the cluster's time.
 *
 * <p>A few such sources make the timestamps of every old segment overlap the present. A look-up for
 * any other source still skips the segments that were saved well before its timestamp.
 */
public final class FastClocks {
  public static final long MAX_LEAD_MS = 120_000;

  /** Never changed in place once a look-up holds it. */
  private BitSet handles = new BitSet(0);

  private boolean shared;

  boolean containsHandle(int handle) {
    return handles.get(handle);
  }

  void addHandle(int handle) {
    if (!handles.get(handle)) {
      handles = shared ? handles.get(0, handles.length()) : handles;
      shared = false;
      handles.set(handle);
    }
  }

  /** Returns a test of a series that any thread may use. */
  LongPredicate shareSeries() {
    BitSet current = handles;
    shared = true;
    return series -> current.get(ReadingHistory.getHandle(series));
  }

  void writeSnapshot(WireWriter output) {
    output.writeBytes(handles.toByteArray());
  }

  void restoreSnapshot(WireReader input) {
    handles = BitSet.valueOf(input.readBytes());
  }
}
