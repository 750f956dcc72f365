package io.tieline.connectors;

import io.tieline.api.ActorSchema;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/** The messages of an {@link MqttDeferralSession}. See docs/formats/mqtt.md. */
final class DeferredBatchCodec {
  private static final int VERSION = 3;

  /** The oldest version that a broker may hold. Its events lack {@code measured_ms}. */
  private static final int MIN_VERSION = 2;

  private static final int MAX_VALUE_BYTES = 11;

  private final String typeName;
  private final int fieldCount;

  DeferredBatchCodec(String typeName, int fieldCount) {
    this.typeName = typeName;
    this.fieldCount = fieldCount;
  }

  /** Returns 0 for a payload without an id. */
  static long readBatchId(byte[] payload) {
    return payload.length < Long.BYTES ? 0 : new WireReader(payload).readLong();
  }

  /**
   * Removes and encodes as many {@code events} as fit into {@code maxBytes}, and at least one.
   * {@code proof} must hold for all.
   */
  byte[] encodeBatch(long batchId, ReceiptProof proof, Queue<PendingEvent> events, int maxBytes) {
    WireWriter output =
        new WireWriter()
            .writeLong(batchId)
            .writeByte(VERSION)
            .writeString(typeName)
            .writeVarLong(fieldCount);
    proof.write(output);
    int headerLength = output.getLength();
    while (!events.isEmpty()) {
      PendingEvent event = events.element();
      int formerLength = output.getLength();
      output.writeString(event.id());
      writeValues(
          output, event.generation(), event.sequence(), event.timestampMs(), event.measuredMs());
      writeValues(output, event.fields());
      if (output.getLength() > maxBytes && formerLength > headerLength) {
        output.truncate(formerLength);
        break;
      }
      events.remove();
    }
    return output.toByteArray();
  }

  /** Returns an upper bound on the length of {@code event} in a batch. */
  static int computeMaxBytes(PendingEvent event) {
    return 3 * event.id().length() + MAX_VALUE_BYTES * (5 + event.fields().length);
  }

  private static void writeValues(WireWriter output, long... values) {
    for (long value : values) {
      output.writeBoolean(value != ActorSchema.NULL);
      if (value != ActorSchema.NULL) {
        output.writeSignedVarLong(value);
      }
    }
  }

  private static long readValue(WireReader input) {
    return input.readBoolean() ? input.readSignedVarLong() : ActorSchema.NULL;
  }

  /**
   * Returns backfill events, and sets the proof of {@code delivery}. Fields that only one of the
   * two schemas has are absent.
   */
  List<PendingEvent> decodeBatch(byte[] payload, Delivery delivery) {
    WireReader input = new WireReader(payload);
    input.skipBytes(Long.BYTES);
    int version = input.readByte();
    if (version < MIN_VERSION || version > VERSION || !input.readString().equals(typeName)) {
      throw new MalformedDataException(
          "expected version " + MIN_VERSION + " to " + VERSION + " and the type " + typeName);
    }
    int storedFieldCount = input.readVarInt();
    delivery.proof = ReceiptProof.read(input);
    List<PendingEvent> events = new ArrayList<>();
    while (input.hasRemaining()) {
      long[] fields = new long[fieldCount];
      Arrays.fill(fields, ActorSchema.NULL);
      events.add(
          new PendingEvent(
              0,
              input.readString(),
              readValue(input),
              readValue(input),
              readValue(input),
              version == MIN_VERSION ? ActorSchema.NULL : readValue(input),
              fields,
              false,
              delivery,
              () -> "a deferred batch"));
      for (int index = 0; index < storedFieldCount; index++) {
        long value = readValue(input);
        if (index < fieldCount) {
          fields[index] = value;
        }
      }
    }
    return events;
  }
}
