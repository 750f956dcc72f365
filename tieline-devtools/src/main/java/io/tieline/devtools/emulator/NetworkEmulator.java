package io.tieline.devtools.emulator;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.tieline.devtools.emulator.NetworkState.Route;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.transport.NettyTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The emulator process. It follows {@code network.json} in the directory that is its argument, and
 * exits when that file is deleted.
 */
public final class NetworkEmulator {
  public static final String STATE_FILE = "network.json";
  private static final long POLL_INTERVAL_MS = 5;

  private final EventLoopGroup group =
      NettyTransport.createGroup(
          "emulator", Math.clamp(Runtime.getRuntime().availableProcessors() / 6, 1, 8));
  private final Map<List<String>, AtomicLong> idleTimesNs = new HashMap<>();
  private final List<EmulatedPath> paths = new ArrayList<>();
  private final Set<Route> openRoutes = new HashSet<>();
  private final EmulatorCounters counters;

  private NetworkEmulator(Path directory) {
    counters = new EmulatorCounters(directory);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    Path file = directory.resolve(STATE_FILE);
    NetworkEmulator emulator = new NetworkEmulator(directory);
    String appliedIdentity = "";
    try {
      while (true) {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        String identity = attributes.fileKey() + " " + attributes.lastModifiedTime();
        if (!identity.equals(appliedIdentity)) {
          appliedIdentity = identity;
          emulator.apply(JsonFiles.read(file, NetworkState.class));
        }
        Thread.sleep(POLL_INTERVAL_MS);
      }
    } catch (NoSuchFileException exception) {
      System.err.println("stopping: " + file + " was deleted");
    }
  }

  private void apply(NetworkState state) {
    for (Route route : state.routes()) {
      if (openRoutes.add(route)) {
        openRoute(route, state);
      }
    }
    paths.forEach(path -> path.update(state));
    counters.setRevision(state.revision());
  }

  private void openRoute(Route route, NetworkState state) {
    EmulatedPath forwardPath =
        createPath(route.fromNode(), route.fromSite(), route.toNode(), route.toSite(), state);
    EmulatedPath reversePath =
        createPath(route.toNode(), route.toSite(), route.fromNode(), route.fromSite(), state);
    new ServerBootstrap()
        .group(group)
        .channel(NettyTransport.getServerChannelClass())
        .option(ChannelOption.SO_REUSEADDR, true)
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                ProxyConnection.open(channel, route.targetPort(), forwardPath, reversePath);
              }
            })
        .bind(InetAddress.getLoopbackAddress(), route.proxyPort())
        .syncUninterruptibly();
  }

  private EmulatedPath createPath(
      String fromNode, String fromSite, String toNode, String toSite, NetworkState state) {
    AtomicLong idleTimeNs =
        idleTimesNs.computeIfAbsent(List.of(fromSite, toSite), pair -> new AtomicLong());
    AtomicLong nodeIdleTimeNs =
        idleTimesNs.computeIfAbsent(List.of(fromNode), node -> new AtomicLong());
    EmulatedPath path =
        new EmulatedPath(fromNode, fromSite, toNode, toSite, idleTimeNs, nodeIdleTimeNs, counters);
    path.update(state);
    paths.add(path);
    return path;
  }
}
