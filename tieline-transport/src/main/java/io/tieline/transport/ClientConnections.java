package io.tieline.transport;

import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Applies the {@link ClientAdmission} to the open connections from clients. A connection is closed
 * once its token has lost its role.
 *
 * <p>If their incomplete frames and unread output together exceed the memory limit, the connections
 * that hold the most are closed. Pausing them instead would let a few stalled clients keep the
 * memory and block all others.
 */
final class ClientConnections {
  private static final long TOKEN_CHECK_INTERVAL_NS = 5_000_000_000L;

  private final NettyLoop loop;

  /** In the order of their last frames. */
  private final Set<Client> clients = new LinkedHashSet<>();

  private final Set<SocketConnection> handshakes = new LinkedHashSet<>();
  private volatile ClientAdmission admission = ClientAdmission.OPEN;
  private long totalBufferedBytes;
  private boolean evictionPending;

  ClientConnections(NettyLoop loop) {
    this.loop = loop;
  }

  ClientAdmission getAdmission() {
    return admission;
  }

  /** Any thread may call this. */
  void setAdmission(ClientAdmission admission) {
    this.admission = admission;
  }

  int getCount() {
    return clients.size();
  }

  /**
   * Returns whether another client fits. At the limit it closes the connection that has been idle
   * longest, because a paused or vanished client never closes its own.
   */
  boolean tryFreeSlot() {
    if (clients.size() >= admission.maxConnectionCount()) {
      Client oldest = clients.iterator().next();
      long idleNs = loop.getNowNs() - oldest.lastFrameNs;
      if (idleNs >= admission.idleTimeoutNs()) {
        oldest.connection.rejectInput(
            "it sent no frame for "
                + idleNs / 1_000_000
                + " ms, and the node has reached its limit of "
                + admission.maxConnectionCount()
                + " client connections");
      }
    }
    return clients.size() < admission.maxConnectionCount();
  }

  /**
   * Counts an accepted socket until {@link #removeHandshake}. At the limit the oldest one is closed
   * and not the newest, which may come from another node.
   */
  void addHandshake(SocketConnection connection) {
    handshakes.add(connection);
    if (handshakes.size() > admission.maxHandshakeCount()) {
      handshakes.iterator().next().close();
    }
  }

  void removeHandshake(SocketConnection connection) {
    handshakes.remove(connection);
  }

  Client addClient(SocketConnection connection, String token) {
    Client client = new Client(connection, token);
    clients.add(client);
    client.scheduleTokenCheck();
    return client;
  }

  /** Frees a quarter of the limit, so that the connections are sorted rarely. */
  private void evictConnections() {
    long limitBytes = admission.maxBufferedBytes();
    if (totalBufferedBytes > limitBytes) {
      List<Client> candidates = new ArrayList<>(clients);
      candidates.sort(Comparator.comparingLong(client -> -client.bufferedBytes));
      for (Client client : candidates) {
        if (totalBufferedBytes > limitBytes / 4 * 3 && !client.connection.isClosed()) {
          client.connection.rejectInput(
              "it buffers "
                  + client.bufferedBytes
                  + " bytes, and all clients together exceeded the limit of "
                  + limitBytes);
        }
      }
    }
    evictionPending = false;
  }

  /** One admitted connection. */
  final class Client {
    private final SocketConnection connection;
    private final String token;
    private final Timer tokenTimer = loop.createTimer(this::checkToken);
    private long bufferedBytes;
    private long lastFrameNs = loop.getNowNs();

    private Client(SocketConnection connection, String token) {
      this.connection = connection;
      this.token = token;
    }

    /** Calls no listener, so a sender may call it. */
    void setBufferedBytes(long byteCount) {
      totalBufferedBytes += byteCount - bufferedBytes;
      bufferedBytes = byteCount;
      if (!evictionPending && totalBufferedBytes > admission.maxBufferedBytes()) {
        evictionPending = true;
        loop.execute(ClientConnections.this::evictConnections);
      }
    }

    void recordFrame() {
      lastFrameNs = loop.getNowNs();
      clients.remove(this);
      clients.add(this);
    }

    void removeClient() {
      tokenTimer.cancel();
      clients.remove(this);
      setBufferedBytes(0);
    }

    private void scheduleTokenCheck() {
      if (!token.isEmpty()) {
        tokenTimer.scheduleBy(loop.getNowNs() + TOKEN_CHECK_INTERVAL_NS);
      }
    }

    private void checkToken() {
      if (admission.authenticator().findRole(token) == connection.getPeer().role()) {
        scheduleTokenCheck();
      } else {
        connection.rejectInput("the token was revoked");
      }
    }
  }
}
