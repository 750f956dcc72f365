package io.tieline.transport;

import io.tieline.runtime.ConnectionAcceptor;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.Service;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayDeque;

/** One end of a node's connection to itself. */
final class MemoryConnection extends AbstractConnection {
  private final ArrayDeque<Runnable> deliveries = new ArrayDeque<>();
  private final Timer deliveryTimer;
  private MemoryConnection otherEnd = this;
  private long queuedBytes;

  private MemoryConnection(NettyLoop loop) {
    super(loop);
    deliveryTimer = loop.createTimer(this::runDelivery);
  }

  static MemoryConnection dial(NettyLoop loop, Service service, ConnectionListener listener) {
    MemoryConnection outbound = new MemoryConnection(loop);
    MemoryConnection inbound = new MemoryConnection(loop);
    outbound.listener = listener;
    outbound.otherEnd = inbound;
    inbound.otherEnd = outbound;
    outbound.enqueueDelivery(() -> {
      ConnectionAcceptor acceptor = loop.findAcceptor(service);
      if (acceptor == null) {
        outbound.fail("the node does not serve " + service + " yet");
        return;
      }
      inbound.enqueueDelivery(() -> {
        if (!outbound.isClosed()) {
          listener.onOpen(outbound);
        }
      });
      inbound.listener = acceptor.accept(inbound);
      if (!inbound.isClosed()) {
        inbound.listener.onOpen(inbound);
      }
    });
    return outbound;
  }

  @Override
  void enqueueFrame(WireWriter frame) {
    byte[] bytes = frame.toByteArray();
    queuedBytes += bytes.length;
    enqueueDelivery(() -> {
      queuedBytes -= bytes.length;
      otherEnd.deliverFrame(new WireReader(bytes));
    });
  }

  @Override
  void disconnect() {
    enqueueDelivery(() -> otherEnd.fail("closed by peer"));
  }

  private void enqueueDelivery(Runnable delivery) {
    deliveries.add(delivery);
    deliveryTimer.scheduleBy(loop.getNowNs());
  }

  private void runDelivery() {
    Runnable delivery = deliveries.remove();
    if (!deliveries.isEmpty()) {
      deliveryTimer.scheduleBy(loop.getNowNs());
    }
    delivery.run();
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public Peer getPeer() {
    return new Peer(loop.getOptions().nodeName(), loop.getOptions().site(), Role.NODE);
  }

  @Override
  public String toString() {
    return "this node";
  }
}
