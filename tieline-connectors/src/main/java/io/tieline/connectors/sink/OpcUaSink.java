package io.tieline.connectors.sink;

import io.tieline.client.TielineClient;
import io.tieline.connectors.SourceFailures;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.eclipse.milo.opcua.sdk.server.AddressSpaceFilter;
import org.eclipse.milo.opcua.sdk.server.ManagedAddressSpaceFragmentWithLifecycle;
import org.eclipse.milo.opcua.sdk.server.OpcUaServer;
import org.eclipse.milo.opcua.sdk.server.OpcUaServerConfig;
import org.eclipse.milo.opcua.sdk.server.SimpleAddressSpaceFilter;
import org.eclipse.milo.opcua.stack.transport.server.tcp.OpcTcpServerTransport;
import org.eclipse.milo.opcua.stack.transport.server.tcp.OpcTcpServerTransportConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves views as a read-only OPC UA address space. */
public final class OpcUaSink implements Sink {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpcUaSink.class);

  /** The server starts after this long even if a partition has not listed its views. */
  private static final long LISTING_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private static final class ViewAddressSpace extends ManagedAddressSpaceFragmentWithLifecycle {
    private final AddressSpaceFilter filter;

    ViewAddressSpace(OpcUaNodes nodes) {
      super(nodes.getServer(), nodes);
      filter = SimpleAddressSpaceFilter.create(nodes::isInNamespace);
    }

    @Override
    public AddressSpaceFilter getFilter() {
      return filter;
    }
  }

  private final TielineClient client;
  private final OpcUaEndpoint endpoint;
  private final ViewMirror mirror;

  /** Empty {@code types} select all view types. */
  public OpcUaSink(TielineClient client, OpcUaEndpoint endpoint, List<String> types) {
    this.client = client;
    this.endpoint = endpoint;
    mirror = new ViewMirror(client, types);
  }

  @Override
  public void run() throws IOException, InterruptedException {
    OpcUaServerConfig configuration = endpoint.createConfiguration();
    checkAddress();
    OpcUaServer server =
        new OpcUaServer(
            configuration,
            profile -> new OpcTcpServerTransport(OpcTcpServerTransportConfig.newBuilder().build()));
    OpcUaNodes nodes = new OpcUaNodes(server, mirror, client.getMap().getSettings());
    ViewAddressSpace addressSpace = new ViewAddressSpace(nodes);
    // A client that browses at once should find every view.
    long deadlineNs = System.nanoTime() + LISTING_TIMEOUT_NS;
    do {
      refreshNodes(nodes);
    } while (!mirror.isListed() && System.nanoTime() - deadlineNs < 0);
    addressSpace.startup();
    try {
      server.startup().get();
      LOGGER.info("serving {} views at {}", mirror.getSubscriptions().size(), endpoint.getUrl());
      while (true) {
        refreshNodes(nodes);
      }
    } catch (ExecutionException exception) {
      throw SourceFailures.createFailure("listen on " + endpoint.address(), exception);
    } finally {
      addressSpace.shutdown();
      server.shutdown().join();
    }
  }

  /** Milo logs the cause of a failed bind with a stack trace, and omits it from its exception. */
  private void checkAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(endpoint.address().host(), endpoint.address().port()));
    } catch (IOException exception) {
      throw SourceFailures.createFailure("listen on " + endpoint.address(), exception);
    }
  }

  private void refreshNodes(OpcUaNodes nodes) throws InterruptedException {
    if (mirror.refreshViews().linksChanged()) {
      nodes.setHierarchy(new ViewHierarchy(mirror.listLinks(), mirror.getTypes()));
    }
    if (mirror.isListed()) {
      nodes.markListed();
    }
    Thread.sleep(ViewMirror.REFRESH_INTERVAL_MS);
  }
}
