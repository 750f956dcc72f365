package io.tieline.testkit.verification.history;

import io.tieline.grid.topology.Topology;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.verification.history.History.Command;
import io.tieline.testkit.verification.history.History.CommandBody;
import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.History.Post;
import io.tieline.testkit.verification.history.History.Reader;
import io.tieline.testkit.verification.history.History.Scenario;
import io.tieline.testkit.verification.history.Measurement.Flag;
import io.tieline.testkit.verification.history.Workload.Meter;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects a {@link History} of a bounded duration. Thread-safe. */
public final class Recorder {
  private static final int MAX_VIOLATION_COUNT = 10_000;

  /** A number of one meter's readings, and their highest sequence. */
  public record Progress(int readingCount, int sequence) {}

  private final long startNs = System.nanoTime();
  private final long startUnixMs = System.currentTimeMillis();
  private final Topology topology;
  private final Workload workload;
  private final int maxTickCount;
  private final List<int[]> sentMs = new ArrayList<>();
  private final List<int[]> acknowledgedMs = new ArrayList<>();
  private final Map<Integer, List<Measurement>> measurements = new HashMap<>();
  private final List<Scenario> scenarios = new ArrayList<>();
  private final Map<Integer, Map<Integer, Integer>> withdrawnMs = new HashMap<>();
  private final Map<String, Integer> rollbackMsBySite = new HashMap<>();
  private final List<Copy> copies = new ArrayList<>();
  private final List<Post> posts = new ArrayList<>();
  private final List<Command> commands = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private long pendingCount;
  private int lastAcknowledgedMs;

  public Recorder(Topology topology, int maxSeconds) {
    this.topology = topology;
    workload = new Workload(topology);
    maxTickCount = maxSeconds * (1_000 / Workload.TICK_MS);
    for (Meter meter : workload.getMeters()) {
      int[] times = new int[maxTickCount / meter.getTicksPerReading() + 2];
      Arrays.fill(times, History.NEVER);
      sentMs.add(times);
      acknowledgedMs.add(times.clone());
    }
  }

  public Topology getTopology() {
    return topology;
  }

  public Workload getWorkload() {
    return workload;
  }

  public int getMaxTickCount() {
    return maxTickCount;
  }

  public int readClockMs() {
    return (int) readPreciseClockMs();
  }

  public double readPreciseClockMs() {
    return (System.nanoTime() - startNs) / 1e6;
  }

  public long getStartUnixMs() {
    return startUnixMs;
  }

  /** Returns the sequence of the new reading. */
  public synchronized int recordMeasurement(Meter meter, Measurement measurement) {
    List<Measurement> list =
        measurements.computeIfAbsent(meter.index(), index -> new ArrayList<>());
    list.add(measurement);
    return list.size();
  }

  /** Returns null unless {@code meter} is scripted and has measured {@code sequence}. */
  public synchronized @Nullable Measurement findMeasurement(Meter meter, int sequence) {
    List<Measurement> list = measurements.getOrDefault(meter.index(), List.of());
    return sequence >= 1 && sequence <= list.size() ? list.get(sequence - 1) : null;
  }

  public synchronized void recordScenario(Scenario scenario) {
    scenarios.add(scenario);
  }

  /** Must be called before each attempt to send the reading. */
  public synchronized void recordSent(Meter meter, int sequence, boolean backfill) {
    Measurement measurement = findMeasurement(meter, sequence);
    if (measurement != null && !isAcknowledged(meter, sequence)) {
      measurement.flags().add(backfill ? Flag.SENT_AS_BACKFILL : Flag.SENT_AS_CURRENT);
    }
    int[] times = sentMs.get(meter.index());
    if (times[sequence] == History.NEVER) {
      times[sequence] = readClockMs();
      pendingCount++;
    }
  }

  public synchronized void recordAcknowledged(Meter meter, int sequence) {
    if (!isAcknowledged(meter, sequence)) {
      pendingCount--;
      lastAcknowledgedMs = readClockMs();
      acknowledgedMs.get(meter.index())[sequence] = lastAcknowledgedMs;
    }
  }

  /** Returns whether the reading is acknowledged, and no rollback in progress will lose it. */
  public synchronized boolean isDurable(Meter meter, int sequence) {
    return acknowledgedMs.get(meter.index())[sequence]
        < rollbackMsBySite.getOrDefault(meter.site(), History.NEVER);
  }

  /** Declares that {@code site} will lose what it has acknowledged from {@code timeMs} on. */
  public synchronized void startRollback(String site, int timeMs) {
    rollbackMsBySite.put(site, timeMs);
  }

  /**
   * Withdraws the acknowledgements since {@link #startRollback}, which no promise covers, and
   * returns their sequences. Must be called while the site is down, and no reply is in flight.
   */
  public synchronized Map<Meter, List<Integer>> finishRollback(String site) {
    int rollbackMs = Objects.requireNonNull(rollbackMsBySite.remove(site));
    Map<Meter, List<Integer>> lostSequences = new HashMap<>();
    for (Meter meter : workload.getMeters()) {
      int[] times = acknowledgedMs.get(meter.index());
      for (int sequence = 1; meter.site().equals(site) && sequence < times.length; sequence++) {
        if (times[sequence] != History.NEVER && times[sequence] >= rollbackMs) {
          withdrawnMs
              .computeIfAbsent(meter.index(), index -> new HashMap<>())
              .putIfAbsent(sequence, times[sequence]);
          times[sequence] = History.NEVER;
          pendingCount++;
          lostSequences.computeIfAbsent(meter, key -> new ArrayList<>()).add(sequence);
        }
      }
    }
    return lostSequences;
  }

  public synchronized boolean isAcknowledged(Meter meter, int sequence) {
    return acknowledgedMs.get(meter.index())[sequence] != History.NEVER;
  }

  /** Returns one empty copy per watched view, in the workload's order. */
  public synchronized List<Copy> addReader(Reader reader) {
    List<Copy> added =
        workload.getViews().stream()
            .map(view -> new Copy(reader, view.address(), new ArrayList<>()))
            .toList();
    copies.addAll(added);
    return added;
  }

  public synchronized void recordRead(Copy copy, Read read) {
    copy.reads().add(read);
  }

  public synchronized void recordPost(Post post) {
    posts.add(post);
  }

  public synchronized void recordCommand(CommandBody body) {
    commands.add(new Command(readClockMs(), body));
  }

  public synchronized void recordFault(Fault fault) {
    faults.add(fault);
  }

  public synchronized void recordViolation(Violation.Check check, String message) {
    if (violations.size() < MAX_VIOLATION_COUNT) {
      violations.add(new Violation(check, readClockMs(), message));
    }
  }

  /**
   * Returns whether each copy's latest read is fresh, with a proof from {@code timeMs} or later.
   * Views of scripted meters count only until the scenarios begin.
   */
  public synchronized boolean isFreshSince(int timeMs) {
    Set<String> ignoredViews =
        workload.getViews().stream()
            .filter(view -> view.isScripted() && !scenarios.isEmpty())
            .map(WatchedView::address)
            .collect(Collectors.toSet());
    return matchLatestReads((copy, read) ->
        copy.reader().slow()
            || ignoredViews.contains(copy.view())
            || (read.status() == ViewStatus.FRESH && read.computeProofMs() >= timeMs));
  }

  public synchronized int getLastAcknowledgedMs() {
    return lastAcknowledgedMs;
  }

  public synchronized Progress findAcknowledgedProgress(Meter meter, int timeMs) {
    return findProgress(acknowledgedMs.get(meter.index()), timeMs);
  }

  public synchronized Progress findSentProgress(Meter meter) {
    return findProgress(sentMs.get(meter.index()), readClockMs());
  }

  private static Progress findProgress(int[] timesMs, int timeMs) {
    int readingCount = 0;
    int highestSequence = 0;
    for (int sequence = 1; sequence < timesMs.length; sequence++) {
      if (timesMs[sequence] <= timeMs) {
        readingCount++;
        highestSequence = sequence;
      }
    }
    return new Progress(readingCount, highestSequence);
  }

  /**
   * Returns whether all readings are acknowledged, and every copy has a proof from {@link
   * Workload#SILENCE_TIMEOUT_MS} after that.
   */
  public synchronized boolean isDrained() {
    int minProofMs = lastAcknowledgedMs + Workload.SILENCE_TIMEOUT_MS;
    return pendingCount == 0
        && matchLatestReads(
            (copy, read) -> !read.hasMixedTopology() && read.computeProofMs() >= minProofMs);
  }

  private synchronized boolean matchLatestReads(BiPredicate<Copy, Read> condition) {
    return copies.stream()
        .allMatch(copy -> !copy.reads().isEmpty() && condition.test(copy, copy.reads().getLast()));
  }

  /** Must be called after the clients have stopped. */
  public synchronized History createHistory(
      Map<String, String> nodeSites, int readyMs, int loadEndMs) {
    return new History(
        History.FORMAT_VERSION,
        topology,
        nodeSites,
        startUnixMs,
        readyMs,
        loadEndMs,
        readClockMs(),
        sentMs,
        acknowledgedMs,
        withdrawnMs,
        measurements,
        List.copyOf(scenarios),
        copies.stream()
            .map(copy -> new Copy(copy.reader(), copy.view(), List.copyOf(copy.reads())))
            .toList(),
        List.copyOf(posts),
        List.copyOf(commands),
        List.copyOf(faults),
        List.copyOf(violations));
  }
}
