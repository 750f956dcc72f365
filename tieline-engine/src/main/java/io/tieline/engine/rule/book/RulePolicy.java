package io.tieline.engine.rule.book;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The wildcard rules and the inhibits, of which every partition has a copy. Immutable.
 *
 * <p>{@link #mergeWith} is commutative and idempotent, so copies converge in whichever order they
 * are exchanged. An operator's command goes to all partitions, a moving rule takes its partition's
 * copy along, and {@code PolicyReplicator} reaches the partitions that missed both.
 */
public final class RulePolicy {
  public static final RulePolicy EMPTY = createInhibits(List.of());
  public static final int MAX_WILDCARD_COUNT = 100;
  public static final int MAX_INHIBIT_COUNT = 500;

  /** With the inhibits, a policy fits into a log entry beside a chunk of moving rules. */
  private static final int MAX_BYTES = 1 << 20;

  /** An older release is dropped. A partition that has missed it then revives its inhibit. */
  private static final int MAX_RELEASE_COUNT = 1_000;

  /**
   * Of two lists of {@link #wildcards}, the one with the higher revision is in force. See also
   * {@link StagedEdit}.
   */
  public final long revision;

  /** The cluster in which an operator applied {@link #wildcards}. */
  final long clusterId;

  public final List<Rule> wildcards;

  /** By {@link #formatViewSetKey} and {@link #formatSharedViewsKey}. */
  private final TreeMap<String, ViewSet> viewSets;

  private final TreeMap<Long, Inhibit> inhibits = new TreeMap<>();
  private final Map<Inhibit.Target, Inhibit> activeInhibits = new HashMap<>();
  private final byte[] encoding;

  public RulePolicy(
      long revision,
      long clusterId,
      List<Rule> wildcards,
      Map<String, ViewSet> viewSets,
      Collection<Inhibit> allInhibits) {
    this.revision = revision;
    this.clusterId = clusterId;
    this.wildcards = wildcards;
    this.viewSets = new TreeMap<>(viewSets);
    this.viewSets
        .keySet()
        .retainAll(
            wildcards.stream()
                .flatMap(rule -> Stream.of(formatViewSetKey(rule), formatSharedViewsKey(rule)))
                .toList());
    allInhibits.forEach(inhibit -> inhibits.merge(inhibit.id(), inhibit, Inhibit::selectNewer));
    inhibits.values().stream()
        .filter(Inhibit::released)
        .sorted(Comparator.comparingLong(Inhibit::unixMs).reversed())
        .skip(MAX_RELEASE_COUNT)
        .toList()
        .forEach(release -> inhibits.remove(release.id()));
    listInhibits().forEach(inhibit -> activeInhibits.put(inhibit.getTarget(), inhibit));
    encoding =
        writeWildcards()
            .writeList(
                this.viewSets.entrySet(),
                (writer, entry) -> entry.getValue().write(writer.writeString(entry.getKey())))
            .writeList(inhibits.values(), (writer, inhibit) -> inhibit.write(writer))
            .toByteArray();
  }

  public static RulePolicy createInhibits(List<Inhibit> inhibits) {
    return new RulePolicy(0, RuleState.NO_CLUSTER, List.of(), Map.of(), inhibits);
  }

  /** Rules with the same view type and {@link Rule#below} share a {@link ViewSet}. */
  public static String formatViewSetKey(Rule wildcard) {
    return wildcard.view().type() + " " + wildcard.below();
  }

  private static String formatSharedViewsKey(Rule wildcard) {
    return " " + formatViewSetKey(wildcard);
  }

  /**
   * Returns a policy whose wildcards replace those of {@code formerRevision}, whatever the clocks.
   */
  public RulePolicy createSuccessorOf(long formerRevision) {
    return new RulePolicy(
        Math.max(revision, formerRevision + 1), clusterId, wildcards, viewSets, List.of());
  }

  public boolean isEmpty() {
    return revision == 0 && inhibits.isEmpty();
  }

  public boolean isWithinSizeLimit() {
    return encoding.length <= MAX_BYTES;
  }

  public long computeDigest() {
    CRC32C checksum = new CRC32C();
    checksum.update(encoding);
    return (long) encoding.length << Integer.SIZE | checksum.getValue();
  }

  /** Returns this policy if {@code other} adds nothing to it. */
  public RulePolicy mergeWith(RulePolicy other) {
    if (other.isEmpty()) {
      return this;
    }
    int order = Long.compare(revision, other.revision);
    if (order == 0) {
      order = Arrays.compare(writeWildcards().toByteArray(), other.writeWildcards().toByteArray());
    }
    RulePolicy newer = order >= 0 ? this : other;
    Map<String, ViewSet> mergedSets = new HashMap<>(viewSets);
    other.viewSets.forEach((key, views) -> mergedSets.merge(key, views, ViewSet::selectNewer));
    RulePolicy merged =
        new RulePolicy(
            newer.revision,
            newer.clusterId,
            newer.wildcards,
            mergedSets,
            Stream.concat(inhibits.values().stream(), other.inhibits.values().stream()).toList());
    return Arrays.equals(merged.encoding, encoding) ? this : merged;
  }

  public ViewSet getViewSet(Rule wildcard) {
    return viewSets.getOrDefault(formatViewSetKey(wildcard), ViewSet.EMPTY);
  }

  /**
   * Returns the views that have stayed both below {@code wildcard} and in one of its {@link
   * #listOtherViewSets}, because they have two ancestors of one type or that set is outdated.
   */
  public ViewSet getSharedViews(Rule wildcard) {
    return viewSets.getOrDefault(formatSharedViewsKey(wildcard), ViewSet.EMPTY);
  }

  /**
   * Returns the test of whether a view is below {@code wildcard}. Its set is outdated while the
   * owner of its ancestor is unreachable, so a view that only the {@linkplain #isSameStage same
   * stage} of another ancestor counts as shared has moved there.
   */
  Predicate<ActorAddress> createCoverageTest(Rule wildcard) {
    if (wildcard.below() == null) {
      return _ -> true;
    }
    ViewSet views = getViewSet(wildcard);
    ViewSet sharedViews = getSharedViews(wildcard);
    List<ViewSet> movedViews =
        listSiblings(wildcard).stream()
            .filter(sibling ->
                !getSharedViews(sibling).hasSameViews(ViewSet.EMPTY)
                    && isSameStage(wildcard, sibling))
            .map(this::getSharedViews)
            .toList();
    return view ->
        views.containsView(view)
            && (movedViews.isEmpty()
                || sharedViews.containsView(view)
                || movedViews.stream().noneMatch(set -> set.containsView(view)));
  }

  /** Returns this policy if {@code wildcard} has those views already. */
  public RulePolicy withViews(Rule wildcard, LongStream views, LongStream sharedViews) {
    Map<String, ViewSet> changedSets = new HashMap<>();
    Map.of(formatViewSetKey(wildcard), views, formatSharedViewsKey(wildcard), sharedViews)
        .forEach((key, hashes) -> {
          ViewSet present = viewSets.getOrDefault(key, ViewSet.EMPTY);
          ViewSet next = new ViewSet(present.revision + 1, hashes);
          if (!next.hasSameViews(present)) {
            changedSets.put(key, next);
          }
        });
    return changedSets.isEmpty()
        ? this
        : mergeWith(new RulePolicy(revision, clusterId, wildcards, changedSets, List.of()));
  }

  /** Returns the sets of the same view type below the other views of the type of {@code below}. */
  public List<ViewSet> listOtherViewSets(Rule wildcard) {
    return listSetsOfOtherAncestors(wildcard, this::getViewSet);
  }

  /** Returns the {@link #getSharedViews} of each of the {@link #listOtherViewSets}. */
  public List<ViewSet> listOtherSharedViews(Rule wildcard) {
    return listSetsOfOtherAncestors(wildcard, this::getSharedViews);
  }

  private List<ViewSet> listSetsOfOtherAncestors(Rule wildcard, Function<Rule, ViewSet> getSet) {
    return wildcards.stream()
        .filter(other -> hasOtherAncestor(wildcard, other))
        .map(getSet)
        .distinct()
        .toList();
  }

  /** Returns the wildcards with the mode of {@code wildcard} from which a view can move to it. */
  List<Rule> listSiblings(Rule wildcard) {
    return wildcards.stream()
        .filter(other -> hasOtherAncestor(wildcard, other) && other.armed() == wildcard.armed())
        .toList();
  }

  private static boolean hasOtherAncestor(Rule rule, Rule other) {
    ActorAddress below = rule.below();
    return below != null
        && other.below() != null
        && other.view().type().equals(rule.view().type())
        && other.below().type().equals(below.type())
        && !other.below().equals(below);
  }

  /**
   * Returns whether the rules come from sibling wildcards, each of which is the only one below its
   * ancestor with their common purpose. Their thresholds and holds may differ.
   */
  boolean areCounterparts(Rule rule, Rule other) {
    return hasOtherAncestor(rule, other)
        && hasSamePurpose(rule, other)
        && isOnlyWildcardWithPurpose(rule)
        && isOnlyWildcardWithPurpose(other);
  }

  private boolean isOnlyWildcardWithPurpose(Rule rule) {
    return wildcards.stream()
        .filter(other ->
            formatViewSetKey(other).equals(formatViewSetKey(rule)) && hasSamePurpose(rule, other))
        .map(Rule::name)
        .toList()
        .equals(List.of(rule.name()));
  }

  private static boolean hasSamePurpose(Rule rule, Rule other) {
    return watchesSameLimit(rule, other) && rule.webhookUrl().equals(other.webhookUrl());
  }

  private static boolean watchesSameLimit(Rule rule, Rule other) {
    return rule.armed() == other.armed()
        && rule.field().equals(other.field())
        && rule.shedsAbove() == other.shedsAbove();
  }

  /**
   * Returns whether the rules come from sibling wildcards, and their shed thresholds have the same
   * rank below their ancestors. Their webhooks may differ. A rule that has the same commands as one
   * of the other ancestor corresponds to that one instead.
   */
  boolean isSameStage(Rule rule, Rule other) {
    if (!hasOtherAncestor(rule, other) || !watchesSameLimit(rule, other)) {
      return false;
    }
    List<Rule> stages = listStages(rule);
    List<Rule> otherStages = listStages(other);
    return countEarlierStages(rule, stages) == countEarlierStages(other, otherStages)
        && otherStages.stream().noneMatch(rule::hasSameCommands)
        && stages.stream().noneMatch(other::hasSameCommands);
  }

  private List<Rule> listStages(Rule rule) {
    return wildcards.stream()
        .filter(other ->
            Objects.equals(other.below(), rule.below())
                && other.view().type().equals(rule.view().type())
                && watchesSameLimit(rule, other))
        .toList();
  }

  private static long countEarlierStages(Rule rule, List<Rule> stages) {
    return stages.stream()
        .mapToLong(Rule::threshold)
        .filter(threshold ->
            rule.shedsAbove() ? threshold < rule.threshold() : threshold > rule.threshold())
        .distinct()
        .count();
  }

  /** Returns those that are not released. */
  public List<Inhibit> listInhibits() {
    return inhibits.values().stream().filter(inhibit -> !inhibit.released()).toList();
  }

  /** Returns whether this policy has each inhibit and release of {@code other}. */
  boolean containsInhibitsOf(RulePolicy other) {
    return other.inhibits.values().stream().allMatch(each -> each.equals(inhibits.get(each.id())));
  }

  /** {@link RuleBook#isInhibited} also considers a state's former names. */
  boolean isInhibited(String name, ActorAddress view) {
    return hasInhibitOf("", view) || hasInhibitOf(name, view);
  }

  /** Returns whether an inhibit with exactly {@code name} covers {@code view}. */
  boolean hasInhibitOf(String name, ActorAddress view) {
    return !activeInhibits.isEmpty()
        && (activeInhibits.containsKey(new Inhibit.Target(name, null))
            || (!name.isEmpty() && activeInhibits.containsKey(new Inhibit.Target(name, view))));
  }

  private WireWriter writeWildcards() {
    return new WireWriter()
        .writeVarLong(revision)
        .writeLong(clusterId)
        .writeList(wildcards, (writer, rule) -> rule.write(writer));
  }

  public WireWriter write(WireWriter output) {
    return output.writeRaw(encoding, 0, encoding.length);
  }

  public static RulePolicy read(WireReader input) {
    long revision = input.readVarLong();
    long clusterId = input.readLong();
    List<Rule> wildcards = input.readList(reader -> Rule.read(reader, Rule.FORMAT_VERSION));
    Map<String, ViewSet> viewSets = new HashMap<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      viewSets.put(input.readString(), ViewSet.read(input));
    }
    return new RulePolicy(revision, clusterId, wildcards, viewSets, input.readList(Inhibit::read));
  }
}
