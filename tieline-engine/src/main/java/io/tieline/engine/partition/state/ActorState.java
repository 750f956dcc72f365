package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.history.HistoryReference;
import io.tieline.engine.identity.ArrivalClock;
import io.tieline.engine.identity.SourceIdentities;
import io.tieline.engine.migration.LegacyExport;
import io.tieline.engine.migration.LegacySources;
import io.tieline.engine.partition.feed.FeedTable.Feed;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What moves with an actor: a view's fields, or a source's fields, identity and feed. Owner times
 * differ between partitions, so they are encoded as ages.
 */
public final class ActorState {
  private static final long FLAG_MASK =
      SourceTable.SILENT | SourceTable.NOT_CURRENT | SourceTable.STOPPED | SourceTable.REPORTING;
  private static final int FLAG_SHIFT = Long.numberOfTrailingZeros(FLAG_MASK);

  /** In the byte with the flags: the state is not of the formats 1 to 3. */
  private static final int FORMAT_4 = 0x04;

  /** In that byte: the state ends with {@link #history} and {@link #additionStamp}. */
  private static final int HAS_HISTORY = 0x08;

  /** In that byte: {@link #recorded} follows the time of the feed's proof. */
  private static final int HAS_RECORDED = 0x20;

  public final ActorAddress address;

  /** The conditions that the actor is in; see {@link RecordedActors}. */
  byte[] recorded = new byte[0];

  /** The actor's fields. */
  long[] values = new long[0];

  /** A bound on the versions in the former partition at the export. */
  long version;

  /** {@link ArrivalClock#getShiftMs} of the importing partition when it staged this state. */
  long stagedShiftMs;

  /** A source's identity, whose owner times are relative to {@link #exportTimeMs}. */
  private byte[] identity = new byte[0];

  /** The time of the export, as an owner time of the partition that holds this state. */
  private long exportTimeMs;

  /** The source's bits of {@link #FLAG_MASK}. */
  private long flags;

  // Marks for the import, which are not stored.
  private boolean outdated;
  private boolean silent;

  String feedName = "";
  private boolean feedLost;
  private long feedProofWallClockMs;
  public HistoryReference history = HistoryReference.EMPTY;
  private long additionStamp;

  private ActorState(ActorAddress address) {
    this.address = address;
  }

  /** Copies the state of an actor that {@code graph} owns. */
  public static ActorState export(ActorGraph graph, int partitionId, ActorAddress address) {
    ActorState state = new ActorState(address);
    state.version = graph.getNewestVersion();
    int handle = graph.findHandle(address);
    int typeIndex = graph.getSettings().findTypeIndex(address.type());
    state.recorded = new RecordedActors(graph).exportState(address, handle);
    if (!graph.isSourceType(typeIndex)) {
      state.values = graph.getViews().copyFields(handle);
      return state;
    }
    SourceTable sources = graph.getSources();
    int offset = handle * sources.stride;
    state.values =
        Arrays.copyOfRange(sources.rows, offset + SourceTable.FIRST_FIELD, offset + sources.stride);
    WireWriter identity = new WireWriter();
    state.exportTimeMs = graph.getTimeMs();
    sources.legacy.exportSource(handle, state.exportTimeMs, identity);
    state.identity = identity.toByteArray();
    state.flags = sources.getMetadata(handle) & FLAG_MASK;
    state.history =
        sources.getHistory().exportSource(partitionId, handle, sources.getKeyBounds(handle));
    state.additionStamp = sources.getAdditions().getStamp(handle);
    Feed feed = graph.getFeeds().findFeed(sources.getFeedId(handle));
    if (feed != null) {
      state.feedName = feed.getKey();
      state.feedLost = feed.isLost();
      state.feedProofWallClockMs = feed.getProofWallClockMs();
    }
    return state;
  }

  /** Returns the length of {@link #values} for each type of {@code graph}. */
  public static List<Integer> listValueCounts(ActorGraph graph) {
    return IntStream.range(0, graph.getSettings().schemas().size())
        .mapToObj(typeIndex -> getValueCount(graph, typeIndex))
        .toList();
  }

  private static int getValueCount(ActorGraph graph, int typeIndex) {
    return graph.isSourceType(typeIndex)
        ? graph.getSources().stride - SourceTable.FIRST_FIELD
        : graph.types.getSchema(typeIndex).fields().size();
  }

  /** Throws unless {@code graph} can import this state, whose address has a known type. */
  void validate(ActorGraph graph, LegacySources scratch) {
    int typeIndex = graph.getSettings().findTypeIndex(address.type());
    int maxCount = getValueCount(graph, typeIndex);
    if (graph.isSourceType(typeIndex)) {
      scratch.importSource(0, 0, 0, 0, new WireReader(identity));
    }
    if (values.length > maxCount) {
      throw new IllegalArgumentException(
          "the state of "
              + address
              + " has "
              + values.length
              + " values; expected at most "
              + maxCount);
    }
  }

  /** Returns an argument for any number of calls of {@link #validate}. */
  static LegacySources createScratch() {
    SourceIdentities identities = new SourceIdentities();
    identities.setCapacity(1);
    return new LegacySources(identities);
  }

  /** Marks a state that lacks its source's latest events, so that it is held. */
  void markOutdated() {
    outdated = true;
  }

  /** Marks a state whose time of last activity is unknown. */
  void markSilent() {
    silent = true;
  }

  /** Has the effect of {@code FeedStatus.CLOSED} on the source. */
  void closeFeed() {
    feedName = "";
    silent |= feedLost;
    feedLost = false;
  }

  /** Gives this state to a new source, which stays frozen. */
  void importSource(ActorGraph graph, int handle) {
    SourceTable sources = graph.getSources();
    int offset = handle * sources.stride;
    System.arraycopy(values, 0, sources.rows, offset + SourceTable.FIRST_FIELD, values.length);
    sources.initializeFields(handle, values.length);
    sources.legacy.importSource(
        handle,
        exportTimeMs,
        stagedShiftMs,
        graph.getWallClockMs() - graph.getTimeMs(),
        new WireReader(identity));
    sources.getHistory().importSource(handle, history);
    sources.getAdditions().setStamp(handle, additionStamp);
    graph.getRecording().importFreeze(handle, recorded);
    // The feed finds this partition when the site's map announces the change.
    Feed feed =
        feedName.isEmpty()
            ? null
            : graph.getFeeds().importFeed(feedName, feedLost, feedProofWallClockMs);
    graph.statuses.setStatus(
        handle, SourceStatuses.createActiveStatus(feed) | SourceTable.FROZEN | flags);
    if (outdated || silent) {
      long status = sources.getMetadata(handle) & SourceTable.STATUS_MASK;
      if (silent) {
        status = (status & ~SourceTable.REPORTING) | graph.statuses.getEarlySilenceFlags(handle);
      }
      graph.statuses.setStatus(
          handle, status | (outdated ? graph.statuses.getUnconfirmedFlags(handle) : 0));
    }
  }

  public void write(WireWriter output, long timeMs) {
    MapCodec.writeAddress(output, address).writeVarLong(version).writeVarLong(values.length);
    for (long value : values) {
      output.writeSignedVarLong(value);
    }
    output.writeBytes(identity).writeSignedVarLong(timeMs - exportTimeMs);
    output.writeByte(
        (int) (flags >>> FLAG_SHIFT)
            | FORMAT_4
            | (recorded.length == 0 ? 0 : HAS_RECORDED)
            | (history.isEmpty() ? 0 : HAS_HISTORY));
    output.writeVarLong(stagedShiftMs);
    output.writeString(feedName).writeBoolean(feedLost).writeVarLong(feedProofWallClockMs);
    if (recorded.length > 0) {
      output.writeBytes(recorded);
    }
    if (!history.isEmpty()) {
      history.write(output);
      output.writeVarLong(additionStamp);
    }
  }

  public static ActorState read(WireReader input, long timeMs) {
    ActorState state = new ActorState(MapCodec.readAddress(input));
    state.version = input.readVarLong();
    state.values = new long[input.readCount()];
    Arrays.setAll(state.values, index -> input.readSignedVarLong());
    state.identity = input.readBytes();
    long ageMs = input.readSignedVarLong();
    int flagByte = input.readByte();
    if ((flagByte & FORMAT_4) != 0) {
      state.exportTimeMs = timeMs - ageMs;
      state.stagedShiftMs = input.readVarLong();
    } else {
      LegacyExport export = LegacyExport.read(state.values, state.identity, ageMs, flagByte, input);
      state.values = export.fields();
      state.identity = export.identity();
      state.exportTimeMs = timeMs;
      state.stagedShiftMs = export.stagedShiftMs();
      flagByte = export.statusFlags();
    }
    state.flags = ((long) flagByte << FLAG_SHIFT) & FLAG_MASK;
    state.feedName = input.readString();
    state.feedLost = input.readBoolean();
    state.feedProofWallClockMs = input.readVarLong();
    if ((flagByte & HAS_RECORDED) != 0) {
      state.recorded = input.readBytes();
    }
    if ((flagByte & HAS_HISTORY) != 0) {
      state.history = HistoryReference.read(input);
      state.additionStamp = input.readVarLong();
    }
    return state;
  }
}
