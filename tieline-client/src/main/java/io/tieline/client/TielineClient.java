package io.tieline.client;

import io.tieline.api.ActorAddress;
import io.tieline.api.EventSchema;
import io.tieline.client.internal.TopologyQueries;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.link.LinkClient;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSource;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlClient;
import io.tieline.transport.NettyLoop;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A connection to a cluster. It sends events straight to their owners and keeps copies of views.
 *
 * <p>Thread-safe. Each client has one thread of its own, which runs all listeners; they may write
 * and subscribe, but must not block. See docs/java-client.md.
 */
public final class TielineClient implements AutoCloseable {
  static {
    TopologyQueries.setAccessor(client -> client.topologyQueries);
  }

  private final ClientLoop loop;
  private final RemoteDirectory directory;
  private final IngestRouter router;
  private final LinkClient links;
  private final Role role;
  private final AccessMonitor access;
  private final TopologyQueries topologyQueries;
  private final EventReader events;
  private volatile ClusterMap map;

  private TielineClient(
      ClientLoop loop,
      ControlClient control,
      RemoteDirectory directory,
      ClientOptions options,
      Role role) {
    this.role = role;
    this.loop = loop;
    this.directory = directory;
    map = Objects.requireNonNull(directory.getMap());
    directory.addMapListener(() -> map = Objects.requireNonNull(directory.getMap()));
    loop.getLoop().setClusterId(map.getSettings().clusterId());
    loop.getLoop()
        .setAddressResolver(name -> {
          NodeInfo node = map.findNode(name);
          return node == null ? null : node.endpoint();
        });
    topologyQueries = new TopologyQueries(loop.getLoop(), control, directory);
    events = new EventReader(loop, control, directory);
    access = new AccessMonitor(loop.getLoop(), control, directory);
    loop.getLoop().setTokenRefusalListener(access::recordRefusal);
    router = new IngestRouter(loop.getLoop(), directory, options.routerOptions());
    links = new LinkClient(loop.getLoop(), directory, options.site());
  }

  /** Connects, and waits for the cluster's map. Afterwards the client outlives any failure. */
  public static TielineClient connect(ClientOptions options)
      throws IOException, InterruptedException {
    List<Endpoint> seeds = SeedResolver.resolveSeeds(options);
    ClientLoop loop = new ClientLoop(options);
    NettyLoop thread = loop.getLoop();
    try {
      ControlClient control = loop.call(() -> new ControlClient(thread));
      RemoteDirectory directory =
          loop.call(() -> new RemoteDirectory(thread, control, seeds, options.site()));
      RoleQuery query = new RoleQuery(control, directory);
      if (!loop.waitUntil(() -> query.pollRole() != null, options.connectTimeout())) {
        throw new IOException(
            "no cluster map from "
                + seeds
                + " within "
                + options.connectTimeout().toMillis()
                + " ms: "
                + loop.call(directory::getLastFailure));
      }
      return loop.call(() ->
          new TielineClient(
              loop, control, directory, options, Objects.requireNonNull(query.pollRole())));
    } catch (IOException | InterruptedException | RuntimeException exception) {
      loop.close();
      throw exception;
    }
  }

  /** Returns the newest known sites, nodes and actor types. */
  public ClusterMap getMap() {
    return map;
  }

  public EventWriter openWriter(WriterOptions options) throws InterruptedException {
    checkRole(Role.INGEST);
    ClusterSettings settings = map.getSettings();
    int typeIndex = findTypeIndex(options.type());
    EventSchema schema = settings.schemas().get(typeIndex).events();
    if (schema == null) {
      throw new IllegalArgumentException(
          "type " + options.type() + " is a view and accepts no events");
    }
    return loop.call(() -> new EventWriter(loop, access, router, typeIndex, schema, options));
  }

  /** Opens a link to an actor. The first copy arrives later. */
  public Subscription subscribe(ActorAddress address, Subscription.Listener listener) {
    checkRole(Role.VIEWER);
    findTypeIndex(address.type());
    if (!loop.isRunning()) {
      throw new IllegalStateException("the client is closed");
    }
    Subscription subscription = new Subscription(loop.getLoop(), access, address, listener);
    loop.getLoop().execute(() -> subscription.openLink(links));
    return subscription;
  }

  /**
   * Requests a page of the event log. The result completes on the client's thread. If it fails,
   * repeat the query with the same cursor.
   */
  public CompletableFuture<EventPage> readEvents(EventQuery query) {
    checkRole(Role.VIEWER);
    if (!loop.isRunning()) {
      throw new IllegalStateException("the client is closed");
    }
    return events.readEvents(query);
  }

  /** Like {@link #get(ActorAddress, long)}, at any version. */
  public View get(ActorAddress address) throws IOException, InterruptedException {
    return get(address, 0);
  }

  /**
   * Returns a copy at {@code minVersion} or higher, which may be stale. The first call opens a link
   * that later calls share.
   *
   * @throws NoSuchElementException if the actor does not exist
   * @throws IOException if no such copy arrives within one second
   */
  public View get(ActorAddress address, long minVersion) throws IOException, InterruptedException {
    checkRole(Role.VIEWER);
    findTypeIndex(address.type());
    ViewSnapshot cached = links.findCached(address);
    if (cached != null && cached.getVersion() >= minVersion) {
      return new View(cached);
    }
    loop.checkMayBlock();
    BlockingQueue<ViewSource.ReadResult> results = new ArrayBlockingQueue<>(1);
    loop.getLoop().execute(() -> links.read(address, minVersion, results::add));
    ViewSource.ReadResult result =
        results.poll(2 * ViewSource.READ_TIMEOUT_NS, TimeUnit.NANOSECONDS);
    if (result != null && result.notFound()) {
      throw new NoSuchElementException(address + " does not exist");
    }
    ViewSnapshot snapshot = result == null ? null : result.snapshot();
    if (snapshot == null) {
      throw new IOException(
          "no copy of " + address + " at version " + minVersion + " or higher is reachable");
    }
    return new View(snapshot);
  }

  /**
   * Ends the client at once. Events without a result get {@code OWNER_UNREACHABLE}, so close or
   * flush the writers first.
   */
  @Override
  public void close() {
    loop.runStopTasks();
    if (loop.getLoop().isLoopThread()) {
      // The loop must keep running until the writers have their results and their feeds are
      // retired.
      Thread closer = new Thread(this::close, "tieline-close");
      closer.setDaemon(false);
      closer.start();
      return;
    }
    EventWriter.waitForClosedFeeds(loop, router);
    loop.getLoop().execute(directory::close);
    loop.getLoop().execute(links::close);
    loop.close();
  }

  private void checkRole(Role required) {
    String error = access.getError();
    if (error != null) {
      throw new IllegalStateException(error);
    }
    if (!role.includes(required)) {
      throw new IllegalStateException(
          ("the call needs the role " + required + "; the token has the role " + role)
              .toLowerCase(Locale.ROOT));
    }
  }

  private int findTypeIndex(String type) {
    int typeIndex = map.getSettings().findTypeIndex(type);
    if (typeIndex < 0) {
      throw new IllegalArgumentException("the cluster has no actor type '" + type + "'");
    }
    return typeIndex;
  }
}
