package io.tieline.engine.recorder;

import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.recording.Recording;
import io.tieline.engine.recording.Transition;
import io.tieline.protocol.link.RowLayout;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Logs the events and samples of one {@link PartitionOwner}. It has one entry of transitions in
 * flight, so each scan compares the graph with a recorded state that includes the previous scan.
 */
public final class Recorder {
  /** A view of views is sampled in each round. */
  private static final long ROUND_NS = 100_000_000;

  /** Any other view is visited once in this many rounds. */
  private static final int ROUNDS_PER_SWEEP = 10;

  /** Scans are due at the multiples of this time, unless one has left work. */
  private static final long SCAN_PERIOD_NS = 50_000_000;

  /** Recording pauses while sealing is this far behind. */
  private static final long MAX_UNSEALED_BYTES = 32 << 20;

  private static final long ENGINE_TRIGGER_MASK =
      1L << RowLayout.UNREACHABLE_COUNT
          | 1L << RowLayout.SOURCE_COUNT
          | 1L << RowLayout.TOPOLOGY_VERSION;

  private final EventLoop loop;
  private final Replica replica;
  private final ActorGraph graph;
  private final ToLongFunction<byte[]> proposer;
  private final ConditionScanner scanner;
  private final Sampler sampler;
  private final Timer roundTimer;
  private final Timer scanTimer;
  private final WireWriter entry = new WireWriter();

  /** The index of the transitions that are not yet applied; otherwise at most 0. */
  private long pendingIndex;

  private int round;
  private boolean closed;

  /**
   * @param proposer returns the index of a command's entry, or -1 if it is refused
   * @param predecessor the recorder that this leader closed for a topology edit
   */
  public Recorder(
      EventLoop loop,
      Replica replica,
      PartitionOwner owner,
      ToLongFunction<byte[]> proposer,
      @Nullable Recorder predecessor) {
    this.loop = loop;
    this.replica = replica;
    this.proposer = proposer;
    graph = owner.getGraph();
    scanner = new ConditionScanner(graph, loop.getLog());
    sampler = new Sampler(owner, predecessor == null ? null : predecessor.sampler);
    roundTimer = loop.createTimer(this::runRound);
    scanTimer = loop.createTimer(this::scanViews);
    owner.setViewListener(ENGINE_TRIGGER_MASK | scanner.getTriggerMask(), this::onViewChanged);
    roundTimer.scheduleBy(loop.getNowNs());
  }

  private void onViewChanged(int view) {
    if (!closed) {
      sampler.checkFeeds(view);
      scanner.markView(view);
      scanTimer.scheduleBy((loop.getNowNs() / SCAN_PERIOD_NS + 1) * SCAN_PERIOD_NS);
    }
  }

  private void runRound() {
    long nowNs = loop.getNowNs();
    long nowMs = replica.getMedianWallClockMs();
    roundTimer.scheduleBy((nowNs / ROUND_NS + 1) * ROUND_NS);
    long viewCount = graph.getViews().getCount();
    int firstView = (int) (viewCount * round / ROUNDS_PER_SWEEP);
    int endView = (int) (viewCount * (round + 1) / ROUNDS_PER_SWEEP);
    round = (round + 1) % ROUNDS_PER_SWEEP;
    sampler.sampleViews(firstView, endView, nowNs, nowMs);
    while (sampler.hasRows()) {
      sampler.takeRows(startEntry(), nowMs);
      if (graph.getRecording().getSamples().getUnsealedBytes() < MAX_UNSEALED_BYTES) {
        // A refused entry leaves its intervals unknown.
        var _ = proposer.applyAsLong(entry.toByteArray());
      }
    }
    scanner.verifyViews(firstView, endView);
    if (scanner.hasMarkedViews()) {
      scanTimer.scheduleBy(nowNs + 1);
    }
  }

  private void scanViews() {
    if (pendingIndex > 0
        || graph.getRecording().getEvents().getUnsealedBytes() >= MAX_UNSEALED_BYTES) {
      return;
    }
    List<Transition> transitions = scanner.scanViews();
    if (!transitions.isEmpty()) {
      Recording.encodeTransitions(startEntry(), replica.getMedianWallClockMs(), transitions);
      pendingIndex = proposer.applyAsLong(entry.toByteArray());
      if (pendingIndex < 0) {
        transitions.forEach(
            transition -> scanner.markView(graph.getViews().findOwnedView(transition.view())));
      }
    } else {
      continueScan();
    }
  }

  private void continueScan() {
    if (scanner.hasBacklog()) {
      scanTimer.scheduleBy(loop.getNowNs() + 1);
    }
  }

  private WireWriter startEntry() {
    return entry.reset().writeByte(EntryType.RECORDING.ordinal());
  }

  /** Call this after an entry of the type {@link EntryType#RECORDING} was applied. */
  public void onApplied(long index) {
    if (index == pendingIndex) {
      pendingIndex = 0;
      continueScan();
    }
  }

  public void close() {
    closed = true;
    roundTimer.cancel();
    scanTimer.cancel();
  }
}
