package io.tieline.engine.recording;

import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentReader;
import java.util.BitSet;

/**
 * The last series of a segment of events. Each of its rows bounds the times of up to 1,024
 * consecutive events, so a read decodes only the pages that overlap its time range. A merge copies
 * these rows like any others. No row covers the events that disk format 4 has sealed.
 */
public final class EventIndex {
  private static final long SERIES = Long.MAX_VALUE;

  private static final int FIRST_NUMBER = 2;
  private static final int EVENT_COUNT = 3;

  /** The earliest time of an event, or of the start of a period that an event ends. */
  private static final int MIN_TIME = 4;

  private static final int MAX_TIME = 5;

  private EventIndex() {}

  /** Returns the rows of {@code events}, whose numbers are consecutive, followed by their index. */
  public static RowSource appendIndex(RowSource events) {
    Rows index = new Rows();
    return output -> {
      int startCount = output.getCount();
      if (events.readRows(output)) {
        for (int row = startCount; row < output.getCount(); row++) {
          addEvent(index, output, row);
        }
        return true;
      }
      output.addRows(index, 0, index.getCount());
      index.clear();
      return output.getCount() > startCount;
    };
  }

  private static void addEvent(Rows index, Rows events, int row) {
    long number = events.get(row, EventRows.NUMBER);
    if (index.getCount() == 0 || number % (1 << EventRows.SERIES_SHIFT) == 0) {
      long recordedMs = events.get(row, EventRows.RECORDED);
      index.addRow(SERIES, recordedMs, recordedMs, number, 0, Long.MAX_VALUE, Long.MIN_VALUE);
    }
    long unixMs = EventRows.getUnixMs(events, row);
    long durationMs = events.get(row, EventRows.DURATION);
    long startMs = durationMs == Rows.ABSENT ? unixMs : unixMs - durationMs;
    int last = index.getCount() - 1;
    index.set(last, EVENT_COUNT, index.get(last, EVENT_COUNT) + 1);
    index.set(last, MIN_TIME, Math.min(index.get(last, MIN_TIME), Math.min(startMs, unixMs)));
    index.set(last, MAX_TIME, Math.max(index.get(last, MAX_TIME), Math.max(startMs, unixMs)));
  }

  /**
   * Returns events of {@code segment} that neither have a time from {@code fromMs} to {@code toMs}
   * nor end a period that overlaps that range. Bit 0 is the segment's first event.
   */
  public static BitSet findExcludedEvents(
      SegmentReader reader, Segment segment, long fromMs, long toMs) {
    BitSet excluded = new BitSet();
    Rows index = new Rows();
    for (RowSource source = reader.openSeries(SERIES); source.readRows(index.clear()); ) {
      for (int row = 0; row < index.getCount(); row++) {
        if (index.get(row, MIN_TIME) > toMs || index.get(row, MAX_TIME) < fromMs) {
          int offset = Math.toIntExact(index.get(row, FIRST_NUMBER) - segment.firstBatch());
          excluded.set(offset, offset + (int) index.get(row, EVENT_COUNT));
        }
      }
    }
    return excluded;
  }
}
