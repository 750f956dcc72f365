package io.tieline.engine.partition.owner;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.protocol.admin.AdminException;
import io.tieline.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.agrona.collections.IntArrayList;

/**
 * Visits the views and sources below some actors of one partition, in bounded slices, and collects
 * the inputs that other partitions own. An actor is visited once for each path to it.
 */
public final class GraphWalk {
  private static final int SLICE_ACTOR_COUNT = 4_096;
  private static final int MAX_BATCH_ACTOR_COUNT = 4_096;

  /** Reads the actors. Events are applied between two slices, also within one view's sources. */
  public interface Visitor {
    void startSlice();

    /**
     * Returns whether to visit the view's sources. Its inputs are visited in any case.
     *
     * @param path the type indexes of the views from the start of the walk down to {@code view}
     */
    boolean enterView(int view, List<Integer> path);

    void visitSource(int handle);

    /** Follows the last visited source of a view. */
    default void leaveView(int view) {}
  }

  /** Inputs in another partition. {@code path} has the type indexes of the views above them. */
  public record Destination(int partitionId, List<Integer> path) {}

  private record PendingView(int view, List<Integer> parentPath, boolean includesInputs) {}

  private final ActorGraph graph;
  private final Visitor visitor;
  private final long relinkVersion;
  private final Map<Destination, List<ActorAddress>> remoteInputs = new LinkedHashMap<>();
  private final ArrayDeque<PendingView> pendingViews = new ArrayDeque<>();
  private IntArrayList handles = new IntArrayList();
  private int handleIndex;
  private int enteredView = -1;

  public GraphWalk(ActorGraph graph, Visitor visitor) {
    this.graph = graph;
    this.visitor = visitor;
    relinkVersion = graph.getViews().getRelinkVersion();
  }

  /** Adds an actor before the walk starts. Returns false if the partition does not own it. */
  public boolean addActor(ActorAddress address, List<Integer> parentPath) {
    int typeIndex = graph.getSettings().findTypeIndex(address.type());
    int handle = graph.findHandle(typeIndex, address.id());
    if (handle >= 0 && graph.isSourceType(typeIndex)) {
      handles.addInt(handle);
    } else if (handle >= 0) {
      pendingViews.add(new PendingView(handle, parentPath, true));
    }
    return handle >= 0;
  }

  /** Adds each view that links sources, without its inputs. */
  public void addAllSourceViews() {
    for (int view = 0; view < graph.getViews().getCount(); view++) {
      if (!graph.getViews().getNode(view).sources().isEmpty()) {
        pendingViews.add(new PendingView(view, List.of(), false));
      }
    }
  }

  /**
   * Runs one slice in each turn of {@code loop}. The result fails if the visitor throws, if an edit
   * changes the links, or if {@code isOwnerOpen} turns false, after which the graph is invalid.
   */
  public CompletableFuture<Boolean> runSlices(EventLoop loop, BooleanSupplier isOwnerOpen) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    scheduleSlice(loop, isOwnerOpen, result);
    return result;
  }

  /** Passes the remote inputs of a complete walk, in batches that fit into a request. */
  public void forEachRemoteBatch(BiConsumer<Destination, List<ActorAddress>> consumer) {
    remoteInputs.forEach((destination, actors) -> {
      for (int start = 0; start < actors.size(); start += MAX_BATCH_ACTOR_COUNT) {
        consumer.accept(
            destination,
            actors.subList(start, Math.min(actors.size(), start + MAX_BATCH_ACTOR_COUNT)));
      }
    });
  }

  private void scheduleSlice(
      EventLoop loop, BooleanSupplier isOwnerOpen, CompletableFuture<Boolean> result) {
    Runnable task =
        () -> {
          try {
            if (!isOwnerOpen.getAsBoolean()) {
              throw new AdminException("the partition's owner has changed during the walk");
            } else if (relinkVersion != graph.getViews().getRelinkVersion()) {
              throw new AdminException("the partition's links have changed during the walk");
            } else if (runSlice()) {
              result.complete(true);
            } else {
              scheduleSlice(loop, isOwnerOpen, result);
            }
          } catch (Throwable exception) {
            // A walk changes no state, so an exception from application code only fails the walk.
            result.completeExceptionally(exception);
          }
        };
    // A deadline in the future lets the event loop read its sockets between slices.
    loop.createTimer(task).scheduleBy(loop.getNowNs() + 1);
  }

  /** Returns whether the walk is complete. */
  private boolean runSlice() {
    visitor.startSlice();
    for (int remaining = SLICE_ACTOR_COUNT; remaining > 0; remaining--) {
      if (handleIndex < handles.size()) {
        int handle = handles.getInt(handleIndex++);
        if (!graph.getSources().isRemoved(handle)) {
          visitor.visitSource(handle);
        }
        if (handleIndex == handles.size() && enteredView >= 0) {
          visitor.leaveView(enteredView);
        }
      } else if (pendingViews.isEmpty()) {
        return true;
      } else {
        visitView(pendingViews.remove());
      }
    }
    return false;
  }

  private void visitView(PendingView pending) {
    ViewNode node = graph.getViews().getNode(pending.view());
    if (node.isRemote()) {
      remoteInputs
          .computeIfAbsent(
              new Destination(node.remotePartitionId(), pending.parentPath()),
              destination -> new ArrayList<>())
          .add(node.address());
      return;
    }
    List<Integer> path = new ArrayList<>(pending.parentPath());
    path.add(node.typeIndex());
    if (pending.includesInputs()) {
      node.inputs().forEachInt(input -> pendingViews.add(new PendingView(input, path, true)));
    }
    if (visitor.enterView(pending.view(), path)) {
      enteredView = pending.view();
      // An edit between two slices may change the list.
      handles =
          new IntArrayList(
              node.sources().toIntArray(), node.sources().size(), IntArrayList.DEFAULT_NULL_VALUE);
      handleIndex = 0;
    }
  }
}
