package io.tieline.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tieline.protocol.runtime.Endpoint;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Resolves host names off the loop, one look-up per endpoint at a time. A name that resolved once
 * keeps working while DNS is cut off.
 */
final class HostResolver {
  private static final int MAX_WAITING_DIALS = 64;

  private final Executor loop;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tieline-resolver", true));
  private final Map<Endpoint, InetSocketAddress> lastAddresses = new HashMap<>();
  private final Map<Endpoint, List<Consumer<InetSocketAddress>>> lookups = new HashMap<>();

  HostResolver(Executor loop) {
    this.loop = loop;
  }

  /**
   * Calls {@code callback} later on the loop, with an unresolved address on failure. A dial past
   * the bound gets no call and times out.
   */
  void resolve(Endpoint endpoint, Consumer<InetSocketAddress> callback) {
    if (NetUtil.isValidIpV4Address(endpoint.host())
        || NetUtil.isValidIpV6Address(endpoint.host())) {
      loop.execute(() -> callback.accept(new InetSocketAddress(endpoint.host(), endpoint.port())));
      return;
    }
    List<Consumer<InetSocketAddress>> callbacks =
        lookups.computeIfAbsent(endpoint, this::startLookup);
    InetSocketAddress lastAddress = lastAddresses.get(endpoint);
    if (lastAddress != null) {
      loop.execute(() -> callback.accept(lastAddress));
    } else if (callbacks.size() < MAX_WAITING_DIALS) {
      callbacks.add(callback);
    }
  }

  private List<Consumer<InetSocketAddress>> startLookup(Endpoint endpoint) {
    List<Consumer<InetSocketAddress>> callbacks = new ArrayList<>();
    threads.execute(() -> {
      InetSocketAddress address = new InetSocketAddress(endpoint.host(), endpoint.port());
      loop.execute(() -> {
        lookups.remove(endpoint);
        if (!address.isUnresolved()) {
          lastAddresses.put(endpoint, address);
        }
        callbacks.forEach(callback -> callback.accept(address));
      });
    });
    return callbacks;
  }

  void close() {
    threads.shutdownNow();
  }
}
