package io.tieline.core.partition.state;

import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The feeds that wrote the last newest event of some source, under small ids that are reused. */
public final class FeedTable {
  /** The id that stands for events without a feed. */
  public static final int NO_FEED = 0;

  /** Feed ids are below this limit. */
  public static final int ID_LIMIT = 8192;

  /** The replicated state of one feed. */
  public static final class Feed {
    private final int id;
    private final String name;
    private int sourceCount;
    private boolean lost;
    private long proofWallClockMs;

    private Feed(int id, String name) {
      this.id = id;
      this.name = name;
    }

    public int getId() {
      return id;
    }

    public String getName() {
      return name;
    }

    /** Returns whether an owner has logged that the feed is cut off or behind. */
    public boolean isLost() {
      return lost;
    }

    /** Returns the wall-clock time of a lost feed's last proof; 0 if unknown. */
    public long getProofWallClockMs() {
      return proofWallClockMs;
    }

    void setStatus(boolean lost, long proofWallClockMs) {
      this.lost = lost;
      this.proofWallClockMs = proofWallClockMs;
    }
  }

  private final List<@Nullable Feed> feedsById = new ArrayList<>();
  private final Map<String, Feed> feedsByName = new HashMap<>();

  FeedTable() {
    feedsById.add(null);
  }

  public @Nullable Feed findFeed(String name) {
    return feedsByName.get(name);
  }

  public @Nullable Feed findFeed(int id) {
    return id < feedsById.size() ? feedsById.get(id) : null;
  }

  public boolean isEmpty() {
    return feedsByName.isEmpty();
  }

  /** Returns a bound above every id in use. */
  public int getIdBound() {
    return feedsById.size();
  }

  /** Returns the feed, which gets the lowest free id if it is new; null if no id is free. */
  @Nullable Feed findOrAddFeed(String name) {
    Feed feed = feedsByName.get(name);
    if (feed != null || feedsByName.size() + 1 == ID_LIMIT) {
      return feed;
    }
    int id = NO_FEED + 1;
    while (findFeed(id) != null) {
      id++;
    }
    return addFeed(id, name);
  }

  /** Changes the number of references to a feed, and removes it if none remains. */
  void addReferences(int id, int delta) {
    Feed feed = findFeed(id);
    if (feed != null && (feed.sourceCount += delta) == 0) {
      feedsById.set(id, null);
      feedsByName.remove(feed.name);
    }
  }

  private Feed addFeed(int id, String name) {
    while (feedsById.size() <= id) {
      feedsById.add(null);
    }
    Feed feed = new Feed(id, name);
    feedsById.set(id, feed);
    feedsByName.put(name, feed);
    return feed;
  }

  void writeSnapshot(WireWriter output) {
    output.writeVarLong(feedsByName.size());
    for (Feed feed : feedsById) {
      if (feed != null) {
        output.writeVarLong(feed.id).writeString(feed.name).writeVarLong(feed.sourceCount);
        output.writeBoolean(feed.lost).writeVarLong(feed.proofWallClockMs);
      }
    }
  }

  /** Fills an empty table. */
  void restoreSnapshot(WireReader input, int formatVersion) {
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      Feed feed = addFeed(input.readIndex(ID_LIMIT), input.readString());
      feed.sourceCount = input.readVarInt();
      feed.setStatus(input.readBoolean(), input.readVarLong());
    }
  }
}
