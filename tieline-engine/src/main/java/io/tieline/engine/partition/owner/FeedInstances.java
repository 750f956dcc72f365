package io.tieline.engine.partition.owner;

import io.tieline.engine.partition.feed.FeedNames;
import io.tieline.engine.partition.feed.FeedStatus;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.feed.FeedTable.Feed;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which feed instances are running, and decides which of them adopts the sources of a
 * stopped one.
 *
 * <p>An <em>orphan</em> is a lost instance that has sent nothing for the silence timeout. Its
 * sources go to an instance of the same name whose proof has not expired for equally long. An
 * instance that is only behind still asks for tokens, and so keeps its sources. None of these times
 * is logged, so a new owner starts both waits again.
 */
final class FeedInstances {
  /**
   * A name's further lost instances are merged into its oldest, so that a crash loop or a client
   * that passes no tokens does not fill the {@link FeedTable}.
   */
  static final int MAX_LOST_INSTANCE_COUNT = 64;

  private static final class Instance {
    final String key;
    final List<String> adopterNames;
    final long firstContactNs;
    long lastContactNs;
    long lastConfirmationNs = Long.MIN_VALUE;

    /** The time of the newest token that it has confirmed. */
    long proofNs = Long.MIN_VALUE;

    /** Since when {@link #proofNs} has not been expired. */
    long validSinceNs;

    Instance(String key, long nowNs) {
      this.key = key;
      adopterNames = FeedNames.listAdopterNames(key);
      firstContactNs = nowNs;
      lastContactNs = nowNs;
    }
  }

  private final OwnerLog log;
  private final FeedTable feeds;
  private final long silentAfterNs;

  /** The instances that have sources, or have confirmed recently, by key. */
  private final Map<String, Instance> instances = new HashMap<>();

  /** By name, the lowest key that has confirmed recently. */
  private final Map<String, String> primaryKeys = new HashMap<>();

  FeedInstances(OwnerLog log, FeedTable feeds, long silentAfterMs) {
    this.log = log;
    this.feeds = feeds;
    silentAfterNs = silentAfterMs * OwnerLog.NS_PER_MS;
  }

  /** Takes over the instances of an owner in the same process and term. */
  void continueFrom(FeedInstances predecessor) {
    instances.putAll(predecessor.instances);
  }

  /**
   * Records a message of the instance {@code key}, and returns its {@link
   * FeedNames#listAdopterNames}.
   */
  List<String> recordContact(String key) {
    Instance instance = instances.get(key);
    if (instance == null) {
      return FeedNames.listAdopterNames(key);
    }
    instance.lastContactNs = log.getNowNs();
    return instance.adopterNames;
  }

  /**
   * Records a confirmation, after which the proof {@code proofNs} is valid since {@code
   * validSinceNs}.
   */
  void recordProof(String key, long proofNs, long validSinceNs) {
    Instance instance = findOrAddInstance(key);
    instance.lastContactNs = log.getNowNs();
    instance.lastConfirmationNs = log.getNowNs();
    instance.proofNs = proofNs;
    instance.validSinceNs = validSinceNs;
  }

  /** See {@link io.tieline.protocol.ingest.FeedPresence#SECONDARY}. */
  boolean isSecondary(String key) {
    Instance instance = instances.get(key);
    return instance != null
        && primaryKeys.getOrDefault(instance.adopterNames.getFirst(), key).compareTo(key) < 0;
  }

  /** Writes a tick record for each adoption that is due, until the entry is full. */
  void writeAdoptions(WireWriter output) {
    Map<String, Instance> adopters = sweepInstances();
    Map<String, List<Feed>> lostFeedsByName = new LinkedHashMap<>();
    for (Feed feed : feeds.listFeeds()) {
      Instance writer = findOrAddInstance(feed.getWriterKey());
      if (!feed.isLost() || (feed.isTransitFeed() && feed.getReleaseVersion() == 0)) {
        continue;
      }
      Instance adopter = findAdopter(adopters, feed);
      if (adopter != null
          && adopter != writer
          && log.getNowNs() - writer.lastContactNs >= silentAfterNs) {
        writeAdoption(output, feed, adopter.key);
      } else if (!feed.isTransitFeed() && log.isExpired(writer.lastContactNs)) {
        lostFeedsByName.computeIfAbsent(feed.getWriterName(), _ -> new ArrayList<>()).add(feed);
      }
    }
    lostFeedsByName.values().forEach(lostFeeds -> mergeExcessInstances(output, lostFeeds));
  }

  /** Discards unused instances, renews {@link #primaryKeys}, and returns the adopters by name. */
  private Map<String, Instance> sweepInstances() {
    long recentNs = log.getNowNs() - 2 * log.getStaleAfterNs();
    instances
        .values()
        .removeIf(
            instance -> instance.lastConfirmationNs < recentNs && !feeds.hasSources(instance.key));
    primaryKeys.clear();
    // Of several candidates, the one that started last is most likely the orphan's restart.
    BinaryOperator<Instance> selectAdopter =
        BinaryOperator.maxBy(Comparator.comparingLong(instance -> instance.firstContactNs));
    Map<String, Instance> adopters = new HashMap<>();
    for (Instance instance : instances.values()) {
      if (instance.lastConfirmationNs < recentNs) {
        continue;
      }
      primaryKeys.merge(
          instance.adopterNames.getFirst(), instance.key, BinaryOperator.minBy(String::compareTo));
      if (!log.isExpired(instance.proofNs)
          && instance.proofNs - instance.validSinceNs >= silentAfterNs) {
        instance.adopterNames.forEach(name -> adopters.merge(name, instance, selectAdopter));
      }
    }
    return adopters;
  }

  private static @Nullable Instance findAdopter(Map<String, Instance> adopters, Feed orphan) {
    for (String name : orphan.getOrphanNames()) {
      Instance adopter = adopters.get(name);
      if (adopter != null) {
        return adopter;
      }
    }
    return null;
  }

  /** The oldest instance has the oldest proof, so no age is understated. */
  private void mergeExcessInstances(WireWriter output, List<Feed> lostFeeds) {
    lostFeeds.sort(Comparator.comparingLong(Feed::getProofWallClockMs));
    for (int index = 1; index <= lostFeeds.size() - MAX_LOST_INSTANCE_COUNT; index++) {
      writeAdoption(output, lostFeeds.get(index), lostFeeds.getFirst().getKey());
    }
  }

  private void writeAdoption(WireWriter output, Feed orphan, String adopterKey) {
    if (!log.isEntryFull(output)) {
      ActorGraph.writeFeedStatus(output, orphan.getKey(), FeedStatus.ADOPTED, 0);
      output.writeString(adopterKey);
    }
  }

  private Instance findOrAddInstance(String key) {
    return instances.computeIfAbsent(key, _ -> new Instance(key, log.getNowNs()));
  }
}
