package io.tieline.testkit.bench.storm;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tieline.client.transport.Credentials;
import io.tieline.devtools.load.Shard;
import io.tieline.devtools.process.Polling;
import io.tieline.grid.actors.GridTypes;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.bench.ClientThread;
import io.tieline.testkit.bench.storm.StormPlan.GatewayPlan;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The gateways of one shard. Each has its own connections, and many share a thread. */
final class GatewayFleet implements AutoCloseable {
  private static final int GATEWAYS_PER_THREAD = 125;
  private static final Duration LOCATE_TIMEOUT = Duration.ofSeconds(60);

  private record BinaryMember(GatewayPlan plan, ClientThread thread, BinaryGateway gateway) {}

  private final List<NodeInfo> nodes;
  private final Credentials credentials;
  private final List<ClientThread> threads = new ArrayList<>();
  private final List<BinaryMember> binaryMembers = new ArrayList<>();
  private final List<GatewayPlan> httpPlans;
  private final EventLoopGroup httpThreads;
  private final List<GatewayTraffic> traffics = new ArrayList<>();
  private final long[] readingCounts;

  GatewayFleet(StormPlan plan, Shard shard, ClusterMap map, Credentials credentials) {
    this.credentials = credentials;
    nodes = map.listNodes();
    readingCounts = new long[plan.getTransformerCount()];
    List<GatewayPlan> gateways = plan.selectGateways(shard);
    httpPlans = gateways.stream().filter(GatewayPlan::usesHttp).toList();
    httpThreads =
        new MultiThreadIoEventLoopGroup(
            1 + httpPlans.size() / GATEWAYS_PER_THREAD,
            new DefaultThreadFactory("http-gateways", true),
            NioIoHandler.newFactory());
    int typeIndex = map.getSettings().findTypeIndex(GridTypes.METER);
    for (String site : shard.selectSites(plan.topology)) {
      List<GatewayPlan> local =
          gateways.stream()
              .filter(gateway -> !gateway.usesHttp() && gateway.site().equals(site))
              .toList();
      for (int index = 0; index < local.size(); index++) {
        if (index % GATEWAYS_PER_THREAD == 0) {
          threads.add(new ClientThread(site, nodes, credentials));
        }
        ClientThread thread = threads.getLast();
        GatewayPlan gateway = local.get(index);
        binaryMembers.add(
            new BinaryMember(
                gateway,
                thread,
                thread.callWithMap(() -> new BinaryGateway(thread, typeIndex, plan, gateway))));
      }
    }
  }

  void waitUntilLocated() throws InterruptedException {
    Polling.waitUntil(
        () ->
            binaryMembers.stream()
                .noneMatch(member -> member.thread().callWithMap(member.gateway()::isLocating)),
        LOCATE_TIMEOUT);
  }

  void start(MeterModel model, long generation, Timeline timeline, ErrorLog errors) {
    Function<GatewayPlan, GatewayTraffic> trafficFactory =
        gateway -> {
          traffics.add(
              new GatewayTraffic(model, gateway, generation, timeline, errors, readingCounts));
          return traffics.getLast();
        };
    for (BinaryMember member : binaryMembers) {
      GatewayTraffic traffic = trafficFactory.apply(member.plan());
      member.thread().getLoop().execute(() -> member.gateway().start(traffic));
    }
    for (GatewayPlan gateway : httpPlans) {
      List<URI> urls =
          nodes.stream()
              .filter(node -> node.site().equals(gateway.site()))
              .map(node -> URI.create(node.httpUrl()))
              .toList();
      new HttpGateway(httpThreads.next(), credentials, urls, gateway, trafficFactory.apply(gateway))
          .scheduleSend();
    }
  }

  /** Ends the load, and returns whether every reading had its result within {@code timeout}. */
  boolean stop(Duration timeout) throws InterruptedException {
    traffics.forEach(GatewayTraffic::stop);
    return Polling.waitUntil(() -> traffics.stream().allMatch(GatewayTraffic::isDrained), timeout);
  }

  /** Returns the number of readings sent for each transformer. Call it after {@link #stop}. */
  List<Long> listReadingCounts() {
    return Arrays.stream(readingCounts).boxed().toList();
  }

  @Override
  public void close() {
    threads.forEach(ClientThread::close);
    httpThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
