package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.history.HistoryReference;
import io.tieline.engine.partition.state.FeedTable.Feed;
import io.tieline.engine.sequence.SequenceTracker;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What moves with an actor: a view's fields, or a source's fields, deduplication state, feed and
 * time of last activity. Owner times differ between partitions, so that time is encoded as an age.
 */
final class ActorState {
  private static final long FLAG_MASK =
      SourceTable.SILENT
          | SourceTable.NOT_CURRENT
          | SourceTable.HAS_CLOCK_RECORD
          | SourceTable.DELAYED;
  private static final int FLAG_SHIFT = Long.numberOfTrailingZeros(FLAG_MASK);

  /** In the byte with the flags: {@link #lagMs} and {@link #stagedShiftMs} follow. */
  private static final int HAS_LAG = 0x80;

  /**
   * In that byte: the source has had no current event, so {@link #activityMs} is 0 in any
   * partition.
   */
  private static final int NO_ACTIVITY = 0x02;

  /** In that byte: the state ends with {@link #history} and {@link #additionStamp}. */
  private static final int HAS_HISTORY = 0x08;

  final ActorAddress address;

  /** A view's fields, or a source's row from {@link SourceTable#SEQUENCE_STATE} on. */
  long[] values = new long[0];

  /** A bound on the versions in the former partition at the export. */
  long version;

  /** {@link SourceClocks#totalShiftMs} of the importing partition when it staged this state. */
  long stagedShiftMs;

  private byte[] sequences = new byte[0];
  private long activityMs;
  private short lagMs;
  private long[] clockRecord = new long[0];

  /** The source's bits of {@link #FLAG_MASK}. */
  private long flags;

  String feedName = "";
  private boolean feedLost;
  private long feedProofWallClockMs;
  private HistoryReference history = HistoryReference.EMPTY;
  private long additionStamp;

  private ActorState(ActorAddress address) {
    this.address = address;
  }

  /** Copies the state of an actor that {@code graph} owns. */
  static ActorState export(ActorGraph graph, int partitionId, ActorAddress address) {
    ActorState state = new ActorState(address);
    state.version = graph.getNewestVersion();
    int handle = graph.findHandle(address);
    int typeIndex = graph.getSettings().findTypeIndex(address.type());
    if (!graph.isSourceType(typeIndex)) {
      state.values = graph.getViews().copyFields(handle);
      return state;
    }
    SourceTable sources = graph.getSources();
    int offset = handle * sources.stride;
    state.values =
        Arrays.copyOfRange(
            sources.rows, offset + SourceTable.SEQUENCE_STATE, offset + sources.stride);
    WireWriter sequences = new WireWriter();
    sources.sequences.exportSource(handle, sequences);
    state.sequences = sequences.toByteArray();
    state.activityMs = sources.getActivityMs(handle);
    state.lagMs = (short) sources.rows[offset + SourceTable.ACTIVITY];
    state.clockRecord = sources.clocks.exportRecord(handle);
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
  static List<Integer> listValueCounts(ActorGraph graph) {
    return IntStream.range(0, graph.getSettings().schemas().size())
        .mapToObj(typeIndex -> getValueCount(graph, typeIndex))
        .toList();
  }

  private static int getValueCount(ActorGraph graph, int typeIndex) {
    return graph.isSourceType(typeIndex)
        ? graph.getSources().stride - SourceTable.SEQUENCE_STATE
        : graph.types.getSchema(typeIndex).fields().size();
  }

  /** Throws unless {@code graph} can import this state, whose address has a known type. */
  void validate(ActorGraph graph, SequenceTracker scratch) {
    int typeIndex = graph.getSettings().findTypeIndex(address.type());
    int minimumCount = 0;
    int expectedCount = getValueCount(graph, typeIndex);
    if (graph.isSourceType(typeIndex)) {
      minimumCount = SequenceTracker.ROW_LENGTH;
      scratch.importSource(0, new WireReader(sequences));
    }
    if (values.length < minimumCount || values.length > expectedCount) {
      throw new IllegalArgumentException(
          "the state of "
              + address
              + " has "
              + values.length
              + " values; expected "
              + minimumCount
              + " to "
              + expectedCount);
    }
  }

  /** Marks a state that lacks its source's latest events, so that it is held. */
  void markOutdated() {
    flags |= SourceTable.NOT_CURRENT;
  }

  /** Marks a state whose time of last activity is unknown. */
  void markSilent() {
    flags |= SourceTable.SILENT;
  }

  /** Gives this state to a new source, which stays frozen. */
  void importSource(ActorGraph graph, int handle) {
    SourceTable sources = graph.getSources();
    int offset = handle * sources.stride;
    System.arraycopy(values, 0, sources.rows, offset + SourceTable.SEQUENCE_STATE, values.length);
    sources.initializeFields(handle, values.length - SequenceTracker.ROW_LENGTH);
    sources.sequences.importSource(handle, new WireReader(sequences));
    sources.rows[offset + SourceTable.ACTIVITY] = activityMs << SourceTable.LAG_BITS | (char) lagMs;
    sources.clocks.importRecord(handle, clockRecord);
    sources.getHistory().importSource(handle, history);
    sources.getAdditions().setStamp(handle, additionStamp);
    // The feed finds this partition when the site's map announces the change.
    Feed feed =
        feedName.isEmpty()
            ? null
            : graph.getFeeds().importFeed(feedName, feedLost, feedProofWallClockMs);
    graph.statuses.setStatus(
        handle, SourceStatuses.createActiveStatus(feed) | SourceTable.FROZEN | flags);
    long missedShiftMs = sources.clocks.totalShiftMs - stagedShiftMs;
    if (missedShiftMs > 0) {
      sources.clocks.shiftBaseline(handle, new SourceCursor(sources, graph.types), missedShiftMs);
    }
  }

  void write(WireWriter output, long timeMs) {
    MapCodec.writeAddress(output, address).writeVarLong(version).writeVarLong(values.length);
    for (long value : values) {
      output.writeSignedVarLong(value);
    }
    boolean hasLag = lagMs != 0 || stagedShiftMs != 0;
    output
        .writeBytes(sequences)
        .writeSignedVarLong(timeMs - activityMs)
        .writeByte(
            (int) (flags >>> FLAG_SHIFT)
                | (history.isEmpty() ? 0 : HAS_HISTORY)
                | (hasLag ? HAS_LAG : 0)
                | (activityMs == 0 ? NO_ACTIVITY : 0));
    if (hasLag) {
      output.writeSignedVarLong(lagMs).writeVarLong(stagedShiftMs);
    }
    SourceClocks.writeRecord(output, clockRecord, timeMs);
    output.writeString(feedName).writeBoolean(feedLost).writeVarLong(feedProofWallClockMs);
    if (!history.isEmpty()) {
      history.write(output);
      output.writeVarLong(additionStamp);
    }
  }

  static ActorState read(WireReader input, long timeMs) {
    ActorState state = new ActorState(MapCodec.readAddress(input));
    state.version = input.readVarLong();
    state.values = new long[input.readCount()];
    Arrays.setAll(state.values, index -> input.readSignedVarLong());
    state.sequences = input.readBytes();
    state.activityMs = timeMs - input.readSignedVarLong();
    long flagByte = input.readByte();
    state.flags = (flagByte << FLAG_SHIFT) & FLAG_MASK;
    if ((flagByte & NO_ACTIVITY) != 0) {
      state.activityMs = 0;
    }
    if ((flagByte & HAS_LAG) != 0) {
      state.lagMs = (short) input.readSignedVarLong();
      state.stagedShiftMs = input.readVarLong();
    }
    if ((state.flags & SourceTable.HAS_CLOCK_RECORD) != 0) {
      state.clockRecord = SourceClocks.readRecord(input, timeMs);
    }
    state.feedName = input.readString();
    state.feedLost = input.readBoolean();
    state.feedProofWallClockMs = input.readVarLong();
    if ((flagByte & HAS_HISTORY) != 0) {
      state.history = HistoryReference.read(input);
      state.additionStamp = input.readVarLong();
    }
    return state;
  }
}
