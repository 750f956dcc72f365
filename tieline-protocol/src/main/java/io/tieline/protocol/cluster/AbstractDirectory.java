package io.tieline.protocol.cluster;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.Directory.LocationListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The owner guesses and look-ups of clients and nodes. A subclass obtains the map.
 *
 * <p>Look-ups of one loop cycle share batches. Those that start before the first map wait briefly
 * for it. Those that {@linkplain LocationListener#expectsHomeSite expect the home site} also share
 * a batch while that site works on an earlier one, so a busy site gets fewer and larger requests.
 */
public abstract class AbstractDirectory implements Directory {
  private static final long FIRST_MAP_TIMEOUT_NS = 900_000_000;
  private static final long ID_RANGE_TIMEOUT_NS = 10_000_000_000L;
  private static final long FALLBACK_TIMEOUT_NS = 5_000_000_000L;

  private final EventLoop loop;
  private final ControlClient control;
  private final List<Runnable> mapListeners = new ArrayList<>();
  private final Map<Integer, String> ownerGuesses = new HashMap<>();
  private final List<SiteChannel> siteChannels = new ArrayList<>();
  private final List<Consumer<List<SiteChannel>>> pendingLookups = new ArrayList<>();
  private final Timer lookupTimer;
  private @Nullable LocateBatch openBatch;
  private @Nullable LocateBatch openHomeBatch;

  /** The batches that wait for the home site's answer. */
  private int awaitedHomeCount;

  /** The index of the nearest site, or -1. */
  private int homeIndex = -1;

  private volatile @Nullable ClusterMap map;

  protected AbstractDirectory(EventLoop loop, ControlClient control) {
    this.loop = loop;
    this.control = control;
    lookupTimer = loop.createTimer(this::startLookups);
  }

  /** Any thread may call this method. */
  @Override
  public final @Nullable ClusterMap getMap() {
    return map;
  }

  @Override
  public final void addMapListener(Runnable listener) {
    mapListeners.add(listener);
  }

  @Override
  public final void locate(int typeIndex, List<String> ids, LocationListener listener) {
    int offset = 0;
    while (offset < ids.size()) {
      LocateBatch batch =
          homeIndex >= 0 && listener.expectsHomeSite()
              ? getHomeBatch(typeIndex)
              : getBatch(typeIndex);
      int count = Math.min(batch.getFreeCount(), ids.size() - offset);
      batch.addIds(ids.subList(offset, offset + count), offset, listener);
      offset += count;
    }
  }

  private LocateBatch getBatch(int typeIndex) {
    if (openBatch == null || !openBatch.acceptsIds(typeIndex)) {
      openBatch = new LocateBatch(loop, typeIndex);
      addLookup(openBatch::start);
    }
    return Objects.requireNonNull(openBatch);
  }

  private LocateBatch getHomeBatch(int typeIndex) {
    if (openHomeBatch == null || !openHomeBatch.acceptsIds(typeIndex)) {
      startHomeBatch();
      openHomeBatch = new LocateBatch(loop, typeIndex);
    }
    lookupTimer.scheduleBy(loop.getNowNs());
    return openHomeBatch;
  }

  private void startHomeBatch() {
    LocateBatch batch = openHomeBatch;
    openHomeBatch = null;
    if (batch != null) {
      awaitedHomeCount++;
      batch.startAtHome(
          List.copyOf(siteChannels),
          homeIndex,
          () -> {
            awaitedHomeCount--;
            lookupTimer.scheduleBy(loop.getNowNs());
          });
    }
  }

  @Override
  public final void listIds(
      int typeIndex, String afterId, int limit, Consumer<@Nullable List<String>> callback) {
    addLookup(sites -> new IdListing(typeIndex, afterId, limit, callback).start(sites, map));
  }

  @Override
  public final @Nullable NodeInfo findOwner(int partitionId) {
    ClusterMap current = map;
    PartitionInfo partition = current == null ? null : current.findPartition(partitionId);
    if (current == null || partition == null) {
      onMapOutdated();
      return null;
    }
    return current.findNode(ownerGuesses.getOrDefault(partitionId, partition.replicas().get(0)));
  }

  @Override
  public final void reportNotOwner(int partitionId, String nodeName, String ownerHint) {
    ClusterMap current = map;
    PartitionInfo partition = current == null ? null : current.findPartition(partitionId);
    if (current == null || partition == null) {
      return;
    }
    List<String> replicas = partition.replicas();
    // A node without a hint, or one that leads and does not serve, may have handed its site over.
    if (!replicas.contains(ownerHint) || ownerHint.equals(nodeName)) {
      onMapOutdated();
    }
    if (ownerGuesses.getOrDefault(partitionId, replicas.get(0)).equals(nodeName)) {
      ownerGuesses.put(
          partitionId,
          current.findNode(ownerHint) != null
              ? ownerHint
              : replicas.get((replicas.indexOf(nodeName) + 1) % replicas.size()));
    }
  }

  @Override
  public final void locateFallbackRows(List<ActorAddress> views, LocationListener listener) {
    WireWriter body =
        new WireWriter()
            .writeList(
                views,
                (output, view) -> LookupCodec.writeId(output.writeString(view.type()), view.id()));
    ControlCallback callback =
        ControlCallback.of(
            reply -> LookupCodec.readMatches(reply, views.size(), listener), message -> {});
    for (NodeInfo node : listFallbackContacts()) {
      control.call(
          node.endpoint(), LookupCodec.LOCATE_FALLBACK_METHOD, body, FALLBACK_TIMEOUT_NS, callback);
    }
  }

  @Override
  public final void fetchIdRange(
      int typeIndex, long firstLocation, Consumer<@Nullable WireReader> callback) {
    NodeInfo node = findOwner(Directory.getPartitionId(firstLocation));
    if (node == null) {
      callback.accept(null);
      return;
    }
    control.call(
        node.endpoint(),
        LookupCodec.ID_RANGE_METHOD,
        new WireWriter().writeVarLong(typeIndex).writeVarLong(firstLocation),
        ID_RANGE_TIMEOUT_NS,
        ControlCallback.of(callback::accept, message -> callback.accept(null)));
  }

  /** Returns the nodes that {@link #locateFallbackRows} asks: by default, one of each site. */
  protected List<NodeInfo> listFallbackContacts() {
    return siteChannels.stream().map(SiteChannel::getContact).toList();
  }

  /** Returns the node through which this directory reaches a site. Requires a map. */
  public final NodeInfo getContact(int siteIndex) {
    return siteChannels.get(siteIndex).getContact();
  }

  /** Moves on to the site's next node, if {@code node} is its contact. */
  public final void reportContactFailure(int siteIndex, NodeInfo node) {
    siteChannels.get(siteIndex).reportFailure(node);
  }

  /** A peer named a partition or a replica that the map lacks. */
  protected abstract void onMapOutdated();

  /**
   * Publishes a newer map.
   *
   * @param homeSite the nearest site, whose contact is replaced sooner when it is silent
   * @param contactIndex the position of the first contact among each site's nodes
   */
  protected final void publishMap(ClusterMap newMap, String homeSite, int contactIndex) {
    ClusterMap previous = map;
    map = newMap;
    if (previous == null) {
      for (SiteMap site : newMap.getSites()) {
        int siteIndex = site.getIndex();
        homeIndex = site.name().equals(homeSite) ? siteIndex : homeIndex;
        siteChannels.add(
            new SiteChannel(
                loop,
                control,
                () -> Objects.requireNonNull(map).getSites().get(siteIndex),
                site.name().equals(homeSite),
                contactIndex));
      }
      lookupTimer.scheduleBy(loop.getNowNs());
    } else {
      ownerGuesses
          .entrySet()
          .removeIf(guess ->
              newMap.findNode(guess.getValue()) == null
                  || !Objects.equals(
                      previous.findPartition(guess.getKey()),
                      newMap.findPartition(guess.getKey())));
    }
    List.copyOf(mapListeners).forEach(Runnable::run);
  }

  private void addLookup(Consumer<List<SiteChannel>> lookup) {
    pendingLookups.add(lookup);
    lookupTimer.scheduleBy(loop.getNowNs() + (map == null ? FIRST_MAP_TIMEOUT_NS : 0));
  }

  private void startLookups() {
    List<Consumer<List<SiteChannel>>> lookups = List.copyOf(pendingLookups);
    pendingLookups.clear();
    openBatch = null;
    List<SiteChannel> channels = List.copyOf(siteChannels);
    lookups.forEach(lookup -> lookup.accept(channels));
    if (openHomeBatch != null && (awaitedHomeCount == 0 || !openHomeBatch.isSmall())) {
      startHomeBatch();
    }
  }
}
