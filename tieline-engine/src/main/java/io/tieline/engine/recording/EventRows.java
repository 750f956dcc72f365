package io.tieline.engine.recording;

import io.tieline.api.ActorAddress;
import io.tieline.engine.recording.EventBatch.Period;
import io.tieline.protocol.event.EventValues;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Rows;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The row of an event. Filters and reports read only the fixed columns, which hold a key in place
 * of each name. The names and the other values follow, packed into further columns.
 */
public final class EventRows {
  /** The type of the event that follows a time in which a partition could receive nothing. */
  public static final String GAP_TYPE = "recording_gap";

  public static final String FEED_LOST_TYPE = "feed_lost";
  public static final String FEED_RESTORED_TYPE = "feed_restored";
  public static final String TOPOLOGY_CHANGE_TYPE = "topology_change";
  public static final String DECISION_TYPE = "decision";
  public static final String OPERATOR_ACTION_TYPE = "operator_action";

  /** The types that are not the start or end of an application's condition. */
  public static final List<String> PLATFORM_TYPES =
      List.of(
          FEED_LOST_TYPE,
          FEED_RESTORED_TYPE,
          GAP_TYPE,
          TOPOLOGY_CHANGE_TYPE,
          DECISION_TYPE,
          OPERATOR_ACTION_TYPE);

  public static final String START_SUFFIX = "_start";
  public static final String END_SUFFIX = "_end";

  /** The series of an event is its number shifted right by this, so a read can start anywhere. */
  public static final int SERIES_SHIFT = 10;

  public static final int RECORDED = Rows.SAVED;
  public static final int NUMBER = 2;
  static final int LINEAGE = 3;

  /** The recorded time minus the event's own. */
  public static final int DELAY = 4;

  public static final int TYPE_KEY = 5;
  public static final int ACTOR_TYPE_KEY = 6;
  public static final int ACTOR_KEY = 7;

  /** Absent unless the actor is a source. */
  public static final int PARENT_KEY = 8;

  /** The length of the period that the event ends, if it ends one. */
  public static final int DURATION = 9;

  /** The part of {@link #DURATION} in which a source's condition was unknown. */
  public static final int UNKNOWN = 10;

  /** The number of sources whose state was unknown throughout {@link #DURATION}. */
  public static final int SOURCE_COUNT = 11;

  private static final int TEXT_LENGTH = 12;
  private static final int FIRST_TEXT = 13;
  private static final int BYTES_PER_COLUMN = 7;

  /**
   * The type of {@code actor} is empty for an event of the partition, and {@code parent} unless it
   * is a source.
   */
  record Content(
      String type,
      ActorAddress actor,
      String parent,
      long unixMs,
      @Nullable Period period,
      Map<String, Object> value) {}

  private EventRows() {}

  /** Returns the 63-bit FNV-1a hash of the UTF-16 units. It is part of the disk format. */
  public static long computeKey(String text) {
    long hash = 0xcbf29ce484222325L;
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * 0x100000001b3L;
    }
    return hash >>> 1;
  }

  public static long getUnixMs(Rows rows, int row) {
    return rows.get(row, RECORDED) - rows.get(row, DELAY);
  }

  static void addRow(Rows rows, long number, int lineage, long recordedMs, Content event) {
    String actor = event.actor().type().isEmpty() ? "" : event.actor().toString();
    WireWriter text = new WireWriter(96).writeString(event.type()).writeString(actor);
    EventValues.write(text.writeString(event.parent()), event.value());
    long[] columns = new long[FIRST_TEXT + Math.ceilDiv(text.getLength(), BYTES_PER_COLUMN)];
    columns[RECORDED] = recordedMs;
    columns[Rows.TIMESTAMP] = recordedMs;
    columns[NUMBER] = number;
    columns[LINEAGE] = lineage;
    columns[DELAY] = recordedMs - event.unixMs();
    columns[TYPE_KEY] = computeKey(event.type());
    columns[ACTOR_TYPE_KEY] = computeKey(actor.isEmpty() ? "site" : event.actor().type());
    columns[ACTOR_KEY] = actor.isEmpty() ? Rows.ABSENT : computeKey(actor);
    columns[PARENT_KEY] = event.parent().isEmpty() ? Rows.ABSENT : computeKey(event.parent());
    Period period = event.period();
    columns[DURATION] = period == null ? Rows.ABSENT : event.unixMs() - period.startMs();
    columns[UNKNOWN] = period == null ? Rows.ABSENT : period.unknownMs();
    columns[SOURCE_COUNT] = period == null ? Rows.ABSENT : period.sourceCount();
    columns[TEXT_LENGTH] = text.getLength();
    for (int index = 0; index < text.getLength(); index++) {
      columns[FIRST_TEXT + index / BYTES_PER_COLUMN] |=
          Byte.toUnsignedLong(text.getArray()[index]) << getShift(index);
    }
    rows.addRow(number >> SERIES_SHIFT, columns);
  }

  private static int getShift(int textIndex) {
    return Byte.SIZE * (BYTES_PER_COLUMN - 1 - textIndex % BYTES_PER_COLUMN);
  }

  public static RecordedEvent readEvent(Rows rows, int row, int partitionId, String site) {
    byte[] bytes = new byte[(int) rows.get(row, TEXT_LENGTH)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] =
          (byte) (rows.get(row, FIRST_TEXT + index / BYTES_PER_COLUMN) >> getShift(index));
    }
    WireReader text = new WireReader(bytes);
    String type = text.readString();
    String actor = text.readString();
    String parent = text.readString();
    long unixMs = getUnixMs(rows, row);
    Map<String, Object> value = new LinkedHashMap<>();
    if (rows.get(row, DURATION) != Rows.ABSENT) {
      value.put("start_unix_ms", unixMs - rows.get(row, DURATION));
      value.put("duration_ms", rows.get(row, DURATION));
    }
    if (rows.get(row, UNKNOWN) != Rows.ABSENT) {
      value.put("unknown_ms", rows.get(row, UNKNOWN));
    }
    if (rows.get(row, SOURCE_COUNT) != Rows.ABSENT) {
      value.put("unknown_source_count", rows.get(row, SOURCE_COUNT));
    }
    value.putAll(EventValues.read(text));
    return new RecordedEvent(
        partitionId
            + "-"
            + HexFormat.of().toHexDigits((int) rows.get(row, LINEAGE))
            + "-"
            + rows.get(row, NUMBER),
        type,
        actor.isEmpty() ? "site/" + site : actor,
        parent.isEmpty() ? null : parent,
        site,
        unixMs,
        rows.get(row, RECORDED),
        value);
  }
}
