package io.tieline.protocol.link;

import io.tieline.api.LinkPriority;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One partition on one connection. Until it is activated it is a probe, which has no links and only
 * learns the node's path to the owner. The active channel subscribes to every copy of the table.
 *
 * <p>A link's id is its copy's slot. Slots are reused while records are in flight, so each
 * subscription has a serial, and records count only after the publisher has echoed that serial.
 */
final class SubscriberChannel implements Upstream {
  private static final int NOT_SUBSCRIBED = 0;
  private static final long REFUSAL_RETRY_INTERVAL_NS = 1_000_000_000L;
  private static final int MAX_RETRY_COUNT = 4_096;

  final SubscriberConnection connection;
  final CopyTable table;
  final int id;

  /** Since when the channel has had a usable path, as its {@link RouteSelector} saw it; or 0. */
  long usableSinceNs;

  final long openTimeNs;

  private final LinkCache cache;
  private final List<ArrayDeque<Copy>> unsentCopiesByPriority = new ArrayList<>();
  private final ArrayDeque<Integer> unsentReleasedSlots = new ArrayDeque<>();

  /** By the publisher's group number and the stream, since each stream sweeps by itself. */
  private final Map<Long, ProofSource> sources = new HashMap<>();

  /** Most channels have one source, which this finds without the map. */
  private @Nullable ProofSource lastSource;

  private long lastSourceKey;
  private StreamKind selectedKind = StreamKind.HIGH;
  private boolean active;
  private boolean statusKnown;
  private long resetTimeNs;
  private List<String> path = List.of();
  private List<String> chain = List.of();
  private boolean pathReported;
  private int pinnedCopyCount;
  private int lastSerial;
  private final Set<Copy> refusedCopies = new LinkedHashSet<>();
  private long nextRetryNs;
  private boolean refusalLogged;

  SubscriberChannel(LinkCache cache, SubscriberConnection connection, CopyTable table, int id) {
    this.cache = cache;
    this.connection = connection;
    this.table = table;
    this.id = id;
    openTimeNs = cache.loop.getNowNs();
    for (int index = 0; index < LinkPriority.values().length; index++) {
      unsentCopiesByPriority.add(new ArrayDeque<>(0));
    }
  }

  boolean isActive() {
    return active;
  }

  /** Returns whether the node has reported its status and its connection is not silent. */
  boolean isResponsive() {
    return statusKnown && !connection.dialer.hasFailed();
  }

  /**
   * Returns whether a new connection's first status is awaited, and less than {@code slackNs} late.
   */
  boolean isResubscribing(long slackNs) {
    return pathReported
        && !statusKnown
        && !connection.dialer.hasFailed()
        && cache.loop.getNowNs() - resetTimeNs < connection.dialer.getRoundTripNs() + slackNs;
  }

  /** Returns the nodes from the publisher to the owner; empty if either is unreachable. */
  List<String> getPath() {
    return isResponsive() ? path : List.of();
  }

  /** Returns the publisher's {@link CopyTable#getChain}; empty if it is unreachable. */
  List<String> getChain() {
    return isResponsive() ? chain : List.of();
  }

  /** Returns whether the channel has had a path, and has none now. */
  boolean hasLostPath() {
    return pathReported && getPath().isEmpty();
  }

  /** Returns how many pinned views the node holds while it has no path to the owner. */
  int getPinnedCopyCount() {
    return isResponsive() ? pinnedCopyCount : 0;
  }

  void activate() {
    active = true;
    subscribeAll();
  }

  /** Forgets what the publisher knew, after the connection was lost or replaced. */
  void resetState() {
    statusKnown = false;
    resetTimeNs = cache.loop.getNowNs();
    sources.clear();
    lastSource = null;
    unsentCopiesByPriority.forEach(ArrayDeque::clear);
    unsentReleasedSlots.clear();
    refusedCopies.clear();
    if (active) {
      subscribeAll();
    }
    table.routeSelector.scheduleUpdate();
  }

  private void subscribeAll() {
    table.listCopies().forEach(this::addCopy);
  }

  @Override
  public void addCopy(Copy copy) {
    copy.upstreamId = NOT_SUBSCRIBED;
    table.confirmedSlots.clear(copy.slot);
    queueSubscription(copy);
  }

  /** Repeats a subscription, to change its pace. The present link works until that is sent. */
  @Override
  public void resubscribeCopy(Copy copy) {
    if (copy.upstreamId != NOT_SUBSCRIBED) {
      queueSubscription(copy);
    }
  }

  private void queueSubscription(Copy copy) {
    ClusterSettings settings = cache.getMap().getSettings();
    int typeIndex = settings.findTypeIndex(PartialAddress.getSchemaName(copy.address));
    if (typeIndex >= 0 && connection.dialer.isConnected()) {
      unsentCopiesByPriority.get(settings.schemas().get(typeIndex).priority().ordinal()).add(copy);
      connection.scheduleSend();
    }
  }

  @Override
  public void removeCopy(Copy copy) {
    refusedCopies.remove(copy);
    if (copy.upstreamId != NOT_SUBSCRIBED) {
      unsentReleasedSlots.add(copy.slot);
      connection.scheduleSend();
    }
  }

  @Override
  public void close() {
    active = false;
    connection.closeChannel(this);
  }

  boolean hasRequests(LinkPriority priority) {
    return !unsentReleasedSlots.isEmpty()
        || !unsentCopiesByPriority.get(priority.ordinal()).isEmpty();
  }

  /** Writes requests until {@code output} has {@code limitBytes}. Releases precede slot reuse. */
  void writeRequests(LinkPriority priority, WireWriter output, int limitBytes) {
    LinkFormat.writeTag(output, LinkFormat.SELECT_CHANNEL, id);
    while (!unsentReleasedSlots.isEmpty() && output.getLength() < limitBytes) {
      LinkFormat.writeTag(output, LinkFormat.UNSUBSCRIBE, unsentReleasedSlots.remove());
    }
    ClusterSettings settings = cache.getMap().getSettings();
    ArrayDeque<Copy> copies = unsentCopiesByPriority.get(priority.ordinal());
    SubscriptionCodec codec = new SubscriptionCodec();
    boolean proofsDetached = false;
    while (!copies.isEmpty() && output.getLength() < limitBytes) {
      Copy copy = copies.remove();
      if (table.findCopy(copy.slot) == copy) {
        ProofGroup group = copy.getGroup();
        if (table.confirmedSlots.get(copy.slot) && group != null) {
          // The rows of the replaced link are ignored from now on, so its proofs must be too.
          table.joinSource(copy, new ProofSource(group.selectProof()));
          proofsDetached = true;
        }
        table.confirmedSlots.clear(copy.slot);
        lastSerial = lastSerial % Integer.MAX_VALUE + 1;
        copy.upstreamId = lastSerial;
        codec.writeSubscription(
            output,
            new SubscriptionCodec.Subscription(
                copy.slot,
                lastSerial,
                settings.findTypeIndex(PartialAddress.getSchemaName(copy.address)),
                PartialAddress.isPartial(copy.address),
                copy.address.id(),
                copy.getHeldVersion(),
                copy.background));
      }
    }
    if (proofsDetached) {
      table.commitChanges();
    }
  }

  void onStatus(List<String> newChain, boolean reachesOwner, int newPinnedCopyCount) {
    statusKnown = true;
    chain = newChain;
    path = reachesOwner ? newChain : List.of();
    pathReported |= reachesOwner;
    pinnedCopyCount = newPinnedCopyCount;
    table.routeSelector.scheduleUpdate();
  }

  void selectStream(StreamKind kind) {
    selectedKind = kind;
  }

  private long getSourceKey(int group) {
    return (long) group << 2 | selectedKind.ordinal();
  }

  void onProof(int group, Proof proof) {
    long key = getSourceKey(group);
    if (lastSource == null || key != lastSourceKey) {
      lastSource = sources.computeIfAbsent(key, ignored -> new ProofSource(proof));
      lastSourceKey = key;
    }
    table.setProof(lastSource, proof);
  }

  /** Handles a subscription that the publisher has no memory for. It is repeated later. */
  void onRefusal(int slot, int serial) {
    Copy copy = table.findCopy(slot);
    if (copy == null || copy.upstreamId != serial) {
      return;
    }
    if (!refusalLogged) {
      refusalLogged = true;
      cache
          .loop
          .getLog()
          .logWarning(
              "node "
                  + connection.nodeName
                  + " refuses links to partition "
                  + table.partitionId
                  + ": "
                  + LinkBudget.REFUSAL);
    }
    copy.upstreamId = NOT_SUBSCRIBED;
    refusedCopies.add(copy);
    nextRetryNs = cache.loop.getNowNs() + REFUSAL_RETRY_INTERVAL_NS;
    table.setRefused(copy, true);
  }

  /**
   * Call it periodically. Each call repeats some subscriptions, unless one was refused recently.
   */
  void retryRefusedCopies() {
    if (!refusedCopies.isEmpty() && cache.loop.getNowNs() >= nextRetryNs) {
      for (Copy copy : refusedCopies.stream().limit(MAX_RETRY_COUNT).toList()) {
        refusedCopies.remove(copy);
        addCopy(copy);
      }
    }
  }

  /** Handles a link's move into {@code group}; a negative group means that the actor is gone. */
  void onConfirmation(int slot, int serial, int group, long historyId, int destinationId) {
    Copy copy = table.findCopy(slot);
    if (copy == null || copy.upstreamId != serial) {
      return;
    }
    if (!table.confirmedSlots.get(slot) && selectedKind.priority != LinkPriority.HIGH) {
      table.resumeSlot = slot + 1;
    }
    table.confirmedSlots.set(slot);
    table.setRefused(copy, false);
    if (group < 0) {
      table.markGone(copy, destinationId);
      return;
    }
    if (historyId == HeldVersion.UNKNOWN_HISTORY) {
      table.detachProof(copy);
      return;
    }
    ProofSource source = sources.get(getSourceKey(group));
    if (source == null) {
      throw new MalformedDataException("link " + slot + " joins undefined proof group " + group);
    }
    table.setHistory(copy, historyId);
    table.joinSource(copy, source);
  }
}
