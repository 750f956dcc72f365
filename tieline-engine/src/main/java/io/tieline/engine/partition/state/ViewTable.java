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
import org.jspecify.annotations.Nullable;

/**
 * The views and remote inputs of a partition, by view index.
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

  private @Nullable LinkIndex links;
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
    if (links == null) {
      links = new LinkIndex(this);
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
    Arrays.fill(working, view * stride, (view + 1) * stride, 0);
    initializeRows(view, nodes.get(view));
    setRowTopologyVersion(view, RowLayout.MIXED_TOPOLOGY);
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
    int typeIndex = input.readIndex(types.getCount());
    ActorAddress address = new ActorAddress(types.getSchema(typeIndex).name(), input.readString());
    int view = nodes.size();
    if (types.isSource(typeIndex)) {
      throw new IllegalArgumentException(
          address + " is a source, and cannot be defined or linked as a view");
    }
    if (indexes.putIfAbsent(address, view) != null) {
      throw new IllegalArgumentException(address + " is defined twice");
    }
    ViewNode node = new ViewNode(address, typeIndex, input.readVarInt() - 1);
    nodes.add(node);
    links = null;
    ensureCapacity(view + 1);
    initializeRows(view, node);
    List<Long> values = input.readList(WireReader::readSignedVarLong);
    if (!isWithinParameterLimit(values)) {
      throw new MalformedDataException(
          address + " has over " + MAX_PARAMETER_COUNT + " parameters");
    }
    setParameters(view, values);
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      linkInput(view, input.readIndex(view));
    }
    return view;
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

  private void linkInput(int view, int input) {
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
    inputNode.parents().addInt(view);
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
