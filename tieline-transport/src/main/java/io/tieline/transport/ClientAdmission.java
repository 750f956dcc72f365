package io.tieline.transport;

import io.tieline.runtime.Role;
import org.jspecify.annotations.Nullable;

/**
 * Which clients a node accepts. Other nodes are never refused for the connection limit.
 *
 * @param maxConnectionCount the limit on open client connections
 * @param maxHandshakeCount the limit on accepted sockets without a handshake; above it, the oldest
 *     is closed
 * @param maxBufferedBytes the limit on the incomplete frames and unread output of all clients
 * @param idleTimeoutNs the time without a frame after which a connection yields to a new one at
 *     {@code maxConnectionCount}
 */
public record ClientAdmission(
    Authenticator authenticator,
    int maxConnectionCount,
    int maxHandshakeCount,
    long maxBufferedBytes,
    long idleTimeoutNs) {
  public static final int DEFAULT_MAX_CONNECTION_COUNT = 20_000;
  public static final int DEFAULT_MAX_HANDSHAKE_COUNT = 4_096;

  /** Longer than a client waits for the reply to a control request. */
  public static final long DEFAULT_IDLE_TIMEOUT_NS = 35_000_000_000L;

  /** The buffers are in direct memory, whose default limit equals the heap's. */
  public static final long DEFAULT_MAX_BUFFERED_BYTES =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 4);

  /** For a node without TLS, where every client is an administrator. */
  public static final ClientAdmission OPEN =
      new ClientAdmission(token -> Role.ADMIN, DEFAULT_MAX_CONNECTION_COUNT);

  public ClientAdmission(Authenticator authenticator, int maxConnectionCount) {
    this(
        authenticator,
        maxConnectionCount,
        DEFAULT_MAX_HANDSHAKE_COUNT,
        DEFAULT_MAX_BUFFERED_BYTES,
        DEFAULT_IDLE_TIMEOUT_NS);
  }

  /** Checks tokens. Any thread may call it, and it must not block. */
  @FunctionalInterface
  public interface Authenticator {
    /** Returns the token's role, or null if it is unknown. The empty string is no token. */
    @Nullable Role findRole(String token);

    /** Returns an empty string for a token without a name. */
    default String findName(String token) {
      return "";
    }
  }
}
