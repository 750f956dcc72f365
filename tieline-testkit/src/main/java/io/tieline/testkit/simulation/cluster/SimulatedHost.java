package io.tieline.testkit.simulation.cluster;

import io.tieline.runtime.Peer;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A machine that runs one process after another. */
public abstract class SimulatedHost {
  private final SimulatedWorld world;
  private final String name;
  private final Peer identity;
  private final List<Runnable> startListeners = new ArrayList<>();
  private @Nullable SimulatedLoop loop;
  boolean hasPower = true;

  SimulatedHost(SimulatedWorld world, String name, Peer identity) {
    this.world = world;
    this.name = name;
    this.identity = identity;
  }

  public final String getName() {
    return name;
  }

  public final String getSite() {
    return identity.site();
  }

  /** Returns the latest process, which may have crashed. */
  public final SimulatedLoop getLoop() {
    return Objects.requireNonNull(loop, "the host was never started");
  }

  public final boolean isRunning() {
    return loop != null && loop.isAlive();
  }

  /** Starts a new process, unless one is running. */
  public final void start() {
    if (!isRunning() && hasPower) {
      SimulatedLoop process = world.startProcess(name, identity);
      loop = process;
      createComponents(process);
      if (process.isAlive()) {
        startListeners.forEach(Runnable::run);
      }
    }
  }

  /** Ends the process as SIGKILL does. */
  public final void kill() {
    if (isRunning()) {
      getLoop().crash(true);
    }
  }

  /** Calls {@code listener} now if a process is running, and after each later start. */
  public final void addStartListener(Runnable listener) {
    startListeners.add(listener);
    if (isRunning()) {
      listener.run();
    }
  }

  @Override
  public final String toString() {
    return name;
  }

  abstract void createComponents(SimulatedLoop process);
}
