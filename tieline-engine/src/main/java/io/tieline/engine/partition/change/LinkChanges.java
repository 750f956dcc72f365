package io.tieline.engine.partition.change;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What an edit in place does to a partition's links. Adding a present link, or removing an absent
 * one, has no effect.
 *
 * @param addedLinks links to views of this partition. They include every link of a view that the
 *     partition gains or that gains sources, so that a reconciliation can restore that view
 * @param droppedViews the views and remote inputs that the partition no longer lists
 * @param addedSiteLinks links to parents in other sites, under the same rule as {@code addedLinks}
 */
public record LinkChanges(
    List<SiteLink> addedLinks,
    List<SiteLink> removedLinks,
    List<ActorAddress> droppedViews,
    List<SiteLink> addedSiteLinks,
    List<SiteLink> removedSiteLinks) {
  public static final LinkChanges EMPTY =
      new LinkChanges(List.of(), List.of(), List.of(), List.of(), List.of());

  /** Returns the links to views of the partition after the edit. */
  public List<SiteLink> updateLinks(List<SiteLink> links) {
    return updateList(links, removedLinks, addedLinks);
  }

  /** Returns the links to parents in other sites after the edit. */
  public List<SiteLink> updateSiteLinks(List<SiteLink> siteLinks) {
    return updateList(siteLinks, removedSiteLinks, addedSiteLinks);
  }

  private static List<SiteLink> updateList(
      List<SiteLink> links, List<SiteLink> removed, List<SiteLink> added) {
    if (removed.isEmpty() && added.isEmpty()) {
      return links;
    }
    Set<SiteLink> result = new LinkedHashSet<>(links);
    removed.forEach(result::remove);
    result.addAll(added);
    return List.copyOf(result);
  }

  WireWriter write(WireWriter output) {
    return output
        .writeList(addedLinks, SiteLink::write)
        .writeList(removedLinks, SiteLink::write)
        .writeList(droppedViews, MapCodec::writeAddress)
        .writeList(addedSiteLinks, SiteLink::write)
        .writeList(removedSiteLinks, SiteLink::write);
  }

  static LinkChanges read(WireReader input) {
    return new LinkChanges(
        input.readList(SiteLink::read),
        input.readList(SiteLink::read),
        input.readList(MapCodec::readAddress),
        input.readList(SiteLink::read),
        input.readList(SiteLink::read));
  }
}
