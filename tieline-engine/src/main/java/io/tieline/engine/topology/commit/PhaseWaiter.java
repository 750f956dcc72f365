package io.tieline.engine.topology.commit;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.List;

/** Delays requests until a partition reaches a phase, so that no coordinator polls across sites. */
public final class PhaseWaiter {
  static final long TIMEOUT_NS = 500_000_000;

  private record Request(int partitionId, ChangeStatus change, long deadlineNs, Runnable task) {}

  private final EventLoop loop;
  private final PartitionHost host;
  private final Timer timer;
  private List<Request> requests = new ArrayList<>();

  public PhaseWaiter(EventLoop loop, PartitionHost host) {
    this.loop = loop;
    this.host = host;
    timer = loop.createTimer(this::checkRequests);
  }

  /** Runs {@code task} at the phase of {@code change}, at the timeout, or without an owner here. */
  public void waitForPhase(int partitionId, ChangeStatus change, Runnable task) {
    checkRequest(new Request(partitionId, change, loop.getNowNs() + TIMEOUT_NS, task));
  }

  /** Call this after a partition has changed its phase or its owner. */
  public void checkRequests() {
    List<Request> checked = requests;
    requests = new ArrayList<>();
    checked.forEach(this::checkRequest);
  }

  private void checkRequest(Request request) {
    PartitionState state = host.findOwnedState(request.partitionId());
    if (state == null
        || state.getChange().getStatus().hasReached(request.change())
        || loop.getNowNs() >= request.deadlineNs()) {
      request.task().run();
    } else {
      requests.add(request);
      timer.scheduleBy(request.deadlineNs());
    }
  }
}
