package io.tieline.engine.rule;

import io.tieline.engine.rule.book.PossibleLosses;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.engine.rule.book.RuleEntries;
import io.tieline.engine.rule.book.RulePolicy;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Ends {@link PossibleLosses#mayLackInhibits} at an owner, once another partition of every site has
 * sent its policy. A missing answer never counts as an empty policy, however long it is missing: an
 * inhibit is promised for each site that has confirmed it, so any one site may have the only copy.
 */
final class InhibitRecovery {
  static final String READ_METHOD = "rule.read-policy";

  private static final long MIN_RETRY_DELAY_NS = 50_000_000;
  private static final long MAX_RETRY_DELAY_NS = 500_000_000;

  /** One partition that does not answer then delays nothing. */
  private static final int MAX_OPEN_READ_COUNT = 2;

  private final RuleContext context;
  private final RuleBook book;
  private final Timer timer;
  private final Set<Integer> openReadIds = new HashSet<>();

  /** By site. */
  private final Map<String, RulePolicy> answers = new HashMap<>();

  private int roundCount;
  private boolean running;
  private boolean proposed;
  private boolean closed;

  InhibitRecovery(RuleContext context, RuleBook book) {
    this.context = context;
    this.book = book;
    timer = context.loop().createTimer(this::runRound);
  }

  /** A partition has rules or a policy before any rule in it can decide. */
  boolean isNeeded() {
    return book.losses.mayLackInhibits(context.owner().getGraph())
        && (book.rules.size() > 0 || !book.policy.isEmpty());
  }

  /** Call this after each change of the book. */
  void onRulesChanged() {
    if (!isNeeded()) {
      answers.clear();
      roundCount = 0;
      running = false;
      proposed = false;
    } else if (!running) {
      running = true;
      timer.scheduleBy(context.loop().getNowNs());
    }
  }

  void close() {
    closed = true;
    timer.cancel();
  }

  List<String> listAwaitedSites() {
    return getPartitions().getMap().getSites().stream()
        .filter(site -> !answers.containsKey(site.name()) && !listPeerIds(site).isEmpty())
        .map(SiteMap::name)
        .toList();
  }

  private PartitionClient getPartitions() {
    return context.scans().get().getPartitions();
  }

  private List<Integer> listPeerIds(SiteMap site) {
    return site.partitions().stream()
        .map(PartitionInfo::id)
        .filter(id -> id != context.replica().getGroupId())
        .toList();
  }

  private void runRound() {
    if (!running) {
      return;
    }
    for (SiteMap site : getPartitions().getMap().getSites()) {
      List<Integer> ids = answers.containsKey(site.name()) ? List.of() : listPeerIds(site);
      for (int index = 0; index < Math.min(MAX_OPEN_READ_COUNT, ids.size()); index++) {
        readPolicy(site.name(), ids.get((MAX_OPEN_READ_COUNT * roundCount + index) % ids.size()));
      }
    }
    roundCount++;
    proposeConfirmation();
    timer.scheduleBy(
        context.loop().getNowNs() + Math.min(MAX_RETRY_DELAY_NS, roundCount * MIN_RETRY_DELAY_NS));
  }

  private void readPolicy(String site, int partitionId) {
    if (!openReadIds.add(partitionId)) {
      return;
    }
    getPartitions()
        .callOwnerOnce(partitionId, READ_METHOD, new WireWriter(0), RulePolicy::read)
        .whenComplete((policy, failure) -> {
          openReadIds.remove(partitionId);
          if (failure == null && running && !closed) {
            answers.merge(site, policy, RulePolicy::mergeWith);
            proposeConfirmation();
          }
        });
  }

  /** The log applies the confirmation only after the policy. */
  private void proposeConfirmation() {
    if (proposed || !listAwaitedSites().isEmpty()) {
      return;
    }
    RulePolicy policy = answers.values().stream().reduce(book.policy, RulePolicy::mergeWith);
    proposed =
        (policy == book.policy || context.replica().propose(RuleEntries.encodePolicy(policy)) >= 0)
            && context.replica().propose(RuleEntries.encodeConfirmation(false)) >= 0;
  }
}
