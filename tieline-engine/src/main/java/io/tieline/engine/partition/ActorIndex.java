package io.tieline.engine.partition;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.explain.InputList;
import io.tieline.engine.partition.identifier.ActorKey;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ids of the actors in one replica. Valid until the present callback returns. */
public final class ActorIndex {
  private final ActorGraph graph;

  private final boolean changing;

  ActorIndex(ActorGraph graph, boolean changing) {
    this.changing = changing;
    this.graph = graph;
  }

  /** Returns the handle of an actor that the partition owns, or -1. */
  public int findHandle(int typeIndex, String id) {
    return graph.findHandle(typeIndex, id);
  }

  public int findHandle(ActorKey key) {
    return graph.findHandle(key);
  }

  /**
   * Returns the lowest {@code limit} ids above {@code afterId}, in order. Those above {@code
   * lastId} may be omitted, unless it is empty.
   */
  public List<String> listIds(int typeIndex, String afterId, String lastId, int limit) {
    if (hasType(typeIndex) && graph.isSourceType(typeIndex)) {
      return graph.getSources().listIds(typeIndex, afterId, lastId, limit);
    }
    List<String> ids = new ArrayList<>();
    forEachId(typeIndex, ids::add);
    return ids.stream().filter(id -> id.compareTo(afterId) > 0).sorted().limit(limit).toList();
  }

  /** Returns the reply of {@link LookupCodec#ID_RANGE_METHOD}. */
  public WireWriter encodeIdRange(int typeIndex, int firstHandle) {
    SourceTable sources = graph.getSources();
    WireWriter output = new WireWriter();
    int count = Math.min(LookupCodec.RANGE_HANDLE_COUNT, sources.getCount() - firstHandle);
    for (int handle = firstHandle; handle < firstHandle + count; handle++) {
      if (sources.getTypeIndex(handle) == typeIndex && !sources.isRemoved(handle)) {
        sources.writeId(handle, output);
      } else {
        output.writeByte(0);
      }
    }
    return output;
  }

  private boolean hasType(int typeIndex) {
    return typeIndex >= 0 && typeIndex < graph.getSettings().schemas().size();
  }

  /** Passes the id of each actor of one type that the partition owns, in the order of handles. */
  public void forEachId(int typeIndex, Consumer<String> consumer) {
    if (!hasType(typeIndex)) {
      return;
    }
    if (graph.isSourceType(typeIndex)) {
      SourceTable sources = graph.getSources();
      for (int handle = 0; handle < sources.getCount(); handle++) {
        if (sources.getTypeIndex(handle) == typeIndex && !sources.isRemoved(handle)) {
          consumer.accept(sources.getId(handle));
        }
      }
      return;
    }
    for (int view = 0; view < graph.getViews().getCount(); view++) {
      ViewNode node = graph.getViews().getNode(view);
      if (node.typeIndex() == typeIndex && !node.isRemote()) {
        consumer.accept(node.address().id());
      }
    }
  }

  /** Returns the first {@code limit} direct inputs, or null if the partition lacks the actor. */
  public @Nullable InputList listInputs(ActorAddress address, int limit) {
    int typeIndex = graph.getSettings().findTypeIndex(address.type());
    int handle = findHandle(typeIndex, address.id());
    if (handle < 0) {
      return null;
    }
    if (graph.isSourceType(typeIndex)) {
      return new InputList(List.of(), 0);
    }
    ViewNode node = graph.getViews().getNode(handle);
    Stream<ActorAddress> inputs =
        Stream.concat(
            node.inputs().stream().map(input -> graph.getViews().getNode(input).address()),
            node.sources().stream().map(graph::getSourceAddress));
    return new InputList(
        inputs.limit(Math.min(limit, InputList.MAX_LIMIT)).toList(),
        node.inputs().size() + node.sources().size());
  }

  /** Returns whether actors may be on their way to or from this partition. */
  public boolean isChanging() {
    return changing;
  }

  /** Returns when an unacknowledged loss of committed entries was detected; otherwise 0. */
  public long getLossWallClockMs() {
    return graph.getHistory().getLossWallClockMs();
  }

  public int getSourceCount() {
    return graph.getSourceCount();
  }

  /** Returns the number of events that this replica has applied since it last loaded a snapshot. */
  public long getAppliedEventCount() {
    return graph.getEventApplier().getTotalEventCount();
  }
}
