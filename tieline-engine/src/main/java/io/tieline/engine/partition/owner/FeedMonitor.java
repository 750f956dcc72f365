package io.tieline.engine.partition.owner;

import io.tieline.engine.partition.explain.FeedSummary;
import io.tieline.engine.partition.explain.FeedSummary.State;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.FeedStatus;
import io.tieline.engine.partition.state.FeedTable;
import io.tieline.engine.partition.state.FeedTable.Feed;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.link.ClockDrift;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.Retention;
import io.tieline.protocol.link.StaleReason;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The proofs of a partition's feeds.
 *
 * <p>A feed whose proof expires is logged as lost, and from then on the rows' counts decide their
 * status. Until then the feed limits the owners' time, so that a reader which never receives those
 * counts is stale within two staleness timeouts of the feed's proof.
 *
 * <p>A new owner does not know how old the proofs of its feeds are. It gives their rows no proof
 * until each has confirmed again or is logged as lost. It waits long enough that an ordinary
 * failover changes no value, but not until the proofs that readers retain have expired.
 *
 * <p>A transit feed (see {@link FeedTable}) keeps the proof that its feed had at the freeze, also
 * across an import. Without a proof, it keeps the deadline for the first confirmation.
 */
final class FeedMonitor {

  // In percent of the staleness timeout.

  /** How far the owners' time may be ahead of the proof of a feed that is not logged as lost. */
  private static final int MAX_LEAD_PERCENT = 90;

  /** A new owner waits for a confirmation until this long after its predecessor's last entry. */
  private static final int FAILOVER_TIMEOUT_PERCENT = 60;

  /** It waits at least this long after its own start, unless the views are already stale. */
  private static final int MIN_FAILOVER_WAIT_PERCENT = 30;

  /** A lost feed is restored immediately by a proof of up to this age. */
  private static final int RESTORE_AGE_PERCENT = 50;

  /**
   * Older proofs restore it once none has expired for this long. Each change of status updates all
   * sources of the feed, so a feed near the timeout must not alternate.
   */
  private static final int RESTORE_DELAY_PERCENT = 200;

  /** The proof of a feed without sources is discarded at this age. */
  private static final int UNUSED_PROOF_AGE_PERCENT = 30;

  /** The last writer of a shared name gives it up at most this long after the first. */
  private static final long MAX_RENAME_DELAY_NS = 3_000_000_000L;

  private static final class FeedProof {
    /** {@link Proof#NO_TIME} for a feed that the partition had before this owner. */
    private final long firstSeenNs;

    /** When the feed is lost unless it has confirmed. */
    private final long firstDeadlineNs;

    private long confirmedNs = Proof.NO_TIME;

    /** Stays behind {@link #confirmedNs} until the rows show that the feed is restored. */
    private long provenNs = Proof.NO_TIME;

    /** {@link #confirmedNs} as of the publication with {@link #publicationNumber}. */
    private long publishedNs = Proof.NO_TIME;

    private long publicationNumber = -1;

    /** Since when {@link #confirmedNs} has not been expired. */
    private long validSinceNs;

    /** Whether the confirmations since {@link #validSinceNs} suffice to restore the feed. */
    private boolean restorable;

    /** When this owner last proposed to restore the feed. */
    private long restoredNs = Proof.NO_TIME;

    /** The newest {@link Feed#getJoinNumber} that this owner has seen, first at {@link #joinNs}. */
    private long joinNumber;

    private long joinNs;

    /** A loss before this time is followed by {@link FeedStatus#SHARED}. */
    private long sharedUntilNs = Long.MIN_VALUE;

    FeedProof(long firstSeenNs, long firstDeadlineNs) {
      this.firstDeadlineNs = firstDeadlineNs;
      this.firstSeenNs = firstSeenNs;
    }

    /** Returns whether the log lacks a confirmation from after {@link #joinNs}. */
    boolean checkJoin(Feed feed, long nowNs) {
      if (joinNumber != feed.getJoinNumber()) {
        joinNumber = feed.getJoinNumber();
        joinNs = nowNs;
      }
      return joinNumber != 0;
    }
  }

  private final OwnerLog log;
  private final FeedTable feeds;
  private final long inheritedProofWallClockMs;
  private final Map<String, FeedProof> proofs = new HashMap<>();

  /** The feeds that were proposed as lost, until the published rows count their sources. */
  private final Set<String> unpublishedLosses = new HashSet<>();

  /** The writers that this owner last saw without their unique name, least recent first. */
  private final SequencedSet<Integer> unrenamedWriterIds = new LinkedHashSet<>();

  ImportedProofs importedProofs = new ImportedProofs();
  final FeedTokens tokens;

  /** The deadline for a feed whose proof was lost with the previous owner. */
  private long failoverDeadlineNs;

  private long revision;
  private long publicationNumber;

  /**
   * Creates the monitor.
   *
   * @param inheritedProofWallClockMs the estimate for feeds that the previous owner had not lost
   * @param elapsedMs how long the partition has had no owner
   */
  FeedMonitor(
      OwnerLog log,
      FeedTable feeds,
      long tokenOffset,
      long inheritedProofWallClockMs,
      long elapsedMs) {
    this.log = log;
    this.feeds = feeds;
    tokens = new FeedTokens(log, feeds, tokenOffset);
    this.inheritedProofWallClockMs = inheritedProofWallClockMs;
    long outageStartNs = log.getStartNs() - elapsedMs * OwnerLog.NS_PER_MS;
    // After a long outage the first tick marks the feeds as lost, since their values are old.
    failoverDeadlineNs =
        log.isExpired(outageStartNs)
            ? outageStartNs
            : Math.max(
                outageStartNs + scaleTimeoutNs(FAILOVER_TIMEOUT_PERCENT),
                log.getStartNs() + scaleTimeoutNs(MIN_FAILOVER_WAIT_PERCENT));
    for (int id = 0; id < feeds.getIdBound(); id++) {
      Feed feed = feeds.findFeed(id);
      if (feed != null) {
        proofs.put(feed.getName(), new FeedProof(Proof.NO_TIME, failoverDeadlineNs));
      }
    }
  }

  /** Takes over the tokens and proofs of a monitor in the same process and term. */
  void continueFrom(FeedMonitor predecessor) {
    tokens.continueFrom(predecessor.tokens);
    importedProofs = predecessor.importedProofs;
    failoverDeadlineNs = predecessor.failoverDeadlineNs;
    unrenamedWriterIds.addAll(predecessor.unrenamedWriterIds);
    proofs.clear();
    predecessor.proofs.forEach((name, proof) -> {
      FeedProof continued = new FeedProof(proof.firstSeenNs, proof.firstDeadlineNs);
      continued.confirmedNs = proof.confirmedNs;
      continued.validSinceNs = proof.validSinceNs;
      continued.restorable = proof.restorable;
      continued.provenNs = proof.provenNs;
      continued.restoredNs = proof.restoredNs;
      continued.sharedUntilNs = proof.sharedUntilNs;
      proofs.put(name, continued);
    });
    for (int id = 0; id < feeds.getIdBound(); id++) {
      onSourceImported(id);
    }
  }

  /** Lowers the proof of a transit feed to the one that its imported sources had. */
  void onSourceImported(int feedId) {
    Feed feed = feeds.findFeed(feedId);
    if (feed != null && feed.isTransitFeed()) {
      FeedProof local = proofs.getOrDefault(feed.getName(), proofs.get(feed.getWriterName()));
      long startNs = local == null ? log.getNowNs() : getTimeoutStartNs(local);
      long importedStartNs = importedProofs.getTimeoutStartNs(feed.getName());
      if (importedStartNs != Proof.NO_TIME) {
        startNs = Math.min(startNs, importedStartNs);
      } else if (local == null) {
        startNs = Math.min(startNs, failoverDeadlineNs - log.getStaleAfterNs());
      }
      FeedProof proof = new FeedProof(log.getNowNs(), startNs + log.getStaleAfterNs());
      proof.confirmedNs =
          Math.min(
              importedProofs.getTimeNs(feed.getName()),
              local == null ? Long.MAX_VALUE : getPublishedNs(local));
      proof.provenNs = proof.confirmedNs;
      revision++;
      proofs.put(feed.getName(), proof);
    }
  }

  List<TransitAge> listTransitAges() {
    List<TransitAge> ages = new ArrayList<>();
    for (int id = 0; id < feeds.getIdBound(); id++) {
      Feed feed = feeds.findFeed(id);
      if (feed != null && feed.isTransitFeed()) {
        FeedProof proof = getFeedProof(feed);
        long ageNs = ClockDrift.getUpperBound(log.getNowNs() - getTimeoutStartNs(proof));
        ages.add(new TransitAge(feed.getName(), ageNs, proof.confirmedNs != Proof.NO_TIME));
      }
    }
    return ages;
  }

  boolean hasSources(String name) {
    return feeds.findFeed(name) != null || feeds.findTransitFeed(name) != null;
  }

  void recordFeedWriter(String name, int writerId) {
    if (writerId != FeedToken.NO_WRITER && writerId != FeedToken.parseWriterId(name)) {
      unrenamedWriterIds.addLast(writerId);
      if (unrenamedWriterIds.size() > 2 * FeedTable.ID_LIMIT) {
        unrenamedWriterIds.removeFirst();
      }
    }
  }

  /**
   * If {@code name} is the unique name of a writer that this owner last saw under its former name,
   * marks that feed. After an earlier rename, the feed may belong to a restarted writer alone.
   */
  void markFormerFeedShared(String name) {
    int writerId = FeedToken.parseWriterId(name);
    if (!unrenamedWriterIds.remove(writerId)) {
      return;
    }
    for (int id = 0; id < feeds.getIdBound(); id++) {
      Feed feed = feeds.findFeed(id);
      if (feed != null
          && !feed.getWriterName().equals(name)
          && FeedToken.createUniqueName(feed.getWriterName(), writerId).equals(name)) {
        getFeedProof(feed).sharedUntilNs =
            log.getNowNs() + log.getStaleAfterNs() + MAX_RENAME_DELAY_NS;
      }
    }
  }

  /** Records a confirmation, and returns whether {@link #writeStatusChanges} is due. */
  boolean confirmFeed(String name, long token) {
    markFormerFeedShared(name);
    long timeNs = tokens.findIssueTimeNs(token);
    Feed feed = feeds.findFeed(name);
    if (timeNs == Proof.NO_TIME || (feed == null && proofs.size() >= 2 * FeedTable.ID_LIMIT)) {
      return false;
    }
    Feed transit = feeds.findTransitFeed(name);
    if (transit == null) {
      proofs.remove(FeedTable.getTransitName(name));
    } else {
      // A new transit feed must copy the proof from before this confirmation.
      getFeedProof(transit);
    }
    FeedProof proof = proofs.computeIfAbsent(name, unused -> createUnconfirmedProof());
    proof.publishedNs = getPublishedNs(proof);
    proof.publicationNumber = publicationNumber;
    long nowNs = log.getNowNs();
    if (proof.confirmedNs == Proof.NO_TIME || log.isExpired(proof.confirmedNs)) {
      proof.validSinceNs = nowNs;
      proof.restorable = false;
    }
    proof.confirmedNs = Math.max(proof.confirmedNs, timeNs);
    proof.restorable |=
        nowNs - proof.confirmedNs <= scaleTimeoutNs(RESTORE_AGE_PERCENT)
            || nowNs - proof.validSinceNs >= scaleTimeoutNs(RESTORE_DELAY_PERCENT);
    return (feed != null && feed.isLost() && proof.restorable)
        || (transit != null && canMerge(transit));
  }

  /**
   * Lets the confirmations until now count. A confirmation vouches for applied events, which the
   * views' rows may lack until they are published.
   */
  void onViewsPublished() {
    publicationNumber++;
    revision += unpublishedLosses.size();
    unpublishedLosses.removeIf(name -> {
      Feed feed = feeds.findFeed(name);
      return feed == null || feed.isLost();
    });
  }

  /** Returns a number that changes whenever a proof changes other than by a confirmation. */
  long getRevision() {
    return revision + feeds.getRevision();
  }

  private long getPublishedNs(FeedProof proof) {
    return proof.publicationNumber == publicationNumber ? proof.publishedNs : proof.confirmedNs;
  }

  Proof getProof(int feedId) {
    Feed feed = feeds.findFeed(feedId);
    if (feed == null) {
      return new Proof(Proof.NO_TIME, 0, StaleReason.FEED_BEHIND);
    }
    FeedProof proof = getFeedProof(feed);
    long publishedNs = getPublishedNs(proof);
    if (publishedNs != Proof.NO_TIME && (!feed.isLost() || log.isExpired(publishedNs))) {
      proof.provenNs = publishedNs;
    }
    long referenceNs =
        proof.provenNs == Proof.NO_TIME && proof.firstSeenNs != Proof.NO_TIME
            ? proof.firstDeadlineNs - log.getStaleAfterNs()
            : proof.provenNs;
    // An import must not lower the owners' time, or readers would retain their earlier feed time.
    long limitNs =
        referenceNs == Proof.NO_TIME
            ? Proof.NO_TIME
            : Math.max(proof.firstSeenNs, referenceNs + scaleTimeoutNs(MAX_LEAD_PERCENT));
    boolean joinPending = proof.checkJoin(feed, log.getNowNs());
    // A new or transit feed has no estimate, so that readers retain no earlier feed time for it.
    long unconfirmedEstimateMs =
        proof.firstSeenNs == Proof.NO_TIME && !joinPending ? inheritedProofWallClockMs : 0;
    long estimateMs = feed.isLost() ? feed.getProofWallClockMs() : unconfirmedEstimateMs;
    Proof result =
        new Proof(
            feed.isLost() && !unpublishedLosses.contains(feed.getName()) ? Long.MAX_VALUE : limitNs,
            proof.provenNs,
            true,
            feed.isTransitFeed() ? 0 : estimateMs,
            StaleReason.FEED_BEHIND);
    return joinPending ? result.withRetention(Retention.OWNER_TIME) : result;
  }

  long getRestoredNs(int feedId) {
    Feed feed = feeds.findFeed(feedId);
    return feed == null ? Proof.NO_TIME : getFeedProof(feed).restoredNs;
  }

  List<FeedSummary> listFeeds() {
    List<FeedSummary> summaries = new ArrayList<>();
    for (int id = 0; id < feeds.getIdBound(); id++) {
      Feed feed = feeds.findFeed(id);
      if (feed != null) {
        summaries.add(summarizeFeed(feed));
      }
    }
    return summaries;
  }

  private FeedSummary summarizeFeed(Feed feed) {
    Proof proof = getProof(feed.getId());
    long estimateMs =
        feed.isLost() && !proof.hasFeedTime()
            ? feed.getProofWallClockMs()
            : proof.estimatedWallClockMs();
    boolean estimated = estimateMs != 0;
    long ageMs =
        estimated
            ? Math.max(0, log.convertToWallClockMs(log.getNowNs()) - estimateMs)
            : Freshness.computeAgeMs(proof.feedTimeNs(), log.getNowNs());
    State state = proof.hasFeedTime() ? State.LIVE : State.UNCONFIRMED;
    return new FeedSummary(
        feed.getWriterName(),
        feed.isLost() ? State.LOST : state,
        ageMs,
        estimated,
        feed.getSourceCount(),
        feed.isLost() ? feed.getSourceCount() : 0);
  }

  /** Writes a tick record for each feed whose logged status is out of date. */
  void writeStatusChanges(WireWriter output) {
    proofs.entrySet().removeIf(entry -> isObsolete(entry.getKey(), entry.getValue()));
    for (int id = 0; id < feeds.getIdBound(); id++) {
      Feed feed = feeds.findFeed(id);
      if (feed == null) {
        continue;
      }
      FeedProof proof = getFeedProof(feed);
      if (canMerge(feed)) {
        ActorGraph.writeFeedStatus(
            output, feed.getName(), FeedStatus.MERGED, feed.getReleaseVersion());
      }
      if (proof.checkJoin(feed, log.getNowNs()) && getPublishedNs(proof) > proof.joinNs) {
        ActorGraph.writeFeedStatus(
            output, feed.getName(), FeedStatus.JOIN_CONFIRMED, proof.joinNumber);
      }
      boolean lost = isExpired(proof) || (feed.isLost() && !proof.restorable);
      if (lost != feed.isLost()) {
        if (lost) {
          unpublishedLosses.add(feed.getName());
        } else {
          proof.restoredNs = log.getNowNs();
        }
        ActorGraph.writeFeedStatus(
            output,
            feed.getName(),
            lost ? FeedStatus.LOST : FeedStatus.RESTORED,
            lost ? estimateWallClockMs(proof) : 0);
      } else if (lost
          && log.getNowNs() < proof.sharedUntilNs
          && !unpublishedLosses.contains(feed.getName())) {
        ActorGraph.writeFeedStatus(output, feed.getName(), FeedStatus.SHARED, 0);
      }
    }
  }

  /** A feed without sources stops confirming, and must not return with a proof about to expire. */
  private boolean isObsolete(String name, FeedProof proof) {
    long timeNs = proof.confirmedNs == Proof.NO_TIME ? proof.firstSeenNs : proof.confirmedNs;
    return hasSources(name)
        ? feeds.findFeed(name) == null && isExpired(proof)
        : timeNs < log.getNowNs() - scaleTimeoutNs(UNUSED_PROOF_AGE_PERCENT);
  }

  private boolean canMerge(Feed feed) {
    FeedProof writerProof = tokens.checkRelease(feed) ? proofs.get(feed.getWriterName()) : null;
    return writerProof != null && writerProof.confirmedNs > tokens.getReleaseNs();
  }

  private FeedProof getFeedProof(Feed feed) {
    FeedProof proof = proofs.get(feed.getName());
    if (proof == null) {
      FeedProof writerProof = proofs.get(feed.getWriterName());
      proof =
          writerProof != null && getPublishedNs(writerProof) == Proof.NO_TIME
              ? new FeedProof(writerProof.firstSeenNs, writerProof.firstDeadlineNs)
              : createUnconfirmedProof();
      if (writerProof != null) {
        proof.confirmedNs = getPublishedNs(writerProof);
        proof.provenNs = writerProof.provenNs;
      }
      proofs.put(feed.getName(), proof);
    }
    return proof;
  }

  private FeedProof createUnconfirmedProof() {
    return new FeedProof(log.getNowNs(), log.getNowNs() + log.getStaleAfterNs());
  }

  private long getTimeoutStartNs(FeedProof proof) {
    return proof.confirmedNs == Proof.NO_TIME
        ? proof.firstDeadlineNs - log.getStaleAfterNs()
        : proof.confirmedNs;
  }

  private boolean isExpired(FeedProof proof) {
    return proof.confirmedNs == Proof.NO_TIME
        ? log.getNowNs() >= proof.firstDeadlineNs
        : log.isExpired(proof.confirmedNs);
  }

  private long scaleTimeoutNs(int percent) {
    return log.getStaleAfterNs() / 100 * percent;
  }

  private long estimateWallClockMs(FeedProof proof) {
    if (proof.confirmedNs != Proof.NO_TIME) {
      return log.convertToWallClockMs(proof.confirmedNs);
    }
    return proof.firstSeenNs == Proof.NO_TIME
        ? inheritedProofWallClockMs
        : log.convertToWallClockMs(proof.firstSeenNs);
  }
}
