package io.tieline.connectors;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.requests.MetadataResponse.TopicMetadata;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples where a topic's partitions end, one round of requests at a time.
 *
 * <p>A sample has each leader's log end offset, because the high watermark stands still while a
 * follower is down or slow. Every other in-sync replica must answer too, and know no later leader
 * epoch, because a deposed leader keeps answering. A leader whose followers are all out of sync
 * must reach the controller instead.
 */
final class KafkaProbe {
  interface RequestSender {
    Future<AbstractResponse> sendRequest(Node broker, AbstractRequest.Builder<?> request);
  }

  /** Every record that a sampled partition had at the feed mark is below its end offset. */
  record Sample(long mark, Map<TopicPartition, Long> endOffsets) {}

  private record Request(Node broker, ApiKeys type, Future<AbstractResponse> response) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaProbe.class);
  private static final long ROUND_INTERVAL_NS = 50_000_000L;
  private static final long WARNING_DELAY_NS = 5_000_000_000L;

  private final RequestSender sender;
  private final String topicName;
  private final Map<Integer, Node> brokers = new TreeMap<>();
  private final Map<TopicPartition, PartitionMetadata> partitions = new HashMap<>();
  private Uuid topicId = Uuid.ZERO_UUID;

  // The running round.
  private final List<Request> requests = new ArrayList<>();
  private Map<TopicPartition, PartitionMetadata> roundPartitions = Map.of();
  private Map<TopicPartition, Long> roundPositions = Map.of();
  private long roundMark;
  private int roundNumber;

  private boolean lastRoundSucceeded;
  private long nextWarningMark;

  KafkaProbe(RequestSender sender, List<Node> bootstrapBrokers, String topicName, long nowMark) {
    this.sender = sender;
    this.topicName = topicName;
    bootstrapBrokers.forEach(broker -> brokers.put(broker.id(), broker));
    roundMark = nowMark - ROUND_INTERVAL_NS;
    nextWarningMark = nowMark + WARNING_DELAY_NS;
  }

  /**
   * Returns the topic as the brokers last described it; null if they have not, or it is deleted.
   */
  @Nullable KafkaTopic getTopic(long clusterId) {
    return partitions.isEmpty()
        ? null
        : new KafkaTopic(clusterId, topicId, Set.copyOf(partitions.keySet()));
  }

  /** Returns the leader epoch of {@code partition} as the brokers last described it. */
  Optional<Integer> findLeaderEpoch(TopicPartition partition) {
    return Optional.ofNullable(partitions.get(partition)).flatMap(known -> known.leaderEpoch);
  }

  /**
   * Starts a round for the partitions that pass {@code filter}, if one is due.
   *
   * @param positions the consumer's. One beyond the end of its log is in a discarded log
   */
  void startRound(
      long nowMark, Predicate<TopicPartition> filter, Map<TopicPartition, Long> positions) {
    if (!requests.isEmpty() || nowMark - roundMark < ROUND_INTERVAL_NS) {
      return;
    }
    roundMark = nowMark;
    roundPositions = Map.copyOf(positions);
    roundPartitions = new HashMap<>(partitions);
    roundPartitions.keySet().removeIf(filter.negate());
    Map<Integer, Map<TopicPartition, ListOffsetsPartition>> queries = new TreeMap<>();
    Set<Integer> soleReplicaIds = new TreeSet<>();
    for (PartitionMetadata partition : roundPartitions.values()) {
      for (int brokerId : partition.inSyncReplicaIds) {
        queries
            .computeIfAbsent(brokerId, key -> new HashMap<>())
            .put(
                partition.topicPartition,
                new ListOffsetsPartition()
                    .setPartitionIndex(partition.partition())
                    .setCurrentLeaderEpoch(getLeaderEpoch(partition))
                    .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP));
      }
      if (partition.inSyncReplicaIds.size() == 1 && partition.replicaIds.size() > 1) {
        soleReplicaIds.addAll(partition.inSyncReplicaIds);
      }
    }
    List<Integer> candidateIds =
        List.copyOf(lastRoundSucceeded && !queries.isEmpty() ? queries.keySet() : brokers.keySet());
    sendRequest(
        candidateIds.get(Math.floorMod(roundNumber++, candidateIds.size())),
        MetadataRequest.Builder.forTopicNames(List.of(topicName), false));
    queries.forEach((brokerId, query) ->
        sendRequest(
            brokerId,
            ListOffsetsRequest.Builder.forReplica(
                    ApiKeys.LIST_OFFSETS.latestVersion(), ListOffsetsRequest.DEBUGGING_REPLICA_ID)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(query))));
    for (int brokerId : soleReplicaIds) {
      // A broker forwards this request, so even a refusal comes from the controller.
      sendRequest(
          brokerId,
          new DescribeQuorumRequest.Builder(
              DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION)));
    }
  }

  private void sendRequest(int brokerId, AbstractRequest.Builder<?> request) {
    Node broker = brokers.get(brokerId);
    requests.add(
        broker == null
            ? new Request(
                new Node(brokerId, "", -1),
                request.apiKey(),
                CompletableFuture.failedFuture(DisconnectException.INSTANCE))
            : new Request(broker, request.apiKey(), sender.sendRequest(broker, request)));
  }

  /** Ends the round if it has all responses. Returns null until then, and if it proves nothing. */
  @Nullable Sample finishRound() {
    if (requests.isEmpty() || !requests.stream().allMatch(request -> request.response().isDone())) {
      return null;
    }
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    List<String> failures = new ArrayList<>();
    requests.forEach(request -> readResponse(request, endOffsets, failures));
    requests.clear();
    for (TopicPartition partition : roundPartitions.keySet()) {
      Long endOffset = endOffsets.get(partition);
      if (endOffset == null) {
        failures.add(partition + " has no leader");
      } else if (endOffset < roundPositions.getOrDefault(partition, 0L)) {
        failures.add(partition + " is truncated to offset " + endOffset);
      }
    }
    lastRoundSucceeded = failures.isEmpty();
    if (lastRoundSucceeded) {
      nextWarningMark = roundMark + WARNING_DELAY_NS;
      return new Sample(roundMark, endOffsets);
    }
    if (roundMark >= nextWarningMark) {
      nextWarningMark = Long.MAX_VALUE;
      LOGGER.warn(
          "the feed is behind, because the end of the topic '{}' is unknown: {}",
          topicName,
          failures.getFirst());
    }
    return null;
  }

  private void readResponse(
      Request request, Map<TopicPartition, Long> endOffsets, List<String> failures) {
    Consumer<String> failureListener =
        cause -> failures.add("broker " + request.broker() + " " + cause);
    Future<AbstractResponse> future = request.response();
    if (future.state() != Future.State.SUCCESS) {
      // Brokers that use ZooKeeper have no request for the controller.
      if (request.type() != ApiKeys.DESCRIBE_QUORUM
          || !(future.exceptionNow() instanceof UnsupportedVersionException)) {
        failureListener.accept("does not answer " + request.type());
      }
    } else if (future.resultNow() instanceof MetadataResponse metadata) {
      updateMetadata(metadata, failureListener);
    } else if (future.resultNow() instanceof ListOffsetsResponse offsets) {
      readEndOffsets(request.broker(), offsets, endOffsets, failureListener);
    } else if (future.resultNow().errorCounts().containsKey(Errors.REQUEST_TIMED_OUT)) {
      failureListener.accept("does not reach the controller");
    }
  }

  private void readEndOffsets(
      Node broker,
      ListOffsetsResponse response,
      Map<TopicPartition, Long> endOffsets,
      Consumer<String> failureListener) {
    for (ListOffsetsTopicResponse topic : response.topics()) {
      for (ListOffsetsPartitionResponse answer : topic.partitions()) {
        TopicPartition partition = new TopicPartition(topic.name(), answer.partitionIndex());
        Errors error = Errors.forCode(answer.errorCode());
        PartitionMetadata metadata = roundPartitions.get(partition);
        boolean isLeader = metadata != null && metadata.leaderId.equals(Optional.of(broker.id()));
        if (isLeader && error == Errors.NONE) {
          endOffsets.put(partition, answer.offset());
        } else if (isLeader || error == Errors.FENCED_LEADER_EPOCH) {
          failureListener.accept("answers " + error + " for " + partition);
        }
      }
    }
  }

  private void updateMetadata(MetadataResponse response, Consumer<String> failureListener) {
    if (!response.brokers().isEmpty()) {
      // Bootstrap brokers have negative ids.
      brokers.keySet().removeIf(id -> id >= 0);
      brokers.putAll(response.brokersById());
    }
    for (TopicMetadata topic : response.topicMetadata()) {
      if (topic.error() != Errors.NONE) {
        failureListener.accept("answers " + topic.error());
        if (topic.error() == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
          partitions.clear();
        }
        return;
      }
      if (!topic.topicId().equals(topicId)) {
        topicId = topic.topicId();
        partitions.clear();
      }
      for (PartitionMetadata partition : topic.partitionMetadata()) {
        PartitionMetadata known = partitions.get(partition.topicPartition);
        int order = known == null ? 1 : getLeaderEpoch(partition) - getLeaderEpoch(known);
        if (order > 0) {
          failureListener.accept("reports a new leader of " + partition.topicPartition);
        }
        // Without topic ids, a lower epoch may belong to a recreated topic.
        if (order >= 0 || topicId.equals(Uuid.ZERO_UUID)) {
          partitions.put(partition.topicPartition, partition);
        }
      }
    }
  }

  private static int getLeaderEpoch(PartitionMetadata partition) {
    return partition.leaderEpoch.orElse(ListOffsetsResponse.UNKNOWN_EPOCH);
  }
}
