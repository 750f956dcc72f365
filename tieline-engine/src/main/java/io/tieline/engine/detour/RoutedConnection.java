package io.tieline.engine.detour;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The dialling end of a connection to another site, either direct or through a transit node. */
final class RoutedConnection implements Connection, ConnectionListener {
  final Service service;
  private final NodeInfo target;
  private final @Nullable NodeInfo transit;
  private final ConnectionListener listener;
  private final Consumer<RoutedConnection> closeListener;
  private final Connection firstHop;
  private boolean open;

  RoutedConnection(
      EventLoop loop,
      NodeInfo target,
      @Nullable NodeInfo transit,
      Service service,
      ConnectionListener listener,
      Consumer<RoutedConnection> closeListener) {
    this.service = service;
    this.target = target;
    this.listener = listener;
    this.closeListener = closeListener;
    this.transit = transit;
    if (transit == null) {
      firstHop = loop.connect(target.endpoint(), service, this);
    } else {
      firstHop = loop.connect(transit.endpoint(), Service.DETOUR, this);
      firstHop.send(TransitSession.encodeForwardRequest(target.name(), service));
    }
  }

  /** Returns null if the connection is direct. */
  @Nullable NodeInfo getTransit() {
    return transit;
  }

  boolean isOpen() {
    return open;
  }

  void reportObsoletePath() {
    listener.onPathObsolete(this);
  }

  @Override
  public void send(WireWriter frame) {
    firstHop.send(frame);
  }

  @Override
  public long getQueuedBytes() {
    return firstHop.getQueuedBytes();
  }

  @Override
  public Peer getPeer() {
    return transit != null ? new Peer(target.name(), target.site(), Role.NODE) : firstHop.getPeer();
  }

  @Override
  public void close() {
    closeListener.accept(this);
    firstHop.close();
  }

  @Override
  public void onOpen(Connection source) {
    if (transit == null) {
      completeDial();
    }
  }

  private void completeDial() {
    open = true;
    listener.onOpen(this);
  }

  @Override
  public void onFrame(Connection source, WireReader frame) {
    if (open) {
      listener.onFrame(this, frame);
    } else {
      completeDial();
    }
  }

  @Override
  public void onClose(Connection source, String reason) {
    closeListener.accept(this);
    listener.onClose(this, reason);
  }
}
