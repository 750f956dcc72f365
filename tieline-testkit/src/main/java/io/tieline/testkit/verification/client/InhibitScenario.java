package io.tieline.testkit.verification.client;

import com.sun.net.httpserver.HttpExchange;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/**
 * Inhibits and releases a rule through random nodes, and checks that it decides nothing in between.
 * The rule's condition is always met and its webhook refuses every command, so without an inhibit
 * it decides again each second.
 */
public final class InhibitScenario {
  public static final String RULE_NAME = "verify-inhibit";

  /** Covers the difference between this machine's clock and the nodes'. */
  private static final long CLOCK_TOLERANCE_MS = 100;

  private static final long INHIBIT_MS = 4_000;
  private static final long RELEASE_MS = 2_000;
  private static final long NOT_INHIBITED = Long.MAX_VALUE;

  private final Recorder recorder;
  private final NodeAccess nodes;
  private long acknowledgedUnixMs = NOT_INHIBITED;

  /** How often all disks of the cluster were replaced. */
  private int lossCount;

  private int checkedCount;
  private int commandCount;

  InhibitScenario(Recorder recorder, NodeAccess nodes) {
    this.recorder = recorder;
    this.nodes = nodes;
  }

  /** The third scenario region has transformers in two sites. */
  public static Map<String, Object> createRule(Workload workload, String webhook) {
    Map<String, Object> rule =
        new HashMap<>(Map.of("name", RULE_NAME, "view", "transformer/*", "field", "meter_count"));
    rule.put("below", workload.getScenarioRegions().get(2).view().address());
    rule.putAll(Map.of("shed_above", 1, "restore_below", 0, "hold_ms", 0, "max_held_percent", 100));
    rule.putAll(
        Map.of(
            "mode",
            "armed",
            "webhook",
            webhook + RULE_NAME,
            "expiry_ms",
            1_000,
            "accept_unproven",
            true));
    return rule;
  }

  /** Call this while every node is stopped, and has lost its copy of the newest inhibit. */
  public synchronized void recordLossOfAllDisks() {
    lossCount++;
    acknowledgedUnixMs = NOT_INHIBITED;
  }

  public synchronized String formatCounts() {
    return "checked %d acknowledged inhibits against %d attempts"
        .formatted(checkedCount, commandCount);
  }

  void receiveCommand(HttpExchange exchange) throws IOException {
    try (exchange) {
      checkCommand(JsonFiles.MAPPER.readTree(exchange.getRequestBody()));
      exchange.sendResponseHeaders(503, -1);
    }
  }

  private synchronized void checkCommand(JsonNode command) {
    commandCount++;
    if (command.required("decided_unix_ms").asLong() - CLOCK_TOLERANCE_MS > acknowledgedUnixMs) {
      recorder.recordViolation(
          Check.INHIBITED_COMMAND,
          "%s was decided after the inhibit at unix_ms=%d".formatted(command, acknowledgedUnixMs));
    }
  }

  void runRound(SplittableRandom random) throws InterruptedException {
    int startLossCount;
    synchronized (this) {
      startLossCount = lossCount;
    }
    boolean acknowledged = postAction("inhibit", random);
    synchronized (this) {
      if (acknowledged && lossCount == startLossCount) {
        acknowledgedUnixMs = System.currentTimeMillis();
        checkedCount++;
      }
    }
    Thread.sleep(INHIBIT_MS);
    synchronized (this) {
      acknowledgedUnixMs = NOT_INHIBITED;
    }
    // A release that is still running could end the next inhibit.
    while (!postAction("release", random)) {
      Thread.sleep(Workload.TICK_MS);
    }
    Thread.sleep(RELEASE_MS);
  }

  /**
   * Returns whether an inhibit is acknowledged, or whether a release has ended, with any result.
   */
  private boolean postAction(String action, SplittableRandom random) throws InterruptedException {
    NodeInfo node = nodes.nodes().get(random.nextInt(nodes.nodes().size()));
    HttpRequest request =
        nodes
            .createRequest(node, "/v1/rules/" + RULE_NAME + "/" + action)
            .timeout(Duration.ofSeconds(30))
            .POST(HttpRequest.BodyPublishers.ofString("{\"reason\": \"verification\"}"))
            .build();
    try {
      int status = nodes.http().send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
      return status == 200 || action.equals("release");
    } catch (IOException exception) {
      return false;
    }
  }
}
