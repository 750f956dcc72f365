package io.tieline.engine.partition.change;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The actors and links of one partition.
 *
 * @param rules the actor of each rule, by the rule's name
 * @param sourceCount includes the sources that {@code views} does not list
 * @param viewCount includes the views and remote inputs that {@code views} does not list
 * @param valueCounts by type index, the length of an exported state, which is also the most that
 *     the partition can import
 */
public record PartitionTopology(
    List<ViewEntry> views,
    List<SiteLink> siteLinks,
    Map<String, ActorAddress> rules,
    int sourceCount,
    int viewCount,
    EditVersions versions,
    Verification verification,
    List<Integer> valueCounts) {

  /** Returns -1 for a type that the partition's application version lacks. */
  public int getValueCount(int typeIndex) {
    return typeIndex >= 0 && typeIndex < valueCounts.size() ? valueCounts.get(typeIndex) : -1;
  }

  public PartitionTopology withViews(List<ViewEntry> newViews, List<SiteLink> newSiteLinks) {
    return new PartitionTopology(
        newViews, newSiteLinks, rules, sourceCount, viewCount, versions, verification, valueCounts);
  }

  public WireWriter write(WireWriter output) {
    output
        .writeList(views, ViewEntry::write)
        .writeList(siteLinks, SiteLink::write)
        .writeList(
            rules.entrySet(),
            (writer, rule) ->
                MapCodec.writeAddress(writer.writeString(rule.getKey()), rule.getValue()))
        .writeVarLong(sourceCount)
        .writeVarLong(viewCount);
    return versions
        .write(output)
        .writeVarLong(verification.ordinal())
        .writeList(valueCounts, (writer, count) -> writer.writeVarLong(count));
  }

  public static PartitionTopology read(WireReader input) {
    List<ViewEntry> views = input.readList(ViewEntry::read);
    List<SiteLink> siteLinks = input.readList(SiteLink::read);
    Map<String, ActorAddress> rules = new TreeMap<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      rules.put(input.readString(), MapCodec.readAddress(input));
    }
    return new PartitionTopology(
        views,
        siteLinks,
        rules,
        input.readVarInt(),
        input.readVarInt(),
        EditVersions.read(input),
        input.readEnum(Verification.values()),
        input.readList(WireReader::readVarInt));
  }
}
