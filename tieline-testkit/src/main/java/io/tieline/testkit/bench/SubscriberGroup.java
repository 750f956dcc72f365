package io.tieline.testkit.bench;

import io.tieline.api.ActorAddress;
import io.tieline.client.transport.Credentials;
import io.tieline.devtools.load.ViewChecker;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.LinkClient;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.transport.NettyLoop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;

/**
 * Subscribers in one site that share a thread. Each is the link layer of a Java client, with its
 * own connections to that site's nodes.
 */
public final class SubscriberGroup implements AutoCloseable {
  private final ClientThread thread;
  private final List<ViewSubscription> subscriptions = new CopyOnWriteArrayList<>();
  private final Semaphore resumePermits = new Semaphore(0);

  SubscriberGroup(String site, List<NodeInfo> nodes, Credentials credentials) {
    thread = new ClientThread(site, nodes, credentials);
  }

  /** Adds one subscriber with a link to each of {@code addresses}, and returns those links. */
  public List<ViewSubscription> addSubscriber(
      List<ActorAddress> addresses, ViewSubscription.Listener listener) {
    List<ViewSubscription> added =
        thread
            .getLoop()
            .submit(() -> {
              LinkClient client = thread.createLinkClient();
              return addresses.stream()
                  .map(address -> client.subscribe(address, listener))
                  .toList();
            })
            .join();
    subscriptions.addAll(added);
    return added;
  }

  /**
   * Returns whether every copy is proven to include what was acknowledged before {@code timeNs}.
   */
  public boolean isCurrentSince(long timeNs) {
    long elapsedMs = (System.nanoTime() - timeNs) / 1_000_000;
    return subscriptions.stream()
        .allMatch(subscription -> {
          ViewSnapshot snapshot = subscription.getSnapshot();
          if (snapshot == null) {
            return false;
          }
          Freshness freshness =
              snapshot.getFreshness(NettyLoop.readClockNs(), System.currentTimeMillis());
          return freshness.status() != ViewStatus.STALE && freshness.ageMs() <= elapsedMs;
        });
  }

  public boolean hasStaleCopy() {
    return subscriptions.stream()
        .anyMatch(subscription -> ViewChecker.isStale(subscription.getSnapshot()));
  }

  /** Blocks the thread, so that the subscribers neither read their sockets nor send credit. */
  public void pauseReading() {
    thread.getLoop().execute(resumePermits::acquireUninterruptibly);
  }

  public void resumeReading() {
    resumePermits.release();
  }

  public String getSite() {
    return thread.getSite();
  }

  @Override
  public void close() {
    resumeReading();
    thread.close();
  }
}
