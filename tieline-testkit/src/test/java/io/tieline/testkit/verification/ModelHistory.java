package io.tieline.testkit.verification;

import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Command;
import io.tieline.testkit.verification.history.History.CommandBody;
import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.History.Reader;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.Meter;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The history of an ideal cluster without faults, for tests to doctor. Sites a and b have one meter
 * per gateway. A reading is saved when it is sent, and acknowledged 10 ms later.
 */
final class ModelHistory {
  static final int LOAD_END_MS = 300_000;
  static final int AGE_MS = 100;
  static final String REGION = "region/R";

  final History history;

  private final Workload workload;

  /** A node's site is the first letter of its name. */
  ModelHistory(String... extraNodes) {
    Topology topology =
        new Topology(
            IntStream.range(0, 8)
                .mapToObj(index ->
                    new Transformer(
                        "T" + index, "S", "R", index < 4 ? "a" : "b", 0, List.of("M" + index)))
                .toList());
    workload = new Workload(topology);
    history =
        new History(
            History.FORMAT_VERSION,
            topology,
            Stream.concat(Stream.of("a1", "a2", "a3", "b1", "b2", "b3"), Stream.of(extraNodes))
                .collect(Collectors.toMap(node -> node, node -> node.substring(0, 1))),
            0,
            1_000,
            LOAD_END_MS,
            LOAD_END_MS + 1_000,
            createTimes(0),
            createTimes(10),
            new HashMap<>(),
            new HashMap<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
  }

  private List<int[]> createTimes(int delayMs) {
    List<int[]> times = new ArrayList<>();
    for (Meter meter : workload.getMeters()) {
      int[] meterTimes = new int[findSequence(meter, LOAD_END_MS) + 1];
      Arrays.setAll(
          meterTimes,
          sequence -> sequence * meter.getTicksPerReading() * Workload.TICK_MS + delayMs);
      meterTimes[0] = History.NEVER;
      times.add(meterTimes);
    }
    return times;
  }

  static int findSequence(Meter meter, int timeMs) {
    return Math.min(timeMs, LOAD_END_MS) / (meter.getTicksPerReading() * Workload.TICK_MS);
  }

  /** Adds a copy at node b1 that is read each 100 ms. */
  void addCopy(String view, IntFunction<Read> readAtMs) {
    List<Read> reads = new ArrayList<>();
    for (int timeMs = 1_000; timeMs <= history.endMs(); timeMs += 100) {
      reads.add(readAtMs.apply(timeMs));
    }
    history
        .copies()
        .add(new Copy(new Reader(Reader.JAVA_PREFIX + "b", "b", "b1", false), view, reads));
  }

  /** Returns a correct read at {@code timeMs} of the version of {@code ageMs} earlier. */
  Read createRead(String view, int timeMs, int ageMs) {
    return createRead(timeMs, ageMs, createValue(view, timeMs - ageMs));
  }

  static Read createRead(int timeMs, int ageMs, Value value) {
    return ageMs > 1_000
        ? createRead(timeMs, ageMs, value, ViewStatus.STALE, StaleReason.OWNER_UNREACHABLE)
        : createRead(timeMs, ageMs, value, ViewStatus.FRESH, null);
  }

  static Read createRead(
      int timeMs, int ageMs, Value value, ViewStatus status, @Nullable StaleReason reason) {
    return new Read(timeMs, timeMs, status, ageMs, value, ageMs, false, reason, null);
  }

  Value createValue(String view, int timeMs) {
    return createValue(view, timeMs, meter -> findSequence(meter, timeMs));
  }

  Value createValue(String address, long version, ToIntFunction<Meter> sequences) {
    WatchedView view =
        workload.getViews().stream()
            .filter(candidate -> candidate.address().equals(address))
            .findFirst()
            .orElseThrow();
    long readingCount = 0;
    long powerW = 0;
    long energyWh = 0;
    long voltageMv = 0;
    for (Meter meter : view.meters()) {
      int sequence = sequences.applyAsInt(meter);
      readingCount += sequence;
      powerW += meter.computePowerW(sequence);
      energyWh += meter.digit() < 0 ? 0 : meter.computeEnergyWh(sequence);
      voltageMv = Math.max(voltageMv, meter.computeVoltageMv(sequence));
    }
    return new Value(
        version,
        readingCount,
        powerW,
        energyWh,
        voltageMv,
        view.meters().size(),
        0,
        Value.Held.NONE,
        0);
  }

  /** Adds a {@code shed} for each overload, except at 5 s and where {@code isSkippedMs} holds. */
  void addRegularSheds(IntPredicate isSkippedMs) {
    for (int timeMs = 1_000; timeMs < LOAD_END_MS; timeMs += 2_000) {
      if (timeMs != 5_000 && !isSkippedMs.test(timeMs)) {
        addShed("shed" + timeMs, timeMs, timeMs + 50, AGE_MS);
      }
    }
  }

  /** Adds a {@code shed} that rests on the region's version of {@code versionMs}. */
  void addShed(String id, int versionMs, int decidedMs, int ageMs) {
    long value = createValue(REGION, versionMs).maxVoltageMv();
    history
        .commands()
        .add(
            new Command(
                decidedMs + 5,
                new CommandBody(
                    id,
                    decidedMs,
                    "rule",
                    "shed",
                    REGION,
                    versionMs,
                    "fresh",
                    ageMs,
                    value,
                    decidedMs,
                    decidedMs + 5_000L)));
  }
}
