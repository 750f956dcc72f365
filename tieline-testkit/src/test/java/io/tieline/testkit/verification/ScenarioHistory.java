package io.tieline.testkit.verification;

import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Command;
import io.tieline.testkit.verification.history.History.CommandBody;
import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.History.Reader;
import io.tieline.testkit.verification.history.Measurement;
import io.tieline.testkit.verification.history.Measurement.Flag;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.ScenarioRegion;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.Meter;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The history of one scenario region, for tests to doctor. Its meters report normal power every 500
 * ms, and each reading is saved at once. Only the test adds reads and commands.
 */
final class ScenarioHistory {
  static final int AGE_MS = 100;
  static final int RESUME_MS = 50_000;
  static final int END_MS = 60_000;

  private static final int PERIOD_MS = 500;
  private static final int READING_COUNT = END_MS / PERIOD_MS;

  final History history;

  /** A feed with 10% of the meters. */
  final List<Meter> smallFeed;

  /** A gateway that is no feed, with 15%. */
  final List<Meter> plainGateway;

  /** A feed with 75%. Its last meter is always held, because its timestamps are old. */
  final List<Meter> largeFeed;

  private final WatchedView view;

  ScenarioHistory() {
    Topology topology =
        ScenarioRegion.extendTopology(
            new Topology(List.of(new Transformer("T", "S", "R", "a", 0, List.of("M")))));
    Workload workload = new Workload(topology);
    ScenarioRegion region = workload.getScenarioRegions().get(1);
    view = region.view();
    smallFeed = region.groups().get(0);
    plainGateway = region.groups().get(1);
    largeFeed = region.groups().get(2);
    history =
        new History(
            History.FORMAT_VERSION,
            topology,
            Map.of("a1", "a", "a2", "a", "a3", "a"),
            0,
            1_000,
            END_MS,
            END_MS + 1_000,
            new ArrayList<>(),
            new ArrayList<>(),
            new HashMap<>(),
            new HashMap<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    for (Meter meter : workload.getMeters()) {
      int[] timesMs = new int[READING_COUNT + 1];
      Arrays.fill(timesMs, History.NEVER);
      for (int sequence = 1;
          view.meters().contains(meter) && sequence <= READING_COUNT;
          sequence++) {
        timesMs[sequence] = sequence * PERIOD_MS;
        history
            .measurements()
            .computeIfAbsent(meter.index(), index -> new ArrayList<>())
            .add(createMeasurement(sequence, ScenarioRegion.NORMAL_POWER_W));
      }
      history.sentMs().add(timesMs);
      history.acknowledgedMs().add(timesMs.clone());
    }
  }

  private static Measurement createMeasurement(int sequence, long powerW) {
    int timeMs = sequence * PERIOD_MS;
    return new Measurement(
        timeMs,
        0,
        sequence,
        timeMs,
        powerW,
        powerW == 0 ? 0 : Workload.NORMAL_VOLTAGE_MV,
        EnumSet.of(Flag.SENT_AS_CURRENT));
  }

  private List<Measurement> listMeasurements(Meter meter) {
    return history.measurements().getOrDefault(meter.index(), List.of());
  }

  private static IntStream streamSequences(int fromMs, int toMs) {
    return IntStream.rangeClosed(fromMs / PERIOD_MS, toMs / PERIOD_MS);
  }

  /** Sets the power that is measured in a closed interval. A power of 0 is a last gasp. */
  void setPower(Meter meter, int fromMs, int toMs, long powerW) {
    streamSequences(fromMs, toMs)
        .forEach(sequence ->
            listMeasurements(meter).set(sequence - 1, createMeasurement(sequence, powerW)));
  }

  /** The readings after {@code lastMs}, up to {@link #RESUME_MS}, are never sent. */
  void stopMeters(List<Meter> meters, int lastMs) {
    delayReadings(meters, lastMs + PERIOD_MS, RESUME_MS, History.NEVER, Flag.SENT_AS_CURRENT);
  }

  void delayReadings(List<Meter> meters, int fromMs, int toMs, int sentMs, Flag flag) {
    for (Meter meter : meters) {
      streamSequences(fromMs, toMs)
          .forEach(sequence -> {
            history.sentMs().get(meter.index())[sequence] = sentMs;
            listMeasurements(meter).get(sequence - 1).flags().clear();
            listMeasurements(meter).get(sequence - 1).flags().add(flag);
          });
    }
    delaySaving(meters, fromMs, toMs, sentMs);
  }

  void delaySaving(List<Meter> meters, int fromMs, int toMs, int savedMs) {
    for (Meter meter : meters) {
      streamSequences(fromMs, toMs)
          .forEach(sequence -> history.acknowledgedMs().get(meter.index())[sequence] = savedMs);
    }
  }

  void addFault(String kind, int fromMs, int toMs, List<String> nodes, List<String> feeds) {
    history
        .faults()
        .add(
            new Fault(
                kind, fromMs, fromMs, toMs, toMs, List.of(), nodes, List.of(), feeds, false,
                false));
  }

  /** Returns the sums of what is saved at {@code timeMs}, with {@code heldMeters} as held. */
  Value createValue(long version, int timeMs, List<Meter> heldMeters, int unreachableCount) {
    long readingCount = 0;
    long energyWh = 0;
    long totalW = 0;
    long heldCount = 0;
    long positiveW = 0;
    long negativeW = 0;
    for (Meter meter : view.meters()) {
      int[] savedMs = history.acknowledgedMs().get(meter.index());
      List<Integer> saved =
          streamSequences(0, END_MS)
              .filter(sequence -> savedMs[sequence] <= timeMs)
              .boxed()
              .toList();
      long powerW = listMeasurements(meter).get(saved.getLast() - 1).powerW();
      readingCount += saved.size();
      energyWh += saved.getLast();
      totalW += powerW;
      if (heldMeters.contains(meter) || meter.equals(largeFeed.getLast())) {
        heldCount++;
        positiveW += Math.max(0, powerW);
        negativeW += Math.min(0, powerW);
      }
    }
    return new Value(
        version,
        readingCount,
        totalW,
        energyWh,
        0,
        view.meters().size(),
        0,
        new Value.Held(heldCount, unreachableCount, positiveW, negativeW),
        0);
  }

  /** Adds a copy with {@code read}, and with correct reads at the end. */
  void addCopy(Read read) {
    List<Read> reads = new ArrayList<>(List.of(read));
    for (int timeMs = END_MS - 5_000; timeMs <= END_MS; timeMs += PERIOD_MS) {
      reads.add(ModelHistory.createRead(timeMs, AGE_MS, createValue(timeMs, timeMs, List.of(), 0)));
    }
    history.copies().add(new Copy(new Reader("http@a1", "a", "a1", false), view.address(), reads));
  }

  void addCommand(String action, int decidedMs, long sequence) {
    history
        .commands()
        .add(
            new Command(
                decidedMs + 5,
                new CommandBody(
                    action + decidedMs,
                    sequence,
                    "rule",
                    action,
                    view.address(),
                    -1,
                    "degraded",
                    AGE_MS,
                    0,
                    decidedMs,
                    decidedMs + 5_000L)));
  }
}
