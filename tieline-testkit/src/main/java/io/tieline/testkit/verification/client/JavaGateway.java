package io.tieline.testkit.verification.client;

import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Writes through the Java client. Each tick also repeats one acknowledged reading. */
final class JavaGateway extends Gateway {
  // A tag holds the sequence, the meter's index, the defect's ordinal plus 1, and the repeat flag.
  private static final int METER_SHIFT = 28;
  private static final int DEFECT_SHIFT = 56;
  private static final int FIELD_MASK = (1 << METER_SHIFT) - 1;
  private static final long REPEAT_FLAG = 1L << 62;

  private final EventWriter writer;
  private final EventWriter backfillWriter;
  private final Queue<Reading> returnedReadings = new ConcurrentLinkedQueue<>();

  JavaGateway(Recorder recorder, List<Meter> meters, TielineClient client, SplittableRandom random)
      throws InterruptedException {
    super(recorder, meters, random);
    WriterOptions options =
        WriterOptions.forType("meter").withFeed(isFeed ? name : "").withListener(this::onResult);
    writer = client.openWriter(options);
    backfillWriter = client.openWriter(options.withBackfill(true));
  }

  @Override
  void setBehind(boolean isBehind) {
    writer.setBehind(isBehind);
  }

  @Override
  void sendReadings(int tick, List<Reading> current, List<Reading> backfill)
      throws InterruptedException {
    for (Reading reading : addInvalidReading(current)) {
      writeReading(writer, reading, 0);
    }
    for (Reading reading : backfill) {
      writeReading(backfillWriter, reading, 0);
    }
    for (int count = returnedReadings.size(); count > 0; count--) {
      writeReading(backfillWriter, returnedReadings.remove(), 0);
    }
    if (!current.isEmpty()) {
      Reading latest = current.get(random.nextInt(current.size()));
      int sequence = 1 + random.nextInt(latest.sequence());
      if (recorder.isDurable(latest.meter(), sequence)) {
        writeReading(backfillWriter, new Reading(latest.meter(), sequence), REPEAT_FLAG);
      }
    }
  }

  private void writeReading(EventWriter target, Reading reading, long flags)
      throws InterruptedException {
    ReadingFields sent = prepareReading(reading, target.equals(backfillWriter));
    List<String> names = target.getFieldNames();
    long[] fields = new long[names.size()];
    fields[names.indexOf("power_w")] = sent.powerW();
    fields[names.indexOf("voltage_mv")] = sent.voltageMv();
    fields[names.indexOf("energy_wh")] = sent.energyWh();
    long defectCode = reading.defect() == null ? 0 : reading.defect().ordinal() + 1;
    long tag =
        flags
            | (defectCode << DEFECT_SHIFT)
            | ((long) reading.meter().index() << METER_SHIFT)
            | reading.sequence();
    target.write(
        sent.meterId(),
        sent.generation(),
        sent.sequence(),
        sent.timestampMs(),
        sent.measuredMs(),
        fields,
        tag);
  }

  private void onResult(long tag, EventResult result) {
    Meter meter = recorder.getWorkload().getMeters().get((int) (tag >> METER_SHIFT) & FIELD_MASK);
    int sequence = (int) tag & FIELD_MASK;
    int defectCode = (int) ((tag & ~REPEAT_FLAG) >> DEFECT_SHIFT);
    if (defectCode > 0) {
      Reading reading = new Reading(meter, sequence, Defect.values()[defectCode - 1]);
      if (result != Defect.values()[defectCode - 1].javaResult && !result.isRetryable()) {
        recorder.recordViolation(Check.WRONG_REPLY, name + ": " + reading + " got " + result);
      }
    } else if (result == EventResult.SAVED && (tag & REPEAT_FLAG) != 0) {
      recorder.recordViolation(
          Check.EXTRA_READING,
          meter.id() + " sequence " + sequence + " was acknowledged, and later saved again");
    } else if (result.isAcknowledged()) {
      recorder.recordAcknowledged(meter, sequence);
    } else if (result.isRetryable()) {
      returnedReadings.add(new Reading(meter, sequence));
    } else {
      recorder.recordViolation(
          Check.WRONG_REPLY, name + ": " + meter.id() + " sequence " + sequence + " got " + result);
    }
  }
}
