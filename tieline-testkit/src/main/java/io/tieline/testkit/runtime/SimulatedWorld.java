package io.tieline.testkit.runtime;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Connection;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Service;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Virtual time, the event queue and the processes of one simulation. The seed determines the run.
 */
public final class SimulatedWorld {
  private record Event(long timeNs, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNs != other.timeNs
          ? Long.compare(timeNs, other.timeNs)
          : Long.compare(sequence, other.sequence);
    }
  }

  /** Sees each frame as it is sent, and returns the bytes to deliver. */
  @FunctionalInterface
  public interface FrameFilter {
    byte[] filterFrame(SimulatedLoop from, SimulatedLoop to, Service service, byte[] frame);
  }

  static final long WALL_CLOCK_ORIGIN_MS = 1_800_000_000_000L;

  private static final int MAX_EVENTS_PER_INSTANT = 5_000_000;

  int frameLimitBytes = Connection.MAX_FRAME_BYTES;
  long maxHeapBytes = 4L << 30;
  boolean slowTasksEnabled = true;
  BiConsumer<@Nullable SimulatedLoop, Runnable> taskRunner = (process, task) -> task.run();

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, SimulatedLoop> processes = new HashMap<>();
  private final Map<Endpoint, String> hostsByAlias = new HashMap<>();
  private final SplittableRandom random;
  private BiFunction<SimulatedLoop, SimulatedLoop, PathConditions> conditions =
      (from, to) ->
          from.getPeer().site().equals(to.getPeer().site())
              ? PathConditions.LOCAL
              : PathConditions.withDelay(20_000_000);
  private Consumer<String> logSink = message -> {};
  private FrameFilter frameFilter = (from, to, service, frame) -> frame;
  private final Map<Integer, Integer> replacedConstants = new HashMap<>();
  private long constantSeed;
  private long timeNs;
  private long nextSequence;
  private long frameDigest;
  private int eventCountAtInstant;

  public SimulatedWorld(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns the endpoint of the process on {@code host}. */
  public static Endpoint getEndpoint(String host) {
    return new Endpoint(host, 1);
  }

  /** Returns the true time of a reading of a wall clock that was never stepped. */
  public static long convertToTrueTimeNs(long wallClockMs) {
    return (wallClockMs - WALL_CLOCK_ORIGIN_MS) * 1_000_000;
  }

  /** Returns what a correct wall clock reads at true time {@code timeNs}. */
  public static long convertToWallClockMs(long timeNs) {
    return WALL_CLOCK_ORIGIN_MS + timeNs / 1_000_000;
  }

  /** Returns the true time, which no simulated process can read. */
  public long getTimeNs() {
    return timeNs;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  /**
   * Starts a process on {@code host}, whose previous process must have crashed. Create its
   * components inside {@link SimulatedLoop#execute} or directly.
   */
  public SimulatedLoop startProcess(String host, Peer identity) {
    SimulatedLoop process = new SimulatedLoop(this, host, identity, random.split());
    SimulatedLoop previous = processes.put(host, process);
    if (previous != null && previous.isAlive()) {
      throw new IllegalStateException("host " + host + " already has a running process");
    }
    return process;
  }

  /** Sets the conditions of each direction. The function is evaluated for every packet. */
  public void setConditions(BiFunction<SimulatedLoop, SimulatedLoop, PathConditions> conditions) {
    this.conditions = conditions;
  }

  /** Sets {@link SimulatedLoop#getFrameLimitBytes} for every process. */
  public void setFrameLimitBytes(int frameLimitBytes) {
    this.frameLimitBytes = frameLimitBytes;
  }

  /** Sets {@link SimulatedLoop#getMaxHeapBytes} for every process. */
  public void setMaxHeapBytes(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  /**
   * Makes {@link SimulatedLoop#varyConstant} change half of the constants, unless {@code seed} is
   * 0.
   */
  public void setConstantSeed(long seed) {
    constantSeed = seed;
  }

  /** Makes each variable constant whose default is {@code value} return {@code replacement}. */
  public void replaceConstant(int value, int replacement) {
    replacedConstants.put(value, replacement);
  }

  int varyConstant(int value, int minimum, int maximum) {
    if (constantSeed == 0) {
      return replacedConstants.getOrDefault(value, value);
    }
    SplittableRandom choice =
        new SplittableRandom(((constantSeed * 31 + value) * 31 + minimum) * 31 + maximum);
    return choice.nextBoolean() ? value : choice.nextInt(minimum, maximum + 1);
  }

  /**
   * {@code taskRunner} must run each task of an event loop, and may measure it. For a disk job,
   * which can start inside a task, the loop is null.
   */
  public void setTaskRunner(BiConsumer<@Nullable SimulatedLoop, Runnable> taskRunner) {
    this.taskRunner = taskRunner;
  }

  /** By default, one background task in 16 takes up to 600 ms. */
  public void disableSlowTasks() {
    slowTasksEnabled = false;
  }

  public void setFrameFilter(FrameFilter frameFilter) {
    this.frameFilter = frameFilter;
  }

  /** Receives what the processes log. */
  public void setLogSink(Consumer<String> logSink) {
    this.logSink = logSink;
  }

  /** Runs {@code task} after {@code delayNs} of true time, outside any process. */
  public void schedule(long delayNs, Runnable task) {
    events.add(new Event(timeNs + Math.max(0, delayNs), nextSequence++, task));
  }

  public void runFor(long durationNs) {
    runUntil(() -> false, durationNs);
  }

  /** Runs until {@code condition} holds after an event, and returns false on timeout. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNs) {
    long deadlineNs = timeNs + timeoutNs;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNs() > deadlineNs) {
        timeNs = deadlineNs;
        return false;
      }
      events.poll();
      eventCountAtInstant = event.timeNs() == timeNs ? eventCountAtInstant + 1 : 0;
      if (eventCountAtInstant > MAX_EVENTS_PER_INSTANT) {
        throw new IllegalStateException("livelock: time does not advance past " + timeNs + " ns");
      }
      timeNs = event.timeNs();
      event.task().run();
    }
    return true;
  }

  /** Returns a hash of the times and lengths of all frames so far. */
  public long getFrameDigest() {
    return frameDigest;
  }

  byte[] filterFrame(SimulatedLoop from, SimulatedLoop to, Service service, byte[] frame) {
    frameDigest = (frameDigest * 31 + timeNs) * 31 + frame.length;
    return frameFilter.filterFrame(from, to, service, frame);
  }

  PathConditions getConditions(SimulatedLoop from, SimulatedLoop to) {
    return from == to ? PathConditions.LOOPBACK : conditions.apply(from, to);
  }

  /** Makes connections to {@code alias} reach {@code host}. */
  public void addAlias(Endpoint alias, String host) {
    hostsByAlias.put(alias, host);
  }

  String resolveHost(Endpoint endpoint) {
    return hostsByAlias.getOrDefault(endpoint, endpoint.host());
  }

  @Nullable SimulatedLoop findProcess(String host) {
    return processes.get(host);
  }

  /** Adds a line to the log, with the true time. */
  public void writeLog(String host, String message) {
    logSink.accept(timeNs / 1_000_000 + " ms " + host + ": " + message);
  }
}
