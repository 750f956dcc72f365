package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ReportIntervals;
import io.tieline.api.TopologyChanges;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.catalog.placement.GraphValidator;
import io.tieline.engine.catalog.placement.SiteDigests;
import io.tieline.engine.partition.change.PartitionEdit.Move;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Computes the edits that turn the topology of a cluster's reachable sites into a target graph.
 *
 * <p>A view gets the new topology version if its partition, its sources or its links change, or if
 * one of its inputs gets it. Every other view keeps its version, and so stays fresh throughout.
 */
public final class TopologyPlanner {
  /** No row has this version, so a view that expects it is stale until it has been relinked. */
  private static final long UNMATCHED_VERSION = Long.MAX_VALUE;

  private final ClusterTopology current;
  private final long version;
  private final Map<ActorAddress, Integer> oldPartitionIds;
  private final Map<ActorAddress, Integer> partitionIds;
  private final CutChecker cutChecker;
  private final PlanAssembler assembler;
  private final Map<ActorAddress, Long> versions = new HashMap<>();
  private final TopologyDiff diff = new TopologyDiff();

  /** The views that get the new version only to make a parent in an unreachable site stale. */
  private final Set<ActorAddress> markerViews = new HashSet<>();

  /** The views that depend on an unreachable site. */
  private final Set<ActorAddress> cutViews = new HashSet<>();

  /**
   * The views that may reach an input over a new path, and their ancestors. The new path can be
   * behind the former one, so an ancestor needs a proof from after its own activation. Otherwise it
   * could lose events that it has already shown. A view that changes both its partition and its
   * sources counts too, so that no ancestor uses its last row from the origin; see {@code
   * MovingInputs}.
   */
  private final Set<ActorAddress> reroutedViews = new HashSet<>();

  private final Map<ActorAddress, List<SiteLink>> cutLinksByParent;
  private final int lowestCutParentTypeIndex;
  private final UnlistedSources sources;
  private @Nullable ActorAddress addedActor;

  private TopologyPlanner(
      ClusterTopology current, Map<ActorAddress, Integer> partitionIds, Graph target) {
    this.current = current;
    this.partitionIds = partitionIds;
    version = current.getNextVersion();
    oldPartitionIds = current.locateViews();
    cutChecker = new CutChecker(current, oldPartitionIds);
    cutLinksByParent =
        cutChecker.listCutLinks().stream().collect(Collectors.groupingBy(SiteLink::parent));
    lowestCutParentTypeIndex =
        cutLinksByParent.keySet().stream()
            .mapToInt(this::getTypeIndex)
            .min()
            .orElse(Integer.MAX_VALUE);
    assembler = new PlanAssembler(current, version);
    sources = new UnlistedSources(current, target, partitionIds);
  }

  /**
   * Plans the change to {@code target}. {@code current} must list all sources. See {@link
   * TopologyDiff#isPreliminary}.
   *
   * @throws IllegalArgumentException if the graph is invalid, or takes away the actor of a rule
   * @throws io.tieline.protocol.admin.AdminException if the change needs an unreachable site
   */
  public static TopologyPlan planChange(ClusterTopology current, Graph target) {
    GraphValidator.validateGraph(
        target, current.map().getSettings(), current.map().listSiteNames());
    ViewPlacer placer = new ViewPlacer(current, target);
    TopologyPlanner planner = new TopologyPlanner(current, placer.getPartitionIds(), target);
    if (!planner.sources.hasDuplicates()) {
      return planner.planTarget(target, placer, null);
    }
    DuplicateActors duplicates = new DuplicateActors(current, (actor, id) -> false);
    ClusterTopology remainder = duplicates.remainder;
    return planRemoval(
        duplicates, remainder.toCompleteGraph(), remainder.locateViews(), assembler -> {});
  }

  /**
   * Plans to remove the obsolete copies.
   *
   * @param graph the remainder of {@code duplicates}, and the actors to add
   * @param recoveryPlanner completes the edits before they are assembled
   */
  public static TopologyPlan planRemoval(
      DuplicateActors duplicates,
      Graph graph,
      Map<ActorAddress, Integer> partitionIds,
      Consumer<PlanAssembler> recoveryPlanner) {
    ClusterTopology current = duplicates.remainder;
    Graph target =
        GraphRebuilder.rebuildGraph(
            SourceRelinker.addSources(
                graph, duplicates.viewsByMovingSource, duplicates.movingIntervalsS),
            current.map(),
            partitionIds);
    TopologyPlanner planner = new TopologyPlanner(current, partitionIds, target);
    planner.diff.markPreliminary();
    planner.markerViews.addAll(duplicates.reducedViews);
    planner.planViews(target.views(), List.of());
    duplicates.obsoleteActorsByPartition.forEach((partitionId, actors) -> {
      for (ActorAddress actor : actors) {
        planner.getBuilder(partitionId).removeUnlistedActor(actor);
        planner.diff.addActor(
            actor,
            TopologyDiff.Kind.REMOVED,
            "as a duplicate in " + planner.getSiteName(partitionId));
      }
    });
    duplicates.viewsByMovingSource.forEach((source, view) ->
        planner.planTransfer(
            source, duplicates.getPartitionId(source), planner.getPartitionId(view)));
    recoveryPlanner.accept(planner.assembler);
    SiteDigests digests =
        new SiteDigests(
            target,
            current.map().getSites().size(),
            view -> PartitionInfo.getSiteIndex(planner.getPartitionId(view)));
    return planner.assembler.createPlan(digests::createSummary, planner.diff);
  }

  /**
   * Plans to move views, with their sources, to other partitions of their sites, and to relink the
   * views that have missed a change. {@code current} must list the sources of the views that move.
   */
  public static TopologyPlan planMove(
      ClusterTopology current, Map<ActorAddress, Integer> destinationIds) {
    current.requireReconciled();
    Map<ActorAddress, Integer> partitionIds = current.locateViews();
    destinationIds.forEach((address, partitionId) -> {
      Integer originId = partitionIds.put(address, partitionId);
      if (originId == null
          || !current.partitions().containsKey(partitionId)
          || PartitionInfo.getSiteIndex(originId) != PartitionInfo.getSiteIndex(partitionId)) {
        throw new IllegalArgumentException(
            "no reachable site has both the view " + address + " and the partition " + partitionId);
      }
    });
    Graph target = current.toGraph();
    TopologyPlanner planner = new TopologyPlanner(current, partitionIds, target);
    planner.planViews(target.views(), planner.cutChecker.listCutLinks());
    return planner.assembler.createPlan(
        index -> current.map().getSites().get(index).summary(), planner.diff);
  }

  /**
   * Plans {@code changes} if they only relink sources; otherwise returns null. {@code current}
   * needs only what {@code AncestorReader} reads.
   */
  public static @Nullable TopologyPlan planLinks(ClusterTopology current, TopologyChanges changes) {
    current.requireReconciled();
    Graph graph = current.toGraph();
    Graph target =
        SourceRelinker.relinkSources(
            graph, changes.listLinks(), current.unreachableSites().isEmpty());
    if (target == null || !changes.keepsViews(graph)) {
      return null;
    }
    Map<ActorAddress, Integer> partitionIds = current.locateViews();
    TopologyPlanner planner = new TopologyPlanner(current, partitionIds, target);
    planner.assembler.keepPinnedViews();
    planner.planViews(target.views(), planner.cutChecker.listCutLinks());
    planner.diff.setSourceCounts(current.countSources(), planner.sources.countUnlisted());
    List<SiteMap> sites = current.map().getSites();
    // The links of unreachable inputs are equal in both graphs, so their site does not matter.
    ToIntFunction<ActorAddress> siteIndexes =
        view -> PartitionInfo.getSiteIndex(partitionIds.getOrDefault(view, 0));
    SiteDigests former = new SiteDigests(graph, sites.size(), siteIndexes);
    SiteDigests digests = new SiteDigests(target, sites.size(), siteIndexes);
    return planner.assembler.createPlan(
        index -> digests.createUpdatedSummary(sites.get(index), former), planner.diff);
  }

  /**
   * Plans {@code changes} if they affect no source outside {@code namedViews}, and add or move no
   * other view. {@code current} lists one source of each other view.
   *
   * @param isSample whether {@code current} has only the views of {@link SampledGraphs}
   */
  public static Optional<TopologyPlan> planNamedViews(
      ClusterTopology current,
      TopologyChanges changes,
      Set<ActorAddress> namedViews,
      boolean isSample) {
    Set<ActorAddress> namedSources =
        current.partitions().values().stream()
            .flatMap(part -> part.topology().views().stream())
            .filter(view -> namedViews.contains(view.address()))
            .flatMap(view -> view.listSources().stream())
            .collect(Collectors.toSet());
    if (!current.unreachableSites().isEmpty()
        || !current.listPartitionsBehind().isEmpty()
        || current.map().getSites().stream()
            .anyMatch(site -> !site.summary().skippedSites().isEmpty())
        || !changes.listLinks().stream().allMatch(link -> namedSources.contains(link.source()))) {
      return Optional.empty();
    }
    Graph graph = current.toGraph();
    Graph target =
        isSample ? SampledGraphs.applyChanges(graph, changes, namedViews) : changes.applyTo(graph);
    if (target == null
        || !collectUnnamedLeaves(graph, namedViews)
            .equals(collectUnnamedLeaves(target, namedViews))) {
      return Optional.empty();
    }
    GraphValidator.validateGraph(
        target, current.map().getSettings(), current.map().listSiteNames());
    ViewPlacer placer = new ViewPlacer(current, target);
    TopologyPlanner planner = new TopologyPlanner(current, placer.getPartitionIds(), target);
    // The site of a view that is added or moved can depend on the number of sources beneath it.
    if (planner.sources.hasDuplicates()
        || planner.partitionIds.entrySet().stream()
            .anyMatch(entry ->
                (!namedViews.contains(entry.getKey())
                        || (isSample && current.map().findPinnedView(entry.getKey()) != null))
                    && !entry.getValue().equals(planner.oldPartitionIds.get(entry.getKey())))) {
      return Optional.empty();
    }
    if (isSample) {
      planner.assembler.keepPinnedViews();
    }
    SiteDigests former =
        new SiteDigests(
            graph,
            current.map().getSites().size(),
            view ->
                PartitionInfo.getSiteIndex(
                    Objects.requireNonNull(planner.oldPartitionIds.get(view))));
    return Optional.of(planner.planTarget(target, placer, former));
  }

  /**
   * Returns the parameters and sources of the views that are listed with only one source. A change
   * of those would rest on that one, so it must be planned from the whole topology.
   */
  private static Map<ActorAddress, List<List<?>>> collectUnnamedLeaves(
      Graph graph, Set<ActorAddress> namedViews) {
    Map<ActorAddress, List<List<?>>> leaves = new HashMap<>();
    for (ViewDefinition view : graph.views()) {
      if (!view.sourceIds().isEmpty() && !namedViews.contains(view.address())) {
        leaves.put(view.address(), List.of(view.parameters(), view.sourceIds()));
      }
    }
    return leaves;
  }

  /** {@code former} has the digests of the present graph if that lacks sources; otherwise null. */
  private TopologyPlan planTarget(
      Graph wholeTarget, ViewPlacer placer, @Nullable SiteDigests former) {
    Graph target = cutChecker.omitDeferredViews(wholeTarget, placer::getSiteIndex);
    long sourceCount = current.countSources();
    List<SiteLink> cutLinks = new ArrayList<>();
    for (ViewDefinition view : target.views()) {
      if (!partitionIds.containsKey(view.address())) {
        sourceCount += view.sourceIds().size();
        checkSourcesStay(view, placer.getSiteIndex(view.address()));
        view.inputs().stream()
            .filter(partitionIds::containsKey)
            .forEach(input -> cutLinks.add(new SiteLink(input, view.address())));
      }
    }
    List<ViewDefinition> views = cutChecker.selectReachableViews(target, placer::getSiteIndex);
    List<SiteLink> changedLinks = cutChecker.selectChangedLinks(cutLinks, placer::getSiteIndex);
    changedLinks.forEach(link -> markerViews.add(link.input()));
    changedLinks.stream()
        .map(SiteLink::parent)
        .distinct()
        .forEach(parent ->
            diff.addActor(parent, TopologyDiff.Kind.CHANGED, "gets other inputs after the heal"));
    planViews(views, cutLinks);
    diff.setSourceCounts(sourceCount, sources.countUnlisted());
    SiteDigests digests =
        new SiteDigests(target, current.map().getSites().size(), placer::getSiteIndex);
    if (addedActor != null) {
      cutChecker.checkAddition(addedActor, digests);
    }
    SiteDigests wholeDigests =
        target == wholeTarget
            ? digests
            : new SiteDigests(wholeTarget, current.map().getSites().size(), placer::getSiteIndex);
    return assembler.createPlan(
        index ->
            former != null
                ? digests.createUpdatedSummary(current.map().getSites().get(index), former)
                : (current.unreachableSites().contains(index) ? wholeDigests : digests)
                    .createSummary(index),
        diff);
  }

  /** Throws if a view of an unreachable site takes a source from a reachable one. */
  private void checkSourcesStay(ViewDefinition view, int siteIndex) {
    Map<String, ActorAddress> oldViews = sources.getViews(view.sourceType());
    for (String id : view.sourceIds()) {
      ActorAddress oldView = oldViews.get(id);
      if (oldView != null) {
        throw cutChecker.createMoveException(
            new ActorAddress(view.sourceType(), id),
            PartitionInfo.getSiteIndex(Objects.requireNonNull(oldPartitionIds.get(oldView))),
            siteIndex);
      }
    }
  }

  private void planViews(List<ViewDefinition> views, List<SiteLink> cutLinks) {
    views.forEach(this::planView);
    cutLinks.forEach(link -> getBuilder(getPartitionId(link.input())).addSiteLink(link));
    current.partitions().forEach((partitionId, part) -> planRemovals(partitionId, part.topology()));
  }

  private void planView(ViewDefinition view) {
    ActorAddress address = view.address();
    int partitionId = getPartitionId(address);
    EditBuilder builder = getBuilder(partitionId);
    Integer oldPartitionId = oldPartitionIds.get(address);
    EditBuilder oldBuilder = getBuilder(oldPartitionId == null ? partitionId : oldPartitionId);
    ViewEntry old = oldPartitionId == null ? null : oldBuilder.findOldEntry(address);
    List<String> gainedIds =
        sources.isUnchanged(address) ? List.of() : planSources(view, partitionId);
    List<Long> parameters = ViewEntry.trimParameters(view.parameters());
    boolean relinked = true;
    boolean sameInputs = false;
    if (oldPartitionId == null || old == null) {
      planAddition(address, partitionId, "in " + getSiteName(partitionId));
    } else if (oldPartitionId != partitionId) {
      diff.addActor(
          address,
          TopologyDiff.Kind.MOVED,
          "from " + describePartition(oldPartitionId) + " to " + describePartition(partitionId));
      planTransfer(address, oldPartitionId, partitionId);
      if (!new HashSet<>(old.listSources()).equals(new HashSet<>(listSources(view)))) {
        reroutedViews.add(address);
      }
    } else {
      sameInputs = builder.hasInputs(old, view.inputs());
      if (!sameInputs || !old.parameters().equals(parameters)) {
        diff.addActor(
            address,
            TopologyDiff.Kind.CHANGED,
            sameInputs
                ? describeParameterChange(old.parameters(), parameters)
                : describeInputChange(builder.listInputs(old), view.inputs()));
        builder.markChanged();
      }
      relinked =
          !sameInputs
              || !gainedIds.isEmpty()
              || old.sourceIds().size() != view.sourceIds().size()
              || markerViews.contains(address)
              || view.inputs().stream().anyMatch(input -> hasOtherVersion(builder, input));
    }
    versions.put(address, relinked || old == null ? version : old.topologyVersion());
    List<Integer> inputs =
        view.inputs().stream().map(input -> planLink(input, address, oldBuilder)).toList();
    if (relinked) {
      builder.markChanged();
      boolean hasReroutedInput = view.inputs().stream().anyMatch(reroutedViews::contains);
      if (hasReroutedInput || (!sameInputs && !inputs.isEmpty())) {
        reroutedViews.add(address);
      }
      // The versions that it expects of unreachable inputs may be older than those of the others.
      if (cutViews.contains(address) || hasReroutedInput) {
        builder.addUnprovenView(address);
      }
    }
    builder.addView(
        new ViewEntry(
            address,
            ViewEntry.LOCAL,
            getVersion(address),
            parameters,
            inputs,
            view.sourceType(),
            gainedIds));
    ClusterSettings settings = current.map().getSettings();
    if (settings.schemas().get(settings.findTypeIndex(address.type())).pinned()) {
      assembler.addPinnedView(new PinnedView(address, partitionId, view.attributes()));
    }
  }

  private static List<ActorAddress> listSources(ViewDefinition view) {
    return view.sourceIds().stream().map(id -> new ActorAddress(view.sourceType(), id)).toList();
  }

  /** Returns the position of {@code input} in the edit of the parent's partition. */
  private int planLink(ActorAddress input, ActorAddress parent, EditBuilder oldBuilder) {
    int partitionId = getPartitionId(parent);
    Integer inputPartitionId = partitionIds.get(input);
    if (inputPartitionId == null || cutViews.contains(input)) {
      cutViews.add(parent);
    }
    if (inputPartitionId == null) {
      ViewEntry old = Objects.requireNonNull(oldBuilder.findOldEntry(input));
      return getBuilder(partitionId)
          .linkInput(
              input,
              old.remotePartitionId(),
              missesChange(input) ? UNMATCHED_VERSION : old.topologyVersion());
    }
    if (PartitionInfo.getSiteIndex(inputPartitionId) != PartitionInfo.getSiteIndex(partitionId)) {
      getBuilder(inputPartitionId).addSiteLink(new SiteLink(input, parent));
    }
    return getBuilder(partitionId).linkInput(input, inputPartitionId, getVersion(input));
  }

  /**
   * Returns whether an unreachable view may link one that changes. Until it sees that input's new
   * version, its row has the old content and the version that its parents expect. Its links within
   * the unreachable sites are unknown, so it may also link any parent of a lower type there.
   */
  private boolean missesChange(ActorAddress unreachableView) {
    return getTypeIndex(unreachableView) > lowestCutParentTypeIndex
        || cutLinksByParent.getOrDefault(unreachableView, List.of()).stream()
            .map(SiteLink::input)
            .anyMatch(input -> versions.getOrDefault(input, version) == version);
  }

  private int getTypeIndex(ActorAddress view) {
    return current.map().getSettings().findTypeIndex(view.type());
  }

  private boolean hasOtherVersion(EditBuilder builder, ActorAddress input) {
    ViewEntry old = builder.findOldEntry(input);
    return old == null
        || (partitionIds.containsKey(input) && old.topologyVersion() != getVersion(input));
  }

  /** Returns the ids of the sources that {@code view} gains in {@code partitionId}. */
  private List<String> planSources(ViewDefinition view, int partitionId) {
    Map<String, ActorAddress> oldViews = sources.getViews(view.sourceType());
    List<String> gainedIds = new ArrayList<>();
    for (String id : view.sourceIds()) {
      ActorAddress source = new ActorAddress(view.sourceType(), id);
      ActorAddress oldView = oldViews.remove(id);
      if (oldView == null) {
        planAddition(source, partitionId, "under " + view.address());
        gainedIds.add(id);
        continue;
      }
      int oldPartitionId = Objects.requireNonNull(oldPartitionIds.get(oldView));
      if (oldPartitionId != partitionId) {
        planTransfer(source, oldPartitionId, partitionId);
      }
      if (!oldView.equals(view.address())) {
        diff.addActor(source, TopologyDiff.Kind.MOVED, "from " + oldView + " to " + view.address());
        gainedIds.add(id);
      } else if (oldPartitionId != partitionId) {
        diff.addActor(source, TopologyDiff.Kind.MOVED, "with " + oldView);
        gainedIds.add(id);
      }
    }
    return gainedIds;
  }

  private void planAddition(ActorAddress address, int partitionId, String detail) {
    diff.addActor(address, TopologyDiff.Kind.ADDED, detail);
    getBuilder(partitionId).markActorGained();
    addedActor = Objects.requireNonNullElse(addedActor, address);
  }

  private void planTransfer(ActorAddress address, int originId, int destinationId) {
    getBuilder(originId).addDeparture(address, destinationId);
    getBuilder(destinationId).addArrival(address, originId);
    assembler.addTransfer(originId, destinationId);
  }

  private void planRemovals(int partitionId, PartitionTopology topology) {
    for (ViewEntry view : topology.views()) {
      if (!view.isRemote() && !partitionIds.containsKey(view.address())) {
        diff.addActor(view.address(), TopologyDiff.Kind.REMOVED, "in " + getSiteName(partitionId));
        getBuilder(partitionId).addDeparture(view.address(), Move.REMOVED);
      }
      if (sources.isUnchanged(view.address())) {
        continue;
      }
      for (ActorAddress source : view.listSources()) {
        if (sources.getViews(source.type()).containsKey(source.id())) {
          diff.addActor(source, TopologyDiff.Kind.REMOVED, "under " + view.address());
          getBuilder(partitionId).addDeparture(source, Move.REMOVED);
        }
      }
    }
  }

  private EditBuilder getBuilder(int partitionId) {
    return assembler.getBuilder(partitionId);
  }

  private int getPartitionId(ActorAddress view) {
    return Objects.requireNonNull(partitionIds.get(view));
  }

  private long getVersion(ActorAddress view) {
    return Objects.requireNonNull(versions.get(view));
  }

  private String getSiteName(int partitionId) {
    return current.map().getHomeSite(partitionId).name();
  }

  private String describePartition(int partitionId) {
    return getSiteName(partitionId) + " (partition " + partitionId + ")";
  }

  private static String describeInputChange(
      Set<ActorAddress> oldInputs, List<ActorAddress> inputs) {
    long keptCount = inputs.stream().filter(oldInputs::contains).count();
    return "gains "
        + (inputs.size() - keptCount)
        + " and loses "
        + (oldInputs.size() - keptCount)
        + " inputs";
  }

  private static String describeParameterChange(List<Long> oldValues, List<Long> newValues) {
    List<Long> oldOwn = ReportIntervals.getOwnParameters(oldValues);
    List<Long> newOwn = ReportIntervals.getOwnParameters(newValues);
    return oldOwn.equals(newOwn)
        ? "in its report intervals"
        : "from parameters " + oldOwn + " to " + newOwn;
  }
}
