package io.tieline.engine.partition.owner;

import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.feed.FeedTable.Feed;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.link.Proof;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Issues and dates feed tokens. A token is this owner's time plus a random offset, so the token of
 * another owner falls outside this owner's term, and counts only through a {@link TokenRange}.
 */
final class FeedTokens {
  private final OwnerLog log;
  private final FeedTable feeds;
  private final List<TokenRange> formerRanges = new ArrayList<>();
  private long tokenOffset;
  private long firstTokenNs;

  /**
   * The newest {@link Feed#getReleaseVersion} that this owner has seen, first at {@link
   * #releaseNs}.
   */
  private long releaseVersion;

  private long releaseNs = Long.MIN_VALUE;
  private long importNumber;

  FeedTokens(OwnerLog log, FeedTable feeds, long tokenOffset) {
    this.log = log;
    this.feeds = feeds;
    this.tokenOffset = tokenOffset;
    importNumber = tokenOffset & FeedToken.IMPORT_MASK;
    firstTokenNs = log.getStartNs() - 2 * FeedToken.IMPORT_MASK;
  }

  /** Takes over the tokens of an instance in the same process and term. */
  void continueFrom(FeedTokens predecessor) {
    tokenOffset = predecessor.tokenOffset;
    firstTokenNs = predecessor.firstTokenNs;
    importNumber = predecessor.importNumber;
    releaseVersion = predecessor.releaseVersion;
    releaseNs = predecessor.releaseNs;
    formerRanges.addAll(predecessor.formerRanges);
  }

  long getReleaseNs() {
    return releaseNs;
  }

  TokenRange getTokenRange() {
    long lastToken = log.getNowNs() + tokenOffset;
    return new TokenRange(firstTokenNs + tokenOffset, lastToken, lastToken, log.getNowNs());
  }

  void addFormerRange(TokenRange range) {
    formerRanges.add(range);
  }

  long findIssueTimeNs(long token) {
    long timeNs = token - tokenOffset;
    if (timeNs >= firstTokenNs && timeNs <= log.getNowNs()) {
      return timeNs;
    }
    long latestNs = Proof.NO_TIME;
    for (TokenRange range : formerRanges) {
      latestNs = Math.max(latestNs, range.findIssueTimeNs(token));
    }
    // A deposed owner can still issue tokens, but they announce no release of this one.
    latestNs = Math.min(latestNs, firstTokenNs);
    return latestNs == Proof.NO_TIME || log.isExpired(latestNs) ? Proof.NO_TIME : latestNs;
  }

  /**
   * Returns whether sources of {@code feed} wait for a confirmation from after {@link #releaseNs}.
   */
  boolean checkRelease(@Nullable Feed feed) {
    long version = feed == null ? 0 : feed.getReleaseVersion();
    if (version > releaseVersion) {
      releaseVersion = version;
      releaseNs = log.getNowNs();
      importNumber = importNumber % FeedToken.IMPORT_MASK + 1;
    }
    return version != 0;
  }

  /** The import number replaces the lowest bits, and never makes the token later than now. */
  long createToken(String key) {
    long token = (log.getNowNs() + tokenOffset - FeedToken.IMPORT_MASK) & ~FeedToken.IMPORT_MASK;
    return checkRelease(feeds.findTransitFeed(key))
            || log.getNowNs() < releaseNs + FeedToken.IMPORT_PERIOD_NS
        ? token | importNumber
        : token;
  }
}
