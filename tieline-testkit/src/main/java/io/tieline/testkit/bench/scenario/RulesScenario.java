package io.tieline.testkit.bench.scenario;

import io.tieline.admin.AdminSession;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.devtools.process.Polling;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.server.rule.RuleFile;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.Window;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** An armed rule on every transformer. The rules are idle, and then all fire at once. */
record RulesScenario() implements Scenario {
  private static final int HOLD_MS = 2_000;

  /** A transformer is overloaded once about four fifths of its meters draw the surge's power. */
  private static final long RATING_VA_PER_METER = 20_000;

  private static final int RECEIVER_THREAD_COUNT = 8;
  private static final int SURGE_POWER_W = 30_000;
  private static final Duration APPLY_TIME = Duration.ofSeconds(6);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Override
  public int getDefaultSeconds() {
    return 10;
  }

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    if (!(options.target() instanceof BenchOptions.Local)) {
      throw new IllegalArgumentException("rules starts its own cluster, and takes no --url");
    }
    Topology topology = createTopology(options);
    Map<String, Long> shedTimesMs = new ConcurrentHashMap<>();
    LongAccumulator lastDecisionMs = new LongAccumulator(Math::max, 0);
    Vertx vertx = Vertx.vertx();
    try (Harness harness = Harness.start(options, topology, false)) {
      int port = startReceiver(vertx, shedTimesMs, lastDecisionMs);
      Duration duration = options.duration();
      long surgeMs =
          System.currentTimeMillis() + duration.multipliedBy(4).plus(APPLY_TIME).toMillis();
      harness.getDriver().scheduleSurge(surgeMs, SURGE_POWER_W);
      Thread.sleep(duration);
      Measurement withoutRules = harness.measureWindow(duration);
      applyRule(harness, port);
      Thread.sleep(Math.max(0, surgeMs - duration.toMillis() - 2_000 - System.currentTimeMillis()));
      Measurement idle = harness.measureWindow(duration);
      Thread.sleep(Math.max(0, surgeMs - System.currentTimeMillis()));

      options.progress().accept("overloading every transformer");
      Window window = harness.openWindow();
      int expectedCount = topology.transformers().size();
      Polling.waitUntil(() -> shedTimesMs.size() >= expectedCount, TIMEOUT);
      window.waitUntilElapsed(duration);
      long[] delaysMs =
          shedTimesMs.values().stream().mapToLong(timeMs -> timeMs - surgeMs).sorted().toArray();
      Report report =
          harness
              .finish(window.close(Harness.MARKER_TIMEOUT))
              .putNumber("cpu_cores_without_rules", withoutRules.servers().sumCores())
              .putNumber("cpu_cores_with_idle_rules", idle.servers().sumCores())
              .putNumber("shed_count", delaysMs.length);
      if (delaysMs.length != expectedCount) {
        return report.addErrors(
            List.of(
                "%d transformers were shed; expected %d"
                    .formatted(delaysMs.length, expectedCount)));
      }
      if (delaysMs[0] < HOLD_MS) {
        report.addErrors(
            List.of("a shed arrived %d ms after the surge's start".formatted(delaysMs[0])));
      }
      return report
          .putNumber("decision_max_ms", lastDecisionMs.get() - surgeMs)
          .putNumber("command_min_ms", delaysMs[0])
          .putNumber("command_p50_ms", delaysMs[expectedCount / 2])
          .putNumber("command_p99_ms", delaysMs[expectedCount * 99 / 100])
          .putNumber("command_max_ms", delaysMs[expectedCount - 1]);
    } finally {
      vertx.close().await();
    }
  }

  private static Topology createTopology(BenchOptions options) {
    return new Topology(
        TopologyGenerator.generate(options.shape()).transformers().stream()
            .map(member ->
                new Transformer(
                    member.id(),
                    member.substationId(),
                    member.regionId(),
                    member.site(),
                    RATING_VA_PER_METER * member.meterIds().size(),
                    member.meterIds()))
            .toList());
  }

  private static void applyRule(Harness harness, int port)
      throws IOException, InterruptedException {
    Path file = Files.createTempFile("tieline-rules", ".yaml");
    try (AdminSession session = new AdminSession(harness.getAccess().credentials(), TIMEOUT)) {
      Files.writeString(
          file,
          """
          rules:
            - {name: overload, view: transformer/*, field: load_percent, shed_above: 120, restore_below: 90,
               hold_ms: %d, mode: armed, webhook: "http://127.0.0.1:%d/"}
          """
              .formatted(HOLD_MS, port));
      List<Rule> rules = RuleFile.read(file);
      ClusterMap map = session.fetchMap(harness.getAccess().urls());
      session.runOperation(admin ->
          admin.retryStep(
              "apply the rule",
              _ -> new RuleAdministration(admin, map).replaceRules(rules).thenApply(_ -> true)));
    } finally {
      Files.delete(file);
    }
  }

  /** Returns the port. One thread would limit the commands to about 24,000 per second. */
  private static int startReceiver(
      Vertx vertx, Map<String, Long> shedTimesMs, LongAccumulator lastDecisionMs) {
    AtomicInteger port = new AtomicInteger();
    // The servers of one negative port share a random one.
    Supplier<Deployable> servers =
        () ->
            _ ->
                vertx
                    .createHttpServer()
                    .requestHandler(request -> receiveCommand(request, shedTimesMs, lastDecisionMs))
                    .listen(-1, "127.0.0.1")
                    .onSuccess(listening -> port.set(listening.actualPort()));
    vertx
        .deployVerticle(servers, new DeploymentOptions().setInstances(RECEIVER_THREAD_COUNT))
        .await();
    return port.get();
  }

  private static void receiveCommand(
      HttpServerRequest request, Map<String, Long> shedTimesMs, LongAccumulator lastDecisionMs) {
    request.bodyHandler(body -> {
      JsonNode command = JsonFiles.MAPPER.readTree(body.getBytes());
      long nowMs = System.currentTimeMillis();
      boolean valid = nowMs <= command.path("expires_unix_ms").asLong();
      if (valid && command.path("action").asString().equals("shed")) {
        shedTimesMs.putIfAbsent(command.path("view").asString(), nowMs);
        lastDecisionMs.accumulate(command.path("decided_unix_ms").asLong());
      }
      request.response().setStatusCode(valid ? 200 : 410).end();
    });
  }
}
