package io.tieline.engine.rule;

import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.engine.rule.book.RuleEntries;
import io.tieline.engine.rule.book.RulePolicy;
import io.tieline.engine.rule.book.ViewSet;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Offers a partition's {@link RulePolicy} to the other partitions, and keeps the {@link ViewSet} of
 * each {@link Rule#below} that the partition owns up to date. It sends nothing while the policy is
 * empty.
 */
final class PolicyReplicator {
  /** The arguments are a partition id and a digest. The reply is whether its own digest differs. */
  static final String OFFER_METHOD = "rule.offer-policy";

  private static final long OFFER_PERIOD_NS = 500_000_000;
  private static final long LISTING_PERIOD_NS = 2_000_000_000;

  /** A moved view is in two sets for fewer listings than this. */
  private static final int MIN_SHARED_LISTING_COUNT = 8;

  private final RuleContext context;
  private final RuleBook book;
  private final Timer timer;

  /** The last complete listing, by {@link RulePolicy#formatViewSetKey}. */
  private final Map<String, ViewSet> lastListings = new HashMap<>();

  /** By that key and a view's hash: the consecutive listings at which another set had it too. */
  private final Map<String, Map<Long, Integer>> sharedListingCounts = new HashMap<>();

  private final Set<String> runningListings = new HashSet<>();
  private final Set<Integer> runningOffers = new HashSet<>();

  /** The partitions that this owner has offered its policy to. */
  private final Set<Integer> offeredIds = new HashSet<>();

  private long nextListingNs = Long.MIN_VALUE;
  private boolean closed;

  PolicyReplicator(RuleContext context, RuleBook book) {
    this.context = context;
    this.book = book;
    timer = context.loop().createTimer(this::runPeriod);
  }

  void scheduleNextPeriod() {
    if (!book.policy.isEmpty()) {
      timer.scheduleBy(context.loop().getNowNs() + OFFER_PERIOD_NS);
    }
  }

  void close() {
    closed = true;
    timer.cancel();
  }

  private PartitionClient getPartitions() {
    return context.scans().get().getPartitions();
  }

  private void runPeriod() {
    List<Integer> partitionIds =
        getPartitions().getMap().getSites().stream()
            .flatMap(site -> site.partitions().stream())
            .map(PartitionInfo::id)
            .toList();
    // One that is new, and otherwise any: a partition can lose its copy with its history.
    List<Integer> newIds = partitionIds.stream().filter(id -> !offeredIds.contains(id)).toList();
    List<Integer> candidates = newIds.isEmpty() ? partitionIds : newIds;
    offerPolicy(candidates.get(context.loop().getRandom().nextInt(candidates.size())));
    if (context.loop().getNowNs() >= nextListingNs) {
      nextListingNs = context.loop().getNowNs() + LISTING_PERIOD_NS;
      book.policy.wildcards.forEach(this::startListing);
    }
    scheduleNextPeriod();
  }

  private void offerPolicy(int partitionId) {
    offeredIds.add(partitionId);
    if (partitionId == context.replica().getGroupId() || !runningOffers.add(partitionId)) {
      return;
    }
    getPartitions()
        .callOwnerOnce(
            partitionId,
            OFFER_METHOD,
            new WireWriter().writeLong(book.policy.computeDigest()),
            WireReader::readBoolean)
        .thenCompose(differs ->
            differs && !closed
                ? getPartitions().submitCommand(partitionId, RuleEntries.encodePolicy(book.policy))
                : CompletableFuture.completedFuture(true))
        .whenComplete((result, failure) -> runningOffers.remove(partitionId));
  }

  private void startListing(Rule wildcard) {
    String key = RulePolicy.formatViewSetKey(wildcard);
    if (wildcard.below() != null
        && context.owner().getGraph().getViews().findOwnedView(wildcard.below()) >= 0
        && runningListings.add(key)) {
      ViewLister.listViews(getPartitions(), context.replica().getGroupId(), wildcard, 0)
          .thenAccept(result -> {
            runningListings.remove(key);
            if (!closed) {
              applyListing(wildcard, result);
            }
          });
    }
  }

  /**
   * A listing can miss a view that moves meanwhile, so a view leaves the set only if two complete
   * listings in a row lack it.
   */
  private void applyListing(Rule wildcard, ViewLister.Result result) {
    String key = RulePolicy.formatViewSetKey(wildcard);
    ViewSet present = book.policy.getViewSet(wildcard);
    ViewSet previous =
        result.complete() ? lastListings.put(key, result.views()) : lastListings.remove(key);
    ViewSet retained = previous != null && result.complete() ? previous : present;
    RulePolicy policy =
        book.policy.withViews(
            wildcard,
            LongStream.concat(result.views().streamHashes(), retained.streamHashes()),
            findSharedViews(wildcard, result.views(), retained));
    if (policy == book.policy) {
      return;
    }
    if (policy.isWithinSizeLimit()) {
      context.replica().propose(RuleEntries.encodePolicy(policy));
    } else {
      context
          .loop()
          .getLog()
          .logWarning(
              "rule %s does not cover the new views below %s: the wildcard rules exceed 1 MiB"
                  .formatted(wildcard.name(), wildcard.below()));
    }
  }

  /**
   * Returns {@link RulePolicy#getSharedViews} after a listing of {@code listedViews}. A view that
   * the listing lacks stays shared only if another set counts it as shared too: it then has two
   * ancestors, and the rule would lose it to the other one. Otherwise it may have moved again.
   */
  private LongStream findSharedViews(Rule wildcard, ViewSet listedViews, ViewSet retainedViews) {
    String key = RulePolicy.formatViewSetKey(wildcard);
    List<ViewSet> otherSets = book.policy.listOtherViewSets(wildcard);
    LongPredicate isInOtherSet = hash -> otherSets.stream().anyMatch(set -> set.containsHash(hash));
    List<ViewSet> otherSharedSets = book.policy.listOtherSharedViews(wildcard);
    Map<Long, Integer> formerCounts = sharedListingCounts.getOrDefault(key, Map.of());
    Map<Long, Integer> counts = new HashMap<>();
    listedViews
        .streamHashes()
        .filter(isInOtherSet)
        .forEach(hash -> counts.put(hash, formerCounts.getOrDefault(hash, 0) + 1));
    sharedListingCounts.put(key, counts);
    return LongStream.concat(
        book.policy
            .getSharedViews(wildcard)
            .streamHashes()
            .filter(hash ->
                listedViews.containsHash(hash)
                    || (retainedViews.containsHash(hash)
                        && otherSharedSets.stream().anyMatch(set -> set.containsHash(hash))))
            .filter(isInOtherSet),
        counts.entrySet().stream()
            .filter(entry -> entry.getValue() >= MIN_SHARED_LISTING_COUNT)
            .mapToLong(Map.Entry::getKey));
  }
}
