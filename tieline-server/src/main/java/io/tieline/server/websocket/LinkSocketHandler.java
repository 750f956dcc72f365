package io.tieline.server.websocket;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tieline.engine.relay.LinkService;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.link.AddressSession;
import io.tieline.runtime.HeapBudget;
import io.tieline.runtime.HeapShare;
import io.tieline.runtime.MemoryBudget;
import io.vertx.core.http.ServerWebSocket;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Accepts WebSocket subscribers. Call it on the socket's Vert.x context. */
public final class LinkSocketHandler {
  public static final int MAX_MESSAGE_BYTES = 256 << 10;

  /** A paused socket queues 16 frames, so their limit follows the heap. */
  public static final int MAX_FRAME_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 2_000, 64 << 10, MAX_MESSAGE_BYTES);

  private static final int SMALL_BUFFER_BYTES = 64 << 10;
  private static final int MAX_INTERVAL_MS = 500;

  private final Executor nodeLoop;
  private final LinkService links;
  private final Directory directory;
  private final MemoryBudget buffers;
  private final RowJsonCache rows = new RowJsonCache();

  /**
   * The sockets whose greeting stated {@link #staleAfterMs}. Both are used only on {@link
   * #nodeLoop}.
   */
  private final Set<LinkSocket> greetedSockets = Collections.newSetFromMap(new WeakHashMap<>());

  private long staleAfterMs;

  /** Creates a handler; {@code links} and {@code directory} are used only on {@code nodeLoop}. */
  public LinkSocketHandler(
      Executor nodeLoop, LinkService links, Directory directory, HeapBudget heap) {
    buffers = heap.createBudget(HeapShare.SOCKET_BUFFERS, SMALL_BUFFER_BYTES);
    this.nodeLoop = nodeLoop;
    this.links = links;
    this.directory = directory;
    nodeLoop.execute(() -> directory.addMapListener(this::closeOutdatedSockets));
  }

  /**
   * A client decides staleness with the threshold of its greeting, so it must reconnect for a new
   * one.
   */
  private void closeOutdatedSockets() {
    long currentMs = Objects.requireNonNull(directory.getMap()).getSettings().staleAfterMs();
    if (currentMs != staleAfterMs) {
      staleAfterMs = currentMs;
      greetedSockets.forEach(
          socket -> socket.close(LinkSocket.TRY_AGAIN_LATER, "stale_after_ms has changed"));
      greetedSockets.clear();
    }
  }

  /**
   * Starts a session on {@code socket} and its {@code channel}, and returns a function that closes
   * it with a reason.
   */
  public Consumer<String> openSession(ServerWebSocket socket, Channel channel) {
    LinkSocket linkSocket = new LinkSocket(socket, channel, nodeLoop, buffers);
    String intervalMs =
        new QueryStringDecoder(socket.uri())
            .parameters()
            .getOrDefault("interval_ms", List.of("0"))
            .getFirst();
    if (!intervalMs.matches("[0-9]{1,3}") || Integer.parseInt(intervalMs) > MAX_INTERVAL_MS) {
      linkSocket.close("interval_ms must be an integer from 0 to " + MAX_INTERVAL_MS);
      return linkSocket::close;
    }

    nodeLoop.execute(() -> {
      ClusterMap map = directory.getMap();
      if (map == null) {
        linkSocket.close(LinkSocket.TRY_AGAIN_LATER, "the node has not joined a cluster");
      } else if (!links.getServer().isAnsweringReads()) {
        linkSocket.close(LinkSocket.TRY_AGAIN_LATER, "the node has not been ready since its start");
      } else {
        closeOutdatedSockets();
        greetedSockets.add(linkSocket);
        JsonEncoder encoder = new JsonEncoder(linkSocket, rows, map.getSettings());
        AddressSession session = links.getServer().openSession(encoder);
        session.setSweepInterval(TimeUnit.MILLISECONDS.toNanos(Integer.parseInt(intervalMs)));
        linkSocket.startSession(session, map.getSettings());
      }
    });
    return linkSocket::close;
  }
}
