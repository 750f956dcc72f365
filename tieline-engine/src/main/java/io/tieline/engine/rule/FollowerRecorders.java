package io.tieline.engine.rule;

import io.tieline.engine.partition.owner.GraphWalk;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.ScanService.Scope;
import io.tieline.engine.rule.SourceScan.LeafView;
import io.tieline.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SumRecorder}s of the partitions that this node follows, so that a record survives a
 * change of owner. A follower does not know which versions the owner published, so it applies and
 * records each entry. Replays of different partitions can call {@link #onEntryApplied} in parallel.
 */
final class FollowerRecorders {
  /** Limits this node's CPU time and memory, in rows read. */
  private static final int MAX_COST_PER_SECOND = 2_000_000;

  /** The cost of storing one step. */
  private static final int STEP_COST = 100;

  private static final int ENTRY_BYTES_PER_COST_UNIT = 4;

  /** How long nothing is recorded after {@link #MAX_COST_PER_SECOND} was exceeded. */
  private static final long BACKOFF_NS = 60_000_000_000L;

  /** Entries before the owner time {@code startMs} are not recorded. */
  private record Recording(SumRecorder recorder, long historyId, long startMs) {
    boolean isValid(ActorGraph graph) {
      return recorder.graph == graph && historyId == graph.getHistory().getId();
    }
  }

  private final Int2ObjectHashMap<Map<Scope, Recording>> recordingsByPartition =
      new Int2ObjectHashMap<>();
  private final EventLoop loop;
  private final IntFunction<@Nullable ActorGraph> graphs;
  private long budgetEndNs = Long.MIN_VALUE;
  private long remainingBudget;
  private long backoffEndNs = Long.MIN_VALUE;

  FollowerRecorders(EventLoop loop, IntFunction<@Nullable ActorGraph> graphs) {
    this.loop = loop;
    this.graphs = graphs;
  }

  /** Starts the recording of {@code scope}, or prolongs it. */
  void renewRecorder(int partitionId, long ownerTimeMs, Scope scope) {
    ActorGraph graph = graphs.apply(partitionId);
    if (graph == null || loop.getNowNs() < backoffEndNs) {
      return;
    }
    Map<Scope, Recording> recordings =
        recordingsByPartition.computeIfAbsent(partitionId, _ -> new LinkedHashMap<>());
    Recording recording = recordings.get(scope);
    long requestNs = loop.getNowNs();
    if (recording != null) {
      recording.recorder.renewRecording(ownerTimeMs, requestNs);
      return;
    }
    LeafViewCollector collector = new LeafViewCollector(graph, scope.condition());
    GraphWalk walk = new GraphWalk(graph, collector);
    if (!scope.actors().stream().allMatch(actor -> walk.addActor(actor, scope.path()))) {
      return;
    }
    var _ =
        walk.runSlices(loop, () -> graphs.apply(partitionId) == graph)
            .thenRun(() -> {
              SumRecorder recorder = new SumRecorder(graph, collector.leafViews);
              Recording started = new Recording(recorder, graph.getHistory().getId(), ownerTimeMs);
              if (recordings.putIfAbsent(scope, started) == null) {
                recorder.renewRecording(ownerTimeMs, requestNs);
                recorder.startRecording(loop, () -> recordings.remove(scope, started));
              }
            });
  }

  /** Returns whether an entry of {@code byteCount} bytes will be recorded, and counts its cost. */
  boolean admitEntry(int partitionId, int byteCount) {
    Map<Scope, Recording> recordings = recordingsByPartition.get(partitionId);
    if (recordings == null || recordings.isEmpty()) {
      return false;
    }
    if (loop.getNowNs() >= budgetEndNs) {
      budgetEndNs = loop.getNowNs() + 1_000_000_000L;
      remainingBudget = MAX_COST_PER_SECOND;
    }
    remainingBudget -= byteCount / ENTRY_BYTES_PER_COST_UNIT;
    for (Recording recording : recordings.values()) {
      remainingBudget -= STEP_COST + recording.recorder.getViewCount();
    }
    if (remainingBudget < 0) {
      backoffEndNs = loop.getNowNs() + BACKOFF_NS;
      recordings.values().forEach(recording -> recording.recorder.stopRecording());
      recordings.clear();
    }
    return remainingBudget >= 0;
  }

  void onEntryApplied(int partitionId, ActorGraph graph) {
    Map<Scope, Recording> recordings = recordingsByPartition.get(partitionId);
    if (recordings == null || recordings.isEmpty()) {
      return;
    }
    for (var iterator = recordings.values().iterator(); iterator.hasNext(); ) {
      Recording recording = iterator.next();
      if (!recording.isValid(graph)
          || (graph.getTimeMs() >= recording.startMs
              && !graph.runGuarded(recording.recorder::publishAndRecord))) {
        recording.recorder.stopRecording();
        iterator.remove();
      }
    }
  }

  /** Ends the recording of {@code scope}, and passes its steps to the owner's {@code successor}. */
  void transferSteps(int partitionId, Scope scope, SumRecorder successor) {
    Map<Scope, Recording> recordings = recordingsByPartition.get(partitionId);
    Recording recording = recordings == null ? null : recordings.remove(scope);
    if (recording != null) {
      if (recording.isValid(successor.graph)) {
        successor.continueFrom(recording.recorder);
      }
      recording.recorder.stopRecording();
    }
  }

  private static final class LeafViewCollector implements GraphWalk.Visitor {
    final List<LeafView> leafViews = new ArrayList<>();
    private final Map<List<Integer>, SourceWeigher> weighers = new HashMap<>();
    private final ActorGraph graph;
    private final Condition condition;

    LeafViewCollector(ActorGraph graph, Condition condition) {
      this.graph = graph;
      this.condition = condition;
    }

    @Override
    public void startSlice() {}

    @Override
    public boolean enterView(int view, List<Integer> path) {
      if (graph.getViews().getNode(view).inputs().isEmpty()) {
        SourceWeigher weigher =
            weighers.computeIfAbsent(path, _ -> SourceScan.createWeigher(graph, condition, path));
        leafViews.add(new LeafView(view, weigher));
      }
      return false;
    }

    @Override
    public void visitSource(int handle) {}
  }
}
