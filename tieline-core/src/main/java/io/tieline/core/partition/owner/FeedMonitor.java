package io.tieline.core.partition.owner;

import io.tieline.core.partition.state.ActorGraph;
import io.tieline.core.partition.state.FeedStatus;
import io.tieline.core.partition.state.FeedTable;
import io.tieline.core.partition.state.FeedTable.Feed;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The proofs of a partition's feeds.
 *
 * <p>A token is this owner's time plus a random offset, so the token of another owner falls outside
 * this owner's term, and counts only through a {@link TokenRange}. A new owner has no proof for any
 * feed until the feed confirms again, and so never shows its sources as fresh by mistake. It waits
 * for one staleness timeout before it logs such a feed as lost, so that an ordinary failover
 * changes no value.
 */
final class FeedMonitor {
  private static final class FeedProof {
    private final long firstSeenNs;
    private long confirmedNs = Proof.NO_TIME;

    /** Stays behind {@link #confirmedNs} until the rows show that the feed is restored. */
    private long provenNs = Proof.NO_TIME;

    /** {@link #confirmedNs} as of the publication with {@link #publicationNumber}. */
    private long publishedNs = Proof.NO_TIME;

    private long publicationNumber = -1;

    FeedProof(long firstSeenNs) {
      this.firstSeenNs = firstSeenNs;
    }
  }

  private final OwnerLog log;
  private final FeedTable feeds;
  private final long inheritedProofWallClockMs;
  private final Map<String, FeedProof> proofs = new HashMap<>();
  private final List<TokenRange> formerRanges = new ArrayList<>();
  private long tokenOffset;
  private long firstTokenNs;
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
    this.tokenOffset = tokenOffset;
    firstTokenNs = log.getStartNs();
    this.inheritedProofWallClockMs = inheritedProofWallClockMs;
    long outageStartNs = log.getStartNs() - elapsedMs * OwnerLog.NS_PER_MS;
    for (int id = 0; id < feeds.getIdBound(); id++) {
      Feed feed = feeds.findFeed(id);
      if (feed != null) {
        // After a long outage, sources become silent at once; they must count as unreachable.
        long firstSeenNs = log.isExpired(outageStartNs) ? outageStartNs : log.getStartNs();
        proofs.put(feed.getName(), new FeedProof(firstSeenNs));
      }
    }
  }

  /** Takes over the tokens and proofs of a monitor in the same process and term. */
  void continueFrom(FeedMonitor predecessor) {
    tokenOffset = predecessor.tokenOffset;
    firstTokenNs = predecessor.firstTokenNs;
    formerRanges.addAll(predecessor.formerRanges);
    predecessor.proofs.forEach((name, proof) -> {
      if (feeds.findFeed(name) != null) {
        getFeedProof(name).confirmedNs = proof.confirmedNs;
      }
    });
  }

  TokenRange getTokenRange() {
    return new TokenRange(firstTokenNs + tokenOffset, createToken(), createToken(), log.getNowNs());
  }

  void addFormerRange(TokenRange range) {
    formerRanges.add(range);
  }

  private long findIssueTimeNs(long token) {
    long timeNs = token - tokenOffset;
    if (timeNs >= firstTokenNs && timeNs <= log.getNowNs()) {
      return timeNs;
    }
    for (TokenRange range : formerRanges) {
      timeNs = range.findIssueTimeNs(token);
      if (timeNs != Proof.NO_TIME && !log.isExpired(timeNs)) {
        return timeNs;
      }
    }
    return Proof.NO_TIME;
  }

  long createToken() {
    return log.getNowNs() + tokenOffset;
  }

  /** Records a confirmation, and returns whether it restores a feed that is logged as lost. */
  boolean confirmFeed(String name, long token) {
    long timeNs = findIssueTimeNs(token);
    Feed feed = feeds.findFeed(name);
    if (timeNs == Proof.NO_TIME || (feed == null && proofs.size() >= 2 * FeedTable.ID_LIMIT)) {
      return false;
    }
    FeedProof proof = getFeedProof(name);
    proof.publishedNs = getPublishedNs(proof);
    proof.publicationNumber = publicationNumber;
    proof.confirmedNs = Math.max(proof.confirmedNs, timeNs);
    return feed != null && feed.isLost() && !log.isExpired(proof.confirmedNs);
  }

  /**
   * Lets the confirmations until now count. A confirmation vouches for applied events, which the
   * views' rows may lack until they are published.
   */
  void onViewsPublished() {
    publicationNumber++;
  }

  private long getPublishedNs(FeedProof proof) {
    return proof.publicationNumber == publicationNumber ? proof.publishedNs : proof.confirmedNs;
  }

  Proof getProof(int feedId) {
    Feed feed = feeds.findFeed(feedId);
    if (feed == null) {
      return new Proof(Proof.NO_TIME, 0, StaleReason.FEED_BEHIND);
    }
    FeedProof proof = getFeedProof(feed.getName());
    long publishedNs = getPublishedNs(proof);
    if (publishedNs != Proof.NO_TIME && (!feed.isLost() || log.isExpired(publishedNs))) {
      proof.provenNs = publishedNs;
    }
    if (proof.provenNs != Proof.NO_TIME) {
      return new Proof(proof.provenNs, 0, StaleReason.FEED_BEHIND);
    }
    long estimateMs = feed.isLost() ? feed.getProofWallClockMs() : estimateWallClockMs(proof);
    return new Proof(Proof.NO_TIME, estimateMs, StaleReason.FEED_BEHIND);
  }

  /** Writes a tick record for each feed whose logged status is out of date. */
  void writeStatusChanges(WireWriter output) {
    proofs
        .entrySet()
        .removeIf(entry -> feeds.findFeed(entry.getKey()) == null && isExpired(entry.getValue()));
    for (int id = 0; id < feeds.getIdBound(); id++) {
      Feed feed = feeds.findFeed(id);
      if (feed == null) {
        continue;
      }
      FeedProof proof = getFeedProof(feed.getName());
      boolean lost = isExpired(proof) || (feed.isLost() && proof.confirmedNs == Proof.NO_TIME);
      if (lost != feed.isLost()) {
        ActorGraph.writeFeedStatus(
            output,
            feed.getName(),
            lost ? FeedStatus.LOST : FeedStatus.RESTORED,
            lost ? estimateWallClockMs(proof) : 0);
      }
    }
  }

  private FeedProof getFeedProof(String name) {
    return proofs.computeIfAbsent(name, unused -> new FeedProof(log.getNowNs()));
  }

  private boolean isExpired(FeedProof proof) {
    return log.isExpired(
        proof.confirmedNs == Proof.NO_TIME ? proof.firstSeenNs : proof.confirmedNs);
  }

  private long estimateWallClockMs(FeedProof proof) {
    if (proof.confirmedNs != Proof.NO_TIME) {
      return log.convertToWallClockMs(proof.confirmedNs);
    }
    return proof.firstSeenNs <= log.getStartNs()
        ? inheritedProofWallClockMs
        : log.convertToWallClockMs(proof.firstSeenNs);
  }
}
