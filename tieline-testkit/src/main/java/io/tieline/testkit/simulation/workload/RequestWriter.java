package io.tieline.testkit.simulation.workload;

import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.FeedKey;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP gateway. Each request has all unacknowledged readings and goes to a random node without
 * waiting for earlier requests, so retries through different nodes race each other.
 */
public final class RequestWriter implements ReadingWriter {
  private static final long REQUEST_TIMEOUT_NS = 1_200_000_000L;
  private static final long REPLY_LIMIT_NS = 1_500_000_000L;
  private static final long INTERVAL_NS = 200_000_000;

  /** A proof of 1 s outlasts failed requests that span less, with those before and after them. */
  private static final long MIN_FAULTY_SPAN_NS = 1_000_000_000L - 4 * INTERVAL_NS;

  private final SimulatedWorld world;
  private final Supplier<List<SimulatedNode>> nodeSupplier;
  private final Disruptions disruptions;
  private final String feed;
  private final List<Reading> pendingReadings = new ArrayList<>();
  private @Nullable FeedToken feedToken;
  private long tokenRequestNs;
  private long instanceChangeNs = Long.MIN_VALUE;
  private long lastRequestNs = Long.MIN_VALUE;

  /** The instance of the last current request. Without a token, only its reply shows that. */
  private long lastInstanceId = FeedKey.NO_INSTANCE;

  /** A second request without a token would start a second instance. A restart still does that. */
  private long firstReplyDeadlineNs;

  private long firstFaultyRequestNs = Long.MAX_VALUE;
  private long faultyNodeRequestNs = Long.MIN_VALUE;
  private boolean isBehind;
  private boolean isStopped;

  public RequestWriter(
      SimulatedWorld world,
      Supplier<List<SimulatedNode>> nodeSupplier,
      Disruptions disruptions,
      String feed) {
    this.world = world;
    this.nodeSupplier = nodeSupplier;
    this.disruptions = disruptions;
    this.feed = feed;
    world.schedule(0, this::sendRequests);
  }

  @Override
  public void addReading(Reading reading) {
    pendingReadings.add(reading);
    if (!reading.backfill()) {
      reading.meter().recordArrival(reading.number(), world.getTimeNs());
    }
  }

  @Override
  public long getInstanceChangeNs() {
    return instanceChangeNs;
  }

  @Override
  public void setBehind(boolean behind) {
    isBehind = behind;
  }

  @Override
  public void setStopped(boolean stopped) {
    isStopped = stopped;
    // A process that was paused keeps its token, and one that was restarted has none.
    if (stopped && world.getRandom().nextBoolean()) {
      feedToken = null;
      // The replies to the former process's requests do not reach the new one.
      tokenRequestNs = world.getTimeNs();
      instanceChangeNs = world.getTimeNs();
    }
  }

  @Override
  public boolean hasPostedToFaultyNodeSince(long timeNs) {
    return faultyNodeRequestNs >= timeNs;
  }

  private void sendRequests() {
    long nowNs = world.getTimeNs();
    List<SimulatedNode> nodes = nodeSupplier.get();
    // A feed is expected to stay fresh, so it avoids faulty nodes as a load balancer would.
    List<SimulatedNode> candidates =
        nodes.stream()
            .filter(node ->
                feed.isEmpty()
                    || (node.isReady() && !disruptions.isHostExempt(node.getName(), nowNs)))
            .toList();
    if (candidates.isEmpty()) {
      candidates = nodes.stream().filter(SimulatedNode::isReady).toList();
    }
    candidates = candidates.isEmpty() ? nodes : candidates;
    SimulatedNode node = candidates.get(world.getRandom().nextInt(candidates.size()));
    if (disruptions.isHostExempt(node.getName(), nowNs + Disruptions.RECOVERY_NS)) {
      firstFaultyRequestNs = Math.min(firstFaultyRequestNs, nowNs);
      if (nowNs - firstFaultyRequestNs >= MIN_FAULTY_SPAN_NS) {
        faultyNodeRequestNs = nowNs;
      }
    } else {
      firstFaultyRequestNs = Long.MAX_VALUE;
    }
    if (!isStopped
        && nowNs >= firstReplyDeadlineNs
        && node.isRunning()
        && node.getNode().getDirectory().getMap() != null) {
      sendRequest(node, false);
      sendRequest(node, true);
    }
    world.schedule(world.getRandom().nextLong(INTERVAL_NS / 2, INTERVAL_NS), this::sendRequests);
  }

  private void sendRequest(SimulatedNode node, boolean backfill) {
    List<Reading> readings =
        pendingReadings.stream().filter(reading -> reading.backfill() == backfill).toList();
    if (readings.isEmpty() && (backfill || feed.isEmpty())) {
      return;
    }
    long sendNs = world.getTimeNs();
    if (!backfill) {
      if (!feed.isEmpty() && lastRequestNs == Long.MIN_VALUE) {
        firstReplyDeadlineNs = sendNs + REPLY_LIMIT_NS;
      }
      recordInstance(sendNs);
    }
    EventBuffer events = new EventBuffer(Reading.FIELD_COUNT);
    readings.forEach(reading -> reading.meter().sendReading(reading.number(), events, 0, sendNs));
    IngestRequest request =
        new IngestRequest(
            Reading.TYPE_INDEX, events, feed, backfill, feedToken, REQUEST_TIMEOUT_NS);
    SimulatedLoop loop = node.getLoop();
    boolean[] replied = {false};
    loop.execute(() ->
        node.getNode()
            .getIngestRouter()
            .submit(
                request,
                reply -> {
                  replied[0] = true;
                  recordReply(readings, reply, sendNs);
                }));
    world.schedule(
        REPLY_LIMIT_NS,
        () -> {
          if (!replied[0] && loop.isAlive() && !loop.wasPausedSince(sendNs)) {
            throw new Violation(
                "P2",
                node + " did not answer a write within " + REPLY_LIMIT_NS / 1_000_000 + " ms");
          }
        });
  }

  private void recordInstance(long sendNs) {
    long instanceId = feedToken == null ? FeedKey.NO_INSTANCE : feedToken.instanceId();
    if (lastRequestNs != Long.MIN_VALUE && (feedToken == null || instanceId != lastInstanceId)) {
      instanceChangeNs = sendNs;
    }
    lastInstanceId = instanceId;
    lastRequestNs = sendNs;
  }

  private void recordReply(List<Reading> readings, IngestReply reply, long sendNs) {
    for (int index = 0; index < readings.size(); index++) {
      Reading reading = readings.get(index);
      reading.meter().recordResult(reading.number(), reply.getResult(index), world.getTimeNs());
      if (!reply.getResult(index).isRetryable()) {
        pendingReadings.remove(reading);
      }
    }
    if (reply.feedToken() != null && sendNs == lastRequestNs) {
      firstReplyDeadlineNs = 0;
      lastInstanceId = reply.feedToken().instanceId();
    }
    if (!isBehind && reply.feedToken() != null && sendNs >= tokenRequestNs) {
      feedToken = reply.feedToken();
      tokenRequestNs = sendNs;
    }
  }
}
