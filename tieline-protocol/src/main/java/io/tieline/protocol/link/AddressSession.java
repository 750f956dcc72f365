package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.MemoryBudget;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Serves a subscriber that names actors by address and knows nothing of partitions, such as a
 * WebSocket client. It has the credit, sweeps and proofs of any other link. Use it on the event
 * loop.
 */
public final class AddressSession {
  /** The limit on the subscriptions of one session. */
  public static final int MAX_SUBSCRIPTION_COUNT = 50_000;

  /** The session's transport. Link ids are unique in the session, and serials are not used. */
  public interface Transport extends FrameEncoder {
    /** States that the actor does not exist. A row follows if it is created. */
    void writeNotFound(int linkId);

    /** The subscriber has returned no credit for too long, and the session is closed. */
    void onTimeout();
  }

  private final ActorTrackers trackers;
  private final Transport transport;
  private final Publisher publisher;
  private final LinkBudget budget;
  private final MemoryBudget.Account account;
  private final Map<Integer, Subscription> subscriptions = new LinkedHashMap<>();
  private final Map<Integer, PublisherChannel> channelsByPartition = new HashMap<>();
  private boolean closed;

  AddressSession(
      ActorTrackers trackers, PublisherPool pool, LinkBudget budget, Transport transport) {
    this.budget = budget;
    account = budget.openAccount();
    this.trackers = trackers;
    this.transport = transport;
    publisher =
        new Publisher(
            pool,
            transport,
            () -> {
              close();
              transport.onTimeout();
            });
  }

  /** Handles the answer to a credit request, or 0, and the subscriber's clock when it sent that. */
  public void addCredit(long requestId, long tokenNs) {
    publisher.onCredit(requestId, tokenNs);
  }

  /** Opens a link for a subscriber that states no history. */
  public void subscribe(int linkId, ActorAddress address, long heldVersion) {
    subscribe(linkId, address, new HeldVersion(HeldVersion.UNKNOWN_HISTORY, heldVersion, false));
  }

  /**
   * Opens a link. Only versions above {@code held} are sent.
   *
   * @throws IllegalArgumentException if {@code linkId} is in use or the session or node is at its
   *     limit
   */
  public void subscribe(int linkId, ActorAddress address, HeldVersion held) {
    if (subscriptions.containsKey(linkId)) {
      throw new IllegalArgumentException("subscription id " + linkId + " is in use");
    }
    if (subscriptions.size() == MAX_SUBSCRIPTION_COUNT) {
      throw new IllegalArgumentException(
          "a connection may have at most " + MAX_SUBSCRIPTION_COUNT + " subscriptions");
    }
    if (!closed) {
      if (!budget.tryAddLink(account, LinkBudget.ANY_PARTITION, address)) {
        throw new IllegalArgumentException(LinkBudget.REFUSAL);
      }
      subscriptions.put(linkId, new Subscription(linkId, address, held));
      publisher.hasAddressedLinks = true;
    }
  }

  /** Conflates for at least {@code intervalNs} between two sweeps, which adds as much age. */
  public void setSweepInterval(long intervalNs) {
    publisher.sweepIntervalNs = intervalNs;
  }

  public void unsubscribe(int linkId) {
    Subscription subscription = subscriptions.remove(linkId);
    publisher.hasAddressedLinks = !subscriptions.isEmpty();
    if (subscription != null) {
      subscription.close();
    }
  }

  public void close() {
    closed = true;
    publisher.close();
    subscriptions.values().forEach(Subscription::close);
    subscriptions.clear();
    channelsByPartition.values().forEach(PublisherChannel::close);
    channelsByPartition.clear();
  }

  private final class Subscription implements ActorTracker.Observer {
    private final Runnable notice = this::writeNotice;
    private final int linkId;
    private final ActorTracker tracker;
    private HeldVersion held;
    private boolean trusted;
    private @Nullable PublishedLink link;
    private boolean notFoundDue;

    Subscription(int linkId, ActorAddress address, HeldVersion held) {
      this.linkId = linkId;
      this.held = held;
      tracker = trackers.addObserver(address, this);
      onLocationChanged();
    }

    @Override
    public void onLocationChanged() {
      if (link != null) {
        held = link.getHeldVersion().asMoved();
        trusted = link.trusted;
        link.close();
        link = null;
        // The subscriber must stop applying the proofs of the link's former group.
        publisher.addNotice(notice);
      }
      if (tracker.isNotFoundFor(this)) {
        held = HeldVersion.NONE;
        notFoundDue = true;
        publisher.addNotice(notice);
      }
      Copy copy = tracker.copy;
      if (copy != null && tracker.schema != null) {
        PublisherChannel channel =
            channelsByPartition.computeIfAbsent(
                copy.table.partitionId,
                id -> new PublisherChannel(publisher, id, copy.table, () -> {}));
        link =
            channel.openLink(
                tracker.address,
                StreamKind.forPriority(tracker.schema.priority()),
                linkId,
                0,
                held,
                trusted);
      }
    }

    private void writeNotice() {
      if (notFoundDue) {
        transport.writeNotFound(linkId);
      } else {
        transport.writeLeave(linkId, 0);
      }
      notFoundDue = false;
    }

    void close() {
      if (link != null) {
        link.close();
      }
      publisher.removeNotice(notice);
      trackers.removeObserver(tracker, this);
      budget.removeLink(account, LinkBudget.ANY_PARTITION, tracker.address);
    }
  }
}
