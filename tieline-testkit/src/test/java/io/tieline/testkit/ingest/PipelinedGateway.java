package io.tieline.testkit.ingest;

import static io.tieline.testkit.ingest.ScriptedCluster.MS;

import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP gateway that starts a request every 200 ms with its newest token, and awaits no reply.
 */
final class PipelinedGateway {
  /** The instance ids in the tokens that it has passed. */
  final Set<Long> instanceIds = new HashSet<>();

  boolean stopped;

  private final FeedFixture fixture;
  private final String feed;
  private final int fromMeter;
  private final int toMeter;
  private final long oneWayDelayNs;
  private @Nullable FeedToken token;

  PipelinedGateway(FeedFixture fixture, String feed, int fromMeter, int toMeter, long roundTripMs) {
    this.fixture = fixture;
    this.feed = feed;
    this.fromMeter = fromMeter;
    this.toMeter = toMeter;
    oneWayDelayNs = roundTripMs * MS / 2;
    sendRequest();
  }

  private void sendRequest() {
    if (stopped) {
      return;
    }
    if (token != null) {
      instanceIds.add(token.instanceId());
    }
    IngestRequest request =
        new IngestRequest(
            0, fixture.createEvents(fromMeter, toMeter), feed, false, token, 1_100 * MS);
    fixture
        .cluster
        .getWorld()
        .schedule(
            oneWayDelayNs,
            () -> fixture.getNode().getIngestRouter().submit(request, this::sendReply));
    fixture.cluster.getWorld().schedule(200 * MS, this::sendRequest);
  }

  private void sendReply(IngestReply reply) {
    fixture.cluster.getWorld().schedule(oneWayDelayNs, () -> token = reply.feedToken());
  }
}
