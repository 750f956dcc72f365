package io.tieline.engine.detour;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The accepting end of {@link Service#DETOUR}. It answers pings until a forward request names a
 * node. It then dials that node directly, reports the open connection by an empty frame, and copies
 * every frame in both directions as it arrives.
 *
 * <p>The target authenticates this node and not the origin. That grants nothing, because only nodes
 * may use this service and all nodes have the same role.
 */
final class TransitSession implements ConnectionListener {
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  private enum RequestType {
    PING,
    FORWARD
  }

  private final EventLoop loop;
  private final DetourRouter router;
  private final Connection inbound;
  private @Nullable Connection outbound;

  TransitSession(EventLoop loop, DetourRouter router, Connection inbound) {
    this.loop = loop;
    this.router = router;
    this.inbound = inbound;
  }

  /**
   * Replication never leaves a site, and ingest would move bulk traffic onto other sites' paths.
   */
  static boolean canForward(Service service) {
    return service == Service.LINK || service == Service.CONTROL;
  }

  static WireWriter encodePing(long sendTimeNs, boolean hasLinks) {
    return new WireWriter(16)
        .writeVarLong(RequestType.PING.ordinal())
        .writeBoolean(hasLinks)
        .writeLong(sendTimeNs);
  }

  static WireWriter encodeForwardRequest(String nodeName, Service service) {
    return new WireWriter()
        .writeVarLong(RequestType.FORWARD.ordinal())
        .writeString(nodeName)
        .writeVarLong(service.ordinal());
  }

  @Override
  public void onOpen(Connection opened) {
    if (opened == outbound) {
      inbound.send(new WireWriter(0));
    }
  }

  @Override
  public void onFrame(Connection source, WireReader frame) {
    if (outbound != null) {
      Connection destination = source == inbound ? outbound : inbound;
      destination.checkQueuedBytes(MAX_QUEUED_BYTES);
      destination.send(
          new WireWriter(frame.getRemaining())
              .writeRaw(frame.getArray(), frame.getPosition(), frame.getRemaining()));
    } else if (inbound.getPeer().role() != Role.NODE) {
      throw new MalformedDataException("the detour service needs the role node");
    } else if (frame.readEnum(RequestType.values()) == RequestType.PING) {
      if (frame.readBoolean()) {
        router.extendActivity();
      }
      inbound.send(
          new WireWriter(32)
              .writeLong(frame.readLong())
              .writeList(
                  router.listDirectRoundTripsMs(),
                  (writer, roundTripMs) -> writer.writeVarLong(roundTripMs)));
    } else {
      connectTarget(frame.readString(), frame.readEnum(Service.values()));
    }
  }

  private void connectTarget(String nodeName, Service service) {
    if (!canForward(service)) {
      throw new MalformedDataException("service " + service + " cannot be forwarded");
    }
    NodeInfo target = router.findNode(nodeName);
    if (target == null) {
      inbound.close();
    } else {
      outbound = loop.connect(target.endpoint(), service, this);
    }
  }

  @Override
  public void onClose(Connection closed, String reason) {
    inbound.close();
    if (outbound != null) {
      outbound.close();
    }
  }
}
