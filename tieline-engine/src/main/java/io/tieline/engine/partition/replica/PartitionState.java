package io.tieline.engine.partition.replica;

import io.tieline.api.ActorAddress;
import io.tieline.api.Application;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.TopologyQuery;
import io.tieline.engine.partition.change.Verification;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ActorState;
import io.tieline.engine.partition.state.ActorTypes;
import io.tieline.engine.partition.state.ApplicationActivation;
import io.tieline.engine.partition.state.FailureGuard;
import io.tieline.engine.partition.state.FormerSettings;
import io.tieline.engine.partition.state.RecordedActors;
import io.tieline.engine.partition.state.TopologyLister;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.raft.Discontinuity;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.CatalogEdit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The whole replicated state of a partition: the staged chunks of a definition, and the graph once
 * a definition is activated.
 *
 * <p>Chunks change no actor. An activation applies all of them in one entry, or is refused and
 * changes nothing, so a half-defined partition is never visible. Both commands name their
 * definition by its checksum, and are idempotent.
 */
public final class PartitionState {
  /** The limit on the number of chunks in a definition. */
  public static final int MAX_CHUNK_COUNT = 256;

  /** Starts the message about a command that was logged and had no effect. */
  public static final String REFUSAL_PREFIX = "command refused: ";

  /**
   * The application version of the leader that logged the definition. It is not part of a snapshot.
   */
  String definingVersion = "";

  FormerSettings formerSettings = FormerSettings.EMPTY;

  /** Replaces refused settings if this version has no former ones. It is not part of a snapshot. */
  Map<String, String> fallbackSettings = Map.of();

  /** The graph of the snapshot at {@code index} that ends at {@code endOffset} of {@code bytes}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record DecodedGraph(
      long index, byte[] bytes, int endOffset, @Nullable ActorGraph graph) {}

  private final Application application;
  private final TreeMap<Integer, byte[]> chunks = new TreeMap<>();

  private final RuleBook rules = new RuleBook();
  private final ChangeState change = new ChangeState();

  /** The checksum of the staged chunks, or of the active definition. */
  private int checksum;

  private @Nullable ActorGraph graph;
  private @Nullable ActorGraph spareGraph;
  private boolean typesCreated;
  private @Nullable AtomicReference<DecodedGraph> decodedGraph;

  public PartitionState(Application application) {
    this.application = application;
  }

  /** Returns the graph, or null before the activation. A restored snapshot replaces it. */
  public @Nullable ActorGraph getGraph() {
    return graph;
  }

  public ChangeState getChange() {
    return change;
  }

  /**
   * Returns one page. A position counts the views, and then the site links. Page 0 has the rules.
   */
  public PartitionTopology describeTopology(TopologyQuery query, int position, int maxWeight) {
    ActorGraph current = Objects.requireNonNull(graph);
    List<ViewEntry> views = TopologyLister.listViews(current, query, position, maxWeight);
    List<SiteLink> links = change.getSiteLinks();
    int firstLink = Math.clamp(position - current.getViews().getOrder().length, 0, links.size());
    int linkCount =
        views.isEmpty()
            ? Math.min(
                links.size() - firstLink, Math.ceilDiv(maxWeight, TopologyLister.VIEW_WEIGHT))
            : 0;
    return createTopology(
        views,
        links.subList(firstLink, firstLink + linkCount),
        position == 0 ? rules.listRuleActors() : Map.of());
  }

  /** Returns the position after the last page of {@link #describeTopology}. */
  public int countTopologyPositions() {
    return Objects.requireNonNull(graph).getViews().getOrder().length
        + change.getSiteLinks().size();
  }

  /**
   * Describes what a change of {@code actors} affects; see {@link TopologyLister#listAncestors}.
   */
  public PartitionTopology describeAncestors(List<ActorAddress> actors) {
    List<ViewEntry> views = TopologyLister.listAncestors(Objects.requireNonNull(graph), actors);
    Set<ActorAddress> addresses =
        views.stream().map(ViewEntry::address).collect(Collectors.toSet());
    Set<ActorAddress> ownedActors =
        views.stream().flatMap(view -> view.listOwnedActors().stream()).collect(Collectors.toSet());
    Map<String, ActorAddress> ruleActors = new TreeMap<>(rules.listRuleActors());
    ruleActors.values().retainAll(ownedActors);
    return createTopology(
        views,
        change.getSiteLinks().stream().filter(link -> addresses.contains(link.input())).toList(),
        ruleActors);
  }

  private PartitionTopology createTopology(
      List<ViewEntry> views, List<SiteLink> siteLinks, Map<String, ActorAddress> ruleActors) {
    return new PartitionTopology(
        views,
        siteLinks,
        ruleActors,
        Objects.requireNonNull(graph).getSourceCount(),
        graph.getViews().getOrder().length,
        change.getVersions().withHandleCount(graph.getSources().getCount()),
        change.getVerification(),
        ActorState.listValueCounts(graph));
  }

  public RuleBook getRules() {
    return rules;
  }

  /** Returns whether {@code command} is one that an administrator may submit. */
  public static boolean isAdministrativeCommand(byte[] command) {
    return command.length > 0
        && Byte.toUnsignedInt(command[0]) < EntryType.VALUES.length
        && isAdministrativeCommand(EntryType.VALUES[command[0]]);
  }

  public static boolean isAdministrativeCommand(EntryType type) {
    return isTopologyCommand(type)
        || type == EntryType.RULE_COMMAND
        || type == EntryType.LOSS_ACKNOWLEDGEMENT
        || type == EntryType.LOSS_REPORT
        || type == EntryType.VERIFICATION
        || type == EntryType.CHANGE_STEP;
  }

  public static boolean isRuleEntry(EntryType type) {
    return RuleBook.isCommand(type) || RuleBook.isEvent(type);
  }

  private static boolean isTopologyCommand(EntryType type) {
    return type == EntryType.TOPOLOGY_CHUNK || type == EntryType.TOPOLOGY_ACTIVATION;
  }

  /**
   * Applies an entry whose type has been read. Returns why an administrative command was refused;
   * otherwise an empty string.
   */
  public String applyEntry(EntryType type, long index, WireReader input) {
    if (graph != null && type.hasOwnerTime()) {
      long shiftMs = graph.getSources().getClockShiftMs();
      graph.applyEntry(type, index, type.skipToOwnerTime(input));
      rules.shiftTimers(graph.getSources().getClockShiftMs() - shiftMs);
      return "";
    }
    if (RuleBook.isHoldEntry(type)) {
      rules.applyHolds(type, input);
      return "";
    }
    if (isAdministrativeCommand(type) || RuleBook.isCommand(type)) {
      try {
        if (isTopologyCommand(type)) {
          applyTopologyCommand(type, index, input);
        } else if (graph == null) {
          return REFUSAL_PREFIX + "the partition has no topology yet";
        } else if (type == EntryType.LOSS_ACKNOWLEDGEMENT) {
          graph.getHistory().acknowledgeLoss();
          graph.getSources().getHistory().acknowledgeLosses();
        } else if (type == EntryType.LOSS_REPORT) {
          graph.getHistory().recordLoss(graph.getWallClockMs());
        } else if (type == EntryType.VERIFICATION) {
          change.requestVerification(input.readEnum(Verification.values()));
        } else if (type == EntryType.RULES_V1) {
          rules.applyCommand(type, index, input, graph, change.listDepartingActors(), Set.of());
        } else if (RuleBook.isCommand(type)) {
          rules.applyCommand(
              type, index, input, graph, change.listRemovedActors(), change.listFrozenActors());
        } else {
          change.applyCommand(index, input, graph, rules);
        }
      } catch (MalformedDataException | IllegalArgumentException exception) {
        return REFUSAL_PREFIX + exception.getMessage();
      }
      if (graph != null && change.getStatus().phase() == ChangeStatus.Phase.SEALED) {
        // A follower defers all publishing, which would otherwise lengthen the activation's task.
        graph.publishViews();
      }
    } else if (graph != null && RuleBook.isEvent(type)) {
      rules.applyEvent(type, index, graph.getVersion(index), input, graph);
    } else if (graph != null && type == EntryType.HISTORY_EDIT) {
      CatalogEdit edit = CatalogEdit.read(input);
      graph.getRecording().applyEdit(graph.getSources().getHistory().getCatalog(), edit);
      graph.getSources().getHistory().applyEdit(edit);
    } else if (graph != null && type == EntryType.RECORDING) {
      graph.getRecording().applyEntry(input, new RecordedActors(graph));
    } else if (graph != null && type == EntryType.IMPORT_PROGRESS) {
      graph.getSources().getHistory().applyImportProgress(input);
    } else if (graph != null && type == EntryType.HELD_VERSION) {
      new HistoryEntries(graph, change).applyHeldVersion(index, input, rules);
    } else if (graph != null && type == EntryType.DEFERRED_JUMP) {
      new HistoryEntries(graph, change).applyDeferredJump(index, Discontinuity.read(input));
    } else if (graph != null && type == EntryType.CHANGE_ACTIVATION) {
      new HistoryEntries(graph, change).prepareActivation(index, input);
      graph = change.activateEdit(graph, rules, index);
    }
    return "";
  }

  void activateApplication(long index, ApplicationActivation activation) {
    formerSettings = activation.formerSettings();
    graph =
        Objects.requireNonNull(graph).withSettings(this::createTypes, activation.settings(), index);
    long shiftMs = graph.getSources().getClockShiftMs();
    graph.advanceTime(activation.timeMs(), activation.discontinuity().wallClockMs(), index);
    rules.shiftTimers(graph.getSources().getClockShiftMs() - shiftMs);
    new HistoryEntries(graph, change).applyApplicationChange(index, activation.discontinuity());
  }

  private void applyTopologyCommand(EntryType type, long index, WireReader input) {
    long topologyVersion = input.readVarLong();
    int definitionChecksum = input.readInt();
    if (graph != null) {
      if (topologyVersion != graph.getTopologyVersion() || definitionChecksum != checksum) {
        throw new IllegalArgumentException(
            "the partition already has another definition, at topology version "
                + graph.getTopologyVersion());
      }
    } else if (type == EntryType.TOPOLOGY_CHUNK) {
      int chunkIndex = input.readIndex(MAX_CHUNK_COUNT);
      if (definitionChecksum != checksum) {
        chunks.clear();
        checksum = definitionChecksum;
      }
      chunks.put(chunkIndex, input.readRaw(input.getRemaining()));
    } else {
      WireReader definition = joinChunks(definitionChecksum, input.readVarInt());
      ActorGraph defined = ActorGraph.create(this::createTypes, definition, topologyVersion, index);
      change.readSiteLinks(definition);
      graph = defined;
      definingVersion = input.hasRemaining() ? input.readString() : "";
      chunks.clear();
    }
  }

  /** Returns the application version of a definition's activation whose type has been read. */
  static String readDefiningVersion(WireReader input) {
    try {
      input.readVarLong();
      input.readInt();
      input.readVarInt();
      return input.readString();
    } catch (MalformedDataException exception) {
      // Release 0.1.0 logged no version, and applyEntry refuses a malformed command.
      return "";
    }
  }

  private ActorTypes createTypes(ClusterSettings settings) {
    ActorTypes types =
        new ActorTypes(
            application,
            settings,
            formerSettings.findValues(application.getVersion()).orElse(fallbackSettings));
    typesCreated = true;
    return types;
  }

  /** Returns whether the application has created its types, but no graph with them. */
  boolean hasRefusedActors() {
    return typesCreated && graph == null;
  }

  PartitionState createEmptyState() {
    return new PartitionState(application);
  }

  private WireReader joinChunks(int definitionChecksum, int chunkCount) {
    WireWriter definition = new WireWriter();
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      byte[] chunk = chunks.get(chunkIndex);
      if (chunk == null || definitionChecksum != checksum) {
        throw new IllegalArgumentException(
            "chunk " + chunkIndex + " of " + chunkCount + " is missing");
      }
      definition.writeRaw(chunk, 0, chunk.length);
    }
    return new WireReader(definition.getArray(), 0, definition.getLength());
  }

  /** Writes the state. Replicas that applied the same entries write the same bytes. */
  public void writeSnapshot(WireWriter output) {
    output.writeByte(ActorGraph.SNAPSHOT_VERSION).writeInt(checksum).writeVarLong(chunks.size());
    chunks.forEach((chunkIndex, chunk) -> output.writeVarLong(chunkIndex).writeBytes(chunk));
    rules.writeSnapshot(output);
    change.writeSnapshot(output);
    formerSettings.write(output);
    output.writeBoolean(graph != null);
    if (graph != null) {
      graph.writeSnapshot(output);
    }
  }

  public void restoreSnapshot(long index, WireReader input) {
    int formatVersion = input.readByte();
    if (formatVersion < 1 || formatVersion > ActorGraph.SNAPSHOT_VERSION) {
      throw new MalformedDataException(
          "partition snapshot has format version "
              + formatVersion
              + "; expected 1 to "
              + ActorGraph.SNAPSHOT_VERSION);
    }
    checksum = input.readInt();
    chunks.clear();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      chunks.put(input.readIndex(MAX_CHUNK_COUNT), input.readBytes());
    }
    rules.restoreSnapshot(input, formatVersion);
    change.restoreSnapshot(input, formatVersion);
    formerSettings = formatVersion < 3 ? FormerSettings.EMPTY : FormerSettings.read(input);
    graph = input.readBoolean() ? restoreGraph(index, input, formatVersion) : null;
    spareGraph = null;
  }

  private @Nullable ActorGraph restoreGraph(long index, WireReader input, int formatVersion) {
    DecodedGraph decoded = decodedGraph == null ? null : decodedGraph.get();
    decodedGraph = null;
    if (decoded == null || decoded.index() != index || decoded.bytes() != input.getArray()) {
      return ActorGraph.restoreSnapshot(
          this::createTypes, index, input, formatVersion, graph == null ? spareGraph : graph);
    }
    typesCreated = true;
    input.skipBytes(decoded.endOffset() - input.getPosition());
    return decoded.graph();
  }

  /** Implements {@link io.tieline.raft.StateMachine#createDecoder}. */
  public Runnable createDecoder(long index, WireReader input) {
    if (spareGraph != null) {
      return () -> {};
    }
    PartitionState scratch = createEmptyState();
    scratch.fallbackSettings = fallbackSettings;
    AtomicReference<DecodedGraph> result = new AtomicReference<>();
    decodedGraph = result;
    // After a failure, the restore repeats the work and reports that failure.
    return () ->
        new FailureGuard(failure -> {})
            .runTask(() -> {
              scratch.restoreSnapshot(index, input);
              result.set(
                  new DecodedGraph(index, input.getArray(), input.getPosition(), scratch.graph));
            });
  }

  /** Lets the next restore reuse the tables of {@code other}, which must not be used again. */
  public void reuseTables(PartitionState other) {
    spareGraph = other.graph;
  }
}
