package io.tieline.engine.recorder;

import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.RecordedActors;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.recording.CaptureQueue;
import io.tieline.engine.recording.CaptureQueue.Capture;
import io.tieline.engine.recording.CaptureQueue.Position;
import io.tieline.engine.recording.Recording;
import io.tieline.engine.recording.Transition;
import io.tieline.protocol.link.RowLayout;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Logs the events and samples of one {@link PartitionOwner}. It has one entry of transitions in
 * flight, so each scan compares the graph with a recorded state that includes the previous scan.
 * The captured transitions precede a scan, because the present state follows them.
 */
public final class Recorder {
  public static final String CLOSED_MESSAGE = "the partition's owner logs no events at present";

  /** A view of views is sampled in each round. */
  private static final long ROUND_NS = 100_000_000;

  /** Any other view is visited once in this many rounds. */
  private static final int ROUNDS_PER_SWEEP = 10;

  /** Scans are due at the multiples of this time, unless one has left work. */
  private static final long SCAN_PERIOD_NS = 50_000_000;

  /** One entry has at most this many captures of sources, and as many of views. */
  private static final int MAX_CAPTURE_COUNT = 2_048;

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
  private final ViewConditions conditions;
  private final ViewCaptures viewCaptures;
  private final ConditionScanner scanner;
  private final Sampler sampler;
  private final Timer roundTimer;
  private final Timer scanTimer;
  private final WireWriter entry = new WireWriter();

  /** The index of the transitions that are not yet applied; otherwise at most 0. */
  private long pendingIndex;

  private List<Transition> pendingTransitions = List.of();

  /** The result of {@link #flushFrozenActors}, until it is complete. */
  private @Nullable CompletableFuture<Boolean> flush;

  /** Whether the last scan stopped at one of its limits. */
  private boolean backlog;

  private long relinkVersion;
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
    relinkVersion = graph.getViews().getRelinkVersion();
    conditions = new ViewConditions(graph, loop.getLog());
    viewCaptures = predecessor == null ? new ViewCaptures() : predecessor.viewCaptures;
    if (predecessor != null && predecessor.pendingIndex > 0) {
      // That entry has preceded the edit.
      viewCaptures.removeLoggedCaptures();
    }
    scanner = new ConditionScanner(graph, conditions);
    sampler = new Sampler(owner, predecessor == null ? null : predecessor.sampler);
    roundTimer = loop.createTimer(this::runRound);
    scanTimer = loop.createTimer(this::scanViews);
    owner.setViewListener(ENGINE_TRIGGER_MASK | conditions.getTriggerMask(), this::onViewChanged);
    roundTimer.scheduleBy(loop.getNowNs());
  }

  /** Call this after each edit in place. */
  public void onEditApplied() {
    ViewTable views = graph.getViews();
    if (relinkVersion != views.getRelinkVersion()) {
      relinkVersion = views.getRelinkVersion();
      views
          .streamRelinkedViews()
          .forEach(view -> {
            sampler.onViewRelinked(view);
            scanner.onViewRelinked(view);
          });
    }
  }

  /**
   * Completes once the transitions are applied that actors had before their freeze. An export must
   * wait for that, because no capture moves with its actor.
   */
  public CompletableFuture<Boolean> flushFrozenActors() {
    if (flush == null && hasTransitionsOfFrozenActors()) {
      flush = new CompletableFuture<>();
      scanTimer.scheduleBy(loop.getNowNs());
    }
    return flush == null ? CompletableFuture.completedFuture(true) : flush;
  }

  private boolean hasTransitionsOfFrozenActors() {
    RecordedActors actors = new RecordedActors(graph);
    return pendingTransitions.stream().anyMatch(actors::isFrozen)
        || viewCaptures.hasCapture(actors::isFrozen)
        || graph.getRecording().getCaptures().hasCapture(actors::isFrozenSource);
  }

  private void onViewChanged(int view) {
    if (!closed) {
      sampler.checkFeeds(view);
      viewCaptures.captureView(graph, conditions, view);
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
    if (scanner.hasMarkedViews()
        || !viewCaptures.isEmpty()
        || !graph.getRecording().getCaptures().isEmpty()) {
      scanTimer.scheduleBy(nowNs + 1);
    }
  }

  private void scanViews() {
    if (pendingIndex > 0
        || (flush == null
            && graph.getRecording().getEvents().getUnsealedBytes() >= MAX_UNSEALED_BYTES)) {
      return;
    }
    CaptureQueue queue = graph.getRecording().getCaptures();
    List<Capture> captures = queue.listCaptures(MAX_CAPTURE_COUNT);
    TransitionBatch batch = new TransitionBatch(graph);
    new SourceCaptureReader(graph, conditions, batch).addTransitions(captures, scanner::markView);
    boolean complete =
        viewCaptures.addTransitions(graph, batch, MAX_CAPTURE_COUNT)
            && captures.size() == queue.getCount();
    if (complete && queue.getOverflowMs() == 0) {
      scanner.scanViews(batch);
    }
    backlog = !complete || scanner.hasMarkedViews();
    if (batch.transitions.isEmpty() && queue.isEmpty()) {
      viewCaptures.removeLoggedCaptures();
      continueScan();
      return;
    }
    Position position =
        complete
            ? Position.createEnd(graph.getNewestVersion())
            : captures.isEmpty()
                ? new Position(0, 0)
                : new Position(captures.getLast().version(), captures.getLast().ordinal());
    Recording.encodeTransitions(
        startEntry(),
        replica.getMedianWallClockMs(),
        position,
        complete ? queue.getOverflowMs() : 0,
        batch.transitions);
    pendingIndex = proposer.applyAsLong(entry.toByteArray());
    if (pendingIndex > 0) {
      pendingTransitions = batch.transitions;
    } else {
      batch.transitions.forEach(
          transition -> scanner.markView(graph.getViews().findOwnedView(transition.view())));
    }
  }

  private void continueScan() {
    CompletableFuture<Boolean> waiting = flush;
    if (waiting != null && !hasTransitionsOfFrozenActors()) {
      flush = null;
      waiting.complete(true);
    }
    if (backlog || flush != null) {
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
      pendingTransitions = List.of();
      viewCaptures.removeLoggedCaptures();
      continueScan();
    }
  }

  public void close() {
    closed = true;
    roundTimer.cancel();
    scanTimer.cancel();
    if (flush != null) {
      flush.completeExceptionally(new IllegalArgumentException(CLOSED_MESSAGE));
    }
  }
}
