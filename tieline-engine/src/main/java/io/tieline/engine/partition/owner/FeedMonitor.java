package io.tieline.engine.partition.owner;

import io.tieline.engine.partition.explain.FeedSummary;
import io.tieline.engine.partition.explain.FeedSummary.State;
import io.tieline.engine.partition.feed.FeedNames;
import io.tieline.engine.partition.feed.FeedStatus;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.feed.FeedTable.Feed;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.StatusSweep;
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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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
 * across an import. Without a proof, it keeps the deadline for the first confirmation. A gateway
 * that has no event waiting anywhere confirms the transit feed too, so a move leaves the sources
 * that send nothing, such as dark meters, as current as they were.
 */
final class FeedMonitor {

  // In percent of the staleness timeout.

  /** How far the owners' time may be ahead of the proof of a feed that is not logged as lost. */
  private static final int MAX_LEAD_PERCENT = 90;

  /** A new owner waits for a confirmation until this long after its predecessor's last entry. */
  private static final int FAILOVER_TIMEOUT_PERCENT = 60;

  /** It waits at least this long after its own start, unless the views are already stale. */
  private static final int MIN_FAILOVER_WAIT_PERCENT = 30;

  /**
   * A gateway that has confirmed to a new owner confirms its frozen sources within this time,
   * unless their events wait. A longer wait would only keep all other rows without a proof.
   */
  private static final int FROZEN_CONFIRMATION_PERCENT = 5;

  /** A lost feed is restored immediately by a proof of up to this age. */
  private static final int RESTORE_AGE_PERCENT = 50;

  /**
   * Older proofs restore it once none has expired for this long. Each change of status updates all
   * sources of the feed, so a feed near the timeout must not alternate.
   */
  private static final int RESTORE_DELAY_PERCENT = 200;

  /** The proof of a feed without sources is discarded at this age. */
  private static final int UNUSED_PROOF_AGE_PERCENT = 30;

  /** A feed that has not confirmed its moved sources this long after their release is lost. */
  private static final int TRANSIT_TIMEOUT_PERCENT = 1_000;

  private static final class FeedProof {
    /** {@link Proof#NO_TIME} for a feed that the partition had before this owner. */
    private final long firstSeenNs;

    /** When the feed is lost unless it has confirmed. */
    private long firstDeadlineNs;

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
  private final StatusSweep sweep;
  private final long inheritedProofWallClockMs;
  private final Map<String, FeedProof> proofs = new HashMap<>();

  /** The feeds that were proposed as lost, until the published rows count their sources. */
  private final Set<String> unpublishedLosses = new HashSet<>();

  ImportedProofs importedProofs = new ImportedProofs();
  final FeedDestinations destinations = new FeedDestinations();
  final FeedTokens tokens;
  final FeedInstances instances;
  final PendingConfirmations pendingConfirmations;

  /** Whether a confirmation or a full entry has made {@link #writeStatusChanges} due. */
  boolean hasStatusChanges;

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
      ActorGraph graph,
      PendingConfirmations pendingConfirmations,
      long tokenOffset,
      long inheritedProofWallClockMs,
      long elapsedMs) {
    this.log = log;
    this.pendingConfirmations = pendingConfirmations;
    feeds = graph.getFeeds();
    sweep = graph.getSources().getSweep();
    instances = new FeedInstances(log, feeds, graph.getSettings().silentAfterMs());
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
        proofs.put(feed.getKey(), new FeedProof(Proof.NO_TIME, failoverDeadlineNs));
      }
    }
  }

  /** Takes over the tokens and proofs of a monitor in the same process and term. */
  void continueFrom(FeedMonitor predecessor) {
    tokens.continueFrom(predecessor.tokens);
    importedProofs = predecessor.importedProofs;
    failoverDeadlineNs = predecessor.failoverDeadlineNs;
    instances.continueFrom(predecessor.instances);
    pendingConfirmations.continueFrom(predecessor.pendingConfirmations);
    proofs.clear();
    predecessor.proofs.forEach((key, proof) -> {
      FeedProof continued = new FeedProof(proof.firstSeenNs, proof.firstDeadlineNs);
      continued.confirmedNs = proof.confirmedNs;
      continued.validSinceNs = proof.validSinceNs;
      continued.restorable = proof.restorable;
      continued.provenNs = proof.provenNs;
      continued.restoredNs = proof.restoredNs;
      proofs.put(key, continued);
    });
    onGraphReplaced();
  }

  /** Call this after sources may have been imported without an observer. */
  void onGraphReplaced() {
    for (int id = 0; id < feeds.getIdBound(); id++) {
      onSourceImported(id);
    }
  }

  /** Lowers the proof of a transit feed to the one that its imported sources had. */
  void onSourceImported(int feedId) {
    Feed feed = feeds.findFeed(feedId);
    if (feed != null && feed.isTransitFeed()) {
      FeedProof local = proofs.getOrDefault(feed.getKey(), proofs.get(feed.getWriterKey()));
      long startNs = local == null ? log.getNowNs() : getTimeoutStartNs(local);
      long importedStartNs = importedProofs.getTimeoutStartNs(feed.getKey());
      if (importedStartNs != Proof.NO_TIME) {
        startNs = Math.min(startNs, importedStartNs);
      } else if (!proofs.containsKey(feed.getKey())) {
        // The writer's proof here covers no source that was frozen, for however long.
        startNs = Math.min(startNs, failoverDeadlineNs - log.getStaleAfterNs());
      }
      FeedProof proof = new FeedProof(log.getNowNs(), startNs + log.getStaleAfterNs());
      proof.confirmedNs =
          Math.min(
              importedProofs.getTimeNs(feed.getKey()),
              local == null ? Long.MAX_VALUE : getPublishedNs(local));
      proof.provenNs = proof.confirmedNs;
      revision++;
      hasStatusChanges |= !feed.isLost() && isExpired(proof);
      proofs.put(feed.getKey(), proof);
    }
  }

  /**
   * An instance that has not confirmed continues the timeout of the one whose source it takes. A
   * gateway that keeps starting instances is thus lost as soon as one that has stopped.
   */
  void onSourceMoved(int oldFeedId, int feedId) {
    Feed oldFeed = feeds.findFeed(oldFeedId);
    Feed feed = feeds.findFeed(feedId);
    if (oldFeed != null && feed != null && feed.isOtherInstanceOf(oldFeed)) {
      FeedProof proof = getFeedProof(feed);
      proof.firstDeadlineNs =
          Math.min(
              proof.firstDeadlineNs,
              getTimeoutStartNs(getFeedProof(oldFeed)) + log.getStaleAfterNs());
    }
  }

  /**
   * Returns whether sources are unreachable only because of their move: their feed was not lost at
   * {@code lockUnixMs}, and they are frozen or it may still be looking for them.
   */
  boolean hasExpiredTransit(long lockUnixMs) {
    long minProofMs = lockUnixMs - log.getStaleAfterNs() / OwnerLog.NS_PER_MS;
    for (Feed feed : feeds.listFeeds()) {
      if (feed.isTransitFeed()
          && (feed.isLost() || sweep.hasFeedChanges())
          && (feed.getProofWallClockMs() == 0 || feed.getProofWallClockMs() >= minProofMs)
          && (!tokens.checkRelease(feed)
              || log.getNowNs()
                  < tokens.getReleaseNs() + scaleTimeoutNs(TRANSIT_TIMEOUT_PERCENT))) {
        return true;
      }
    }
    return false;
  }

  List<TransitAge> listTransitAges() {
    List<TransitAge> ages = new ArrayList<>();
    for (int id = 0; id < feeds.getIdBound(); id++) {
      Feed feed = feeds.findFeed(id);
      if (feed != null && feed.isTransitFeed()) {
        FeedProof proof = getFeedProof(feed);
        long ageNs = ClockDrift.getUpperBound(log.getNowNs() - getTimeoutStartNs(proof));
        ages.add(new TransitAge(feed.getKey(), ageNs, proof.confirmedNs != Proof.NO_TIME));
      }
    }
    return ages;
  }

  /** Holds a confirmation until {@link #applyProvenConfirmations}, unless {@code isTermProven}. */
  void confirmFeed(String key, long token, boolean isTermProven) {
    long timeNs = tokens.findIssueTimeNs(token);
    FeedProof proof = proofs.get(key);
    if (timeNs == Proof.NO_TIME || (proof != null && timeNs <= proof.confirmedNs)) {
      return;
    }
    if (isTermProven) {
      applyConfirmation(key, timeNs);
    } else {
      pendingConfirmations.addConfirmation(key, timeNs);
    }
  }

  void applyProvenConfirmations() {
    pendingConfirmations.drainProven(this::applyConfirmation);
  }

  private void applyConfirmation(String key, long timeNs) {
    Feed feed = feeds.findFeed(key);
    if (key.startsWith(FeedToken.TRANSIT_FEED_PREFIX)) {
      importedProofs.addConfirmation(key, timeNs);
      if (feed != null) {
        raiseProof(feed, getFeedProof(feed), timeNs);
      }
      return;
    }
    if (feed == null && proofs.size() >= 2 * FeedTable.ID_LIMIT) {
      return;
    }
    Feed transit = feeds.findTransitFeed(key);
    if (transit == null) {
      proofs.remove(FeedTable.getTransitKey(key));
    } else {
      // A new transit feed must copy the proof from before this confirmation.
      FeedProof transitProof = getFeedProof(transit);
      if (transitProof.firstSeenNs == Proof.NO_TIME && transit.getReleaseVersion() == 0) {
        transitProof.firstDeadlineNs =
            Math.min(
                transitProof.firstDeadlineNs,
                log.getNowNs() + scaleTimeoutNs(FROZEN_CONFIRMATION_PERCENT));
      }
    }
    FeedProof proof = proofs.computeIfAbsent(key, unused -> createUnconfirmedProof());
    raiseProof(feed, proof, timeNs);
    instances.recordProof(key, proof.confirmedNs, proof.validSinceNs);
    hasStatusChanges |= transit != null && canMerge(transit);
  }

  private void raiseProof(@Nullable Feed feed, FeedProof proof, long timeNs) {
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
    hasStatusChanges |= feed != null && feed.isLost() && proof.restorable;
  }

  /**
   * Lets the confirmations until now count. A confirmation vouches for applied events, which the
   * views' rows may lack until they are published.
   */
  void onViewsPublished() {
    publicationNumber++;
    revision += unpublishedLosses.size();
    unpublishedLosses.removeIf(key -> {
      Feed feed = feeds.findFeed(key);
      return feed == null || (feed.isLost() && !sweep.hasFeedChanges());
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
    // A new or transit feed has no estimate until it is lost, so that readers retain no earlier
    // feed time for it.
    long unconfirmedEstimateMs =
        proof.firstSeenNs == Proof.NO_TIME && !joinPending ? inheritedProofWallClockMs : 0;
    long estimateMs = feed.isLost() ? feed.getProofWallClockMs() : unconfirmedEstimateMs;
    Proof result =
        new Proof(
            feed.isLost() && !unpublishedLosses.contains(feed.getKey()) ? Long.MAX_VALUE : limitNs,
            proof.provenNs,
            true,
            feed.isTransitFeed() && !feed.isLost() ? 0 : estimateMs,
            StaleReason.FEED_BEHIND);
    return joinPending || (feed.isTransitFeed() && !result.hasFeedTime())
        ? result.withRetention(Retention.OWNER_TIME)
        : result;
  }

  long getRestoredNs(int feedId) {
    Feed feed = feeds.findFeed(feedId);
    return feed == null ? Proof.NO_TIME : getFeedProof(feed).restoredNs;
  }

  List<FeedSummary> listFeeds() {
    return feeds.listFeeds().stream().map(this::summarizeFeed).toList();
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
    State state = feed.isLost() ? State.LOST : proof.hasFeedTime() ? State.LIVE : State.UNCONFIRMED;
    return new FeedSummary(
        feed.getWriterName(),
        state,
        ageMs,
        estimated,
        feed.getSourceCount(),
        feed.isLost() ? feed.getSourceCount() : 0,
        new TreeMap<>(Map.of(feed.getWriterKey(), state)));
  }

  /**
   * Writes a tick record for each feed whose logged status is out of date, until the entry is full.
   * The records derive from the applied state, so the next tick continues with the others.
   */
  void writeStatusChanges(WireWriter output) {
    proofs.entrySet().removeIf(entry -> isObsolete(entry.getKey(), entry.getValue()));
    // A slow quorum is no fault of a feed.
    Set<String> waitingKeys = pendingConfirmations.listKeys(timeNs -> !log.isExpired(timeNs));
    for (Feed feed : feeds.listFeeds()) {
      if (log.isEntryFull(output)) {
        break;
      }
      FeedProof proof = getFeedProof(feed);
      if (canMerge(feed)) {
        ActorGraph.writeFeedStatus(
            output, feed.getKey(), FeedStatus.MERGED, feed.getReleaseVersion());
      }
      if (proof.checkJoin(feed, log.getNowNs()) && getPublishedNs(proof) > proof.joinNs) {
        ActorGraph.writeFeedStatus(
            output, feed.getKey(), FeedStatus.JOIN_CONFIRMED, proof.joinNumber);
      }
      boolean lost =
          feed.isLost()
              ? isExpired(proof) || !proof.restorable || sweep.hasFeedChanges()
              : isExpired(proof) && !waitingKeys.contains(feed.getKey());
      if (lost != feed.isLost()) {
        if (lost) {
          unpublishedLosses.add(feed.getKey());
        } else {
          proof.restoredNs = log.getNowNs();
        }
        ActorGraph.writeFeedStatus(
            output,
            feed.getKey(),
            lost ? FeedStatus.LOST : FeedStatus.RESTORED,
            lost ? estimateWallClockMs(feed, proof) : 0);
      }
    }
    instances.writeAdoptions(output);
    hasStatusChanges = log.isEntryFull(output);
  }

  /**
   * An instance stops confirming if its name has no sources, and must not return with a proof about
   * to expire.
   */
  private boolean isObsolete(String key, FeedProof proof) {
    long timeNs = proof.confirmedNs == Proof.NO_TIME ? proof.firstSeenNs : proof.confirmedNs;
    return feeds.hasSources(key)
            || FeedNames.listAdopterNames(key).stream().anyMatch(feeds::containsName)
        ? feeds.findFeed(key) == null && isExpired(proof)
        : timeNs < log.getNowNs() - scaleTimeoutNs(UNUSED_PROOF_AGE_PERCENT);
  }

  private boolean canMerge(Feed feed) {
    FeedProof writerProof = tokens.checkRelease(feed) ? proofs.get(feed.getWriterKey()) : null;
    return writerProof != null && writerProof.confirmedNs > tokens.getReleaseNs();
  }

  private FeedProof getFeedProof(Feed feed) {
    FeedProof proof = proofs.get(feed.getKey());
    if (proof == null) {
      FeedProof writerProof = proofs.get(feed.getWriterKey());
      proof =
          writerProof != null && getPublishedNs(writerProof) == Proof.NO_TIME
              ? new FeedProof(writerProof.firstSeenNs, writerProof.firstDeadlineNs)
              : createUnconfirmedProof();
      if (writerProof != null) {
        proof.confirmedNs = getPublishedNs(writerProof);
        proof.provenNs = writerProof.provenNs;
      }
      proofs.put(feed.getKey(), proof);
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

  private long estimateWallClockMs(Feed feed, FeedProof proof) {
    if (proof.confirmedNs != Proof.NO_TIME) {
      return log.convertToWallClockMs(proof.confirmedNs);
    }
    if (feed.isTransitFeed()) {
      // The imported sources may have had any proof.
      return 0;
    }
    return proof.firstSeenNs == Proof.NO_TIME
        ? inheritedProofWallClockMs
        : log.convertToWallClockMs(getTimeoutStartNs(proof));
  }
}
