package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.engine.history.KeyBounds;
import io.tieline.engine.history.ReadingHistory;
import io.tieline.engine.identity.FormerEvents;
import io.tieline.engine.identity.SourceIdentities;
import io.tieline.engine.identity.Verdict;
import io.tieline.engine.migration.LegacySnapshot;
import io.tieline.engine.migration.LegacySources;
import io.tieline.engine.partition.identifier.ActorKey;
import io.tieline.engine.partition.identifier.SourceIds;
import io.tieline.engine.partition.snapshot.RowCodec;
import io.tieline.engine.partition.snapshot.SnapshotRows;
import io.tieline.engine.recording.Recording;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The sources of a partition, by handle. Each has a row with its status and fields here, and one in
 * its {@link SourceIdentities}.
 */
public final class SourceTable {
  /** Follows the changes of status that no current event causes. It must not change the graph. */
  public interface HeldListener {
    /** The source still has its former fields and version. */
    void onHeldChanged(int handle, boolean held);
  }

  /** The view in bits 0-31, the type index in bits 32-39, and the status above. */
  static final int METADATA = 0;

  static final int VERSION = 1;
  static final int FIRST_FIELD = 2;

  static final long SILENT = 1L << 40;
  static final long FEED_LOST = 1L << 41;

  /** The source refuses events, because it is being moved or is removed. */
  static final long FROZEN = 1L << 42;

  /** The row is a tombstone, which belongs to no view. */
  static final long REMOVED = 1L << 43;

  /** The newest event was not current. */
  static final long NOT_CURRENT = 1L << 44;

  /**
   * The source shows a known zero that is {@link #NOT_CURRENT}, although no event suggests that it
   * has ended. It has announced its silence, so it is not reporting, whatever its timeout.
   */
  static final long STOPPED = 1L << 46;

  /** The source is {@link #SILENT}, but has had a new event during the silence timeout. */
  static final long REPORTING = 1L << 47;

  static final int FEED_SHIFT = 48;
  static final long FEED_MASK = -1L << FEED_SHIFT;

  /** The flags and the id of the feed that wrote the last current event. */
  static final long STATUS_MASK = -SILENT;

  static final long NOT_LIVE_MASK = SILENT | FEED_LOST | NOT_CURRENT;

  static final int TYPE_SHIFT = 32;
  static final long TYPE_MASK = 0xFFL << TYPE_SHIFT;

  final SourceIdentities identities = new SourceIdentities();
  final LegacySources legacy = new LegacySources(identities);
  final SourceIds ids = new SourceIds();
  final StatusSweep sweep = new StatusSweep();
  final List<HeldListener> heldListeners = new ArrayList<>();
  final int stride;
  long[] rows = new long[0];

  private final ActorTypes types;
  private final ReadingHistory history = new ReadingHistory();
  final Recording recording = new Recording();
  private final SourceAdditions additions = new SourceAdditions();
  final RowLoader loader = new RowLoader();
  private int count;

  /** While it is 0, a look-up need not read the row. */
  int tombstoneCount;

  /** The sources that are frozen and not removed, so that a release reads no other row. */
  final BitSet frozenHandles = new BitSet(0);

  /** Gets the handle of each source that is removed. */
  IntConsumer removalListener = handle -> {};

  SourceTable(ActorTypes types) {
    this.types = types;
    stride = FIRST_FIELD + types.getMaxFieldCount(true);
  }

  public SourceIdentities getIdentities() {
    return identities;
  }

  FormerEvents getFormerEvents() {
    return legacy;
  }

  public void addHeldListener(HeldListener listener) {
    heldListeners.add(listener);
  }

  public void removeHeldListener(HeldListener listener) {
    heldListeners.remove(listener);
  }

  void notifyHeldListeners(int handle, boolean held) {
    for (int index = 0; index < heldListeners.size(); index++) {
      heldListeners.get(index).onHeldChanged(handle, held);
    }
  }

  /**
   * Returns the owner time after the last short outage of all voters, which may have lost events;
   * -1 if there was none since the table was restored.
   */
  public long getLastOutageEndMs() {
    return identities.getClock().getShortOutageEndMs();
  }

  public SourceAdditions getAdditions() {
    return additions;
  }

  public StatusSweep getSweep() {
    return sweep;
  }

  public ReadingHistory getHistory() {
    return history;
  }

  public int getCount() {
    return count;
  }

  /** Writes the id's length as a byte, and the id. */
  public void writeId(int handle, WireWriter output) {
    ids.writeId(handle, output);
  }

  /** Appends the source's id to {@code text}. */
  public void appendId(int handle, StringBuilder text) {
    ids.appendId(handle, text);
  }

  public String getId(int handle) {
    return ids.getId(handle);
  }

  /** See {@link io.tieline.protocol.ingest.HandleChecksum}. */
  public int getHandleChecksum(long handle) {
    return ids.getChecksum(handle);
  }

  public int getTypeIndex(int handle) {
    return extractTypeIndex(getMetadata(handle));
  }

  /** Returns the index of the view that links the source. */
  public int getView(int handle) {
    return extractView(getMetadata(handle));
  }

  public boolean isFrozen(int handle) {
    return (getMetadata(handle) & FROZEN) != 0;
  }

  public boolean isRemoved(int handle) {
    return (getMetadata(handle) & REMOVED) != 0;
  }

  boolean hasHandle(long handle) {
    return handle >= 0 && handle < count;
  }

  /** Returns why {@code handle} accepts no event of the type {@code typeIndex}, or null. */
  @Nullable Verdict findRefusal(long handle, int typeIndex) {
    if (!hasHandle(handle) || isRemoved((int) handle) || getTypeIndex((int) handle) != typeIndex) {
      return Verdict.DEPARTED;
    }
    return isFrozen((int) handle) ? Verdict.MOVED : null;
  }

  /** Returns the handle of a source that is not removed, or -1. */
  int findHandle(ActorKey key) {
    int handle = ids.findHandle(key);
    return handle >= 0 && tombstoneCount > 0 && isRemoved(handle) ? -1 : handle;
  }

  /** Returns the lowest {@code limit} ids above {@code afterId}, in order, without removed ones. */
  public List<String> listIds(int typeIndex, String afterId, String lastId, int limit) {
    return ids.listIds(
        typeIndex, afterId, lastId, limit, handle -> tombstoneCount == 0 || !isRemoved(handle));
  }

  public int getTombstoneCount() {
    return tombstoneCount;
  }

  public long getVersion(int handle) {
    return rows[handle * stride + VERSION];
  }

  void setVersion(int handle, long version) {
    rows[handle * stride + VERSION] = version;
  }

  /** Returns the owner time of the last current event; 0 before the first. */
  public long getActivityMs(int handle) {
    return identities.getActivityMs(handle);
  }

  /** Returns by how much the owner time's steps over outages have exceeded their lengths. */
  public long getClockShiftMs() {
    return identities.getClock().getShiftMs();
  }

  /** Returns the owner time at which the replicas last all restarted; 0 if they never have. */
  public long getLastRestartMs() {
    return identities.getClock().getOutageEndMs();
  }

  /**
   * Returns the owner time of the last event, or return of a lost feed, that left it open whether a
   * known zero is the source's newest state; {@link Long#MIN_VALUE} without one.
   */
  public long getAmbiguousEventMs(int handle) {
    return identities.getAmbiguousEventMs(handle);
  }

  void recordAmbiguousEvent(int handle, long timeMs) {
    identities.recordAmbiguousEvent(handle, timeMs);
  }

  /**
   * Returns the distance between the cluster time at which the shown event arrived and its {@code
   * measured_ms}, or else its timestamp; {@link Long#MAX_VALUE} if that proves nothing.
   */
  public long getClockLagMs(int handle) {
    return identities.getClockLagMs(handle);
  }

  /** Returns the owner time of the last event that made the source {@link #isReporting}. */
  public long getReportMs(int handle) {
    return identities.getReportMs(handle);
  }

  /** See {@link io.tieline.api.Input#isReporting}. */
  public boolean isReporting(int handle) {
    return hasReportingStatus(getMetadata(handle));
  }

  static boolean hasReportingStatus(long metadata) {
    return hasPendingTimeout(metadata) && (metadata & STOPPED) == 0;
  }

  /** Returns whether the status will change without a further event. */
  static boolean hasPendingTimeout(long metadata) {
    return (metadata & (SILENT | REPORTING)) != SILENT;
  }

  /** Keeps a jump of the owner time after an outage from looking like a delay of every source. */
  void onTimeAdvanced(long timeMs, long stepMs, long wallClockStepMs, long jumpMs) {
    legacy.shiftClocks(identities.getClock().advanceTime(timeMs, stepMs, wallClockStepMs, jumpMs));
  }

  public boolean isUnreachable(int handle) {
    return (getMetadata(handle) & FEED_LOST) != 0;
  }

  public boolean isSilent(int handle) {
    return (getMetadata(handle) & SILENT) != 0;
  }

  /** Returns the feed that wrote the last current event, or {@code FeedTable.NO_FEED}. */
  public int getFeedId(int handle) {
    return extractFeedId(getMetadata(handle));
  }

  /** Returns whether the newest event was not current, so that the row may be out of date. */
  public boolean isNotCurrent(int handle) {
    return (getMetadata(handle) & NOT_CURRENT) != 0;
  }

  /** Loads the row of each handle that is not negative, so that the cache misses overlap. */
  void loadRows(long[] handles, int handleCount) {
    loadRows(rows, stride, handles, handleCount);
    loadRows(identities.getRows(), SourceIdentities.ROW_LENGTH, handles, handleCount);
  }

  private void loadRows(long[] values, int rowLength, long[] handles, int handleCount) {
    long sum = 0;
    for (int index = 0; index < handleCount; index++) {
      int offset = (int) handles[index] * rowLength;
      if (offset >= 0) {
        sum += values[offset] + values[offset + (rowLength >> 1)] + values[offset + rowLength - 1];
      }
    }
    loader.loadedSum = sum;
  }

  void loadRange(int firstHandle, int endHandle) {
    loader.loadRange(rows, firstHandle * stride, endHandle * stride);
    int length = SourceIdentities.ROW_LENGTH;
    loader.loadRange(identities.getRows(), firstHandle * length, endHandle * length);
  }

  long getMetadata(int handle) {
    return rows[handle * stride + METADATA];
  }

  static int extractView(long metadata) {
    return (int) metadata;
  }

  static int extractTypeIndex(long metadata) {
    return (int) (metadata >>> TYPE_SHIFT) & 0xFF;
  }

  static int extractFeedId(long metadata) {
    return (int) (metadata >>> FEED_SHIFT);
  }

  /** Adds a silent source whose id is the next string of {@code input}. Its fields are 0. */
  int addSource(int typeIndex, int view, WireReader input) {
    int idLength = input.readVarInt();
    int handle = ids.addId(typeIndex, input.getArray(), input.skipBytes(idLength), idLength);
    ensureCapacity(++count);
    rows[handle * stride + METADATA] = view | (long) typeIndex << TYPE_SHIFT | SILENT;
    return handle;
  }

  /** Like {@link #addSource}, but an id that has a tombstone gets its former handle. */
  int addOrRestoreSource(int typeIndex, int view, String id) {
    int handle = ids.findHandle(new ActorKey(typeIndex, id));
    if (handle < 0) {
      return addSource(
          typeIndex, view, new WireReader(new WireWriter().writeString(id).toByteArray()));
    }
    tombstoneCount--;
    history.startIncarnation(handle);
    Arrays.fill(rows, handle * stride, (handle + 1) * stride, 0);
    rows[handle * stride + METADATA] = view | (long) typeIndex << TYPE_SHIFT | SILENT;
    return handle;
  }

  public KeyBounds getKeyBounds(int handle) {
    return identities.getKeyBounds(handle);
  }

  void removeIdentity(int handle) {
    identities.clearSource(handle);
    legacy.removeSource(handle);
    removalListener.accept(handle);
  }

  void setView(int handle, int view) {
    rows[handle * stride + METADATA] = getMetadata(handle) & -(1L << TYPE_SHIFT) | view;
  }

  /** Maps each source's view by {@code newViews}. A source whose view is gone gets view 0. */
  void renumberViews(int[] newViews) {
    for (int offset = METADATA, end = getCount() * stride; offset < end; offset += stride) {
      long metadata = rows[offset];
      if ((metadata & REMOVED) == 0) {
        rows[offset] =
            metadata & -(1L << TYPE_SHIFT) | Math.max(0, newViews[extractView(metadata)]);
      }
    }
  }

  void freezeSource(int handle) {
    rows[handle * stride + METADATA] |= FROZEN;
    frozenHandles.set(handle);
  }

  void unfreezeSource(int handle) {
    rows[handle * stride + METADATA] &= ~FROZEN;
    frozenHandles.clear(handle);
  }

  public void ensureCapacity(int sourceCount) {
    int capacity = rows.length / stride;
    if (sourceCount > capacity) {
      capacity = Math.max(sourceCount, capacity + capacity / 8);
      rows = Arrays.copyOf(rows, Math.multiplyExact(capacity, stride));
      identities.setCapacity(capacity);
    }
  }

  /** Gives the fields of a source from {@code firstField} on their initial values. */
  void initializeFields(int handle, int firstField) {
    int offset = handle * stride + FIRST_FIELD;
    if (firstField < types.getSchema(getTypeIndex(handle)).fields().size()) {
      long[] keptValues = Arrays.copyOfRange(rows, offset, offset + firstField);
      Arrays.fill(rows, offset, (handle + 1) * stride, 0);
      types
          .getSourceType(getTypeIndex(handle))
          .initializeRow(new SourceCursor(this, types).moveTo(handle));
      System.arraycopy(keptValues, 0, rows, offset, firstField);
    }
  }

  void writeSnapshot(WireWriter output) {
    RowCodec.writeRows(output.writeVarLong(count).writeVarLong(stride), rows, count, stride);
    RowCodec.writeRows(output, identities.getRows(), count, SourceIdentities.ROW_LENGTH);
    identities.writeSnapshot(count, output);
    ids.writeSnapshot(output);
    legacy.writeSnapshot(output);
    history.writeSnapshot(output);
    additions.writeSnapshot(output);
    recording.writeSnapshot(output);
    sweep.writeSnapshot(output);
  }

  /** Fills an empty table. It takes the memory of {@code replaced}, which becomes invalid. */
  void restoreSnapshot(WireReader input, int formatVersion, SourceTable replaced) {
    SnapshotRows stored = SnapshotRows.read(input, formatVersion, "source", FIRST_FIELD);
    count = stored.count();
    if (stored.stride() == stride && replaced.stride == stride && replaced.count == count) {
      rows = replaced.rows;
      identities.takeMemory(replaced.identities);
    }
    ensureCapacity(count);
    stored.readRows(input, rows, stride);
    int length = SourceIdentities.ROW_LENGTH;
    RowCodec.readRows(input, length, identities.getRows(), count, length);
    identities.restoreSnapshot(count, input);
    ids.restoreSnapshot(input, formatVersion, replaced.ids);
    legacy.restoreSnapshot(input);
    history.restoreSnapshot(input, formatVersion);
    additions.restoreSnapshot(input, count);
    recording.restoreSnapshot(input, formatVersion);
    sweep.restoreSnapshot(input, formatVersion);
  }

  /** Like {@link #restoreSnapshot}, for the formats 1 to 3. */
  void restoreLegacySnapshot(WireReader input, int formatVersion, long wallClockOffsetMs) {
    SnapshotRows stored =
        SnapshotRows.read(input, formatVersion, "source", LegacySnapshot.FIRST_FIELD);
    count = stored.count();
    ensureCapacity(count);
    int legacyStride = stride - FIRST_FIELD + LegacySnapshot.FIRST_FIELD;
    long[] legacyRows = new long[Math.multiplyExact(count, legacyStride)];
    stored.readRows(input, legacyRows, legacyStride);
    LegacySnapshot snapshot = new LegacySnapshot(legacy, formatVersion, legacyRows, legacyStride);
    snapshot.convertRows(rows);
    snapshot.readClocks(input);
    ids.restoreSnapshot(input, formatVersion, ids);
    snapshot.readTracker(input, wallClockOffsetMs);
  }

  /** Returns a lower bound on each source's part of {@link #countMinHeapBytes}, without its id. */
  public static long computeMinSourceBytes(List<ActorSchema> schemas) {
    int fieldCount =
        schemas.stream()
            .filter(schema -> schema.events() != null)
            .mapToInt(schema -> schema.fields().size())
            .max()
            .orElse(0);
    return (long) Long.BYTES * (FIRST_FIELD + fieldCount + SourceIdentities.ROW_LENGTH)
        + 3 * Integer.BYTES;
  }

  /** Returns the size of the largest arrays, which is a lower bound on this table's heap. */
  public long countMinHeapBytes() {
    return (long) Long.BYTES * rows.length
        + ids.countMinHeapBytes()
        + identities.countMinHeapBytes()
        + legacy.countMinHeapBytes();
  }
}
