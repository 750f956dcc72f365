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
import java.util.TreeMap;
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

  /** By {@link #formatViewSetKey}. */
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
    this.viewSets.keySet().retainAll(wildcards.stream().map(RulePolicy::formatViewSetKey).toList());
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
    return viewSets.getOrDefault(formatViewSetKey(wildcard), new ViewSet(0, LongStream.empty()));
  }

  public RulePolicy withViewSet(Rule wildcard, ViewSet views) {
    return mergeWith(
        new RulePolicy(
            revision, clusterId, wildcards, Map.of(formatViewSetKey(wildcard), views), List.of()));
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
