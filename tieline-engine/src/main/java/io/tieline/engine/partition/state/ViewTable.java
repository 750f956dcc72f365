package io.tieline.engine.partition.state;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.api.ActorAddress;
import io.tieline.api.ReportIntervals;
import io.tieline.protocol.link.PartialAddress;
import io.tieline.protocol.link.RowLayout;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The views and remote inputs of a partition, by view index. An edit in place changes no view's
 * index: a dropped view leaves a {@linkplain ViewNode#isFree free} one, which a later edit reuses.
 *
 * <p>The working row follows every log entry. The published row is what the view's parents have
 * accumulated and what readers see. The two differ only while the view is dirty, so the published
 * row is then a copy in a small array that stays in the cache; {@link ViewEvaluator#publishViews}
 * drops the copies. The constants are offsets from {@link #getOffset}. Below that offset lie the
 * multiplicities of the extremes; see {@link ViewAccumulator}.
 */
public final class ViewTable {
  static final int TYPE_INDEX = 0;
  static final int VERSION = 1;

  /** While the view is dirty, one more than the offset of its copy; otherwise 0. */
  private static final int COPY = 2;

  /**
   * The number of local inputs and partials that are cut off; for a remote input, 1 if it is cut
   * off.
   */
  static final int STALE_COUNT = 3;

  /** The start of the row in {@link RowLayout}. */
  static final int ROW = 4;

  static final int FIRST_FIELD = ROW + RowLayout.FIRST_FIELD;

  private static final int NO_COPY = -1;
  private static final int ADJACENT_COUNT = 6;

  private static final int MAX_PARAMETER_COUNT = 48;

  final int stride;
  long[] working = new long[0];

  /** A lower bound on the owner time at which one of the view's sources becomes silent. */
  long[] silenceDeadlinesMs = new long[0];

  /** The topology version that defined a view; for a remote input, the one expected of its row. */
  long[] topologyVersions = new long[0];

  /** The views that have gained an input, and have had no proof since. */
  final BitSet unprovenViews = new BitSet(0);

  /** The views that have moved here, and have had no proof since their former owners stopped. */
  final BitSet arrivingViews = new BitSet(0);

  /** The version of the last edit in place that changed views or links; 0 before the first. */
  long relinkVersion;

  final PublishedColumns columns = new PublishedColumns(this);

  /** The definitions as in the last snapshot; empty if one has changed since. */
  byte[] encodedDefinitions = {};

  private final ActorTypes types;
  private final RowLoader loader = new RowLoader();
  final int extremeCapacity;
  private final List<ViewNode> nodes = new ArrayList<>();
  final ViewFeedCache feedCache = new ViewFeedCache();
  private final Map<ActorAddress, Integer> indexes = new HashMap<>();

  final ViewParameters parameters = new ViewParameters();

  private final LinkIndex links = new LinkIndex();
  private final BitSet freeViews = new BitSet();

  /** The views whose links {@link #links} lacks. */
  private final BitSet unindexedViews = new BitSet();

  private BitSet relinkedViews = new BitSet();
  private long[] copies = new long[0];

  /** The head of a list through the first values of the copies that were used and are free. */
  private int freeCopyOffset = NO_COPY;

  private int usedCopiesLength;

  ViewTable(ActorTypes types) {
    this.types = types;
    extremeCapacity = types.getMaxExtremeCount();
    stride = extremeCapacity + FIRST_FIELD + types.getMaxFieldCount(false);
  }

  public int getCount() {
    return nodes.size();
  }

  /** Returns the indexes that are not free, each after those of its inputs. It is read-only. */
  public int[] getOrder() {
    return getLinks().getOrder(this);
  }

  /** Returns a number that changes with each edit in place of the views or links. */
  public long getRelinkVersion() {
    return relinkVersion;
  }

  /**
   * Returns the views that the last edit of {@link #getRelinkVersion} added or dropped, or whose
   * partition or inputs it changed. No snapshot has them.
   */
  public IntStream streamRelinkedViews() {
    return relinkedViews.stream();
  }

  public ViewNode getNode(int view) {
    return nodes.get(view);
  }

  /** Returns the index of a view that this partition owns, or -1. */
  public int findOwnedView(ActorAddress address) {
    Integer view = indexes.get(address);
    return view == null || nodes.get(view).isRemote() ? -1 : view;
  }

  /** Returns the index of a view or a remote input, or -1. */
  int findView(ActorAddress address) {
    return indexes.getOrDefault(address, -1);
  }

  /** Returns whether the inputs of the view disagree on the topology. */
  public boolean hasMixedInputs(int view) {
    return getRowTopologyVersion(view) == RowLayout.MIXED_TOPOLOGY;
  }

  /** Returns whether the view has mixed inputs, or may be behind its former owner. */
  public boolean hasMixedTopology(int view) {
    return getRowTopologyVersion(view) < 0;
  }

  /** Returns the first of {@link #unprovenViews} from {@code firstView} on, or -1. */
  public int findUnprovenView(int firstView) {
    return unprovenViews.nextSetBit(firstView);
  }

  /** Returns the first of {@link #arrivingViews} from {@code firstView} on, or -1. */
  public int findArrivingView(int firstView) {
    return arrivingViews.nextSetBit(firstView);
  }

  /**
   * Returns the version of an owned view's definition, the one expected of a remote view, or else
   * 0.
   */
  public long findDefinedVersion(ActorAddress address) {
    int view = findView(address);
    return view < 0 ? 0 : topologyVersions[view];
  }

  long getRowTopologyVersion(int view) {
    return working[getOffset(view) + ROW + RowLayout.TOPOLOGY_VERSION];
  }

  void setRowTopologyVersion(int view, long topologyVersion) {
    working[getOffset(view) + ROW + RowLayout.TOPOLOGY_VERSION] = topologyVersion;
  }

  long[] copyFields(int view) {
    int offset = getOffset(view) + FIRST_FIELD;
    return Arrays.copyOfRange(working, offset, offset + getLayout(view).fieldCount());
  }

  List<Long> listParameters(int view) {
    return parameters.listValues(view);
  }

  public long getPublishedVersion(int view) {
    return getPublishedRows(view)[getPublishedOffset(view) + VERSION];
  }

  /** Copies the published row in {@link RowLayout} and returns its length. */
  public int readPublishedRow(int view, long[] destination) {
    int length = getRowLength(view);
    System.arraycopy(
        getPublishedRows(view), getPublishedOffset(view) + ROW, destination, 0, length);
    return length;
  }

  /** Returns whether the log says that the view, or something that it links, is cut off. */
  public boolean isStale(int view) {
    return working[getOffset(view) + STALE_COUNT] != 0;
  }

  public boolean isDegraded(int view) {
    return (getPublishedRows(view)[getPublishedOffset(view) + ROW + RowLayout.FLAGS]
            & RowLayout.FLAG_DEGRADED)
        != 0;
  }

  /** Returns the indexes of the members of a partial that this partition owns. */
  public int[] findOwnedMembers(PartialAddress address) {
    return address.memberIds().stream()
        .mapToInt(id -> findOwnedView(new ActorAddress(address.memberType(), id)))
        .filter(view -> view >= 0)
        .toArray();
  }

  /** Ends the view's wait for a proof of its new inputs, or else for one after its arrival. */
  void markProven(int view) {
    (unprovenViews.get(view) ? unprovenViews : arrivingViews).clear(view);
  }

  /** Makes {@code view} use the list of sources of {@code oldView}, which it will replace. */
  void shareSources(ViewTable oldViews, int oldView, int view) {
    nodes.set(view, nodes.get(view).withSources(oldViews.getNode(oldView).sources()));
  }

  /** Returns the distinct feed ids of the view's own sources. The array is read-only. */
  public int[] getFeedIds(int view, SourceTable sources) {
    return feedCache.getFeedIds(view, nodes.get(view).sources(), sources);
  }

  LinkIndex getLinks() {
    if (!unindexedViews.isEmpty()) {
      links.updateViews(this, unindexedViews);
      unindexedViews.clear();
    }
    return links;
  }

  /** Gives {@code view} all that the published {@code oldView} has accumulated of its sources. */
  void copyView(ViewTable oldViews, int oldView, int view) {
    System.arraycopy(oldViews.working, oldView * stride, working, view * stride, stride);
    silenceDeadlinesMs[view] = oldViews.silenceDeadlinesMs[oldView];
  }

  boolean hasSameParameters(ViewTable oldViews, int oldView, int view) {
    int count = Math.max(parameters.columns.length, oldViews.parameters.columns.length);
    for (int parameter = 0; parameter < count; parameter++) {
      if (getParameter(view, parameter) != oldViews.getParameter(oldView, parameter)) {
        return false;
      }
    }
    return !(parameters.hasReportIntervals() || oldViews.parameters.hasReportIntervals())
        || listParameters(view).equals(oldViews.listParameters(oldView));
  }

  /** Empties the row of a remote input, which a {@link Partial} has superseded. */
  void clearRemoteRow(int view) {
    resetRow(view);
    setRowTopologyVersion(view, RowLayout.MIXED_TOPOLOGY);
  }

  /** Gives a published view the row of a view without inputs. */
  void resetRow(int view) {
    Arrays.fill(working, view * stride, (view + 1) * stride, 0);
    initializeRows(view, nodes.get(view));
  }

  /** An input whose partition has changed holds its last row, which agrees with no topology. */
  void retainRowAsRemote(int view) {
    Arrays.fill(working, view * stride, getOffset(view), 0);
    working[getOffset(view) + VERSION] = 0;
    silenceDeadlinesMs[view] = Long.MAX_VALUE;
    unprovenViews.clear(view);
    arrivingViews.clear(view);
    setRowTopologyVersion(view, RowLayout.MIXED_TOPOLOGY);
  }

  /** Copies the derived ones among {@code fields} into the working row. */
  void setDerivedFields(int view, long[] fields) {
    for (long mask = getLayout(view).derivedMask(); mask != 0; mask &= mask - 1) {
      int field = Long.numberOfTrailingZeros(mask);
      if (field < fields.length) {
        working[getOffset(view) + FIRST_FIELD + field] = fields[field];
      }
    }
  }

  int getOffset(int view) {
    return view * stride + extremeCapacity;
  }

  ViewLayout getLayout(int view) {
    return types.getLayout(getTypeIndex(view));
  }

  int getTypeIndex(int view) {
    return (int) working[getOffset(view) + TYPE_INDEX];
  }

  int getRowLength(int view) {
    return RowLayout.FIRST_FIELD + getLayout(view).fieldCount();
  }

  WorkingRow getWorkingRow(int view) {
    return new WorkingRow(working, getOffset(view), getLayout(view));
  }

  ViewInput getWorkingInput(int view) {
    return createInput(working, getOffset(view), getLayout(view));
  }

  ViewInput getPublishedInput(int view) {
    return createInput(getPublishedRows(view), getPublishedOffset(view), getLayout(view));
  }

  private ViewInput createInput(long[] rows, int offset, ViewLayout layout) {
    boolean stale =
        rows[offset + STALE_COUNT] != 0 || RowLayout.exceedsUnreachableLimit(rows, offset + ROW);
    return new ViewInput(rows, offset, stride - extremeCapacity - FIRST_FIELD, layout, stale);
  }

  /**
   * Returns a bit mask of the indexes in {@link RowLayout} at which a dirty view's working row
   * differs from its published one.
   */
  long findChangedValues(int view) {
    int offset = getOffset(view) + ROW;
    int oldOffset = getPublishedOffset(view) + ROW;
    int length = getRowLength(view);
    long[] rows = working;
    long[] oldRows = copies;
    long changedMask = 0;
    // The few values that change are adjacent, so a vector comparison skips the others.
    for (int index = 0; index < length; ) {
      int equalCount =
          Arrays.mismatch(
              rows,
              offset + index,
              offset + length,
              oldRows,
              oldOffset + index,
              oldOffset + length);
      if (equalCount < 0) {
        break;
      }
      index += equalCount;
      for (int end = Math.min(length, index + ADJACENT_COUNT); index < end; index++) {
        changedMask |= toBit(rows[offset + index] ^ oldRows[oldOffset + index]) << index;
      }
    }
    return changedMask;
  }

  private static long toBit(long difference) {
    return (difference | -difference) >>> (Long.SIZE - 1);
  }

  public long getParameter(int view, int parameter) {
    return parameters.getValue(view, parameter);
  }

  /** Brings what an event touches of each view into the cache; see {@link RowLoader}. */
  void loadViews(int[] loadedViews, int count) {
    for (int index = 0; index < count; index++) {
      loader.loadRow(working, loadedViews[index] * stride, stride);
    }
    for (long[] column : parameters.columns) {
      for (int index = 0; index < count; index++) {
        loader.loadedSum += column[loadedViews[index]];
      }
    }
  }

  void loadCopies(int count) {
    loader.loadRange(copies, 0, Math.min(copies.length, count * stride));
  }

  boolean isDirty(int view) {
    return working[getOffset(view) + COPY] != 0;
  }

  /** Returns the array that holds the published row, at {@link #getPublishedOffset}. */
  long[] getPublishedRows(int view) {
    return isDirty(view) ? copies : working;
  }

  int getPublishedOffset(int view) {
    return isDirty(view) ? (int) working[getOffset(view) + COPY] - 1 : getOffset(view);
  }

  /** Makes a clean view dirty: its present row stays the published one. */
  void copyRow(int view) {
    int length = stride - extremeCapacity;
    int copyOffset = freeCopyOffset;
    if (copyOffset != NO_COPY) {
      freeCopyOffset = (int) copies[copyOffset];
    } else {
      copyOffset = usedCopiesLength;
      usedCopiesLength += length;
      if (usedCopiesLength > copies.length) {
        copies = Arrays.copyOf(copies, 2 * usedCopiesLength);
      }
    }
    System.arraycopy(working, getOffset(view), copies, copyOffset, length);
    working[getOffset(view) + COPY] = copyOffset + 1;
  }

  /** Call this when no view is dirty, so that the next copies are adjacent. */
  void resetCopies() {
    usedCopiesLength = 0;
    freeCopyOffset = NO_COPY;
  }

  /** Makes the working row of a dirty view the published one. */
  void markClean(int view) {
    int copyOffset = getPublishedOffset(view);
    copies[copyOffset] = freeCopyOffset;
    freeCopyOffset = copyOffset;
    working[getOffset(view) + COPY] = 0;
  }

  /**
   * Adds the view whose definition {@code input} holds next, with the row of a view without inputs.
   * The caller accumulates its inputs.
   */
  int addView(WireReader input) {
    int view = readNode(input);
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      linkInput(view, input.readIndex(view));
    }
    return view;
  }

  /** Like {@link #addView} for the {@code count} views of a snapshot, which have any order. */
  void addViews(WireReader input, int count) {
    List<List<Integer>> inputsByView = new ArrayList<>(count);
    for (int view = 0; view < count; view++) {
      readNode(input);
      inputsByView.add(input.readList(reader -> reader.readIndex(count)));
    }
    for (int view = 0; view < count; view++) {
      for (int linked : inputsByView.get(view)) {
        linkInput(view, linked);
      }
    }
  }

  private int readNode(WireReader input) {
    int typeIndex = input.readIndex(types.getCount());
    ActorAddress address = new ActorAddress(types.getSchema(typeIndex).name(), input.readString());
    if (types.isSource(typeIndex)) {
      throw new IllegalArgumentException(
          address + " is a source, and cannot be defined or linked as a view");
    }
    int view = nodes.size();
    putNode(view, new ViewNode(address, typeIndex, input.readVarInt() - 1));
    List<Long> values = input.readList(WireReader::readSignedVarLong);
    if (!isWithinParameterLimit(values)) {
      throw new MalformedDataException(
          address + " has over " + MAX_PARAMETER_COUNT + " parameters");
    }
    setParameters(view, values);
    return view;
  }

  /** Adds a view without links at the lowest free index, and returns that. */
  int insertView(ViewNode node) {
    int view = freeViews.isEmpty() ? nodes.size() : freeViews.nextSetBit(0);
    putNode(view, node);
    setParameters(view, List.of());
    return view;
  }

  /** Drops a view that has no links and no sources. */
  void freeView(int view) {
    ViewNode node = nodes.get(view);
    indexes.remove(node.address());
    putNode(view, new ViewNode(node.address(), node.typeIndex(), ViewNode.FREE));
    setParameters(view, List.of());
    topologyVersions[view] = 0;
    unprovenViews.clear(view);
    arrivingViews.clear(view);
  }

  private void putNode(int view, ViewNode node) {
    if (!node.isFree() && indexes.putIfAbsent(node.address(), view) != null) {
      throw new IllegalArgumentException(node.address() + " is defined twice");
    }
    if (view == nodes.size()) {
      nodes.add(node);
      ensureCapacity(view + 1);
    } else {
      nodes.set(view, node);
    }
    freeViews.set(view, node.isFree());
    unindexedViews.set(view);
    feedCache.invalidateView(view);
    resetRow(view);
  }

  /** Makes a view without inputs a remote input of {@code partitionId}, or local. */
  void setPartition(int view, int partitionId) {
    ViewNode node = nodes.get(view).withPartition(partitionId);
    nodes.set(view, node);
    unindexedViews.set(view);
    for (int parent : node.parents().toIntArray()) {
      // The input becomes the last of both lists, which a snapshot restores in one order.
      unlinkInput(parent, view);
      linkInput(parent, view);
    }
  }

  /** Ends an edit in place at {@code version}; see {@link #streamRelinkedViews}. */
  void completeRelinking(BitSet editedViews, long version) {
    relinkedViews = editedViews;
    relinkVersion = version;
    encodedDefinitions = new byte[0];
  }

  /** Writes what {@link #addView} reads. */
  static void writeDefinition(
      WireWriter output,
      int typeIndex,
      String id,
      int remotePartitionId,
      List<Long> parameters,
      List<Integer> inputs) {
    output.writeVarLong(typeIndex).writeString(id).writeVarLong(remotePartitionId + 1);
    output.writeList(parameters, WireWriter::writeSignedVarLong);
    output.writeList(inputs, (writer, input) -> writer.writeVarLong(input));
  }

  private void initializeRows(int view, ViewNode node) {
    int offset = getOffset(view);
    working[offset + TYPE_INDEX] = node.typeIndex();
    working[offset + STALE_COUNT] = node.isRemote() ? 1 : 0;
    for (long mask = getLayout(view).extremeMask(); mask != 0; mask &= mask - 1) {
      working[offset + FIRST_FIELD + Long.numberOfTrailingZeros(mask)] = NULL;
    }
    silenceDeadlinesMs[view] = Long.MAX_VALUE;
  }

  static boolean isWithinParameterLimit(List<Long> values) {
    return ReportIntervals.getOwnParameters(values).size() <= MAX_PARAMETER_COUNT;
  }

  void setParameters(int view, List<Long> values) {
    encodedDefinitions = new byte[0];
    parameters.setValues(view, values);
  }

  void linkInput(int view, int input) {
    ViewNode node = nodes.get(view);
    ViewNode inputNode = nodes.get(input);
    if (node.isRemote() || inputNode.typeIndex() >= node.typeIndex()) {
      throw new IllegalArgumentException(
          node.address()
              + " cannot link "
              + inputNode.address()
              + ": an input's type must be listed before the view's type");
    }
    if (inputNode.parents().containsInt(view)) {
      throw new IllegalArgumentException(
          node.address() + " links " + inputNode.address() + " twice");
    }
    node.inputs().addInt(input);
    if (!inputNode.isRemote()) {
      node.localInputs().addInt(input);
    }
    // A replica that restores a snapshot lists the parents in ascending order too.
    int position = inputNode.parents().size();
    while (position > 0 && inputNode.parents().getInt(position - 1) > view) {
      position--;
    }
    inputNode.parents().addInt(position, view);
    unindexedViews.set(view);
    unindexedViews.set(input);
  }

  void unlinkInput(int view, int input) {
    nodes.get(view).inputs().removeInt(input);
    nodes.get(view).localInputs().removeInt(input);
    nodes.get(input).parents().removeInt(view);
    unindexedViews.set(view);
    unindexedViews.set(input);
  }

  void ensureCapacity(int viewCount) {
    if (viewCount <= topologyVersions.length) {
      return;
    }
    int capacity = Math.max(viewCount, topologyVersions.length + topologyVersions.length / 8);
    working = Arrays.copyOf(working, Math.multiplyExact(capacity, stride));

    silenceDeadlinesMs = Arrays.copyOf(silenceDeadlinesMs, capacity);

    topologyVersions = Arrays.copyOf(topologyVersions, capacity);

    parameters.setCapacity(capacity);
  }
}
