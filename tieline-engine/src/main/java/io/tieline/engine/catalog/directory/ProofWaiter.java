package io.tieline.engine.catalog.directory;

import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Makes reads linearizable. A leader whose proof is not older than a request has applied everything
 * that was committed when the request arrived.
 */
public final class ProofWaiter {
  private static final long POLL_INTERVAL_NS = 10_000_000;
  private static final long TIMEOUT_NS = 400_000_000;
  private static final int MAX_WAIT_COUNT = 1024;

  private record Wait(long startNs, List<Replica> replicas, Consumer<List<Replica>> callback) {
    boolean isProven(Replica replica) {
      return replica.isLeader() && replica.getProofNs() >= startNs;
    }
  }

  private final EventLoop loop;
  private final Timer timer;
  private List<Wait> waits = new ArrayList<>();

  public ProofWaiter(EventLoop loop) {
    this.loop = loop;
    timer = loop.createTimer(this::checkWaits);
  }

  /** Calls back, possibly at once, with those of {@code replicas} that proved their leadership. */
  public void waitForProofs(List<Replica> replicas, Consumer<List<Replica>> callback) {
    if (waits.size() >= MAX_WAIT_COUNT) {
      callback.accept(List.of());
    } else {
      checkWait(new Wait(loop.getNowNs(), replicas, callback));
    }
  }

  private void checkWaits() {
    List<Wait> checked = waits;
    waits = new ArrayList<>();
    checked.forEach(this::checkWait);
  }

  private void checkWait(Wait wait) {
    if (loop.getNowNs() - wait.startNs() < TIMEOUT_NS
        && wait.replicas().stream()
            .anyMatch(replica -> replica.isLeader() && !wait.isProven(replica))) {
      waits.add(wait);
      timer.scheduleBy(loop.getNowNs() + POLL_INTERVAL_NS);
    } else {
      wait.callback().accept(wait.replicas().stream().filter(wait::isProven).toList());
    }
  }
}
