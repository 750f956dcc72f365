package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * The definition of a partition: the settings, its remote inputs, and its views with their sources.
 */
public final class DefinitionCodec {
  private DefinitionCodec() {}

  /**
   * Encodes a definition.
   *
   * @param views the views of the partition, each after those of its inputs that are in the list
   * @param partitionIds gives the partition of each input that is not in {@code views}
   */
  public static WireWriter encode(
      ClusterSettings settings,
      List<ViewDefinition> views,
      ToIntFunction<ActorAddress> partitionIds) {
    Set<ActorAddress> remoteInputs = new LinkedHashSet<>();
    views.forEach(view -> remoteInputs.addAll(view.inputs()));
    views.forEach(view -> remoteInputs.remove(view.address()));
    WireWriter output = MapCodec.writeSettings(new WireWriter(), settings);
    output.writeVarLong(remoteInputs.size() + views.size());
    output.writeVarLong(views.stream().mapToLong(view -> view.sourceIds().size()).sum());
    Map<ActorAddress, Integer> indexes = new HashMap<>();
    for (ActorAddress input : remoteInputs) {
      int typeIndex = getTypeIndex(settings, input.type());
      ViewTable.writeDefinition(
          output, typeIndex, input.id(), partitionIds.applyAsInt(input), List.of(), List.of());
      output.writeVarLong(0);
      indexes.put(input, indexes.size());
    }
    for (ViewDefinition view : views) {
      List<Integer> inputs =
          view.inputs().stream().map(input -> getIndex(indexes, view, input)).toList();
      int typeIndex = getTypeIndex(settings, view.address().type());
      ViewTable.writeDefinition(
          output, typeIndex, view.address().id(), ViewNode.LOCAL, view.parameters(), inputs);
      output.writeVarLong(view.sourceIds().size());
      if (!view.sourceIds().isEmpty()) {
        output.writeVarLong(getTypeIndex(settings, view.sourceType()));
        view.sourceIds().forEach(output::writeString);
      }
      indexes.put(view.address(), indexes.size());
    }
    return output;
  }

  static int getTypeIndex(ClusterSettings settings, String typeName) {
    int typeIndex = settings.findTypeIndex(typeName);
    if (typeIndex < 0) {
      throw new IllegalArgumentException(
          "application " + settings.application() + " has no type '" + typeName + "'");
    }
    return typeIndex;
  }

  private static int getIndex(
      Map<ActorAddress, Integer> indexes, ViewDefinition view, ActorAddress input) {
    Integer index = indexes.get(input);
    if (index == null) {
      throw new IllegalArgumentException(view.address() + " is listed before its input " + input);
    }
    return index;
  }

  /** Adds the actors that follow the settings to an empty graph, without accumulating them. */
  static void readActors(WireReader input, ActorGraph graph, long version) {
    int viewCount = input.readCount();
    graph.getViews().ensureCapacity(viewCount);
    graph.getSources().ensureCapacity(input.readIndex(input.getRemaining() + 1L));
    for (int remaining = viewCount; remaining > 0; remaining--) {
      int view = graph.getViews().addView(input);
      int sourceCount = input.readVarInt();
      if (sourceCount > 0) {
        readSources(input, graph, view, sourceCount, version);
      }
    }
    graph.getSources().ids.trimToSize();
  }

  private static void readSources(
      WireReader input, ActorGraph graph, int view, int sourceCount, long version) {
    SourceTable sources = graph.getSources();
    ViewNode node = graph.getViews().getNode(view);
    int typeIndex = input.readIndex(graph.types.getCount());
    if (!graph.types.isSource(typeIndex) || node.isRemote()) {
      throw new IllegalArgumentException(
          node.address()
              + " cannot have sources of type "
              + graph.types.getSchema(typeIndex).name());
    }
    SourceCursor cursor = new SourceCursor(sources, graph.types);
    for (int remaining = sourceCount; remaining > 0; remaining--) {
      int handle = sources.addSource(typeIndex, view, input);
      sources.rows[handle * sources.stride + SourceTable.VERSION] = version;
      graph.types.getSourceType(typeIndex).initializeRow(cursor.moveTo(handle));
      node.sources().addInt(handle);
    }
  }
}
