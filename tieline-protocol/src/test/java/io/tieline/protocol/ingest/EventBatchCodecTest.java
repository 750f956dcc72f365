package io.tieline.protocol.ingest;

import static io.tieline.api.ActorSchema.NULL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EventBatchCodecTest {
  private static final long[] EDGE_VALUES = {NULL, NULL + 1, -1, 0, 255, 256, Long.MAX_VALUE};

  private static EventColumns createRandomEvents(SplittableRandom random) {
    EventColumns events =
        new EventColumns().reset(random.nextInt(9), random.nextInt(5), random.nextInt(40));
    for (int column = 0; column < events.getColumnCount(); column++) {
      long base = random.nextBoolean() ? 0 : random.nextLong();
      int bitCount = random.nextInt(1, 65);
      int kind = random.nextInt(4);
      for (int index = 0; index < events.getCount(); index++) {
        long value = base + (random.nextLong() >>> (64 - bitCount));
        events.getColumn(column)[index] =
            switch (kind) {
              case 0 -> EDGE_VALUES[random.nextInt(1 + bitCount % EDGE_VALUES.length)];
              case 1 -> random.nextInt(3) == 0 ? NULL : value;
              default -> value;
            };
      }
    }
    return events;
  }

  private static byte[] encodeEvents(EventColumns events) {
    WireWriter output = new WireWriter(0);
    EventBatchCodec.encode(events, output);
    return output.toByteArray();
  }

  @Test
  void decodesWhatItEncodes() {
    SplittableRandom random = new SplittableRandom(1);
    EventColumns decoded = new EventColumns();
    for (int round = 0; round < 20_000; round++) {
      EventColumns events = createRandomEvents(random);
      byte[] bytes = encodeEvents(events);
      assertThat(EventBatchCodec.validate(ByteBuffer.wrap(bytes))).isEqualTo(events.getCount());
      EventBatchCodec.decode(bytes, 0, bytes.length, decoded);
      assertThat(decoded.getTypeIndex()).isEqualTo(events.getTypeIndex());
      for (int column = 0; column < events.getColumnCount(); column++) {
        assertThat(Arrays.copyOf(decoded.getColumn(column), decoded.getCount()))
            .isEqualTo(Arrays.copyOf(events.getColumn(column), events.getCount()));
      }
    }
  }

  @Test
  void decodesVersion2WithoutMeasuredTimes() {
    WireWriter output =
        new WireWriter().writeByte(2).writeVarLong(0).writeVarLong(1).writeVarLong(1);
    for (long constant : new long[] {4, 0, 7, 1_000, -5}) {
      output.writeByte(0).writeSignedVarLong(constant);
    }
    byte[] bytes =
        Arrays.copyOf(output.toByteArray(), output.getLength() + EventBatchCodec.PADDING_BYTES);
    EventColumns decoded = new EventColumns();
    EventBatchCodec.decode(bytes, 0, bytes.length, decoded);
    assertThat(decoded.getTimestampsMs()[0]).isEqualTo(1_000);
    assertThat(decoded.getMeasuredTimesMs()[0]).isEqualTo(NULL);
    assertThat(decoded.getField(0)[0]).isEqualTo(-5);
    assertThat(new EventBatchReader().openBatch(ByteBuffer.wrap(bytes)).hasMeasuredTimes())
        .isFalse();
  }

  @Test
  void decodesInAnyOrder() {
    SplittableRandom random = new SplittableRandom(5);
    EventStage stage = new EventStage();
    for (int round = 0; round < 5_000; round++) {
      EventColumns events = createRandomEvents(random);
      int[] order = random.ints(events.getCount(), 0, Math.max(1, events.getCount())).toArray();
      stage.openBatch(openBatch(events));
      stage.sortBatch(order);
      stage.selectEvents(order.length / 3, EventStage.CAPACITY);
      for (int column = 0; column < events.getColumnCount(); column++) {
        for (int index = 0; index < stage.getCount(); index++) {
          assertThat(stage.getValue(column * EventStage.CAPACITY, index))
              .isEqualTo(events.getColumn(column)[order[order.length / 3 + index]]);
        }
      }
    }
  }

  @Test
  void decodesEveryCorruptBatchThatItValidates() {
    SplittableRandom random = new SplittableRandom(2);
    EventColumns decoded = new EventColumns();
    int refusedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = encodeEvents(createRandomEvents(random));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      int count;
      try {
        count = EventBatchCodec.validate(ByteBuffer.wrap(bytes));
      } catch (MalformedDataException exception) {
        refusedCount++;
        continue;
      }
      EventBatchCodec.decode(bytes, 0, bytes.length, decoded);
      assertThat(decoded.getCount()).isEqualTo(count);
    }
    assertThat(refusedCount).isBetween(500, 19_000);
  }

  @Test
  void refusesEveryTruncation() {
    byte[] bytes = encodeEvents(createRandomEvents(new SplittableRandom(3)));
    for (int length = 0; length < bytes.length; length++) {
      int truncatedLength = length;
      assertThatThrownBy(() -> EventBatchCodec.validate(ByteBuffer.wrap(bytes, 0, truncatedLength)))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void headersAcceptOnlyValidBatches() {
    SplittableRandom random = new SplittableRandom(4);
    EventValidator validator =
        new EventValidator(
            new EventSchema("events", "id", List.of(new EventField("value", true, -300, 300))));
    int acceptedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      EventColumns events = new EventColumns().reset(0, 1, 0);
      for (int index = 0; index < 2; index++) {
        long value =
            random.nextInt(20) == 0
                ? EDGE_VALUES[random.nextInt(EDGE_VALUES.length)]
                : random.nextInt(-310, 310);
        events.addEvent(0, 0, random.nextInt(-1, 20), 0, new long[] {value}, 0);
      }
      if (validator.findUnprovenColumns(openBatch(events)) == 0) {
        acceptedCount++;
        for (int index = 0; index < 2; index++) {
          assertThat(
                  validator.findViolation(
                      0, events.getSequences()[index], 0, NULL, events.getField(0), index))
              .isNull();
        }
      }
    }
    assertThat(acceptedCount).isGreaterThan(1_000);
  }

  private static EventBatchReader openBatch(EventColumns events) {
    return new EventBatchReader().openBatch(ByteBuffer.wrap(encodeEvents(events)));
  }

  @Test
  void rejectsOnlyTheInvalidEvents() {
    EventValidator validator =
        new EventValidator(
            new EventSchema("events", "id", List.of(new EventField("value", true, -5, 5))));
    EventColumns events = new EventColumns().reset(0, 1, 0);
    events.addEvent(0, NULL, NULL, 61_000, new long[] {-5}, 0);
    events.addEvent(0, 0, NULL, 61_001, new long[] {0}, 0);
    events.addEvent(0, 0, 7, 99_000, new long[] {5}, 0);
    events.addEvent(0, 0, 8, 0, new long[] {6}, 0);
    events.addEvent(0, 0, 9, 0, new long[] {NULL}, 0);
    events.addEvent(0, 0, -1, 0, new long[] {0}, 0);
    events.addEvent(0, 0, 10, 0, -1, new long[] {0}, 0);
    events.addEvent(0, 0, 11, 0, EventValidator.MAX_SEQUENCE, new long[] {0}, 0);
    byte[] results = new byte[events.getCount()];
    EventBatchReader batch = openBatch(events);
    EventStage stage = new EventStage();
    stage.openBatch(batch);
    stage.selectEvents(0, EventStage.CAPACITY);
    assertThat(validator.validateStage(stage, validator.findUnprovenColumns(batch), 1000, results))
        .isFalse();
    int invalid = EventResult.INVALID_FIELD.ordinal();
    assertThat(results)
        .containsExactly(
            0, EventResult.TIMESTAMP_IN_FUTURE.ordinal(), 0, invalid, invalid, invalid, invalid, 0);
    assertThat(stage.values[EventStage.SEQUENCES]).isEqualTo(NULL);
    assertThat(stage.values[EventStage.GENERATIONS]).isZero();
    assertThat(validator.findViolation(0, 8, 0, NULL, new long[] {6}, 0))
        .isEqualTo("value must be between -5 and 5, got 6");
  }
}
