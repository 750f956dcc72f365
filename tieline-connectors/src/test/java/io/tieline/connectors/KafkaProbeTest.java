package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeQuorumResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One partition with replicas on the scripted brokers 0, its leader, and 1. */
final class KafkaProbeTest {
  private static final TopicPartition PARTITION = new TopicPartition("readings", 0);
  private static final long HIGH_WATERMARK = 10;
  private static final long LOG_END_OFFSET = 12;

  private final KafkaProbe probe =
      new KafkaProbe(this::answerRequest, List.of(new Node(-1, "bootstrap", 1)), "readings", 0);
  private List<Integer> inSyncReplicaIds = List.of(0, 1);
  private Errors followerError = Errors.NONE;
  private boolean followerReachable = true;
  private boolean controllerReachable = true;
  private boolean responsesDelayed;
  private int requestCount;
  private long nowMark;
  private long position;

  @BeforeEach
  void discoverTopic() {
    assertThat(runRound()).isNull();
    assertThat(runRound()).isNotNull();
  }

  private KafkaProbe.@Nullable Sample runRound() {
    nowMark += 50_000_000;
    probe.startRound(nowMark, partition -> true, Map.of(PARTITION, position));
    return probe.finishRound();
  }

  private void assertNoSample() {
    for (int round = 0; round < 10; round++) {
      assertThat(runRound()).isNull();
    }
  }

  @Test
  void samplesTheRecordsAboveTheHighWatermark() {
    assertThat(Objects.requireNonNull(runRound()).endOffsets())
        .isEqualTo(Map.of(PARTITION, LOG_END_OFFSET));
  }

  @Test
  void distrustsALeaderUntilItsUnreachableFollowerIsOutOfSync() {
    followerReachable = false;
    assertNoSample();
    inSyncReplicaIds = List.of(0);
    runRound();
    runRound();
    assertThat(runRound()).isNotNull();
  }

  @Test
  void distrustsALeaderWhoseFollowerKnowsALaterEpoch() {
    followerError = Errors.FENCED_LEADER_EPOCH;
    assertNoSample();
  }

  @Test
  void needsTheControllerOnlyWithoutAnInSyncFollower() {
    controllerReachable = false;
    inSyncReplicaIds = List.of(0);
    assertThat(runRound()).isNotNull();
    assertNoSample();
  }

  @Test
  void distrustsAPositionBeyondTheLogEnd() {
    position = LOG_END_OFFSET + 1;
    assertNoSample();
  }

  @Test
  void startsNoRoundWhileOneIsRunning() {
    responsesDelayed = true;
    runRound();
    int expectedCount = requestCount;
    assertNoSample();
    assertThat(requestCount).isEqualTo(expectedCount);
  }

  private Future<AbstractResponse> answerRequest(Node broker, AbstractRequest.Builder<?> builder) {
    requestCount++;
    if (responsesDelayed) {
      return new CompletableFuture<>();
    }
    if ((broker.id() == 1 && !followerReachable)
        || (builder.apiKey() == ApiKeys.DESCRIBE_QUORUM && !controllerReachable)) {
      return CompletableFuture.failedFuture(DisconnectException.INSTANCE);
    }
    return CompletableFuture.completedFuture(
        switch (builder.build()) {
          case ListOffsetsRequest request -> createOffsets(broker, request);
          case MetadataRequest request -> createMetadata(request);
          default -> new DescribeQuorumResponse(new DescribeQuorumResponseData());
        });
  }

  private AbstractResponse createOffsets(Node broker, ListOffsetsRequest request) {
    ListOffsetsTopicResponse topic =
        ListOffsetsResponse.singletonListOffsetsTopicResponse(
            PARTITION,
            broker.id() == 0 ? Errors.NONE : followerError,
            -1,
            request.replicaId() == ListOffsetsRequest.CONSUMER_REPLICA_ID || broker.id() != 0
                ? HIGH_WATERMARK
                : LOG_END_OFFSET,
            0);
    return new ListOffsetsResponse(new ListOffsetsResponseData().setTopics(List.of(topic)));
  }

  private AbstractResponse createMetadata(MetadataRequest request) {
    MetadataResponseData data = new MetadataResponseData();
    for (int id = 0; id < 2; id++) {
      data.brokers().add(new MetadataResponseBroker().setNodeId(id).setHost("broker").setPort(id));
    }
    MetadataResponsePartition partition =
        new MetadataResponsePartition()
            .setLeaderEpoch(0)
            .setReplicaNodes(List.of(0, 1))
            .setIsrNodes(inSyncReplicaIds);
    data.topics()
        .add(
            new MetadataResponseTopic()
                .setName("readings")
                .setTopicId(new Uuid(1, 2))
                .setPartitions(List.of(partition)));
    return new MetadataResponse(data, request.version());
  }
}
