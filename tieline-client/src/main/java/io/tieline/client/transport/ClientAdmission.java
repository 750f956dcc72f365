package io.tieline.client.transport;

import io.tieline.protocol.runtime.Role;
import org.jspecify.annotations.Nullable;

/**
 * Which clients a node accepts. Other nodes are never refused for the connection limit.
 *
 * @param maxConnectionCount the limit on open client connections
 */
public record ClientAdmission(Authenticator authenticator, int maxConnectionCount) {
  public static final int DEFAULT_MAX_CONNECTION_COUNT = 20_000;

  /** For a node without TLS, where every client is an administrator. */
  public static final ClientAdmission OPEN =
      new ClientAdmission(token -> Role.ADMIN, DEFAULT_MAX_CONNECTION_COUNT);

  /** Checks tokens. Any thread may call it, and it must not block. */
  @FunctionalInterface
  public interface Authenticator {
    /** Returns the token's role, or null if it is unknown. The empty string is no token. */
    @Nullable Role findRole(String token);
  }
}
