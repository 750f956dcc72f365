package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.AncestorQuery;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.protocol.cluster.PartitionInfo;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves an {@link AncestorQuery} to the actors for {@link TopologyLister#listAncestors}. */
public final class AncestorSelector {
  /** The reply is one page, whose sources take a few milliseconds. */
  private static final int MAX_SOURCE_COUNT = 16_384;

  private AncestorSelector() {}

  /** Returns null if the complete views have more sources than fit in a page. */
  public static @Nullable List<ActorAddress> selectActors(
      ActorGraph graph, int partitionId, AncestorQuery query) {
    ViewTable views = graph.getViews();
    Set<ActorAddress> actors = new LinkedHashSet<>(query.actors());
    actors.addAll(query.completeViews());
    if (!query.groupType().isEmpty()) {
      for (ViewEntry entry : TopologyLister.listAncestors(graph, List.copyOf(actors))) {
        if (entry.address().type().equals(query.groupType())) {
          addSampleInputs(views, views.findView(entry.address()), partitionId, query, actors);
        }
      }
    }
    int sourceCount = 0;
    for (ActorAddress address : query.completeViews()) {
      int view = views.findView(address);
      if (view >= 0) {
        sourceCount += views.getNode(view).sources().size();
        if (sourceCount > MAX_SOURCE_COUNT) {
          return null;
        }
        views
            .getNode(view)
            .sources()
            .forEachInt(handle -> actors.add(graph.getSourceAddress(handle)));
      }
    }
    return List.copyOf(actors);
  }

  private static void addSampleInputs(
      ViewTable views, int group, int partitionId, AncestorQuery query, Set<ActorAddress> actors) {
    BitSet sampledSites = new BitSet();
    views
        .getNode(group)
        .inputs()
        .forEachInt(input -> {
          ViewNode node = views.getNode(input);
          int siteIndex =
              PartitionInfo.getSiteIndex(node.isRemote() ? node.remotePartitionId() : partitionId);
          if (!sampledSites.get(siteIndex) && !query.completeViews().contains(node.address())) {
            sampledSites.set(siteIndex);
            actors.add(node.address());
          }
        });
  }
}
