package io.tieline.protocol.cluster;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.api.LinkPriority;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The encoding of the map records; see docs/formats/catalog.md. Equal values give equal bytes. */
public final class MapCodec {
  private static final int SUFFICIENT_FIELD = 2;

  private static final int PORT_BOUND = 1 << 16;

  // The flags of a site map. Format version 1 has neither settings nor racks.
  private static final int TOPOLOGY_STABLE = 1;
  private static final int HAS_SETTINGS = 2;
  private static final int HAS_RACKS = 4;
  private static final int HAS_EPOCH = 8;
  private static final int HAS_HOSTS = 16;
  private static final int HAS_SLOW_NODES = 32;

  private MapCodec() {}

  public static WireWriter writeMap(WireWriter output, ClusterMap map) {
    return writeSettings(output, map.getSettings()).writeList(map.getSites(), MapCodec::writeSite);
  }

  public static ClusterMap readMap(WireReader input) {
    ClusterSettings settings = readSettings(input);
    List<SiteMap> sites = input.readList(MapCodec::readSite);
    for (int index = 0; index < sites.size(); index++) {
      if (sites.get(index).getIndex() != index) {
        throw new MalformedDataException(
            "site at position " + index + " has the index " + sites.get(index).getIndex());
      }
    }
    return new ClusterMap(settings, sites);
  }

  public static WireWriter writeSite(WireWriter output, SiteMap site) {
    boolean hasEpoch = !site.epoch().equals(SiteEpoch.INITIAL);
    output
        .writeString(site.name())
        .writeVarLong(site.version())
        .writeList(site.nodes(), MapCodec::writeNode);
    writePartition(output, site.catalog())
        .writeList(site.partitions(), MapCodec::writePartition)
        .writeList(site.pinnedViews(), MapCodec::writePinnedView)
        .writeList(site.drainingNodes(), WireWriter::writeString)
        .writeVarLong(site.topologyVersion())
        .writeByte(
            (site.topologyStable() ? TOPOLOGY_STABLE : 0)
                | HAS_SETTINGS
                | HAS_RACKS
                | HAS_HOSTS
                | (hasEpoch ? HAS_EPOCH : 0)
                | (site.slowNodes().isEmpty() ? 0 : HAS_SLOW_NODES))
        .writeList(site.nodes(), (writer, node) -> writer.writeString(node.rack()))
        .writeList(site.reservedPartitions(), MapCodec::writePartition);
    site.settings().write(site.summary().write(output));
    if (hasEpoch) {
      site.epoch().write(output);
    }
    if (!site.slowNodes().isEmpty()) {
      output.writeList(site.slowNodes(), WireWriter::writeString);
    }
    return output
        .writeList(site.nodes(), MapCodec::writeHost)
        .writeList(site.epoch().idleNodes(), MapCodec::writeHost);
  }

  public static SiteMap readSite(WireReader input) {
    String name = input.readString();
    long version = input.readVarLong();
    List<NodeInfo> nodes = input.readList(MapCodec::readNode);
    PartitionInfo catalog = readPartition(input);
    List<PartitionInfo> partitions = input.readList(MapCodec::readPartition);
    List<PinnedView> pinnedViews = input.readList(MapCodec::readPinnedView);
    List<String> drainingNodes = input.readList(WireReader::readString);
    long topologyVersion = input.readVarLong();
    int flags = input.readByte();
    SiteMap site =
        new SiteMap(
            name,
            version,
            (flags & HAS_RACKS) != 0 ? readDomains(input, nodes, NodeInfo::withRack) : nodes,
            catalog,
            partitions,
            pinnedViews,
            drainingNodes,
            topologyVersion,
            (flags & TOPOLOGY_STABLE) != 0,
            input.readList(MapCodec::readReservation),
            SiteSummary.read(input),
            (flags & HAS_SETTINGS) != 0 ? SiteSettings.read(input) : new SiteSettings(0, List.of()),
            (flags & HAS_EPOCH) != 0 ? SiteEpoch.read(input) : SiteEpoch.INITIAL,
            (flags & HAS_SLOW_NODES) != 0 ? input.readList(WireReader::readString) : List.of());
    return (flags & HAS_HOSTS) == 0
        ? site
        : site.withNodes(readDomains(input, site.nodes(), NodeInfo::withHost), drainingNodes)
            .withEpoch(
                site.epoch()
                    .withIdleNodes(
                        readDomains(input, site.epoch().idleNodes(), NodeInfo::withHost)));
  }

  private static void writeHost(WireWriter output, NodeInfo node) {
    output.writeString(node.host());
  }

  /** Reads the rack or the host of each of {@code nodes}. */
  private static List<NodeInfo> readDomains(
      WireReader input, List<NodeInfo> nodes, BiFunction<NodeInfo, String, NodeInfo> setter) {
    List<String> domains = input.readList(WireReader::readString);
    if (domains.size() != nodes.size()) {
      throw new MalformedDataException(
          "site has " + domains.size() + " racks or hosts for " + nodes.size() + " nodes");
    }
    return IntStream.range(0, nodes.size())
        .mapToObj(index -> setter.apply(nodes.get(index), domains.get(index)))
        .toList();
  }

  /** Writes a node without its rack and host. */
  public static WireWriter writeNode(WireWriter output, NodeInfo node) {
    return output
        .writeString(node.name())
        .writeString(node.site())
        .writeString(node.endpoint().host())
        .writeVarLong(node.endpoint().port())
        .writeString(node.httpUrl());
  }

  public static NodeInfo readNode(WireReader input) {
    return new NodeInfo(
        input.readString(),
        input.readString(),
        new Endpoint(input.readString(), input.readIndex(PORT_BOUND)),
        input.readString());
  }

  public static WireWriter writePartition(WireWriter output, PartitionInfo partition) {
    return output
        .writeVarLong(partition.id())
        .writeList(partition.replicas(), WireWriter::writeString);
  }

  public static PartitionInfo readPartition(WireReader input) {
    PartitionInfo partition = readReservation(input);
    if (partition.replicas().isEmpty()) {
      throw new MalformedDataException("group " + partition.id() + " has no replica");
    }
    return partition;
  }

  private static PartitionInfo readReservation(WireReader input) {
    return new PartitionInfo(input.readVarInt(), input.readList(WireReader::readString));
  }

  public static WireWriter writeAddress(WireWriter output, ActorAddress address) {
    return output.writeString(address.type()).writeString(address.id());
  }

  public static ActorAddress readAddress(WireReader input) {
    return new ActorAddress(input.readString(), input.readString());
  }

  public static WireWriter writeSettings(WireWriter output, ClusterSettings settings) {
    output.writeLong(settings.clusterId()).writeString(settings.application());
    return writeEntries(output, settings.applicationSettings(), WireWriter::writeString)
        .writeList(settings.schemas(), MapCodec::writeSchema)
        .writeVarLong(settings.staleAfterMs())
        .writeVarLong(settings.silentAfterMs())
        .writeVarLong(settings.replaceAfterMs())
        .writeLong(settings.inputChecksum());
  }

  public static ClusterSettings readSettings(WireReader input) {
    return new ClusterSettings(
        input.readLong(),
        input.readString(),
        readEntries(input, WireReader::readString),
        input.readList(MapCodec::readSchema),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readLong());
  }

  public static void writePinnedView(WireWriter output, PinnedView view) {
    writeAddress(output, view.address()).writeVarLong(view.partitionId());
    writeEntries(
        output,
        view.attributes(),
        (writer, values) -> writer.writeList(values, WireWriter::writeString));
  }

  public static PinnedView readPinnedView(WireReader input) {
    return new PinnedView(
        readAddress(input),
        input.readVarInt(),
        readEntries(input, reader -> reader.readList(WireReader::readString)));
  }

  private static void writeSchema(WireWriter output, ActorSchema schema) {
    EventSchema events = schema.events();
    output
        .writeString(schema.name())
        .writeList(schema.fields(), WireWriter::writeString)
        .writeVarLong(schema.priority().ordinal())
        .writeBoolean(schema.pinned())
        .writeBoolean(events != null);
    if (events != null) {
      output
          .writeString(events.collection())
          .writeString(events.idField())
          .writeList(events.fields(), MapCodec::writeEventField);
    }
  }

  private static ActorSchema readSchema(WireReader input) {
    String name = input.readString();
    List<String> fields = input.readList(WireReader::readString);
    if (fields.size() > ActorSchema.MAX_FIELD_COUNT) {
      throw new MalformedDataException("type " + name + " has " + fields.size() + " fields");
    }
    return new ActorSchema(
        name,
        fields,
        input.readEnum(LinkPriority.values()),
        input.readBoolean(),
        input.readBoolean() ? readEvents(input) : null);
  }

  private static EventSchema readEvents(WireReader input) {
    return new EventSchema(
        input.readString(), input.readString(), input.readList(MapCodec::readEventField));
  }

  /**
   * The byte after the name is 0 for an optional field, 1 for a required one, or {@link
   * #SUFFICIENT_FIELD}.
   */
  private static void writeEventField(WireWriter output, EventField field) {
    output
        .writeString(field.name())
        .writeVarLong(field.canBeSufficient() ? SUFFICIENT_FIELD : field.required() ? 1 : 0)
        .writeSignedVarLong(field.minimum())
        .writeSignedVarLong(field.maximum());
    if (field.canBeSufficient()) {
      output.writeSignedVarLong(field.maxSufficientValue());
    }
  }

  private static EventField readEventField(WireReader input) {
    String name = input.readString();
    int kind = input.readIndex(SUFFICIENT_FIELD + 1);
    return new EventField(
        name,
        kind == 1,
        input.readSignedVarLong(),
        input.readSignedVarLong(),
        kind == SUFFICIENT_FIELD ? input.readSignedVarLong() : ActorSchema.NULL);
  }

  public static <T> WireWriter writeEntries(
      WireWriter output, Map<String, T> entries, BiConsumer<WireWriter, T> valueWriter) {
    return output.writeList(
        new TreeMap<>(entries).entrySet(),
        (writer, entry) ->
            valueWriter.accept(writer.writeString(entry.getKey()), entry.getValue()));
  }

  public static <T> Map<String, T> readEntries(
      WireReader input, Function<WireReader, T> valueReader) {
    Map<String, T> entries = new TreeMap<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      entries.put(input.readString(), valueReader.apply(input));
    }
    return entries.isEmpty() ? Map.of() : Collections.unmodifiableMap(entries);
  }
}
