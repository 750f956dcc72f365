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
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.GatewayKind;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * All clients of a run. Each site has four gateways, a Java reader and a WebSocket reader, and each
 * node has an HTTP reader. One more WebSocket reader is slow, and one reader lists all meters.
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
  private final List<TielineClient> javaClients = new ArrayList<>();
  private final List<Gateway> gateways = new ArrayList<>();
  private int deliveryCount;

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
      javaClients.add(client);
      for (GatewayKind kind : GatewayKind.values()) {
        gateways.add(
            kind == GatewayKind.JAVA || kind == GatewayKind.JAVA_FEED
                ? new JavaGateway(recorder, site, kind, client, random.split())
                : new HttpGateway(recorder, site, kind, nodes, random.split()));
      }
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
    gateways.removeIf(gateway -> gateway.meters.isEmpty());
    for (Gateway gateway : gateways) {
      Thread.sleep(random.nextInt(20));
      repeatTask(Workload.TICK_MS, gateway::runTick);
    }
  }

  private void startSocketReader(Reader reader, SplittableRandom random) {
    SocketReader socketReader = new SocketReader(recorder, nodes, reader, random);
    repeatTask(Workload.TICK_MS, socketReader::runConnection);
    repeatTask(Workload.TICK_MS, socketReader::readViews);
  }

  private void repeatTask(int intervalMs, Task task) {
    threads.execute(() -> {
      try {
        while (!threads.isShutdown()) {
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

  public List<String> listFeeds() {
    return gateways.stream()
        .filter(gateway -> gateway.isFeed)
        .map(gateway -> gateway.name)
        .toList();
  }

  public void setOffline(String feed, boolean offline) {
    gateways.stream()
        .filter(gateway -> gateway.name.equals(feed))
        .forEach(gateway -> gateway.setOffline(offline));
  }

  /** Stops new readings. Retries, feed confirmations and reads continue. */
  public void stopProducing() {
    gateways.forEach(gateway -> gateway.producing = false);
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
  }

  @Override
  public void close() {
    threads.shutdownNow();
    try {
      threads.awaitTermination(10, TimeUnit.SECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    javaClients.forEach(TielineClient::close);
    nodes.http().shutdownNow();
    webhook.stop(0);
  }
}
