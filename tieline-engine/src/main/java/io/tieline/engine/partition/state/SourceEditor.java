package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionEdit.Move;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.engine.partition.feed.FeedTable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a topology change does to single sources. A removed source keeps its handle as a tombstone,
 * which only the same id can take again.
 */
public final class SourceEditor {
  private static final int MAX_RESERVED_HANDLE_COUNT = 1 << 22;

  private SourceEditor() {}

  /** Returns the actors that {@code edit} names, or throws if it names one twice or wrongly. */
  static Set<ActorAddress> validateActors(ActorGraph graph, PartitionEdit edit) {
    if (edit.baseVersions().handleCount() - graph.getSources().getCount()
        > MAX_RESERVED_HANDLE_COUNT) {
      throw new IllegalArgumentException(
          "invalid edit: it reserves more than " + MAX_RESERVED_HANDLE_COUNT + " handles");
    }
    Set<ActorAddress> named = new HashSet<>();
    for (ViewEntry entry : edit.views()) {
      requireCondition(
          entry.isRemote() || named.add(entry.address()), entry.address(), "is listed twice");
      for (ActorAddress source : entry.listSources()) {
        requireCondition(
            !entry.isRemote()
                && graph.isSourceType(
                    DefinitionCodec.getTypeIndex(graph.getSettings(), source.type()))
                && ActorAddress.isValidId(source.id()),
            source,
            "is not a valid source");
        requireCondition(named.add(source), source, "is listed twice");
      }
    }
    for (Move move : edit.arrivals()) {
      ActorAddress arrival = move.address();
      requireCondition(
          named.contains(arrival) && (graph.findHandle(arrival) < 0 || edit.recovery() != null),
          arrival,
          "cannot arrive");
    }
    for (Move departure : edit.departures()) {
      requireCondition(
          graph.findHandle(departure.address()) >= 0 && named.add(departure.address()),
          departure.address(),
          "cannot depart");
    }
    return named;
  }

  /** Returns the departing actors, and the obsolete sources that {@code importedActors} replace. */
  static List<ActorAddress> listDroppedActors(
      ActorGraph graph, PartitionEdit edit, Set<ActorAddress> importedActors) {
    return Stream.concat(
            edit.departures().stream().map(Move::address),
            listReplacedSources(graph, edit, importedActors))
        .toList();
  }

  /** Returns the actors whose state a reconciliation discards. */
  public static List<ActorAddress> listObsoleteActors(ActorGraph graph, PartitionEdit edit) {
    return Stream.concat(
            edit.departures().stream()
                .filter(move -> move.peerId() == Move.REMOVED)
                .map(Move::address),
            listReplacedSources(graph, edit, edit.listArrivingActors()))
        .toList();
  }

  private static Stream<ActorAddress> listReplacedSources(
      ActorGraph graph, PartitionEdit edit, Set<ActorAddress> importedActors) {
    Set<ActorAddress> replacedActors = edit.listReplacedActors();
    return edit.recovery() == null
        ? Stream.empty()
        : edit.views().stream()
            .flatMap(view -> view.listSources().stream())
            .filter(source ->
                (importedActors.contains(source) || replacedActors.contains(source))
                    && graph.findHandle(source) >= 0);
  }

  /**
   * Freezes the sources that move, and those that could change the fields of a view that moves.
   *
   * @param startsTransit false for a command of release 0.1.0, which had no transit feeds
   */
  public static void freezeSources(
      ActorGraph graph, List<ActorAddress> movingActors, boolean startsTransit) {
    IntConsumer freezer =
        handle -> {
          graph.getSources().freezeSource(handle);
          graph.statuses.pauseSilenceTimeout(handle);
          if (startsTransit) {
            graph.statuses.startTransit(handle, graph.getNewestVersion());
          }
        };
    if (!movingActors.isEmpty()) {
      graph.getSources().getHistory().recordFreeze(graph.getWallClockMs());
    }
    for (ActorAddress actor : movingActors) {
      int view = graph.getViews().findOwnedView(actor);
      if (view >= 0) {
        graph.getViews().getNode(view).sources().forEachInt(freezer);
      } else {
        freezer.accept(graph.findHandle(actor));
      }
    }
  }

  /** Holds those of {@code sources} that {@code graph} owns, until each reports. */
  public static void holdSources(ActorGraph graph, List<ActorAddress> sources) {
    for (ActorAddress source : sources) {
      int handle = graph.findHandle(source);
      if (handle >= 0 && graph.getViews().findOwnedView(source) < 0) {
        graph.statuses.markUnconfirmed(handle, graph.getNewestVersion());
      }
    }
  }

  /**
   * Holds each source with a long report interval that has not reported from the owner time {@code
   * sinceMs} on. Lost entries may have replaced its value, and the step of the owner time after an
   * outage makes only the other sources silent. A known zero stays, since no event may follow it.
   */
  public static void holdSlowSources(ActorGraph graph, long index, long sinceMs) {
    SourceTable sources = graph.getSources();
    SourceCursor source = new SourceCursor(sources, graph.types);
    for (int handle = 0; handle < sources.getCount(); handle++) {
      if ((sources.getMetadata(handle) & (SourceTable.FROZEN | SourceTable.REMOVED)) == 0
          && !sources.isSilent(handle)
          && sources.getActivityMs(handle) < sinceMs
          && graph.getExtendedTimeoutMs(handle) > 0
          && !graph
              .types
              .getSourceType(sources.getTypeIndex(handle))
              .isKnownZero(source.moveTo(handle))) {
        graph.appliedIndex = index;
        graph.statuses.markUnconfirmed(handle, graph.getNewestVersion());
      }
    }
  }

  /** Lets every frozen source accept events again, except those in {@code excludedActors}. */
  public static void releaseSources(ActorGraph graph, Set<ActorAddress> excludedActors) {
    SourceTable sources = graph.getSources();
    for (int handle : sources.frozenHandles.stream().toArray()) {
      if (!excludedActors.contains(graph.getSourceAddress(handle))) {
        sources.unfreezeSource(handle);
        graph.statuses.resumeSilenceTimeout(handle);
        FeedTable.Feed feed = graph.getFeeds().findFeed(sources.getFeedId(handle));
        if (feed != null && feed.isTransitFeed()) {
          feed.releaseVersion = graph.getNewestVersion();
        }
      }
    }
  }

  /**
   * Adds tombstones up to {@code count}, so that no added source gets a handle that a lost one had.
   */
  public static void reserveHandles(ActorGraph graph, int count) {
    SourceTable sources = graph.getSources();
    for (int number = sources.getCount(); sources.getCount() < count; number++) {
      String type =
          graph.getSettings().schemas().stream()
              .filter(ActorSchema::isSource)
              .findFirst()
              .orElseThrow()
              .name();
      ActorAddress address = new ActorAddress(type, "(lost) " + number);
      if (graph.findHandle(address) < 0) {
        removeSource(graph, addSource(graph, address, 0, null, 0, 0));
      }
    }
  }

  /** Adds a source that {@code graph} lacks. The caller lists it in {@code view}. */
  static int addSource(
      ActorGraph graph,
      ActorAddress address,
      int view,
      @Nullable ActorState state,
      long version,
      long additionStamp) {
    SourceTable sources = graph.getSources();
    int typeIndex = DefinitionCodec.getTypeIndex(graph.getSettings(), address.type());
    int handle = sources.addOrRestoreSource(typeIndex, view, address.id());
    sources.rows[handle * sources.stride + SourceTable.VERSION] = version;
    if (state == null) {
      sources.getAdditions().setStamp(handle, additionStamp);
      graph
          .types
          .getSourceType(typeIndex)
          .initializeRow(new SourceCursor(sources, graph.types).moveTo(handle));
    } else {
      state.importSource(graph, handle);
      sources.frozenHandles.set(handle);
    }
    return handle;
  }

  static void removeSource(ActorGraph graph, int handle) {
    SourceTable sources = graph.getSources();
    graph.statuses.setStatus(handle, SourceTable.SILENT | SourceTable.FROZEN | SourceTable.REMOVED);
    sources.setView(handle, 0);
    sources.removeIdentity(handle);
    graph.getRecording().getFreezes().setFreeze(handle, null);
    sources.tombstoneCount++;
    sources.frozenHandles.clear(handle);
  }

  static void requireCondition(boolean condition, ActorAddress address, String problem) {
    if (!condition) {
      throw new IllegalArgumentException("invalid edit: " + address + " " + problem);
    }
  }
}
