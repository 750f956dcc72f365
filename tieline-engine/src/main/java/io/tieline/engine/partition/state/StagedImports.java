package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.migration.LegacySources;
import io.tieline.engine.partition.change.EditRecovery;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.feed.FeedNames;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The states of the actors that a partition's next edit adds. */
public final class StagedImports {
  private final Map<ActorAddress, ActorState> imports = new LinkedHashMap<>();
  private final Set<String> importedFeedNames = new HashSet<>();

  /** The imports of an abandoned change, whose origins may have dropped their copies. */
  private final Map<ActorAddress, ActorState> retainedStates = new LinkedHashMap<>();

  /** The arriving actors of the edit, from its first import on. */
  private Set<ActorAddress> arrivals = Set.of();

  /**
   * Stages the states in {@code input}, which were exported at the owner time {@code timeMs}, or
   * throws and changes nothing.
   */
  public void stageStates(WireReader input, long timeMs, ActorGraph graph, PartitionEdit edit) {
    if (arrivals.isEmpty()) {
      arrivals = edit.listArrivingActors();
    }
    readStates(input, timeMs, graph, arrivals::contains).forEach(this::addImport);
  }

  private static List<ActorState> readStates(
      WireReader input, long timeMs, ActorGraph graph, Predicate<ActorAddress> isExpected) {
    List<ActorState> states = new ArrayList<>();
    LegacySources scratch = ActorState.createScratch();
    while (input.hasRemaining()) {
      ActorState state = ActorState.read(input, timeMs);
      if (!isExpected.test(state.address)) {
        throw new IllegalArgumentException("the edit does not import " + state.address);
      }
      state.validate(graph, scratch);
      state.stagedShiftMs = graph.getSources().identities.getClock().getShiftMs();
      states.add(state);
    }
    return states;
  }

  /** Decodes {@link EditRecovery#states}, or throws if {@code graph} cannot import one. */
  public static List<ActorState> readArchivedStates(EditRecovery recovery, ActorGraph graph) {
    return recovery.states().stream()
        .flatMap(bytes ->
            readStates(
                new WireReader(bytes),
                graph.getTimeMs(),
                graph,
                address -> graph.getSettings().findTypeIndex(address.type()) >= 0)
                .stream())
        .toList();
  }

  private void addImport(ActorState state) {
    // An origin that has lost its freeze accepts events again, and exports them from a new history.
    imports.merge(
        state.address,
        state,
        (staged, repeated) ->
            repeated.version - staged.version >= VersionJump.MIN_JUMP ? repeated : staged);
    importedFeedNames.addAll(FeedNames.listOrphanNames(state.feedName));
  }

  public int getCount() {
    return imports.size();
  }

  public boolean containsAll(List<ActorAddress> actors) {
    return imports.keySet().containsAll(actors);
  }

  public boolean containsFeedName(String name) {
    return importedFeedNames.contains(name);
  }

  public long getMinimumVersion(long importMargin) {
    return imports.values().stream()
        .mapToLong(state -> state.version + importMargin)
        .max()
        .orElse(0);
  }

  /**
   * Removes and returns the states for the activation of {@code edit}. An actor that no partition
   * could export gets the state of its last move, and is held until it reports.
   */
  public Map<ActorAddress, ActorState> takeStates(ActorGraph graph, PartitionEdit edit) {
    Map<ActorAddress, ActorState> states = new HashMap<>();
    EditRecovery recovery = edit.recovery();
    if (recovery != null) {
      readArchivedStates(recovery, graph).forEach(state -> states.put(state.address, state));
      states.values().forEach(ActorState::markSilent);
    }
    Set<ActorAddress> replacedActors = edit.listReplacedActors();
    retainedStates.keySet().removeAll(replacedActors);
    states.putAll(retainedStates);
    states
        .keySet()
        .removeIf(address -> graph.findHandle(address) >= 0 && !replacedActors.contains(address));
    states.values().forEach(ActorState::markOutdated);
    states.putAll(imports);
    Set<String> closedKeys = graph.getFeeds().closedKeys;
    states.values().stream()
        .filter(state -> closedKeys.contains(FeedTable.extractWriterKey(state.feedName)))
        .forEach(ActorState::closeFeed);
    closedKeys.clear();
    retainedStates.clear();
    discardImports();
    return states;
  }

  public void retainImports() {
    retainedStates.putAll(imports);
  }

  public void discardImports() {
    arrivals = Set.of();
    imports.clear();
    importedFeedNames.clear();
  }

  public void writeSnapshot(WireWriter output) {
    output.writeList(imports.values(), (writer, state) -> state.write(writer, 0));
    output.writeList(retainedStates.values(), (writer, state) -> state.write(writer, 0));
  }

  public void restoreSnapshot(WireReader input, int formatVersion) {
    discardImports();
    retainedStates.clear();
    input.readList(reader -> ActorState.read(reader, 0)).forEach(this::addImport);
    if (formatVersion > 1) {
      input
          .readList(reader -> ActorState.read(reader, 0))
          .forEach(state -> retainedStates.put(state.address, state));
    }
  }
}
