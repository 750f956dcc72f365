package io.tieline.testkit.bench;

import io.tieline.api.ActorAddress;
import io.tieline.client.transport.Credentials;
import io.tieline.devtools.load.ViewChecker;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.LinkClient;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.runtime.control.ControlClient;
import io.tieline.transport.NettyLoop;
import io.tieline.transport.TransportOptions;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.slf4j.LoggerFactory;

/**
 * Subscribers in one site that share a thread. Each is the link layer of a Java client, with its
 * own connections to that site's nodes.
 */
public final class SubscriberGroup implements AutoCloseable {
  private final String site;
  private final NettyLoop loop;
  private final RemoteDirectory directory;
  private final List<ViewSubscription> subscriptions = new CopyOnWriteArrayList<>();
  private final Semaphore resumePermits = new Semaphore(0);

  SubscriberGroup(String site, List<NodeInfo> nodes, Credentials credentials) {
    this.site = site;
    loop =
        new NettyLoop(
            TransportOptions.forClient(
                    site,
                    failure ->
                        LoggerFactory.getLogger(SubscriberGroup.class)
                            .error("the subscribers in {} failed", site, failure))
                .withCredentials(credentials));
    directory =
        loop.submit(() ->
                new RemoteDirectory(
                    loop,
                    new ControlClient(loop),
                    nodes.stream()
                        .filter(node -> node.site().equals(site))
                        .map(NodeInfo::endpoint)
                        .toList(),
                    site))
            .join();
    loop.execute(() -> {
      directory.addMapListener(this::adoptClusterId);
      adoptClusterId();
    });
  }

  private void adoptClusterId() {
    ClusterMap map = directory.getMap();
    if (map != null) {
      loop.setClusterId(map.getSettings().clusterId());
    }
  }

  /** Adds one subscriber with a link to each of {@code addresses}, and returns those links. */
  public List<ViewSubscription> addSubscriber(
      List<ActorAddress> addresses, ViewSubscription.Listener listener) {
    List<ViewSubscription> added =
        loop.submit(
                () -> {
                  LinkClient client = new LinkClient(loop, directory, site);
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
    loop.execute(resumePermits::acquireUninterruptibly);
  }

  public void resumeReading() {
    resumePermits.release();
  }

  public String getSite() {
    return site;
  }

  @Override
  public void close() {
    resumeReading();
    loop.close();
  }
}
