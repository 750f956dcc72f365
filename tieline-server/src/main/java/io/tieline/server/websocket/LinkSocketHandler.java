package io.tieline.server.websocket;

import io.tieline.core.relay.LinkService;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.vertx.core.Handler;
import io.vertx.core.http.ServerWebSocket;
import java.util.concurrent.Executor;

/** Accepts WebSocket subscribers. Call it on the socket's Vert.x context. */
public final class LinkSocketHandler implements Handler<ServerWebSocket> {
  private static final short TRY_AGAIN_LATER = 1013;

  private final Executor nodeLoop;
  private final LinkService links;
  private final Directory directory;
  private final RowJsonCache rows = new RowJsonCache();

  /** Creates a handler; {@code links} and {@code directory} are used only on {@code nodeLoop}. */
  public LinkSocketHandler(Executor nodeLoop, LinkService links, Directory directory) {
    this.nodeLoop = nodeLoop;
    this.links = links;
    this.directory = directory;
  }

  @Override
  public void handle(ServerWebSocket socket) {
    LinkSocket linkSocket = new LinkSocket(socket, nodeLoop);
    nodeLoop.execute(() -> {
      ClusterMap map = directory.getMap();
      if (map == null) {
        socket.close(TRY_AGAIN_LATER, "the node has not joined a cluster");
      } else {
        JsonEncoder encoder = new JsonEncoder(linkSocket, rows, map.getSettings());
        linkSocket.startSession(links.getServer().openSession(encoder), map.getSettings());
      }
    });
  }
}
