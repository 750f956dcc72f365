package io.tieline.client;

import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Asks a node for the role of the client's token, so that a call with the wrong role fails at once
 * and is not retried. Belongs to the client's loop.
 */
final class RoleQuery {
  private static final long TIMEOUT_NS = 2_000_000_000L;

  private final ControlClient control;
  private final RemoteDirectory directory;
  private @Nullable Role role;
  private boolean pending;

  RoleQuery(ControlClient control, RemoteDirectory directory) {
    this.control = control;
    this.directory = directory;
  }

  /** Returns the role, or null until the directory has a map and its node has answered. */
  @Nullable Role pollRole() {
    if (role == null && !pending && directory.getMap() != null) {
      pending = true;
      control.call(
          directory.getPolledEndpoint(),
          ControlServer.ROLE_METHOD,
          new WireWriter(),
          TIMEOUT_NS,
          ControlCallback.of(
              reply -> role = reply.readEnum(Role.values()), failure -> pending = false));
    }
    return role;
  }
}
