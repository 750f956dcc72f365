package io.tieline.engine.partition.replica;

import io.tieline.api.ActorAddress;
import io.tieline.engine.history.HistoryReference;
import io.tieline.engine.partition.change.ActorChanges;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.ChangeProgress;
import io.tieline.engine.partition.change.ChangeSchedule;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.change.EditScope;
import io.tieline.engine.partition.change.EpochState;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionEdit.Move;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.Verification;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ActorState;
import io.tieline.engine.partition.state.EditPreparation;
import io.tieline.engine.partition.state.GraphEditor;
import io.tieline.engine.partition.state.InPlaceEditor;
import io.tieline.engine.partition.state.RecordedActors;
import io.tieline.engine.partition.state.SourceEditor;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.partition.state.StagedImports;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.protocol.ingest.Departures;
import io.tieline.raft.Discontinuity;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A partition's links to other sites, and its replicated part of a topology change: the lock, the
 * staged edit and the staged imports. It passes through {@link Phase} in order. A command of a
 * phase that has passed succeeds without effect, so any number of coordinators may repeat the same
 * change.
 */
public final class ChangeState {
  private static final int MAX_SMALL_EDIT_MOVE_COUNT = 1_000;

  private final StagedImports imports = new StagedImports();
  private final RetainedExports retainedExports = new RetainedExports();
  private EditVersions versions = EditVersions.INITIAL;
  private EpochState epoch = EpochState.INITIAL;
  private ChangeStatus status = ChangeStatus.INITIAL;

  /** No snapshot has it, so no replicated state may depend on it. */
  private long lockUnixMs;

  private Verification verification = Verification.VERIFIED;
  private byte[] editBytes = new byte[0];

  /** Decoded from {@link #editBytes}, from {@link Phase#PREPARED} until the change is finished. */
  private @Nullable PartitionEdit edit;

  /** A cache, which a replica can lack. */
  private @Nullable EditPreparation preparation;

  /** Those of the last edit that has frozen its sources. No snapshot has them. */
  private @Nullable Departures announcedDepartures;

  /** Those of the last activated edit. No snapshot has them. */
  private @Nullable ActorChanges lastActorChanges;

  /** The departures of {@link #edit}, from their first use on. */
  private Map<ActorAddress, Integer> destinationIds = new HashMap<>();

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

  public Verification getVerification() {
    return verification;
  }

  /** Changes replicated state, so call it only for a log entry or a forced recovery. */
  public void requestVerification(Verification target) {
    verification = verification.getSuccessor(target);
  }

  public RetainedExports getRetainedExports() {
    return retainedExports;
  }

  public EpochState getEpoch() {
    return epoch;
  }

  public EditVersions getVersions() {
    return versions;
  }

  /**
   * Returns the versions for clients. An origin announces a transfer once it refuses the sources,
   * which is before any destination does. A reconciliation counts only when every site has taken
   * part.
   */
  public EditVersions getAnnouncedVersions() {
    if (edit == null || status.phase().isBefore(Phase.FROZEN)) {
      return versions;
    }
    return versions.withTransferVersion(
        (edit.recovery() == null ? edit.versions() : edit.baseVersions()).transferVersion());
  }

  /** Returns null after a snapshot and for a reconciliation, which can also replace sources. */
  public @Nullable Departures findAnnouncedDepartures() {
    return announcedDepartures;
  }

  /** Returns how the actors differ from those at {@code editVersion}; null if that is unknown. */
  public @Nullable ActorChanges findActorChangesSince(long editVersion) {
    if (editVersion == versions.editVersion()) {
      return new ActorChanges(editVersion, List.of(), List.of());
    }
    return lastActorChanges != null && lastActorChanges.baseVersion() == editVersion
        ? lastActorChanges
        : null;
  }

  private void announceDepartures(ActorGraph graph) {
    announcedDepartures =
        isRecovering()
            ? null
            : Departures.create(
                versions.editVersion(),
                getEdit().versions().editVersion(),
                getEdit().departures().stream()
                    .map(Move::address)
                    .filter(graph::isSource)
                    .mapToInt(graph::findHandle));
  }

  public ChangeProgress getProgress() {
    if (edit == null || !status.phase().isBefore(Phase.SEALED)) {
      return new ChangeProgress(status, versions, false, false, verification);
    }
    return new ChangeProgress(
        status,
        versions,
        !imports.containsAll(edit.selectActors(edit.arrivals(), true)),
        imports.getCount() < edit.arrivals().size() || lacksLocalFreeze(),
        verification);
  }

  /** Returns whether an actor that moves within the site has yet to be frozen. */
  private boolean lacksLocalFreeze() {
    return status.phase().isBefore(Phase.DELEGATED)
        && edit != null
        && !edit.selectActors(edit.departures(), false).isEmpty();
  }

  /** Returns a time before the last change froze any source; 0 if that is unknown. */
  public long getLockUnixMs() {
    return lockUnixMs;
  }

  /** Requires a prepared change that is not finished. */
  public ChangeSchedule getSchedule() {
    return getEdit().schedule();
  }

  /** Returns the partitions from which the prepared edit imports actors. */
  public Set<Integer> listOriginIds() {
    return getEdit().arrivals().stream().map(Move::peerId).collect(Collectors.toSet());
  }

  /** Returns the prepared edit until its activation, if it relinks views in place. */
  public @Nullable PartitionEdit findPendingRelink() {
    return edit != null
            && status.phase().isBefore(Phase.ACTIVATED)
            && edit.inPlace()
            && !edit.keepsLinks()
        ? edit
        : null;
  }

  /** Returns the partition to which the present change moves {@code actor} from here, or -1. */
  public int findDestinationId(ActorAddress actor) {
    if (edit != null && destinationIds.isEmpty()) {
      edit.departures().forEach(move -> destinationIds.put(move.address(), move.peerId()));
    }
    return destinationIds.getOrDefault(actor, Move.REMOVED);
  }

  /** Returns whether the prepared edit imports actors, and has yet to be activated. */
  public boolean hasPendingArrivals() {
    return edit != null && status.phase().isBefore(Phase.ACTIVATED) && !edit.arrivals().isEmpty();
  }

  /** Returns the departures of the prepared edit, until its activation. */
  public List<Move> listPendingDepartures() {
    return edit == null || !status.phase().isBefore(Phase.ACTIVATED)
        ? List.of()
        : edit.departures();
  }

  /** Returns the handles of the sources that the prepared edit moves to other partitions. */
  public IntStream listMovingHandles(ActorGraph graph) {
    return getEdit().departures().stream()
        .filter(move -> move.peerId() != Move.REMOVED && graph.isSource(move.address()))
        .mapToInt(move -> graph.findHandle(move.address()));
  }

  /** Returns where the readings of the sources are that the prepared edit moves to other sites. */
  public List<HistoryReference> listSiteLeavingReferences(ActorGraph graph) {
    return getEdit().selectActors(getEdit().departures(), true).stream()
        .filter(graph::isSource)
        .map(actor -> ExportedStates.findReference(graph, getEdit().partitionId(), actor))
        .toList();
  }

  /** Returns whether the prepared edit belongs to a reconciliation. */
  public boolean isRecovering() {
    return edit != null && edit.recovery() != null;
  }

  public EditScope getEditScope() {
    if (edit == null || !edit.inPlace()) {
      return EditScope.REBUILD;
    }
    return edit.keepsLinks() && edit.unprovenViews().isEmpty()
        ? EditScope.SOURCES
        : EditScope.LINKS;
  }

  /** Returns whether the activation is too short to delay a heartbeat. */
  public boolean isEditSmall() {
    return edit != null
        && edit.departures().size() + edit.arrivals().size() <= MAX_SMALL_EDIT_MOVE_COUNT;
  }

  /** Returns the obsolete copies that the sealed edit deletes, if they may have saved readings. */
  public Set<ActorAddress> listDiscardedActors() {
    Set<ActorAddress> actors = new HashSet<>();
    if (edit != null
        && edit.recovery() != null
        && status.phase() == Phase.SEALED
        && getVerification().mayHaveServedObsoleteActors()) {
      actors.addAll(edit.listRemovedActors());
      actors.addAll(edit.listReplacedActors());
    }
    return actors;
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
        : edit.listDeletedActors();
  }

  /** Returns the actors that are frozen for their export, until the activation. */
  Set<ActorAddress> listFrozenActors() {
    Phase phase = status.phase();
    Set<ActorAddress> actors = new HashSet<>();
    if (edit != null && !phase.isBefore(Phase.FROZEN) && phase.isBefore(Phase.ACTIVATED)) {
      actors.addAll(edit.selectActors(edit.departures(), true));
      actors.addAll(edit.listRemovedActors());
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
    graph.appliedIndex = index;
    boolean hasExportTime = operation == ChangeCommands.Operation.IMPORT_WITH_TIME;
    boolean importsStates = hasExportTime || operation == ChangeCommands.Operation.IMPORT;
    if (operation == ChangeCommands.Operation.SET_EPOCH) {
      EpochState next = EpochState.read(input);
      if (input.hasRemaining()) {
        Discontinuity loss = Discontinuity.read(input);
        new HistoryEntries(graph, this)
            .applyForcedRecovery(index, loss, loss.format2() ? input.readVarLong() : 0);
        // An entry of disk format 4 ends here.
        if (input.hasRemaining()) {
          SourceEditor.holdSlowSources(graph, index, Long.MAX_VALUE);
        }
        rules.losses.forgetActions(index, graph, loss.wallClockMs());
        SourceTable sources = graph.getSources();
        sources
            .getHistory()
            .recordTakeover(sources.getCount(), sources::getKeyBounds, loss.wallClockMs());
      }
      epoch = next;
    } else if (operation == ChangeCommands.Operation.RELEASE_EXPORTS) {
      retainedExports.releaseExports(PartitionVersions.read(input));
    } else if (!status.isSameChange(change)) {
      // A later change can have locked the partition only after a committed one finished here.
      boolean finished =
          status.version() > change.version() && !change.phase().isBefore(Phase.FROZEN);
      // The origin would drop a state that this partition has not stored.
      finished &= !importsStates || versions.abandonedVersion() < change.version();
      if (operation == ChangeCommands.Operation.LOCK) {
        lockPartition(change, ChangeStatus.read(input), 0);
        lockUnixMs = graph.getWallClockMs();
      } else if (operation == ChangeCommands.Operation.ABANDON) {
        lockPartition(change, ChangeStatus.read(input), input.readVarLong());
      } else if (!finished) {
        throw createConflictException();
      }
    } else if (operation == ChangeCommands.Operation.STAGE && status.phase() == Phase.LOCKED) {
      stageChunk(input);
    } else if (importsStates && status.phase().isBefore(Phase.SEALED)) {
      requirePhase(Phase.FROZEN, Phase.DELEGATED);
      long exportTimeMs = hasExportTime ? input.readSignedVarLong() : graph.getTimeMs();
      imports.stageStates(input, Math.min(exportTimeMs, graph.getTimeMs()), graph, getEdit());
    } else if (operation == ChangeCommands.Operation.IMPORT_RULES
        && status.phase().isBefore(Phase.SEALED)) {
      requirePhase(Phase.FROZEN, Phase.DELEGATED);
      rules.importRules(input, getEdit().listArrivingActors()::contains, graph.getTimeMs());
    } else if (operation == ChangeCommands.Operation.PREPARE && status.phase() == Phase.LOCKED) {
      prepareEdit(graph, rules, PartitionEdit::listDeletedActors);
    } else if ((operation == ChangeCommands.Operation.ADVANCE
            || operation == ChangeCommands.Operation.ADVANCE_V1
            || operation == ChangeCommands.Operation.SKIP)
        && status.phase().isBefore(change.phase())) {

      enterPhase(change.phase(), graph, rules, operation);
      if (!status.phase().isBefore(Phase.FROZEN)) {
        rules.freezeRules(listFrozenActors());
      }
    }
  }

  /** Validates the staged edit. The actors that {@code actorLister} returns must have no rule. */
  private void prepareEdit(
      ActorGraph graph, RuleBook rules, Function<PartitionEdit, Set<ActorAddress>> actorLister) {
    PartitionEdit staged = getPreparation(graph).edit();
    RuleBook.checkRemovals(rules.listRuleActors(), actorLister.apply(staged));
    RecoverySteps.validateArchives(graph, staged);
    edit = staged;
    status = status.withPhase(Phase.PREPARED);
    graph.getSources().ensureCapacity(graph.getSources().getCount() + staged.arrivals().size());
  }

  /** Returns work that may run ahead if the last entry has completed a staged edit, else null. */
  public @Nullable EditPreparation startPreparation(ActorGraph graph) {
    if (status.phase() != Phase.LOCKED
        || editBytes.length % ChangeCommands.CHUNK_BYTES == 0
        || (preparation != null && preparation.isFor(graph, editBytes))) {
      return null;
    }
    preparation = new EditPreparation(graph, editBytes);
    return preparation;
  }

  private EditPreparation.Result getPreparation(ActorGraph graph) {
    if (preparation == null || !preparation.isFor(graph, editBytes)) {
      preparation = new EditPreparation(graph, editBytes);
    }
    return preparation.getResult();
  }

  /**
   * The sources that an abandoned change has frozen stay frozen until the next edit releases them.
   */
  private void lockPartition(ChangeStatus change, ChangeStatus expected, long abandonedVersion) {
    if (!status.equals(expected)
        || (status.isInProgress() && status.version() > abandonedVersion)
        || change.version() <= status.version()) {
      throw createConflictException();
    }
    if (abandonedVersion > 0) {
      imports.retainImports();
      versions = versions.withAbandonedVersion(abandonedVersion);
    }
    discardEdit();
    status = change.withPhase(Phase.LOCKED);
  }

  private IllegalArgumentException createConflictException() {
    return new IllegalArgumentException(
        ChangeCommands.CONFLICT_MESSAGE + ", for version " + status.version());
  }

  /** A rollback can undo steps that the command has seen acknowledged. */
  private static void requireStagedEdit(boolean isStaged) {
    if (!isStaged) {
      throw new IllegalArgumentException(ChangeCommands.LOST_EDIT_MESSAGE);
    }
  }

  private void stageChunk(WireReader input) {
    int offset = input.readVarInt();
    requireStagedEdit(offset <= editBytes.length);
    int length = input.getRemaining();
    if (offset + length > ChangeCommands.MAX_EDIT_BYTES) {
      throw new IllegalArgumentException(
          "the edit of one partition exceeds " + ChangeCommands.MAX_EDIT_BYTES + " bytes");
    }
    editBytes = Arrays.copyOf(editBytes, Math.max(editBytes.length, offset + length));
    System.arraycopy(input.getArray(), input.getPosition(), editBytes, offset, length);
  }

  /** Returns whether a source of the feed {@code name} arrives at the activation. */
  public boolean importsFeedName(String name) {
    return imports.containsFeedName(name);
  }

  private void enterPhase(
      Phase phase, ActorGraph graph, RuleBook rules, ChangeCommands.Operation operation) {
    boolean startsTransit = operation != ChangeCommands.Operation.ADVANCE_V1;
    boolean maySkip = operation == ChangeCommands.Operation.SKIP;
    switch (phase) {
      case PREPARED -> {
        try {
          prepareEdit(graph, rules, PartitionEdit::listDepartingActors);
        } catch (MalformedDataException truncation) {
          throw new IllegalArgumentException(
              ChangeCommands.LOST_EDIT_MESSAGE + ": " + truncation.getMessage(), truncation);
        }
      }
      case COMMITTED -> {
        requireStagedEdit(status.phase() != Phase.LOCKED);
        requirePhase(Phase.PREPARED, Phase.PREPARED);
      }
      case FROZEN -> {
        requirePhase(Phase.PREPARED, Phase.COMMITTED);
        if (verification.mayHaveServedObsoleteActors()) {
          RecoverySteps.reportDiscardedEvents(graph, getEdit());
        }
        SourceEditor.freezeSources(
            graph, getEdit().selectActors(getEdit().departures(), true), startsTransit);
        RecoverySteps.freezeAndHoldSources(graph, getEdit());
        announceDepartures(graph);
      }
      case DELEGATED -> {
        requirePhase(Phase.FROZEN, Phase.FROZEN);
        SourceEditor.freezeSources(
            graph, getEdit().selectActors(getEdit().departures(), false), startsTransit);
      }
      case SEALED -> {
        requirePhase(
            maySkip && !lacksLocalFreeze() ? Phase.FROZEN : Phase.DELEGATED, Phase.DELEGATED);
        if (imports.getCount() < getEdit().arrivals().size()) {
          throw new IllegalArgumentException(
              "the partition has "
                  + imports.getCount()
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
        requirePhase(maySkip ? Phase.ACTIVATED : Phase.SITE_RELEASED, Phase.RELEASED);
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
    return Math.max(getEdit().minimumVersion(), imports.getMinimumVersion(importMargin));
  }

  /** Applies {@code EntryType.CHANGE_ACTIVATION}, and returns the graph after it. */
  ActorGraph activateEdit(ActorGraph graph, RuleBook rules, long index) {
    if (status.phase() != Phase.SEALED) {
      return graph;
    }
    ActorGraph edited = graph;
    GraphEditor editor = getEdit().inPlace() ? null : getPreparation(graph).editor();
    preparation = null;
    lastActorChanges =
        ActorChanges.create(
            versions.editVersion(), getEdit(), actor -> graph.findHandle(actor) >= 0);
    retainedExports.retainDepartures(status, getEdit(), graph, rules);
    Set<ActorAddress> currentViews = RecoverySteps.importArchivedRules(graph, getEdit(), rules);
    SourceEditor.reserveHandles(graph, getEdit().baseVersions().handleCount());
    Map<ActorAddress, ActorState> states = imports.takeStates(graph, getEdit());
    RecoverySteps.reportMissingStates(graph, getEdit(), states.keySet());
    new RecordedActors(graph).recordEdit(getEdit(), status.version(), siteLinks);
    if (editor == null) {
      new InPlaceEditor(graph, getEdit()).applyEdit(states, index);
      siteLinks = getEdit().linkChanges().updateSiteLinks(siteLinks);
    } else {
      edited = editor.applyEdit(states, index);
      siteLinks = getEdit().siteLinks();
    }
    new RecordedActors(edited).importArrivals(states.values(), getEdit().recovery() != null);
    RecoverySteps.completeRuleMoves(edited, getEdit(), rules, currentViews, index);
    versions = getEdit().versions();
    status = status.withPhase(Phase.ACTIVATED);
    return edited;
  }

  /**
   * Returns the states that move to {@code destinationId}; none once all of them are imported.
   *
   * @throws IllegalArgumentException if this replica has not yet reached the phase of {@code
   *     change}
   */
  public ExportedStates openExport(
      ChangeStatus change, ActorGraph graph, RuleBook rules, int destinationId) {
    if (status.version() > change.version()
        || (status.isSameChange(change) && !status.phase().isBefore(Phase.SEALED))) {
      return new ExportedStates(null, graph, rules, destinationId);
    }
    if (!status.isSameChange(change)) {
      throw createConflictException();
    }
    requirePhase(change.phase(), Phase.DELEGATED);
    return new ExportedStates(getEdit(), graph, rules, destinationId);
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
    destinationIds = new HashMap<>();
    preparation = null;
    imports.discardImports();
  }

  void writeSnapshot(WireWriter output) {
    status.write(output).writeBytes(editBytes).writeBoolean(edit != null);
    imports.writeSnapshot(output);
    epoch.write(versions.write(output.writeList(siteLinks, SiteLink::write)));
    output.writeVarLong(verification.ordinal());
    retainedExports.writeSnapshot(output);
  }

  void restoreSnapshot(WireReader input, int formatVersion) {
    discardEdit();
    announcedDepartures = null;
    lastActorChanges = null;
    status = ChangeStatus.read(input);
    editBytes = input.readBytes();
    edit = input.readBoolean() ? PartitionEdit.read(new WireReader(editBytes)) : null;
    imports.restoreSnapshot(input, formatVersion);
    readSiteLinks(input);
    versions = formatVersion > 1 ? EditVersions.read(input) : EditVersions.INITIAL;
    epoch = formatVersion > 1 ? EpochState.read(input) : EpochState.INITIAL;
    verification =
        formatVersion > 2 ? input.readEnum(Verification.values()) : Verification.VERIFIED;
    retainedExports.restoreSnapshot(input, formatVersion);
  }
}
