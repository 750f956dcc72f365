package io.tieline.testkit.runtime;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Clocks;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionAcceptor;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EpochCheck;
import io.tieline.runtime.EventLog;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.HeapBudget;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Service;
import io.tieline.runtime.SleepDetector;
import io.tieline.runtime.Timer;
import io.tieline.runtime.disk.StorageException;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** One simulated process, with its own clocks. It can be paused and can crash. */
public final class SimulatedLoop implements EventLoop, EventLog, Clocks {
  /** The monotonic time that suspending and resuming a machine takes. */
  private static final long SUSPEND_DURATION_NS = 10_000_000L;

  private static final long TASK_DELAY_NS = 5_000_000;
  private static final long SLOW_TASK_DELAY_NS = 300_000_000;

  final SimulatedWorld world;
  final Map<Service, ConnectionAcceptor> acceptors = new EnumMap<>(Service.class);
  final Set<SimulatedConnection> connections = new LinkedHashSet<>();

  /** By destination host: the true time at which a capped path has sent its backlog. */
  final Map<String, Long> pathIdleTimesNs = new HashMap<>();

  long sentFrameCount;
  boolean poweredOff;
  EpochCheck epochCheck = EpochCheck.NONE;

  private final String host;
  private final HeapBudget heapBudget;
  private final Peer identity;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private long clockOriginNs;
  private long maxHeapBytes;
  private long trueOriginNs;
  private double clockRate = 1;
  private long wallClockOffsetMs;
  private boolean alive = true;
  private boolean paused;
  private boolean stalled;
  private boolean asleep;
  private final boolean hasBootClock;
  private final SleepDetector sleepDetector;
  private long sleptNs;
  private boolean sleptSinceClockRead;
  private boolean steppedBackSinceClockRead;
  private long resumeTimeNs = -1;
  private long controlFrameCostNs;
  private long controlByteCostNs;
  private long cpuNs;
  private long stallNs;

  SimulatedLoop(SimulatedWorld world, String host, Peer identity, RandomGenerator random) {
    this.world = world;
    this.host = host;
    this.identity = identity;
    this.random = random;
    heapBudget = new HeapBudget(world.maxHeapBytes);
    clockOriginNs = random.nextLong(1_000_000_000L, 1_000_000_000_000L);
    hasBootClock = clockOriginNs % 2 == 0;
    trueOriginNs = world.getTimeNs();
    sleepDetector = new SleepDetector(this);
  }

  /** Adds to {@link #getCpuNs}, without delaying any callback. */
  public void addBusyTime(long durationNs) {
    cpuNs += durationNs;
  }

  /**
   * For {@code durationNs}, gives the process no core during the first {@code stallLengthNs} of
   * each {@code periodNs}, as an overloaded host does. Its callbacks then run late.
   */
  public void stallRepeatedly(long stallLengthNs, long periodNs, long durationNs) {
    if (!alive || durationNs < stallLengthNs) {
      return;
    }
    if (!paused && !stalled) {
      stalled = true;
      world.schedule(
          stallLengthNs,
          () -> {
            stalled = false;
            stallNs += stallLengthNs;
            resumeTimeNs = world.getTimeNs();
            runDeferredTasks();
          });
    }
    world.schedule(periodNs, () -> stallRepeatedly(stallLengthNs, periodNs, durationNs - periodNs));
  }

  public SimulatedWorld getWorld() {
    return world;
  }

  public String getHost() {
    return host;
  }

  public Peer getPeer() {
    return identity;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  public int getConnectionCount() {
    return connections.size();
  }

  public long getSentFrameCount() {
    return sentFrameCount;
  }

  /** Runs {@code task} in this process now, after a pause ends, or never if it has crashed. */
  public void execute(Runnable task) {
    if (alive && (paused || stalled || !deferredTasks.isEmpty())) {
      deferredTasks.add(task);
    } else if (alive) {
      runTask(task);
    }
  }

  /**
   * A disk error stops only this process. Any other exception is a bug, and ends the simulation.
   */
  private void runTask(Runnable task) {
    try {
      world.taskRunner.accept(this, task);
    } catch (StorageException exception) {
      stopAfterFailure(exception);
    }
  }

  /**
   * Makes each control frame that this process receives occupy it for a time, in which it runs no
   * other callback. All other work takes no time. Do not combine this with {@link #pause}.
   */
  public void setControlCost(long frameCostNs, long byteCostNs) {
    controlFrameCostNs = frameCostNs;
    controlByteCostNs = byteCostNs;
  }

  /** Returns the total time that control frames have occupied this process. */
  @Override
  public long getCpuNs() {
    return cpuNs;
  }

  /** Adds the time of {@link #stallRepeatedly}, but not that of other pauses. */
  @Override
  public long getBusyNs() {
    return cpuNs + stallNs;
  }

  void chargeControlFrame(int length) {
    long costNs = controlFrameCostNs + length * controlByteCostNs;
    if (costNs > 0) {
      cpuNs += costNs;
      pause();
      world.schedule(costNs, this::resume);
    }
  }

  /** Stops running callbacks. The clocks keep running. */
  public void pause() {
    paused = true;
  }

  /** Pauses as a suspended machine does: the monotonic clock stops, and the wall clock does not. */
  public void sleep() {
    pause();
    setClockRate(clockRate);
    asleep = true;
    sleptSinceClockRead = true;
  }

  /**
   * Returns whether the clocks could show how long a sleep from now on lasts. Without a boot clock,
   * a sleep and a backward step between the same two readings offset each other.
   */
  public boolean canMeasureSleep() {
    return hasBootClock || !steppedBackSinceClockRead;
  }

  /** Returns whether a backward step of the wall clock now would hide a sleep from every clock. */
  public boolean wouldStepBackHideSleep() {
    return !hasBootClock && sleptSinceClockRead;
  }

  public boolean isAsleep() {
    return asleep;
  }

  /** Returns whether the process was paused at any true time from {@code timeNs} on. */
  public boolean wasPausedSince(long timeNs) {
    return paused || stalled || resumeTimeNs >= timeNs;
  }

  public void resume() {
    resumeTimeNs = world.getTimeNs();
    if (asleep) {
      asleep = false;
      long durationNs = world.getTimeNs() - trueOriginNs;
      long awakeNs = hasBootClock ? Math.min(durationNs, SUSPEND_DURATION_NS) : 0;
      clockOriginNs += awakeNs;
      sleptNs += durationNs - awakeNs;
      trueOriginNs = world.getTimeNs();
    }
    paused = false;
    world.schedule(0, this::runDeferredTasks);
  }

  private void runDeferredTasks() {
    while (alive && !paused && !stalled && !deferredTasks.isEmpty()) {
      runTask(deferredTasks.remove());
    }
  }

  /**
   * Ends the process. With {@code closeConnections} peers see a close, as after a kill; without it
   * they see nothing, as after a power loss.
   */
  public void crash(boolean closeConnections) {
    alive = false;
    poweredOff = !closeConnections;
    deferredTasks.clear();
    for (SimulatedConnection connection : List.copyOf(connections)) {
      connection.abort(closeConnections);
    }
  }

  /** Breaks every connection of this process, as a firewall's reset does. */
  public void resetConnections() {
    execute(
        () -> List.copyOf(connections).forEach(connection -> connection.fail("connection reset")));
  }

  /** Sets the speed of the monotonic clock relative to true time. */
  public void setClockRate(double rate) {
    clockOriginNs = getNowNs();
    trueOriginNs = world.getTimeNs();
    clockRate = rate;
  }

  /** Logs {@code failure} and ends the process, as the server does. */
  public void stopAfterFailure(RuntimeException failure) {
    logWarning("stopped: " + failure.getMessage());
    crash(true);
  }

  public void stepWallClock(long stepMs) {
    steppedBackSinceClockRead |= stepMs < 0;
    wallClockOffsetMs += stepMs;
  }

  @Override
  public long getNowNs() {
    return clockOriginNs + (long) ((world.getTimeNs() - trueOriginNs) * clockRate);
  }

  @Override
  public long getWallClockMs() {
    return SimulatedWorld.WALL_CLOCK_ORIGIN_MS + wallClockOffsetMs + world.getTimeNs() / 1_000_000;
  }

  @Override
  public SleepDetector getSleepDetector() {
    return sleepDetector;
  }

  @Override
  public long readMonotonicNs() {
    return getNowNs();
  }

  @Override
  public long readWallClockMs() {
    sleptSinceClockRead = false;
    steppedBackSinceClockRead = false;
    return getWallClockMs();
  }

  @Override
  public long readBootClockNs() {
    return hasBootClock
        ? (getNowNs() + sleptNs) / BOOT_CLOCK_RESOLUTION_NS * BOOT_CLOCK_RESOLUTION_NS
        : NO_BOOT_CLOCK;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public EventLog getLog() {
    return this;
  }

  @Override
  public void logInfo(String message) {
    world.writeLog(host, message);
  }

  @Override
  public void logWarning(String message) {
    world.writeLog(host, "warning: " + message);
  }

  @Override
  public int getFrameLimitBytes() {
    return world.frameLimitBytes;
  }

  @Override
  public HeapBudget getHeapBudget() {
    return heapBudget;
  }

  /** Overrides {@link SimulatedWorld#setMaxHeapBytes} for this process, unless it is 0. */
  public void setMaxHeapBytes(long byteCount) {
    maxHeapBytes = byteCount;
  }

  @Override
  public long getMaxHeapBytes() {
    return maxHeapBytes > 0 ? maxHeapBytes : world.maxHeapBytes;
  }

  @Override
  public int varyConstant(int value, int minimum, int maximum) {
    return world.varyConstant(value, minimum, maximum);
  }

  /**
   * The task runs at a random time before its callback, which exposes data that the loop changes.
   */
  @Override
  public void runInBackground(Runnable task, Runnable callback) {
    boolean slow = random.nextInt(16) == 0 && world.slowTasksEnabled;
    long maxDelayNs = slow ? SLOW_TASK_DELAY_NS : TASK_DELAY_NS;
    long callbackDelayNs = random.nextLong(maxDelayNs);
    world.schedule(
        random.nextLong(maxDelayNs),
        () -> {
          if (alive) {
            task.run();
            world.schedule(callbackDelayNs, () -> execute(callback));
          }
        });
  }

  @Override
  public Timer createTimer(Runnable task) {
    return new SimulatedTimer(task);
  }

  @Override
  public Connection connect(Endpoint target, Service service, ConnectionListener listener) {
    return SimulatedConnection.dial(this, world.resolveHost(target), service, listener);
  }

  @Override
  public void setEpochCheck(EpochCheck check) {
    epochCheck = check;
  }

  @Override
  public void listen(Service service, ConnectionAcceptor acceptor) {
    acceptors.put(service, acceptor);
  }

  private final class SimulatedTimer implements Timer {
    private final Runnable task;
    private long deadlineNs = Long.MAX_VALUE;
    private long generation;

    SimulatedTimer(Runnable task) {
      this.task = task;
    }

    @Override
    public void scheduleBy(long requestedNs) {
      if (requestedNs < deadlineNs) {
        deadlineNs = requestedNs;
        enqueue();
      }
    }

    @Override
    public void cancel() {
      deadlineNs = Long.MAX_VALUE;
      generation++;
    }

    private void enqueue() {
      long expectedGeneration = ++generation;
      long nowNs = getNowNs();
      long delayNs = deadlineNs <= nowNs ? 0 : (long) ((deadlineNs - nowNs) / clockRate) + 1;
      world.schedule(delayNs, () -> execute(() -> fire(expectedGeneration)));
    }

    private void fire(long expectedGeneration) {
      if (generation == expectedGeneration && getNowNs() < deadlineNs) {
        enqueue();
      } else if (generation == expectedGeneration) {
        deadlineNs = Long.MAX_VALUE;
        task.run();
      }
    }
  }
}
