package io.tieline.client.transport;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The open connections from clients, and the memory that their incomplete frames and unread output
 * hold together. Above the limit, the connections that hold the most are closed. Pausing them
 * instead would let a few stalled clients keep the memory and block all others.
 */
final class ClientConnections {
  private final NettyLoop loop;
  private final Set<SocketConnection> connections = new HashSet<>();
  private long bufferedBytes;
  private boolean evictionPending;

  ClientConnections(NettyLoop loop) {
    this.loop = loop;
  }

  int getCount() {
    return connections.size();
  }

  void addConnection(SocketConnection connection) {
    connections.add(connection);
  }

  void removeConnection(SocketConnection connection) {
    connections.remove(connection);
  }

  /** Calls no listener, so a sender may call it. */
  void addBufferedBytes(long change) {
    bufferedBytes += change;
    if (!evictionPending && bufferedBytes > loop.getAdmission().maxBufferedBytes()) {
      evictionPending = true;
      loop.execute(this::evictConnections);
    }
  }

  /** Frees a quarter of the limit, so that the connections are sorted rarely. */
  private void evictConnections() {
    long limitBytes = loop.getAdmission().maxBufferedBytes();
    if (bufferedBytes > limitBytes) {
      List<SocketConnection> candidates = new ArrayList<>(connections);
      candidates.sort(Comparator.comparingLong(SocketConnection::getBufferedBytes).reversed());
      for (SocketConnection connection : candidates) {
        if (bufferedBytes > limitBytes / 4 * 3 && !connection.isClosed()) {
          connection.rejectInput(
              "it buffers "
                  + connection.getBufferedBytes()
                  + " bytes, and all clients together exceeded the limit of "
                  + limitBytes);
        }
      }
    }
    evictionPending = false;
  }
}
