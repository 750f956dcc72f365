package io.tieline.server;

import io.tieline.client.transport.Credentials;
import io.tieline.engine.node.Node;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.server.configuration.ServerConfiguration;
import io.tieline.server.disk.ApplicationJars;
import io.tieline.server.disk.FileDisk;
import io.tieline.server.http.HttpApi;
import io.tieline.server.http.NodeBridge;
import io.tieline.server.metrics.ServerMetrics;
import io.tieline.server.rule.HttpWebhookSender;
import io.tieline.server.security.NodeSecurity;
import io.tieline.transport.NettyLoop;
import io.tieline.transport.TransportOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A running node. The binary port opens before HTTP, so a restarted node rejoins its groups first.
 */
public final class Server implements AutoCloseable {
  private final NettyLoop loop;
  private final HeapMonitor heapMonitor;
  private @Nullable FileDisk disk;
  private @Nullable HttpApi http;
  private @Nullable Node node;

  private Server(NettyLoop loop) {
    this.loop = loop;
    heapMonitor = new HeapMonitor(loop.getHeapBudget());
  }

  /**
   * Recovers the data directory and opens both ports.
   *
   * @param failureHandler receives a failure after which the node has stopped working
   */
  public static Server start(ServerConfiguration configuration, Consumer<Throwable> failureHandler)
      throws IOException, InterruptedException {
    NodeInfo self = configuration.self();
    NodeSecurity security = configuration.security();
    Server server =
        new Server(
            new NettyLoop(
                new TransportOptions(
                    self.name(),
                    self.site(),
                    configuration.dialAddresses(),
                    failureHandler,
                    security == null ? Credentials.NONE : security.credentials())));
    try {
      server.startParts(configuration, failureHandler);
      return server;
    } catch (IOException | InterruptedException | RuntimeException exception) {
      server.close();
      throw exception;
    }
  }

  private void startParts(ServerConfiguration configuration, Consumer<Throwable> failureHandler)
      throws IOException, InterruptedException {
    FileDisk openedDisk = openDisk(configuration);
    disk = openedDisk;
    ApplicationJars archive = new ApplicationJars(configuration.dataDirectory());
    archive.saveVersion(configuration.application());
    loop.bind(
        configuration.listenAddress(),
        configuration.self().endpoint(),
        configuration.createAdmission());
    Node started =
        callLoop(() -> {
          Node created =
              new Node(loop, openedDisk, configuration.self(), configuration.application());
          created
              .getHistoryService()
              .getFiles()
              .getInventory()
              .setMaxBytes(configuration.maxHistoryBytes());
          created.getPartitionHost().setWebhookSender(new HttpWebhookSender(loop));
          created.getPartitionHost().setApplicationArchive(archive);
          created.getEpochFence().setStopHandler(failureHandler::accept);
          loop.setAddressResolver(created.getDirectory()::findEndpoint);
          created.getDirectory().addMapListener(() -> adoptClusterId(created));
          adoptClusterId(created);
          return created;
        });
    node = started;
    NodeBridge bridge = callLoop(() -> new NodeBridge(loop, started.getDirectory()));
    http =
        new HttpApi(
            configuration, started, bridge, new ServerMetrics(configuration, loop, started));
  }

  private FileDisk openDisk(ServerConfiguration configuration) throws IOException {
    try {
      return new FileDisk(configuration.dataDirectory(), loop);
    } catch (IOException exception) {
      throw new IOException(
          "cannot use data_directory "
              + configuration.dataDirectory()
              + ": "
              + (exception.getClass() == IOException.class ? exception.getMessage() : exception),
          exception);
    }
  }

  private void adoptClusterId(Node node) {
    ClusterMap map = node.getDirectory().getMap();
    if (map != null) {
      loop.setClusterId(map.getSettings().clusterId());
    }
  }

  private <T> T callLoop(Callable<T> task) throws IOException, InterruptedException {
    try {
      return loop.submit(task).get();
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(exception.getCause());
    }
  }

  /**
   * Hands the node's partitions to other replicas, so that stopping it causes no election timeout.
   */
  public void transferOwnership() throws InterruptedException {
    Node running = node;
    if (running != null) {
      CountDownLatch done = new CountDownLatch(1);
      loop.execute(() -> running.prepareShutdown(done::countDown));
      done.await();
    }
  }

  /**
   * Finishes the HTTP requests in progress, then stops. Everything acknowledged is already on disk.
   */
  @Override
  public void close() throws IOException {
    if (http != null) {
      http.stop();
    }
    heapMonitor.close();
    loop.close();
    if (disk != null) {
      disk.close();
    }
  }
}
