package io.tieline.testkit.rule;

import static io.tieline.testkit.rule.RuleFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * One HTTP gateway has the meters of T0, and those of T1, which moves to site b while it is dark.
 */
final class ReturningMeterHoldTest {
  private static final int MAX_OPEN_REQUEST_COUNT = 2;

  private record Reading(int meter, long sequence, long timestampMs, long powerW) {}

  private final RuleFixture fixture = new RuleFixture();
  private final SimulatedNode node = fixture.cluster.listNodes("a").getFirst();
  private final Set<Reading> pendingReadings = new LinkedHashSet<>();
  private final long[] powersW = {10, 10};
  private @Nullable FeedToken token;
  private int tokenRequestIndex;
  private int requestCount;
  private int openRequestCount;

  /** Each meter reports every 2 s, at its own phase. */
  private void runPeriod() {
    int phase = requestCount++ % 10;
    for (int transformer = 0; transformer < 2; transformer++) {
      if (powersW[transformer] > 0) {
        pendingReadings.add(
            new Reading(
                10 * transformer + phase,
                requestCount,
                node.getLoop().getWallClockMs(),
                powersW[transformer]));
      }
    }
    if (openRequestCount < (token == null ? 1 : MAX_OPEN_REQUEST_COUNT)) {
      postReadings(List.copyOf(pendingReadings), requestCount);
    }
    fixture.cluster.getWorld().schedule(200 * MS, this::runPeriod);
  }

  private void postReadings(List<Reading> readings, int requestIndex) {
    EventBuffer events = new EventBuffer(3);
    for (Reading reading : readings) {
      long[] fields = {reading.powerW, 230_000, ActorSchema.NULL};
      events.addEvent("M" + reading.meter, 0, reading.sequence, reading.timestampMs, fields, 0);
    }
    openRequestCount++;
    node.getNode()
        .getIngestRouter()
        .submit(
            new IngestRequest(0, events, "gateway", false, token, 1_100 * MS),
            reply -> applyReply(readings, requestIndex, reply));
  }

  private void applyReply(List<Reading> readings, int requestIndex, IngestReply reply) {
    openRequestCount--;
    for (int index = 0; index < readings.size(); index++) {
      if (!reply.getResult(index).isRetryable()) {
        pendingReadings.remove(readings.get(index));
      }
    }
    if (reply.feedToken() != null && requestIndex > tokenRequestIndex) {
      tokenRequestIndex = requestIndex;
      token = reply.feedToken();
    }
  }

  /** The tenth reading starts the hold after 2 s, and its confirmation takes another 2 s. */
  @Test
  void theReturnOfMovedMetersDoesNotDelayTheShedOfAnotherTransformer() {
    fixture
        .cluster
        .getNetwork()
        .setBaseConditions(PathConditions.withDelay(5 * MS), PathConditions.withDelay(40 * MS));
    runPeriod();
    fixture.applyPowerRule("transformer/T0", 2_000);
    powersW[1] = 0;
    fixture.runFor(1_000);
    fixture.sites[1] = "b";
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    // After a further edit of the former partition, T1's meters could be back in it.
    fixture.addedMeterCount = 1;
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    fixture.runFor(3_000);

    powersW[0] = 110;
    fixture.runFor(2_000);
    powersW[1] = 10;

    assertThat(fixture.waitForCommand()).isLessThan(4_500);
  }

  /**
   * Sites that are 300 ms apart lengthen the freeze of T1, whose readings then hold back the feed's
   * confirmations for over a second. The overload, its hold and its confirmation take 2 s each.
   */
  @Test
  void aSlowMoveDoesNotDelayTheShedOfAnotherTransformer() {
    fixture
        .cluster
        .getNetwork()
        .setBaseConditions(PathConditions.withDelay(5 * MS), PathConditions.withDelay(150 * MS));
    runPeriod();
    fixture.applyPowerRule("transformer/T0", 2_000);
    fixture.runFor(3_000);

    fixture.sites[1] = "b";
    var _ = fixture.startTopologyChange();
    fixture.runFor(500);
    powersW[0] = 110;

    long delayMs = fixture.waitForCommand();
    assertThat(delayMs).isBetween(5_500L, 15_000L);
    KnownIssue.expectFailure("to be less than", () -> assertThat(delayMs).isLessThan(8_500L));
  }
}
