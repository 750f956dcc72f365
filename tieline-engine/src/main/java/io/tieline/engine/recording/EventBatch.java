package io.tieline.engine.recording;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.event.EventValues;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Rows;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects the events of one entry. Every replica does that on its event loop, so the encoding is
 * only a copy, which omits what equals the previous event's. {@link #readRows} builds the rows
 * later.
 */
final class EventBatch {
  /** The period that an event ends. Each other value may be {@link Rows#ABSENT}. */
  record Period(long startMs, long unknownMs, long sourceCount) {}

  private static final int NEW_TYPE = 1;
  private static final int NEW_PARENT = 2;
  private static final int HAS_PERIOD = 4;

  private final WireWriter output = new WireWriter();
  private String lastName = "";
  private String lastSuffix = "";
  private @Nullable ActorAddress lastParent;
  private int count;

  /**
   * The type is {@code name} followed by {@code suffix}.
   *
   * @param actor null for an event of the whole partition
   * @param parent null unless the actor is a source
   */
  void addEvent(
      String name,
      String suffix,
      @Nullable ActorAddress actor,
      @Nullable ActorAddress parent,
      long unixMs,
      @Nullable Period period,
      Map<String, Object> value) {
    boolean newType = count == 0 || !name.equals(lastName) || !suffix.equals(lastSuffix);
    boolean newParent = count++ == 0 || !Objects.equals(parent, lastParent);
    output.writeByte(
        (newType ? NEW_TYPE : 0)
            | (newParent ? NEW_PARENT : 0)
            | (period == null ? 0 : HAS_PERIOD));
    if (newType) {
      output.writeString(name + suffix);
    }
    if (newParent) {
      output.writeString(parent == null ? "" : parent.toString());
    }
    output
        .writeString(actor == null ? "" : actor.type())
        .writeString(actor == null ? "" : actor.id())
        .writeVarLong(unixMs);
    if (period != null) {
      output.writeVarLong(unixMs - period.startMs());
      RecordStream.writeValue(
          RecordStream.writeValue(output, period.unknownMs()), period.sourceCount());
    }
    EventValues.write(output, value);
    lastName = name;
    lastSuffix = suffix;
    lastParent = parent;
  }

  int getCount() {
    return count;
  }

  /** Returns the bytes of the batch, and starts the next. */
  byte[] takeBytes(int lineage) {
    byte[] bytes = output.writeInt(lineage).toByteArray();
    output.reset();
    count = 0;
    return bytes;
  }

  static void readRows(RecordStream.Batch batch, Rows rows) {
    byte[] bytes = batch.bytes();
    int lineage = new WireReader(bytes, bytes.length - Integer.BYTES, Integer.BYTES).readInt();
    WireReader input = new WireReader(bytes);
    String type = "";
    String parent = "";
    for (long number = batch.firstNumber(); number <= batch.getLastNumber(); number++) {
      int flags = input.readByte();
      type = (flags & NEW_TYPE) == 0 ? type : input.readString();
      parent = (flags & NEW_PARENT) == 0 ? parent : input.readString();
      ActorAddress actor = new ActorAddress(input.readString(), input.readString());
      long unixMs = input.readVarLong();
      Period period =
          (flags & HAS_PERIOD) == 0
              ? null
              : new Period(
                  unixMs - input.readVarLong(),
                  RecordStream.readValue(input),
                  RecordStream.readValue(input));
      EventRows.addRow(
          rows,
          number,
          lineage,
          batch.savedMs(),
          new EventRows.Content(type, actor, parent, unixMs, period, EventValues.read(input)));
    }
  }
}
