package io.tieline.engine.catalog.placement;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.catalog.lookup.IndexLayout;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteSummary;
import io.tieline.protocol.cluster.SiteVersions;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The digests of {@link SiteSummary} for each site of a graph. They are sums, so they depend on no
 * order, and an actor that moves between two sites leaves the total of both unchanged.
 */
public final class SiteDigests {
  private final long[] actorDigests;
  private final long[] linkDigests;

  /** {@code siteIndexes} gives the site of each view. */
  public SiteDigests(Graph graph, int siteCount, ToIntFunction<ActorAddress> siteIndexes) {
    actorDigests = new long[siteCount];
    linkDigests = new long[siteCount];
    for (ViewDefinition view : graph.views()) {
      int siteIndex = siteIndexes.applyAsInt(view.address());
      actorDigests[siteIndex] += hashAddress(view.address());
      // Seeded by no type, so that a link and its reverse differ.
      long factor = IndexLayout.hashId(0, view.address().toString()) | 1;
      long inputSum = IndexLayout.hashId(0, ViewEntry.trimParameters(view.parameters()).toString());
      for (String id : view.sourceIds()) {
        long hash = IndexLayout.hashId(view.sourceType().hashCode(), id);
        actorDigests[siteIndex] += hash;
        inputSum += hash;
      }
      linkDigests[siteIndex] += factor * inputSum;
      for (ActorAddress input : view.inputs()) {
        linkDigests[siteIndexes.applyAsInt(input)] += factor * hashAddress(input);
      }
    }
  }

  public SiteSummary createSummary(int siteIndex) {
    return new SiteSummary(
        actorDigests[siteIndex], linkDigests[siteIndex], SiteVersions.EMPTY, List.of());
  }

  /**
   * Returns the digests of {@code site} after this graph has replaced that of {@code former} in it.
   */
  public SiteSummary createUpdatedSummary(SiteMap site, SiteDigests former) {
    int index = site.getIndex();
    return new SiteSummary(
        site.summary().actorDigest() + actorDigests[index] - former.actorDigests[index],
        site.summary().linkDigest() + linkDigests[index] - former.linkDigests[index],
        SiteVersions.EMPTY,
        List.of());
  }

  private static long hashAddress(ActorAddress address) {
    return IndexLayout.hashId(address.type().hashCode(), address.id());
  }
}
