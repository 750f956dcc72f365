package io.tieline.testkit.verification.fault;

import io.tieline.devtools.emulator.NetworkState.Block;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.Recorder;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Applies a fault, runs other steps while it is in force, undoes it, and records its times. */
record FaultScope(Recorder recorder, Consumer<String> log) {
  /** A step that changes or waits for the cluster. */
  @FunctionalInterface
  interface Step {
    void run() throws IOException, InterruptedException;
  }

  /** What a fault hits; see {@link Fault}. */
  record Target(
      List<Block> blocks,
      List<String> stoppedNodes,
      List<String> slowNodes,
      List<String> gateways,
      boolean slowNetwork,
      boolean topologyChange) {
    static final Target NONE = new Target(List.of(), List.of(), List.of(), List.of(), false, false);
    static final Target SLOW_NETWORK =
        new Target(List.of(), List.of(), List.of(), List.of(), true, false);
    static final Target TOPOLOGY =
        new Target(List.of(), List.of(), List.of(), List.of(), false, true);

    static Target forBlocks(List<Block> blocks) {
      return new Target(blocks, List.of(), List.of(), List.of(), false, false);
    }

    static Target forNodes(List<String> nodes) {
      return new Target(List.of(), nodes, List.of(), List.of(), false, false);
    }

    static Target forSlowNode(String node) {
      return new Target(List.of(), List.of(), List.of(node), List.of(), false, false);
    }

    static Target forGateway(String feed) {
      return new Target(List.of(), List.of(), List.of(), List.of(feed), false, false);
    }
  }

  void runFault(String kind, Target target, Step apply, Step during, Step undo)
      throws IOException, InterruptedException {
    int startMs = recorder.readClockMs();
    apply.run();
    int activeMs = recorder.readClockMs() + 1;
    int undoMs = activeMs;
    try {
      try {
        during.run();
      } finally {
        undoMs = Math.max(activeMs, recorder.readClockMs());
        undo.run();
      }
    } finally {
      Fault fault =
          new Fault(
              kind,
              startMs,
              activeMs,
              undoMs,
              Math.max(undoMs, recorder.readClockMs()),
              target.blocks(),
              target.stoppedNodes(),
              target.slowNodes(),
              target.gateways(),
              target.slowNetwork(),
              target.topologyChange());
      recorder.recordFault(fault);
      log.accept(fault.formatSummary() + ", undone at " + fault.endMs());
    }
  }
}
