package io.tieline.protocol.cluster;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.WireReader;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Routing hints for one event loop. A wrong hint costs time, never correctness: owners check every
 * request.
 */
public interface Directory {
  /** The location of an actor that every site has confirmed not to have. */
  long UNKNOWN = -1;

  /** The location of an actor that no reachable site has, while some site did not answer. */
  long UNREACHABLE = -2;

  /** Packs a location. A handle is the actor's number in its partition, and is never reused. */
  static long createLocation(int partitionId, int handle) {
    return (long) partitionId << 32 | handle;
  }

  static int getPartitionId(long location) {
    return (int) (location >>> 32);
  }

  static int getHandle(long location) {
    return (int) location;
  }

  /** Returns the newest map, or null before the first one arrives. */
  @Nullable ClusterMap getMap();

  /** Calls {@code listener} after each change of the map. */
  void addMapListener(Runnable listener);

  /** Returns the site of a client, whose nodes relay its feeds' queries; empty if unknown. */
  default String getSiteName() {
    return "";
  }

  /**
   * Finds actors of one type, without caching. {@code listener} is called once for each id, as soon
   * as its answer is known and within about one second.
   */
  void locate(int typeIndex, List<String> ids, LocationListener listener);

  /**
   * Like {@link #locate}, for actors that will be read through a node. It also finds those whose
   * site only a node can reach, by a detour, and can then take about three seconds.
   */
  default void locateForReading(int typeIndex, List<String> ids, LocationListener listener) {
    locate(typeIndex, ids, listener);
  }

  /**
   * Finds the partitions that had {@code views} a few seconds ago, without asking their sites.
   * {@code listener} is called only for matches, possibly more than once, and their handles are 0.
   */
  default void locateFallbackRows(List<ActorAddress> views, LocationListener listener) {}

  /**
   * Lists up to {@code limit} ids of one type above {@code afterId}, in order; null if a site did
   * not answer or its topology is changing. A page has at most {@link LookupCodec#MAX_ID_COUNT}
   * ids.
   */
  void listIds(int typeIndex, String afterId, int limit, Consumer<@Nullable List<String>> callback);

  /**
   * Returns the node that most probably owns the partition, or null if the map lacks the partition.
   */
  @Nullable NodeInfo findOwner(int partitionId);

  /**
   * Reports that {@code nodeName} refused the partition or did not answer. If it is the present
   * guess, the guess moves to {@code ownerHint}, or to the next replica if that is empty.
   */
  void reportNotOwner(int partitionId, String nodeName, String ownerHint);

  /**
   * Passes the reply of {@link LookupCodec#ID_RANGE_METHOD} to {@code callback}, or null after a
   * failure.
   */
  default void fetchIdRange(
      int typeIndex, long firstLocation, Consumer<@Nullable WireReader> callback) {
    callback.accept(null);
  }

  /** Receives the answers of {@link #locate}. */
  @FunctionalInterface
  interface LocationListener {
    /** {@code location} is a packed location, {@link #UNKNOWN} or {@link #UNREACHABLE}. */
    void onLocation(int idIndex, long location);

    /**
     * Replaces {@link #onLocation} with {@link #UNKNOWN} if every site's catalog has confirmed its
     * topology version after the look-up began. The id stays unknown while those versions last.
     */
    default void onUnknown(int idIndex, List<Long> topologyVersions) {
      onLocation(idIndex, UNKNOWN);
    }

    /**
     * Returns whether these are sources that the caller writes to for the first time. They are
     * probably in its own site, which is then asked before the others.
     */
    default boolean expectsHomeSite() {
      return false;
    }

    /** Returns whether the remaining answers may be omitted. Once true, it must stay true. */
    default boolean isCancelled() {
      return false;
    }

    /** Returns whether a match ends the search for the id. Otherwise it is ignored. */
    default boolean acceptsLocation(int idIndex, long location) {
      return true;
    }

    /** Returns whether {@link #onAbsent} is worth another request to the site. */
    default boolean needsAbsence(int idIndex, int siteIndex) {
      return false;
    }

    /** A site's owners have answered that they lack the id, whose location is still open. */
    default void onAbsent(int idIndex, int siteIndex) {}

    /** Called for each site's reply, even one without a match or a confirmed absence. */
    default void onSiteReply() {}
  }
}
