package io.tieline.testkit.bench;

import io.tieline.client.transport.Credentials;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.protocol.link.LinkClient;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.control.ControlClient;
import io.tieline.transport.NettyLoop;
import io.tieline.transport.TransportOptions;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** An event loop and a copy of the cluster map, which many clients in one site share. */
public final class ClientThread implements AutoCloseable {
  private static final int MAP_TIMEOUT_SECONDS = 60;

  private final String site;
  private final NettyLoop loop;
  private final RemoteDirectory directory;
  private final CompletableFuture<Boolean> mapArrival = new CompletableFuture<>();

  public ClientThread(String site, List<NodeInfo> nodes, Credentials credentials) {
    this.site = site;
    loop =
        new NettyLoop(
            TransportOptions.forClient(
                    site,
                    failure ->
                        LoggerFactory.getLogger(ClientThread.class)
                            .error("the clients in {} failed", site, failure))
                .withCredentials(credentials));
    List<Endpoint> seeds =
        nodes.stream().filter(node -> node.site().equals(site)).map(NodeInfo::endpoint).toList();
    directory =
        loop.submit(() -> new RemoteDirectory(loop, new ControlClient(loop), seeds, site)).join();
    loop.execute(() -> {
      directory.addMapListener(this::adoptClusterId);
      adoptClusterId();
    });
  }

  private void adoptClusterId() {
    ClusterMap map = directory.getMap();
    if (map != null) {
      loop.setClusterId(map.getSettings().clusterId());
      mapArrival.complete(true);
    }
  }

  /** Waits until the directory has a map, runs {@code task} on the loop, and returns its result. */
  public <T> T callWithMap(Callable<T> task) {
    mapArrival.orTimeout(MAP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    return loop.submit(task).join();
  }

  /** Creates the link layer of a Java client, with its own connections. Call it on the loop. */
  public LinkClient createLinkClient() {
    return new LinkClient(loop, directory, site);
  }

  public String getSite() {
    return site;
  }

  public NettyLoop getLoop() {
    return loop;
  }

  public RemoteDirectory getDirectory() {
    return directory;
  }

  @Override
  public void close() {
    loop.close();
  }
}
