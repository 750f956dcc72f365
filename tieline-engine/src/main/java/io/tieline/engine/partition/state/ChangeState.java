package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.ChangeSchedule;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionEdit.Move;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.rule.RuleBook;
import io.tieline.engine.sequence.SequenceTracker;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A partition's links to other sites, and its replicated part of a topology change: the lock, the
 * staged edit and the staged imports. It passes through {@link Phase} in order. A command of a
 * phase that has passed succeeds without effect, so any number of coordinators may repeat the same
 * change.
 */
public final class ChangeState {
  private final Map<ActorAddress, ActorState> imports = new LinkedHashMap<>();
  private final Set<String> importedFeeds = new HashSet<>();
  private ChangeStatus status = ChangeStatus.INITIAL;
  private byte[] editBytes = new byte[0];

  /** Decoded from {@link #editBytes}, from {@link Phase#PREPARED} until the change is finished. */
  private @Nullable PartitionEdit edit;

  /** The arriving actors of {@link #edit}, from its first import on. */
  private Set<ActorAddress> arrivals = Set.of();

  private List<SiteLink> siteLinks = List.of();

  ChangeState() {}

  public List<SiteLink> getSiteLinks() {
    return siteLinks;
  }

  void readSiteLinks(WireReader input) {
    siteLinks = input.readList(SiteLink::read);
  }

  public ChangeStatus getStatus() {
    return status;
  }

  /** Requires a prepared change that is not finished. */
  public ChangeSchedule getSchedule() {
    return getEdit().schedule();
  }

  /** Returns the partitions from which the prepared edit imports actors. */
  public Set<Integer> listOriginIds() {
    return getEdit().arrivals().stream().map(Move::peerId).collect(Collectors.toSet());
  }

  public boolean isEditInPlace() {
    return edit != null && edit.inPlace();
  }

  /** Returns the actors that a staged edit will remove or move away. */
  Set<ActorAddress> listDepartingActors() {
    return edit == null || !status.phase().isBefore(Phase.ACTIVATED)
        ? Set.of()
        : edit.listDepartingActors();
  }

  Set<ActorAddress> listRemovedActors() {
    return edit == null || !status.phase().isBefore(Phase.ACTIVATED)
        ? Set.of()
        : edit.listRemovedActors();
  }

  /** Returns the actors that are frozen for their export, until the activation. */
  Set<ActorAddress> listFrozenActors() {
    Phase phase = status.phase();
    Set<ActorAddress> actors = new HashSet<>();
    if (edit != null && !phase.isBefore(Phase.FROZEN) && phase.isBefore(Phase.ACTIVATED)) {
      actors.addAll(edit.selectActors(edit.departures(), true));
      if (phase != Phase.FROZEN) {
        actors.addAll(edit.selectActors(edit.departures(), false));
      }
    }
    return actors;
  }

  /** Returns whether another partition may have imported an actor that this one still publishes. */
  public boolean mayHaveExportedActors() {
    return !status.phase().isBefore(Phase.FROZEN) && !listDepartingActors().isEmpty();
  }

  /** Applies one of {@link ChangeCommands}, or throws and changes nothing. */
  void applyCommand(long index, WireReader input, ActorGraph graph, RuleBook rules) {
    ChangeCommands.Operation operation = input.readEnum(ChangeCommands.Operation.values());
    ChangeStatus change = ChangeStatus.read(input);
    if (needsCurrentRows(change.phase())) {
      graph.getEntries().skipTo(index);
    }
    if (!status.isSameChange(change)) {
      // A later change can have locked the partition only after a committed one finished here.
      boolean finished =
          status.version() > change.version() && !change.phase().isBefore(Phase.FROZEN);
      if (operation == ChangeCommands.Operation.LOCK) {
        lockPartition(change, ChangeStatus.read(input));
      } else if (!finished) {
        throw createConflictException();
      }
    } else if (operation == ChangeCommands.Operation.STAGE && status.phase() == Phase.LOCKED) {
      stageChunk(input);
    } else if (operation == ChangeCommands.Operation.IMPORT
        && status.phase().isBefore(Phase.SEALED)) {
      stageImports(input, graph);
    } else if (operation == ChangeCommands.Operation.IMPORT_RULES
        && status.phase().isBefore(Phase.SEALED)) {
      requirePhase(Phase.FROZEN, Phase.DELEGATED);
      rules.importRules(input, getEdit().listArrivingActors(), graph.getTimeMs());
    } else if (operation == ChangeCommands.Operation.PREPARE && status.phase() == Phase.LOCKED) {
      prepareEdit(graph, rules, PartitionEdit::listRemovedActors);
    } else if ((operation == ChangeCommands.Operation.ADVANCE
            || operation == ChangeCommands.Operation.ADVANCE_V1)
        && status.phase().isBefore(change.phase())) {

      enterPhase(change.phase(), graph, rules, operation == ChangeCommands.Operation.ADVANCE);
      rules.freezeRules(listFrozenActors());
    }
  }

  /**
   * Only the steps that freeze, import or release actors make a follower apply its deferred events.
   */
  private boolean needsCurrentRows(Phase phase) {
    return edit != null
        && !phase.isBefore(Phase.FROZEN)
        && phase != Phase.SEALED
        && !(edit.departures().isEmpty() && edit.arrivals().isEmpty());
  }

  /** Validates the staged edit. The actors that {@code actorLister} returns must have no rule. */
  private void prepareEdit(
      ActorGraph graph, RuleBook rules, Function<PartitionEdit, Set<ActorAddress>> actorLister) {
    PartitionEdit staged = PartitionEdit.read(new WireReader(editBytes));
    if (staged.inPlace()) {
      new InPlaceEditor(graph, staged).validateEdit();
    } else {
      new GraphEditor(graph, staged).validateEdit();
    }
    RuleBook.checkRemovals(rules.listRuleActors(), actorLister.apply(staged));
    edit = staged;
    status = status.withPhase(Phase.PREPARED);
  }

  private void lockPartition(ChangeStatus change, ChangeStatus expected) {
    if (!status.equals(expected) || status.isInProgress() || change.version() <= status.version()) {
      throw createConflictException();
    }
    discardEdit();
    status = change.withPhase(Phase.LOCKED);
  }

  private IllegalArgumentException createConflictException() {
    return new IllegalArgumentException(
        ChangeCommands.CONFLICT_MESSAGE + ", for version " + status.version());
  }

  private void stageChunk(WireReader input) {
    int offset = input.readIndex(editBytes.length + 1L);
    int length = input.getRemaining();
    if (offset + length > ChangeCommands.MAX_EDIT_BYTES) {
      throw new IllegalArgumentException(
          "the edit of one partition exceeds " + ChangeCommands.MAX_EDIT_BYTES + " bytes");
    }
    editBytes = Arrays.copyOf(editBytes, Math.max(editBytes.length, offset + length));
    System.arraycopy(input.getArray(), input.getPosition(), editBytes, offset, length);
  }

  private void stageImports(WireReader input, ActorGraph graph) {
    requirePhase(Phase.FROZEN, Phase.DELEGATED);
    if (arrivals.isEmpty()) {
      arrivals = getEdit().listArrivingActors();
    }
    List<ActorState> states = new ArrayList<>();
    SequenceTracker scratch = new SequenceTracker();
    while (input.hasRemaining()) {
      ActorState state = ActorState.read(input, graph.getTimeMs());
      if (!arrivals.contains(state.address)) {
        throw new IllegalArgumentException("the edit does not import " + state.address);
      }
      state.validate(graph, scratch);
      states.add(state);
    }
    states.forEach(this::addImport);
  }

  private void addImport(ActorState state) {
    imports.putIfAbsent(state.address, state);
    importedFeeds.add(state.feedName);
  }

  /** Returns whether a source of {@code feed} arrives at the activation. */
  public boolean importsFeed(String feed) {
    return importedFeeds.contains(feed) || importedFeeds.contains(FeedTable.getTransitName(feed));
  }

  private void enterPhase(Phase phase, ActorGraph graph, RuleBook rules, boolean startsTransit) {
    switch (phase) {
      case PREPARED -> prepareEdit(graph, rules, PartitionEdit::listDepartingActors);
      case COMMITTED -> requirePhase(Phase.PREPARED, Phase.PREPARED);
      case FROZEN -> {
        requirePhase(Phase.PREPARED, Phase.COMMITTED);
        SourceEditor.freezeSources(
            graph, getEdit().selectActors(getEdit().departures(), true), startsTransit);
      }
      case DELEGATED -> {
        requirePhase(Phase.FROZEN, Phase.FROZEN);
        SourceEditor.freezeSources(
            graph, getEdit().selectActors(getEdit().departures(), false), startsTransit);
      }
      case SEALED -> {
        requirePhase(Phase.DELEGATED, Phase.DELEGATED);
        if (imports.size() < getEdit().arrivals().size()) {
          throw new IllegalArgumentException(
              "the partition has "
                  + imports.size()
                  + " of "
                  + getEdit().arrivals().size()
                  + " imports");
        }
      }
      case SITE_RELEASED -> {
        requirePhase(Phase.ACTIVATED, Phase.ACTIVATED);
        SourceEditor.releaseSources(
            graph, new HashSet<>(getEdit().selectActors(getEdit().arrivals(), true)));
      }
      case RELEASED, FINISHED -> {
        requirePhase(Phase.SITE_RELEASED, Phase.RELEASED);
        SourceEditor.releaseSources(graph, Set.of());
        if (phase == Phase.FINISHED) {
          discardEdit();
        }
      }
      default -> throw new IllegalArgumentException("no command enters the phase " + phase);
    }
    status = status.withPhase(phase);
  }

  /** Returns the actors that have arrived, while their former owners may still publish them. */
  public List<ActorAddress> listUnreleasedArrivals() {
    return switch (status.phase()) {
      case ACTIVATED -> getEdit().arrivals().stream().map(Move::address).toList();
      case SITE_RELEASED -> getEdit().selectActors(getEdit().arrivals(), true);
      default -> List.of();
    };
  }

  /**
   * Returns a bound on the earlier versions of the actors that the sealed edit adds; 0 without any.
   */
  long getMinimumVersion(long importMargin) {
    return imports.values().stream()
        .mapToLong(state -> state.version + importMargin)
        .reduce(getEdit().minimumVersion(), Math::max);
  }

  /** Applies {@link EntryType#CHANGE_ACTIVATION}, and returns the graph after it. */
  ActorGraph activateEdit(ActorGraph graph, RuleBook rules, long index) {
    if (status.phase() != Phase.SEALED) {
      return graph;
    }
    ActorGraph edited = graph;
    if (getEdit().inPlace()) {
      new InPlaceEditor(graph, getEdit()).applyEdit(imports, index);
    } else {
      edited = new GraphEditor(graph, getEdit()).applyEdit(imports, index);
      siteLinks = getEdit().siteLinks();
    }
    imports.clear();
    importedFeeds.clear();
    rules.completeMoves(index);
    status = status.withPhase(Phase.ACTIVATED);
    return edited;
  }

  /**
   * Writes one chunk of the states that move to {@code destinationId}, from the departure at {@code
   * position} on. The positions after the departures are their rules, which go to {@code
   * ruleOutput}. Returns the next position, or -1 if nothing remains to be imported.
   *
   * @throws IllegalArgumentException if this replica has not yet reached the phase of {@code
   *     change}
   */
  public int exportStates(
      ChangeStatus change,
      ActorGraph graph,
      RuleBook rules,
      int destinationId,
      int position,
      WireWriter output,
      WireWriter ruleOutput) {
    if (status.version() > change.version()
        || (status.isSameChange(change) && !status.phase().isBefore(Phase.SEALED))) {
      return -1;
    }
    if (!status.isSameChange(change)) {
      throw createConflictException();
    }
    requirePhase(change.phase(), Phase.DELEGATED);
    List<Move> departures = getEdit().departures();
    for (int next = position; next < departures.size(); next++) {
      if (output.getLength() >= ChangeCommands.CHUNK_BYTES) {
        return next;
      }
      if (departures.get(next).peerId() == destinationId) {
        ActorState.export(graph, departures.get(next).address()).write(output, graph.getTimeMs());
      }
    }
    List<byte[]> ruleExports =
        rules.exportRules(
            departures.stream()
                .filter(move -> move.peerId() == destinationId)
                .map(Move::address)
                .collect(Collectors.toSet()),
            graph.getTimeMs());
    for (int next = Math.max(0, position - departures.size()); next < ruleExports.size(); next++) {
      if (ruleOutput.getLength() >= ChangeCommands.CHUNK_BYTES) {
        return departures.size() + next;
      }
      ruleOutput.writeRaw(ruleExports.get(next), 0, ruleExports.get(next).length);
    }
    return -1;
  }

  private void requirePhase(Phase first, Phase last) {
    if (status.phase().isBefore(first) || last.isBefore(status.phase())) {
      throw new IllegalArgumentException(
          "topology change "
              + status.version()
              + " is in the phase "
              + status.phase()
              + "; expected "
              + first);
    }
  }

  private PartitionEdit getEdit() {
    return Objects.requireNonNull(edit, "no edit is prepared");
  }

  private void discardEdit() {
    editBytes = new byte[0];
    edit = null;
    arrivals = Set.of();
    imports.clear();
    importedFeeds.clear();
  }

  void writeSnapshot(WireWriter output) {
    status.write(output).writeBytes(editBytes).writeBoolean(edit != null);
    output.writeList(imports.values(), (writer, state) -> state.write(writer, 0));
    output.writeList(siteLinks, SiteLink::write);
  }

  void restoreSnapshot(WireReader input, int formatVersion) {
    discardEdit();
    status = ChangeStatus.read(input);
    editBytes = input.readBytes();
    edit = input.readBoolean() ? PartitionEdit.read(new WireReader(editBytes)) : null;
    input.readList(reader -> ActorState.read(reader, 0)).forEach(this::addImport);
    readSiteLinks(input);
  }
}
