package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorType;
import io.tieline.api.Input;
import io.tieline.api.ReportIntervals;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.feed.FeedStatus;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.identifier.ActorKey;
import io.tieline.engine.recording.Recording;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.protocol.link.RowLayout;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The actors of an activated partition, and the owner time.
 *
 * <p>An actor's version is the log index of its last change plus the partition's version offset.
 * The offset changes when a {@link VersionHistory} starts.
 */
public final class ActorGraph {
  /** The format version that is written. Version 1, of release 0.1.0, is also read. */
  public static final int SNAPSHOT_VERSION = 5;

  /** Silence is evaluated whenever the owner time enters a new interval of this length. */
  private static final long SILENCE_RESOLUTION_MS = 100;

  public final ActorTypes types;
  final ViewEvaluator evaluator;
  final SourceStatuses statuses;
  GraphObserver observer = GraphObserver.NONE;

  /** The index of the last entry that may have changed an actor. */
  public long appliedIndex;

  private final ClusterSettings settings;
  private final SourceTable sources;
  private final ViewTable views;
  private final FeedTable feeds;
  private final EventApplier eventApplier;
  private final SourceCursor publishedSource;
  private final PartialTable partials;
  private final Combiners combiners = new Combiners(this);
  private @Nullable FailureGuard guard;
  private long topologyVersion;
  private VersionHistory history = new VersionHistory();
  private long versionOffset;
  private long timeMs;
  private long wallClockMs;

  private ActorGraph(
      Function<ClusterSettings, ActorTypes> typeFactory, ClusterSettings settings, long index) {
    ActorTypes types = typeFactory.apply(settings);
    ViewTable views = new ViewTable(types);
    this(
        settings,
        types,
        new SourceTable(types),
        new FeedTable(),
        views,
        new PartialTable(views),
        index);
  }

  private ActorGraph(
      ClusterSettings settings,
      ActorTypes types,
      SourceTable sources,
      FeedTable feeds,
      ViewTable views,
      PartialTable partials,
      long index) {
    this.settings = settings;
    this.types = types;
    this.sources = sources;
    this.feeds = feeds;
    this.views = views;
    evaluator = new ViewEvaluator(this);
    appliedIndex = index;
    publishedSource = new SourceCursor(sources, types);
    this.partials = partials;
    statuses = new SourceStatuses(this);
    eventApplier = new EventApplier(this);
  }

  /** Builds the graph that {@link DefinitionCodec} describes, at the log index {@code index}. */
  public static ActorGraph create(
      Function<ClusterSettings, ActorTypes> typeFactory,
      WireReader definition,
      long topologyVersion,
      long index) {
    ActorGraph graph = new ActorGraph(typeFactory, MapCodec.readSettings(definition), index);
    graph.topologyVersion = topologyVersion;
    DefinitionCodec.readActors(definition, graph, index);
    for (int view = 0; view < graph.views.getCount(); view++) {
      graph.views.topologyVersions[view] = topologyVersion;
      graph.views.setRowTopologyVersion(view, topologyVersion);
    }
    graph.partials.indexLinks();
    graph.partials.listPartials().forEach(graph.partials::computeLocally);
    for (int view = 0; view < graph.views.getCount(); view++) {
      graph.evaluator.initializeView(view, index);
    }
    graph.evaluator.onTopologyChanged();
    graph.publishViews();
    return graph;
  }

  /** Returns a graph with other views. */
  ActorGraph createSuccessor(ViewTable newViews, PartialTable newPartials, long index) {
    ActorGraph graph =
        new ActorGraph(settings, types, sources, feeds, newViews, newPartials, index);
    graph.topologyVersion = topologyVersion;
    graph.history = history;
    graph.versionOffset = versionOffset;
    graph.timeMs = timeMs;
    graph.wallClockMs = wallClockMs;
    graph.statuses.activeCount = statuses.activeCount;
    return graph;
  }

  /** Lists each source in its view, in a table whose views list none yet. */
  void indexSources() {
    sources.tombstoneCount = 0;
    for (int handle = 0; handle < sources.getCount(); handle++) {
      if (sources.isRemoved(handle)) {
        sources.tombstoneCount++;
      } else {
        sources.frozenHandles.set(handle, sources.isFrozen(handle));
        views
            .getNode(SourceTable.extractView(sources.getMetadata(handle)))
            .sources()
            .addInt(handle);
      }
    }
    statuses.indexSources();
    evaluator.onTopologyChanged();
  }

  /** Returns the number of sources that are not removed. */
  public int getSourceCount() {
    return sources.getCount() - sources.tombstoneCount;
  }

  public long getVersion(long index) {
    return index + versionOffset;
  }

  /** Returns a bound on the versions of all actors. */
  public long getNewestVersion() {
    return getVersion(appliedIndex);
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public SourceTable getSources() {
    return sources;
  }

  public Recording getRecording() {
    return sources.recording;
  }

  public ViewTable getViews() {
    return views;
  }

  public PartialTable getPartials() {
    return partials;
  }

  public Combiners getCombiners() {
    return combiners;
  }

  public FeedTable getFeeds() {
    return feeds;
  }

  public EventApplier getEventApplier() {
    return eventApplier;
  }

  /** Returns the topology version of the first definition, which the rows of sources carry. */
  public long getTopologyVersion() {
    return topologyVersion;
  }

  /** Returns the latest logged owner time. */
  public long getTimeMs() {
    return timeMs;
  }

  /** Returns the wall-clock time of the latest entry that has one; 0 before the first. */
  public long getWallClockMs() {
    return wallClockMs;
  }

  /** Returns whether some source is reporting, so that time alone can change a view. */
  public boolean hasActiveSources() {
    return statuses.getActiveCount() > 0;
  }

  /** Call this before an owner uses the graph. */
  public void setGuard(FailureGuard guard) {
    this.guard = guard;
  }

  /**
   * Runs a task of the owner that calls application code. After false the partition has stopped,
   * and the caller must renew no proof and decide nothing.
   */
  public boolean runGuarded(Runnable task) {
    return Objects.requireNonNull(guard).runTask(task);
  }

  public void setObserver(GraphObserver observer) {
    this.observer = observer;
  }

  public ActorType getType(int typeIndex) {
    return isSourceType(typeIndex)
        ? types.getSourceType(typeIndex)
        : types.getLayout(typeIndex).type();
  }

  public boolean isSourceType(int typeIndex) {
    return types.isSource(typeIndex);
  }

  public boolean isSource(ActorAddress actor) {
    return types.isSource(settings.findTypeIndex(actor.type()));
  }

  /** Returns the handle of a source, or the index of a view that this partition owns; or -1. */
  public int findHandle(int typeIndex, String id) {
    return findHandle(new ActorKey(typeIndex, id));
  }

  public int findHandle(ActorKey key) {
    int typeIndex = key.typeIndex;
    if (typeIndex < 0 || typeIndex >= types.getCount()) {
      return -1;
    }
    return types.isSource(typeIndex)
        ? sources.findHandle(key)
        : views.findOwnedView(new ActorAddress(types.getSchema(typeIndex).name(), key.getId()));
  }

  public int findHandle(ActorAddress address) {
    return findHandle(settings.findTypeIndex(address.type()), address.id());
  }

  /**
   * Returns the silence timeout that a source's report interval gives it; 0 if that is no longer
   * than the cluster's.
   */
  public long getExtendedTimeoutMs(int handle) {
    if (!views.parameters.hasReportIntervals()) {
      return 0;
    }
    ReportIntervals intervals = views.parameters.getReportIntervals(sources.getView(handle));
    long timeoutMs = intervals.isEmpty() ? 0 : intervals.findTimeoutMs(sources.getId(handle));
    return timeoutMs > settings.silentAfterMs() ? timeoutMs : 0;
  }

  public long getSilenceTimeoutMs(int handle) {
    return Math.max(settings.silentAfterMs(), getExtendedTimeoutMs(handle));
  }

  public ActorAddress getSourceAddress(int handle) {
    return new ActorAddress(
        types.getSchema(sources.getTypeIndex(handle)).name(), sources.getId(handle));
  }

  /** Returns the views of this partition that link an actor, which any partition may own. */
  public List<ActorAddress> listParents(ActorAddress address) {
    int view = views.findView(address);
    if (view >= 0) {
      return views.getNode(view).parents().stream()
          .map(parent -> views.getNode(parent).address())
          .toList();
    }
    int handle = findHandle(address);
    return handle < 0 ? List.of() : List.of(views.getNode(sources.getView(handle)).address());
  }

  /** Returns a source's row and status, which are valid until another source is read. */
  public Input readSource(int handle) {
    return publishedSource.moveTo(handle);
  }

  /** Copies a source's row in {@link RowLayout} and returns its length. */
  public int readSourceRow(int handle, long[] destination) {
    return publishedSource
        .moveTo(handle)
        .readRow(topologyVersion, destination, Objects.requireNonNull(guard));
  }

  /** Brings the published row of every view up to date. */
  public void publishViews() {
    evaluator.publishViews(observer);
    observer.onViewsPublished();
  }

  public VersionHistory getHistory() {
    return history;
  }

  /** Starts a history at the log index {@code index}. */
  public void startHistory(long index, long historyId, VersionJump jump) {
    if (!HeldVersion.sharesLineage(history.getId(), historyId)) {
      feeds.rejoinAllFeeds();
      sources.recording.startLineage(historyId);
    }
    versionOffset = history.startNext(historyId, getNewestVersion(), jump) - index;
    resetVersions(index);
  }

  /** Makes the version of the log index {@code index} at least {@code minimumVersion}. */
  public void raiseVersion(long index, long minimumVersion) {
    versionOffset = Math.max(versionOffset, minimumVersion - index);
  }

  /** Gives every actor the version of the log index {@code index}. */
  public void resetVersions(long index) {
    appliedIndex = index;
    long version = index + versionOffset;
    for (int handle = 0; handle < sources.getCount(); handle++) {
      sources.rows[handle * sources.stride + SourceTable.VERSION] = version;
      observer.onSourceChanged(handle);
    }
    for (int view = 0; view < views.getCount(); view++) {
      if (!views.getNode(view).isRemote()) {
        evaluator.markDirty(view, version);
      }
    }
    publishViews();
  }

  /** Applies an entry of the owner, from the time in its header on. */
  public void applyEntry(EntryType type, long index, WireReader input) {
    long version = index + versionOffset;
    long previousTimeMs = timeMs;
    appliedIndex = index;
    setClocks(input.readVarLong(), input.readVarLong());
    statuses.startEntry();
    switch (type) {
      case EVENTS, EVENTS_V3, EVENTS_V2, EVENTS_V1 -> eventApplier.applyBatch(type, input, version);
      case INPUTS -> InputCodec.applyRecords(this, input, version);
      case INPUTS_V1 -> Version1Inputs.applyBlocks(this, input, version);
      default -> statuses.applyFeedStatuses(input, version);
    }
    if (sources.sweep.isPending()
        ? type == EntryType.TICK
        : timeMs / SILENCE_RESOLUTION_MS != previousTimeMs / SILENCE_RESOLUTION_MS) {
      statuses.sweepSlice(timeMs, version);
    }
    if (evaluator.publishesEachEntry()) {
      publishViews();
    }
  }

  /** Implements {@code StateMachine.takeExtraWorkBytes}. */
  public long takeExtraWorkBytes() {
    return statuses.takeCost() + eventApplier.takeExtraWorkBytes();
  }

  /** Returns the least step of the owner time over an outage of unknown length. */
  public static long getMinUnknownOutageMs(ClusterSettings settings) {
    return 2 * settings.silentAfterMs();
  }

  private void setClocks(long newTimeMs, long newWallClockMs) {
    long stepMs = Math.max(0, newTimeMs - timeMs);
    timeMs += stepMs;
    sources.onTimeAdvanced(
        timeMs, stepMs, newWallClockMs - wallClockMs, getMinUnknownOutageMs(settings));
    if (Recording.isGap(stepMs, settings.silentAfterMs())) {
      sources.recording.recordGap(wallClockMs, newWallClockMs, getSourceCount());
    }
    wallClockMs = newWallClockMs;
  }

  /** Writes one record of a {@link EntryType#TICK} entry. */
  public static void writeFeedStatus(
      WireWriter output, String name, FeedStatus status, long proofWallClockMs) {
    output.writeString(name).writeByte(status.ordinal()).writeVarLong(proofWallClockMs);
  }

  /**
   * Continues from a snapshot that another version of the application may have written. Aggregates
   * are recomputed, because this version could retract other contributions than that one added.
   */
  public void adaptRows() {
    for (int handle = 0; handle < sources.getCount(); handle++) {
      sources.initializeFields(
          handle, types.getLoggedSchema(sources.getTypeIndex(handle)).fields().size());
    }
    evaluator.rebuildViews();
  }

  /**
   * Returns a copy whose types were created for {@code newSettings}, and have computed every view.
   */
  public ActorGraph withSettings(
      Function<ClusterSettings, ActorTypes> typeFactory, ClusterSettings newSettings, long index) {
    boolean changesSchemas = !newSettings.schemas().equals(settings.schemas());
    if (changesSchemas) {
      adaptRows();
    }
    publishViews();
    WireWriter snapshot = new WireWriter();
    writeActors(MapCodec.writeSettings(snapshot, newSettings));
    ActorGraph graph =
        restoreSnapshot(
            typeFactory,
            index,
            new WireReader(snapshot.getArray(), 0, snapshot.getLength()),
            SNAPSHOT_VERSION,
            null);
    graph.getRecording().takeCaptures(getRecording());
    graph.adaptRows();
    graph.evaluator.deriveAllViews();
    Arrays.fill(graph.views.silenceDeadlinesMs, 0);

    return graph;
  }

  public void advanceTime(long newTimeMs, long newWallClockMs, long index) {
    setClocks(newTimeMs, newWallClockMs);
    statuses.markSilentSources(timeMs, getVersion(index));
  }

  public void writeSnapshot(WireWriter output) {
    publishViews();
    writeActors(MapCodec.writeSettings(output, settings));
  }

  private void writeActors(WireWriter output) {
    output.writeVarLong(topologyVersion).writeVarLong(versionOffset);
    output.writeVarLong(timeMs).writeVarLong(wallClockMs);
    history.writeSnapshot(output.writeVarLong(appliedIndex));
    feeds.writeSnapshot(output);
    new ViewTableCodec(views, partials, types).writeSnapshot(output);
    sources.writeSnapshot(output);
  }

  /** The result takes the memory of {@code replaced}, which becomes invalid. */
  public static ActorGraph restoreSnapshot(
      Function<ClusterSettings, ActorTypes> typeFactory,
      long index,
      WireReader input,
      int formatVersion,
      @Nullable ActorGraph replaced) {
    ActorGraph graph = new ActorGraph(typeFactory, MapCodec.readSettings(input), index);
    graph.topologyVersion = input.readVarLong();
    graph.versionOffset = input.readVarLong();
    graph.timeMs = input.readVarLong();
    graph.wallClockMs = input.readVarLong();
    if (formatVersion > 1) {
      graph.appliedIndex = Math.min(index, input.readVarLong());
      graph.history.restoreSnapshot(input, formatVersion);
    }
    graph.feeds.restoreSnapshot(input, formatVersion);
    new ViewTableCodec(graph.views, graph.partials, graph.types)
        .restoreSnapshot(input, formatVersion);
    if (formatVersion < 4) {
      graph.sources.restoreLegacySnapshot(input, formatVersion, graph.wallClockMs - graph.timeMs);
    } else {
      graph.sources.restoreSnapshot(
          input, formatVersion, Objects.requireNonNullElse(replaced, graph).sources);
    }

    graph.indexSources();
    return graph;
  }
}
