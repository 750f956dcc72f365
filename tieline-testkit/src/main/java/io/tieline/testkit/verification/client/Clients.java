package io.tieline.testkit.verification.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tieline.client.TielineClient;
import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.devtools.process.Polling;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.verification.history.History.CommandBody;
import io.tieline.testkit.verification.history.History.Reader;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.ScenarioRegion;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.GatewayKind;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * All clients of a run. Each site has four gateways, a Java reader and a WebSocket reader, and each
 * node has an HTTP reader. One more WebSocket reader is slow, and one reader lists all meters. Each
 * scenario region has three more gateways.
 */
public final class Clients implements AutoCloseable {

  private static final int REFUSED_COMMAND_PERIOD = 7;
  private static final int PAGE_SIZE = 10;
  private static final int FINAL_PAGE_SIZE = 1_000;

  private interface Task {
    void run() throws InterruptedException;
  }

  private final Recorder recorder;
  private final ClusterAccess access;
  private final NodeAccess nodes;
  private final HttpServer webhook;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Map<String, TielineClient> javaClients = new HashMap<>();
  private final List<Gateway> gateways = new ArrayList<>();
  private final ExecutorService scenarioThreads = Executors.newCachedThreadPool();
  private final List<ScenarioRunner> scenarioRunners = new ArrayList<>();
  private volatile boolean producing = true;
  private int deliveryCount;
  private final InhibitScenario inhibits;

  /** Creates the clients' shared parts. The webhook listens on {@code webhookAddress}. */
  public Clients(
      Recorder recorder,
      ClusterAccess access,
      List<NodeInfo> nodeInfos,
      InetSocketAddress webhookAddress)
      throws IOException {
    this.recorder = recorder;
    this.access = access;
    webhook = HttpServer.create(webhookAddress, 0, "/", this::receiveCommand);
    webhook.start();
    nodes =
        new NodeAccess(nodeInfos, access.credentials(), access.credentials().createHttpClient());
    inhibits = new InhibitScenario(recorder, nodes);
    webhook.createContext("/" + InhibitScenario.RULE_NAME, inhibits::receiveCommand);
  }

  public InhibitScenario getInhibitScenario() {
    return inhibits;
  }

  public int getWebhookPort() {
    return webhook.getAddress().getPort();
  }

  /** Refuses some deliveries, so that commands are retried across faults. */
  private void receiveCommand(HttpExchange exchange) throws IOException {
    try (exchange) {
      recorder.recordCommand(
          JsonFiles.MAPPER.readValue(exchange.getRequestBody(), CommandBody.class));
      exchange.sendResponseHeaders(++deliveryCount % REFUSED_COMMAND_PERIOD == 0 ? 503 : 204, -1);
    }
  }

  public void start(SplittableRandom random) throws IOException, InterruptedException {
    List<String> sites = nodes.nodes().stream().map(NodeInfo::site).distinct().toList();
    for (String site : sites) {
      TielineClient client = access.connect(site);
      javaClients.put(site, client);
      repeatTask(Workload.TICK_MS, new JavaReader(recorder, site, client)::readViews);
      startSocketReader(new Reader("websocket@" + site, site, "", false), random.split());
    }
    startSocketReader(new Reader("slow_websocket", sites.getFirst(), "", true), random.split());
    for (NodeInfo node : nodes.nodes()) {
      for (HttpReader reader : HttpReader.createReaders(recorder, nodes, node)) {
        repeatTask(Workload.TICK_MS, reader::readNextView);
      }
    }
    MeterPageReader pageReader = new MeterPageReader(recorder, nodes, random.split());
    repeatTask(Workload.TICK_MS, () -> pageReader.readPage(PAGE_SIZE, -1));
    Map<String, List<Meter>> metersByGateway =
        recorder.getWorkload().getMeters().stream()
            .filter(meter -> !meter.isScripted())
            .collect(
                Collectors.groupingBy(Meter::gatewayName, LinkedHashMap::new, Collectors.toList()));
    for (List<Meter> meters : metersByGateway.values()) {
      Gateway gateway = addGateway(meters, random.split());
      startGateway(gateway, gateway::listScheduledReadings, random);
    }
    for (ScenarioRegion region : recorder.getWorkload().getScenarioRegions()) {
      List<ScenarioRunner.Group> groups = new ArrayList<>();
      for (List<Meter> meters : region.groups()) {
        Gateway gateway = addGateway(meters, random.split());
        ScriptedMeters scripted = new ScriptedMeters(recorder, meters, random.split());
        groups.add(new ScenarioRunner.Group(gateway, scripted));
        startGateway(gateway, scripted::measureReadings, random);
      }
      scenarioRunners.add(new ScenarioRunner(recorder, nodes, region, groups, random.split()));
    }
  }

  private Gateway addGateway(List<Meter> meters, SplittableRandom random)
      throws InterruptedException {
    Meter first = meters.getFirst();
    Gateway gateway =
        first.gateway() == GatewayKind.JAVA || first.gateway() == GatewayKind.JAVA_FEED
            ? new JavaGateway(
                recorder, meters, Objects.requireNonNull(javaClients.get(first.site())), random)
            : new HttpGateway(recorder, meters, nodes, random);
    gateways.add(gateway);
    return gateway;
  }

  private void startGateway(
      Gateway gateway, Supplier<List<Gateway.Reading>> source, SplittableRandom random)
      throws InterruptedException {
    Thread.sleep(random.nextInt(20));
    repeatTask(Workload.TICK_MS, () -> gateway.runTick(producing ? source.get() : List.of()));
  }

  public void startScenarios(SplittableRandom random) {
    repeatTask(scenarioThreads, 0, () -> inhibits.runRound(random));
    scenarioRunners.forEach(runner -> repeatTask(scenarioThreads, 0, runner::runScenario));
  }

  /** Ends the running scenarios early. */
  public void stopScenarios() {
    stopThreads(scenarioThreads);
  }

  private void startSocketReader(Reader reader, SplittableRandom random) {
    SocketReader socketReader = new SocketReader(recorder, nodes, reader, random);
    repeatTask(Workload.TICK_MS, socketReader::runConnection);
    repeatTask(Workload.TICK_MS, socketReader::readViews);
  }

  private void repeatTask(int intervalMs, Task task) {
    repeatTask(threads, intervalMs, task);
  }

  private void repeatTask(ExecutorService executor, int intervalMs, Task task) {
    executor.execute(() -> {
      try {
        while (!executor.isShutdown()) {
          int nextMs = recorder.readClockMs() + intervalMs;
          task.run();
          Thread.sleep(Math.max(0, nextMs - recorder.readClockMs()));
        }
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
      } catch (RuntimeException exception) {
        recorder.recordViolation(Check.WRONG_REPLY, "a client stopped: " + exception);
      }
    });
  }

  /** Returns the feeds that no scenario controls. */
  public List<String> listFeeds() {
    return gateways.stream()
        .filter(gateway -> gateway.isFeed && !gateway.meters.getFirst().isScripted())
        .map(gateway -> gateway.name)
        .toList();
  }

  public void setOffline(String feed, boolean offline) {
    gateways.stream()
        .filter(gateway -> gateway.name.equals(feed))
        .forEach(offline ? Gateway::stopSending : gateway -> gateway.resumeSending(true));
  }

  /** Sends each meter's {@code sequences} again, as backfill. */
  public void resendReadings(Map<Meter, List<Integer>> sequences) {
    gateways.forEach(gateway -> gateway.queueBackfill(sequences));
  }

  /** Stops new readings. Retries, feed confirmations and reads continue. */
  public void stopProducing() {
    producing = false;
  }

  /** Checks every meter's row, with a proof from after the last acknowledgement. */
  public void checkFinalRows(SplittableRandom random, Duration pageTimeout)
      throws InterruptedException {
    MeterPageReader reader = new MeterPageReader(recorder, nodes, random);
    int minProofMs = recorder.getLastAcknowledgedMs();
    do {
      if (!Polling.waitUntil(() -> reader.readPage(FINAL_PAGE_SIZE, minProofMs), pageTimeout)) {
        recorder.recordViolation(
            Check.NO_RECOVERY, "a page of meters had no current proof within " + pageTimeout);
        return;
      }
    } while (!reader.isAtFirstPage());
    new StoredReadingReader(recorder, nodes, pageTimeout).checkMeters(random);
  }

  private static void stopThreads(ExecutorService executor) {
    executor.shutdownNow();
    try {
      executor.awaitTermination(10, TimeUnit.SECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    stopScenarios();
    stopThreads(threads);
    javaClients.values().forEach(TielineClient::close);
    nodes.http().shutdownNow();
    webhook.stop(0);
  }
}
