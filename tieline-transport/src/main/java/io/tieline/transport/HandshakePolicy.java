package io.tieline.transport;

import io.netty.channel.Channel;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Connection;
import io.tieline.runtime.EpochCheck;
import io.tieline.runtime.Role;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.WireWriter;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one event loop states in its handshakes, and which handshakes of peers it accepts. */
final class HandshakePolicy {
  /** The peer's role if {@code refusal} is empty, and null otherwise. */
  record Decision(@Nullable Role role, String refusal) {}

  /** Starts a refusal that no new attempt with the same token can change. */
  private static final String TOKEN_REFUSAL_CODE = "unauthenticated: ";

  /** Starts the refusal of a node whose site has been taken over. */
  private static final String EPOCH_REFUSAL_CODE = "obsolete epoch: ";

  private final TransportOptions options;
  private final ClientConnections clients;
  private long clusterId;
  private EpochCheck epochCheck = EpochCheck.NONE;
  private Function<String, @Nullable Endpoint> addressResolver = nodeName -> null;
  private BiConsumer<String, String> tokenRefusalListener = (nodeName, cause) -> {};

  HandshakePolicy(TransportOptions options, ClientConnections clients) {
    this.options = options;
    this.clients = clients;
  }

  long getClusterId() {
    return clusterId;
  }

  void setAddressResolver(Function<String, @Nullable Endpoint> resolver) {
    addressResolver = resolver;
  }

  /**
   * Returns false while only one end knows its cluster. They may then only exchange control calls.
   */
  boolean allowsService(Handshake handshake) {
    return handshake.service() == Service.CONTROL || handshake.clusterId() == clusterId;
  }

  /**
   * Returns whether the node that answered at {@code target} is listed at another address, and so
   * is not the one that was dialled. Replication checks that by its own addresses, and a client may
   * learn the map from any node.
   */
  boolean isOtherNode(Handshake reply, Endpoint target) {
    Endpoint listedEndpoint = addressResolver.apply(reply.nodeName());
    return listedEndpoint != null
        && !listedEndpoint.equals(target)
        && reply.service() != Service.REPLICATION
        && (reply.service() != Service.CONTROL || !options.nodeName().isEmpty());
  }

  void setClusterId(long clusterId) {
    this.clusterId = clusterId;
  }

  void setTokenRefusalListener(BiConsumer<String, String> listener) {
    tokenRefusalListener = listener;
  }

  void setEpochCheck(EpochCheck check) {
    epochCheck = check;
  }

  void reportRefusal(Handshake reply, boolean fromAcceptor) {
    // Only an acceptor has shown the certificate of a node by now.
    if (fromAcceptor
        && reply.refusal().startsWith(EPOCH_REFUSAL_CODE)
        && reply.clusterId() == clusterId) {
      epochCheck.onOwnEpochRefused();
    }
    if (reply.refusal().startsWith(TOKEN_REFUSAL_CODE)) {
      tokenRefusalListener.accept(
          reply.nodeName(), reply.refusal().substring(TOKEN_REFUSAL_CODE.length()));
    }
  }

  WireWriter encodeHandshake(Service service) {
    return encodeHandshake("", service);
  }

  WireWriter encodeRefusal(String refusal) {
    return encodeHandshake(refusal, Service.CONTROL);
  }

  private WireWriter encodeHandshake(String refusal, Service service) {
    String token = options.credentials().getToken();
    return new Handshake(
            refusal,
            service,
            clusterId,
            options.nodeName(),
            options.site(),
            epochCheck.getOwnEpoch(),
            epochCheck.listServedSites(),
            token)
        .encode();
  }

  /** Checks the peer's certificate, token, role and cluster, and the limit on clients. */
  Decision checkHandshake(Handshake handshake, Channel socket, boolean fromClient) {
    Role role =
        fromClient ? clients.getAdmission().authenticator().findRole(handshake.token()) : Role.NODE;
    String refusal =
        options.credentials().usesTls()
            ? PeerCertificates.findRefusal(socket, handshake.nodeName())
            : "";
    if (refusal.isEmpty()) {
      refusal = findRefusal(handshake, role, fromClient);
    }
    return new Decision(refusal.isEmpty() ? role : null, refusal);
  }

  private String findRefusal(Handshake handshake, @Nullable Role role, boolean fromClient) {
    if (role == null) {
      return TOKEN_REFUSAL_CODE
          + (handshake.token().isEmpty()
              ? "the node requires a token"
              : "the token is unknown or revoked");
    }
    Role requiredRole = findRequiredRole(handshake.service());
    if (requiredRole != null && !role.includes(requiredRole)) {
      return "the %s service needs the role %s; the token has the role %s"
          .formatted(handshake.service(), requiredRole, role)
          .toLowerCase(Locale.ROOT);
    }
    if (clusterId != 0 && handshake.clusterId() != 0 && clusterId != handshake.clusterId()) {
      return Connection.CLUSTER_REFUSAL;
    }
    if (epochCheck.isObsolete(handshake.site(), handshake.siteEpoch())) {
      if (!fromClient) {
        epochCheck.onObsoletePeer(handshake.servedSites());
      }
      return EPOCH_REFUSAL_CODE + "site " + handshake.site() + " has been taken over";
    }
    // This is the last check, so that a refused client closes no other connection.
    if (fromClient && !clients.tryFreeSlot()) {
      int maxConnectionCount = clients.getAdmission().maxConnectionCount();
      return "the node has reached its limit of " + maxConnectionCount + " client connections";
    }
    return "";
  }

  /** Returns null for the control service, whose methods have their own roles. */
  private static @Nullable Role findRequiredRole(Service service) {
    return switch (service) {
      case REPLICATION, DETOUR -> Role.NODE;
      case LINK -> Role.VIEWER;
      case INGEST -> Role.INGEST;
      case CONTROL -> null;
    };
  }
}
