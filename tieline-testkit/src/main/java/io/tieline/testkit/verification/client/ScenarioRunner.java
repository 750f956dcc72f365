package io.tieline.testkit.verification.client;

import io.tieline.devtools.process.JsonFiles;
import io.tieline.devtools.process.Polling;
import io.tieline.testkit.verification.client.ScriptedMeters.Mode;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Scenario;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.ScenarioRegion;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * Runs one scenario after another in a {@link ScenarioRegion}: a fault of one gateway or its
 * meters, under a load that makes a command either necessary or wrong. Scenarios need no access to
 * the nodes' machines, and overlap the faults of the cluster at random.
 */
final class ScenarioRunner {
  private static final long OVERLOAD_W = 60_000;
  private static final int SLOW_POST_INTERVAL_MS = 2_000;

  /** Over the 10 s in which a view must recover from a retired feed. */
  private static final int RETIRED_DURATION_MS = 12_000;

  /** One gateway and its meters. */
  record Group(Gateway gateway, ScriptedMeters meters) {}

  /** The faults, in the order of their cycle. docs/verification.md describes them. */
  private enum Kind {
    STOP,
    COUNTER_RESET,
    OLD_BACKFILL,
    DARK,
    LAG,
    LAST_GASP,
    RETIRE,
    CLOCK_RESET,
    OLD_REPLAY,
    NO_DATA,
    SLOW_POSTS,
    DUPLICATES
  }

  private enum Load {
    FROZEN_SPIKE,
    FROZEN_EXPORT,
    OPPOSITE_HELD_VALUES,
    LIVE_OVERLOAD,
    LIVE_RECOVERY
  }

  private final Recorder recorder;
  private final NodeAccess nodes;
  private final ScenarioRegion region;
  private final List<Group> groups;
  private final SplittableRandom random;
  private int scenarioCount;

  ScenarioRunner(
      Recorder recorder,
      NodeAccess nodes,
      ScenarioRegion region,
      List<Group> groups,
      SplittableRandom random) {
    this.recorder = recorder;
    this.nodes = nodes;
    this.region = region;
    this.groups = groups;
    this.random = random;
  }

  /** Leaves all gateways and meters in their normal state, also if it is interrupted. */
  void runScenario() throws InterruptedException {
    Thread.sleep(random.nextInt(2_000, 8_000));
    Kind kind = Kind.values()[(region.index() + scenarioCount++) % Kind.values().length];
    Load load = Load.values()[random.nextInt(Load.values().length)];
    // The last group is drawn half as often, because most of its faults only block the rule.
    int groupIndex = random.nextInt(2 * groups.size() - 1) / 2;
    Group target = groups.get(groupIndex);
    ScriptedMeters others =
        groups.get((groupIndex + random.nextInt(1, groups.size())) % groups.size()).meters();
    int durationMs =
        random.nextInt(6) == 0 ? random.nextInt(1_000, 6_000) : random.nextInt(10_000, 14_000);
    recorder.recordScenario(
        new Scenario(
            region.view().address(),
            recorder.readClockMs(),
            "%s of %s for %d ms with %s"
                .formatted(kind, target.gateway().name, durationMs, load)
                .toLowerCase(Locale.ROOT)));
    try {
      prepareLoad(load, target.meters(), others);
      runFault(kind, target, durationMs);
    } finally {
      others.setPowers();
      target.meters().setPowers();
      target.meters().setMode(Mode.NORMAL);
    }
  }

  /** Returns once each target meter has measured the value at which the fault will freeze it. */
  private void prepareLoad(Load load, ScriptedMeters target, ScriptedMeters others)
      throws InterruptedException {
    if (load == Load.FROZEN_EXPORT || load == Load.LIVE_RECOVERY) {
      others.setPowers(OVERLOAD_W);
      Thread.sleep(region.getHoldMs() + 2_000L);
    }
    switch (load) {
      case FROZEN_SPIKE -> target.setPowers(OVERLOAD_W);
      case FROZEN_EXPORT -> target.setPowers(-OVERLOAD_W);
      case OPPOSITE_HELD_VALUES -> target.setPowers(OVERLOAD_W, -OVERLOAD_W);
      default -> {}
    }
    Thread.sleep(ScriptedMeters.PERIOD_MS + 3L * Workload.TICK_MS);
    target.setPowers();
    switch (load) {
      case OPPOSITE_HELD_VALUES, LIVE_OVERLOAD -> others.setPowers(OVERLOAD_W);
      case LIVE_RECOVERY -> others.setPowers();
      default -> {}
    }
  }

  private void runFault(Kind kind, Group target, int durationMs) throws InterruptedException {
    switch (kind) {
      case DARK -> runMeterFault(target, Mode.DARK, durationMs);
      case LAST_GASP -> runMeterFault(target, Mode.LAST_GASP, durationMs);
      case NO_DATA -> runMeterFault(target, Mode.NO_DATA, durationMs);
      case COUNTER_RESET -> runMeterFault(target, Mode.COUNTER_RESET, durationMs);
      case CLOCK_RESET -> runMeterFault(target, Mode.COUNTER_AND_CLOCK_RESET, durationMs);
      case DUPLICATES -> {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += ScriptedMeters.PERIOD_MS) {
          runMeterFault(target, Mode.DARK, ScriptedMeters.PERIOD_MS);
          target.gateway().queueCurrent(target.meters().listDuplicates());
        }
      }
      case OLD_BACKFILL, OLD_REPLAY -> {
        runGatewayFault(kind, target, durationMs);
        Thread.sleep(region.getHoldMs() + 2_000L);
      }
      default -> runGatewayFault(kind, target, durationMs);
    }
  }

  private static void runMeterFault(Group target, Mode mode, int durationMs)
      throws InterruptedException {
    target.meters().setMode(mode);
    Thread.sleep(durationMs);
  }

  private void runGatewayFault(Kind kind, Group target, int durationMs)
      throws InterruptedException {
    Gateway gateway = target.gateway();
    int startMs = recorder.readClockMs();
    gateway.stopSending();
    int activeMs = recorder.readClockMs() + 1;
    int undoMs = History.NEVER;
    int endMs = History.NEVER;
    try {
      switch (kind) {
        case OLD_BACKFILL, OLD_REPLAY -> {
          target.meters().setPowers(OVERLOAD_W);
          Thread.sleep(2L * ScriptedMeters.PERIOD_MS);
          runMeterFault(target, Mode.DARK, durationMs);
        }
        case LAG -> {
          Thread.sleep(durationMs);
          gateway.startSlowReplay();
          Polling.waitUntil(() -> !gateway.hasBacklog(), Duration.ofMillis(durationMs));
        }
        case SLOW_POSTS -> {
          undoMs = activeMs;
          for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += SLOW_POST_INTERVAL_MS) {
            gateway.stopSending();
            Thread.sleep(SLOW_POST_INTERVAL_MS - 3L * Workload.TICK_MS);
            gateway.resumeSending(false);
            Thread.sleep(3L * Workload.TICK_MS);
          }
        }
        case RETIRE -> {
          Thread.sleep(durationMs / 3);
          undoMs = recorder.readClockMs();
          if (gateway.isFeed && retireFeed(gateway)) {
            endMs = recorder.readClockMs();
          }
          Thread.sleep(RETIRED_DURATION_MS);
        }
        default -> Thread.sleep(durationMs);
      }
    } finally {
      int nowMs = Math.max(activeMs, recorder.readClockMs());
      gateway.resumeSending(kind == Kind.STOP || kind == Kind.OLD_BACKFILL || kind == Kind.RETIRE);
      recorder.recordFault(
          new Fault(
              Fault.SCENARIO,
              startMs,
              activeMs,
              Math.min(undoMs, nowMs),
              Math.min(endMs, nowMs),
              List.of(),
              List.of(),
              List.of(),
              List.of(gateway.name),
              false,
              false));
    }
  }

  /** Returns whether every partition has retired the feed. */
  private boolean retireFeed(Gateway gateway) throws InterruptedException {
    String path = "/v1/feeds/" + URLEncoder.encode(gateway.name, StandardCharsets.UTF_8);
    HttpRequest request =
        nodes.createRequest(nodes.listNodes(gateway.site).getFirst(), path).DELETE().build();
    try {
      HttpResponse<String> response =
          nodes.http().send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200 && response.statusCode() != 503) {
        recorder.recordViolation(Check.WRONG_REPLY, "DELETE " + path + ": " + response.body());
      }
      return response.statusCode() == 200
          && JsonFiles.MAPPER.readTree(response.body()).required("unreachable_sites").isEmpty();
    } catch (IOException exception) {
      return false;
    }
  }
}
