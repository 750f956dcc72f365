package io.tieline.engine.partition.feed;

import io.tieline.protocol.ingest.FeedKey;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The feed instances that wrote the last current event of some source, or have adopted it. Each has
 * a {@link FeedKey}, and a small id that is reused.
 *
 * <p>A source that is frozen for a move refuses events while its feed keeps confirming. It
 * therefore changes to that feed's <em>transit feed</em>, which the gateway confirms only while
 * none of its events waits. It returns once its feed has confirmed a token from after its release.
 */
public final class FeedTable {
  /** The id that stands for events without a feed. */
  public static final int NO_FEED = 0;

  /**
   * The name of the lost feed that takes the sources of the feeds that a full table has evicted.
   * They stay unreachable until they report, or an operator retires this feed.
   */
  public static final String EVICTED_FEEDS = "(evicted feeds)";

  /** The limit on the number of feeds, apart from {@link #EVICTED_FEEDS}. */
  public static final int MAX_FEED_COUNT = 8191;

  /** Feed ids are below this limit. */
  public static final int ID_LIMIT = MAX_FEED_COUNT + 2;

  /** The replicated state of one feed instance. */
  public static final class Feed {
    private final int id;
    private final String key;
    private final List<String> orphanNames;
    private int sourceCount;
    private boolean lost;
    private long proofWallClockMs;
    public long releaseVersion;
    public long joinNumber;

    private Feed(int id, String key) {
      this.id = id;
      this.key = key;
      orphanNames = FeedNames.listOrphanNames(key);
    }

    public int getId() {
      return id;
    }

    public String getKey() {
      return key;
    }

    public boolean isTransitFeed() {
      return key.startsWith(FeedToken.TRANSIT_FEED_PREFIX);
    }

    /** Returns the key that the gateway uses, also for a transit feed. */
    public String getWriterKey() {
      return extractWriterKey(key);
    }

    /** Returns the name that the gateway chose, and that operators see. */
    public String getWriterName() {
      return orphanNames.getFirst();
    }

    public boolean isOtherInstanceOf(Feed other) {
      return getWriterName().equals(other.getWriterName())
          && !getWriterKey().equals(other.getWriterKey());
    }

    /** See {@link FeedNames}. */
    public List<String> getOrphanNames() {
      return orphanNames;
    }

    /** Returns the version of a transit feed's last release; 0 if no source waits to return. */
    public long getReleaseVersion() {
      return releaseVersion;
    }

    /** Identifies the last time that a source joined the feed; 0 once it has confirmed since. */
    public long getJoinNumber() {
      return joinNumber;
    }

    /** Returns the number of this partition's sources that are behind the feed. */
    public int getSourceCount() {
      return sourceCount;
    }

    /** Returns whether an owner has logged that the feed is cut off or behind. */
    public boolean isLost() {
      return lost;
    }

    /** Returns the wall-clock time of a lost feed's last proof; 0 if unknown. */
    public long getProofWallClockMs() {
      return proofWallClockMs;
    }

    public void setStatus(boolean lost, long proofWallClockMs) {
      this.lost = lost;
      this.proofWallClockMs = proofWallClockMs;
    }
  }

  public final FeedMembers members = new FeedMembers();

  private final List<@Nullable Feed> feedsById = new ArrayList<>();
  private final Map<String, Feed> feedsByKey = new HashMap<>();
  private final Map<String, Set<Feed>> feedsByOrphanName = new HashMap<>();
  private long lastJoinNumber;

  /** The writers that have closed while the states of their sources may be on their way here. */
  public final Set<String> closedKeys = new LinkedHashSet<>();

  /** Counts the changes of status on this replica. It is not part of the replicated state. */
  public long statusChangeCount;

  public FeedTable() {
    feedsById.add(null);
  }

  public static String getTransitKey(String key) {
    return FeedToken.TRANSIT_FEED_PREFIX + key;
  }

  public static String extractWriterKey(String key) {
    return key.startsWith(FeedToken.TRANSIT_FEED_PREFIX)
        ? key.substring(FeedToken.TRANSIT_FEED_PREFIX.length())
        : key;
  }

  /** Returns whether {@code name} is among the {@link Feed#getOrphanNames} of some feed. */
  public boolean containsName(String name) {
    return feedsByOrphanName.containsKey(name);
  }

  /** Returns the feeds of the other instances with the name of {@code feed}. */
  public Stream<Feed> streamOtherInstances(Feed feed) {
    return feedsByOrphanName.getOrDefault(feed.getWriterName(), Set.of()).stream()
        .filter(feed::isOtherInstanceOf);
  }

  public @Nullable Feed findTransitFeed(String key) {
    return feedsByKey.get(getTransitKey(key));
  }

  /** Returns whether the instance {@code key} has sources, in transit or not. */
  public boolean hasSources(String key) {
    return findFeed(key) != null || findTransitFeed(key) != null;
  }

  public @Nullable Feed findFeed(String key) {
    return feedsByKey.get(key);
  }

  public @Nullable Feed findFeed(int id) {
    return id < feedsById.size() ? feedsById.get(id) : null;
  }

  /** Returns a number that changes when a source joins a feed, or a feed is lost or restored. */
  public long getRevision() {
    return lastJoinNumber + statusChangeCount;
  }

  public boolean isEmpty() {
    return feedsByKey.isEmpty();
  }

  /** Returns the feeds in the order of their ids. */
  public List<Feed> listFeeds() {
    return feedsById.stream().filter(Objects::nonNull).toList();
  }

  /** Returns a bound above every id in use. */
  public int getIdBound() {
    return feedsById.size();
  }

  /** Returns the feed, which is added if it is new; null if the table is full. */
  public @Nullable Feed findOrAddFeed(String key) {
    Feed feed = feedsByKey.get(key);
    return feed != null || isFull() ? feed : addFeed(findFreeId(), key);
  }

  /**
   * Like {@link #findOrAddFeed}. A new instance of a lost feed is lost until it confirms, so that a
   * restart alone makes no view less stale.
   */
  public @Nullable Feed findOrAddWriter(String key) {
    boolean isNew = !feedsByKey.containsKey(key);
    Feed feed = findOrAddFeed(key);
    if (isNew && feed != null) {
      streamOtherInstances(feed)
          .filter(Feed::isLost)
          .mapToLong(Feed::getProofWallClockMs)
          .min()
          .ifPresent(proofMs -> feed.setStatus(true, proofMs));
    }
    return feed;
  }

  /** Returns the feed for an imported source. A lost one keeps the oldest proof of its sources. */
  public Feed importFeed(String key, boolean lost, long proofWallClockMs) {
    boolean isNew = !feedsByKey.containsKey(key);
    Feed feed = findOrAddFeed(key);
    if (feed == null) {
      return findOrAddEvictedFeeds(proofWallClockMs);
    }
    if (isNew) {
      feed.setStatus(lost, proofWallClockMs);
    } else if (lost && feed.lost) {
      feed.proofWallClockMs = Math.min(feed.proofWallClockMs, proofWallClockMs);
    }
    return feed;
  }

  /** Returns {@link #EVICTED_FEEDS}. If it is new, it has the proof {@code proofWallClockMs}. */
  public Feed findOrAddEvictedFeeds(long proofWallClockMs) {
    Feed feed = feedsByKey.get(EVICTED_FEEDS);
    if (feed == null) {
      feed = addFeed(findFreeId(), EVICTED_FEEDS);
      feed.setStatus(true, proofWallClockMs);
    }
    feed.proofWallClockMs = Math.min(feed.proofWallClockMs, proofWallClockMs);
    return feed;
  }

  /** Returns the feed that has been lost for the longest time, or null if none can be evicted. */
  public @Nullable Feed findEvictionCandidate() {
    Feed oldest = null;
    for (Feed feed : feedsById) {
      if (feed != null
          && feed.lost
          && (oldest == null || feed.proofWallClockMs < oldest.proofWallClockMs)
          && !feed.key.equals(EVICTED_FEEDS)) {
        oldest = feed;
      }
    }
    return oldest;
  }

  private boolean isFull() {
    return feedsByKey.size() - (feedsByKey.containsKey(EVICTED_FEEDS) ? 1 : 0) >= MAX_FEED_COUNT;
  }

  private int findFreeId() {
    int id = NO_FEED + 1;
    while (findFeed(id) != null) {
      id++;
    }
    return id;
  }

  /** Moves a source between two different feeds, either of which may be {@link #NO_FEED}. */
  public void moveSource(int handle, int oldFeedId, int feedId) {
    if (oldFeedId != NO_FEED) {
      members.removeSource(oldFeedId, handle);
      addReferences(oldFeedId, -1);
    }
    if (feedId != NO_FEED) {
      members.addSource(feedId, handle);
      addReferences(feedId, 1);
      rejoinFeed(feedId);
    }
  }

  /** Records that some row has begun to depend on the feed, if there is one. */
  public void rejoinFeed(int feedId) {
    Feed feed = findFeed(feedId);
    if (feed != null) {
      feed.joinNumber = ++lastJoinNumber;
    }
  }

  /** Treats every source as new to its feed, after a loss of events or a change of links. */
  public void rejoinAllFeeds() {
    lastJoinNumber++;
    feedsByKey.values().forEach(feed -> feed.joinNumber = lastJoinNumber);
  }

  /** Changes the number of references to a feed, and removes it if none remains. */
  public void addReferences(int id, int delta) {
    Feed feed = findFeed(id);
    if (feed != null && (feed.sourceCount += delta) == 0) {
      feedsById.set(id, null);
      feedsByKey.remove(feed.key);
      for (String name : feed.orphanNames) {
        feedsByOrphanName.computeIfPresent(
            name, (_, feeds) -> feeds.remove(feed) && feeds.isEmpty() ? null : feeds);
      }
    }
  }

  private Feed addFeed(int id, String key) {
    while (feedsById.size() <= id) {
      feedsById.add(null);
    }
    Feed feed = new Feed(id, key);
    feedsById.set(id, feed);
    feedsByKey.put(key, feed);
    feed.orphanNames.forEach(
        name -> feedsByOrphanName.computeIfAbsent(name, _ -> new HashSet<>()).add(feed));
    return feed;
  }

  public void writeSnapshot(WireWriter output) {
    output.writeVarLong(lastJoinNumber).writeVarLong(feedsByKey.size());
    for (Feed feed : feedsById) {
      if (feed != null) {
        output.writeVarLong(feed.id).writeString(feed.key).writeVarLong(feed.sourceCount);
        output.writeBoolean(feed.lost).writeVarLong(feed.proofWallClockMs);
        output.writeVarLong(feed.releaseVersion).writeVarLong(feed.joinNumber);
      }
    }
    output.writeList(closedKeys, WireWriter::writeString);
  }

  /** Fills an empty table. */
  public void restoreSnapshot(WireReader input, int formatVersion) {
    lastJoinNumber = formatVersion > 1 ? input.readVarLong() : 0;
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      Feed feed = addFeed(input.readIndex(ID_LIMIT), input.readString());
      feed.sourceCount = input.readVarInt();
      feed.setStatus(input.readBoolean(), input.readVarLong());
      feed.releaseVersion = formatVersion > 1 ? input.readVarLong() : 0;
      feed.joinNumber = formatVersion > 1 ? input.readVarLong() : 0;
    }
    if (formatVersion >= 5) {
      closedKeys.addAll(input.readList(WireReader::readString));
    }
  }
}
