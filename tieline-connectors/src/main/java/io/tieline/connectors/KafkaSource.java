package io.tieline.connectors;

import io.tieline.client.EventWriter;
import io.tieline.formats.EventReader;
import io.tieline.protocol.cluster.SiteEpoch;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one Kafka topic. It commits an offset only when every event below it has its result, so
 * after a crash it reads some records again, and the owners count them as duplicates.
 *
 * <p>Partitions are assigned, not balanced by the group: after a rebalance a feed would go on
 * confirming sources whose records another process now reads, however far behind that one is.
 */
public final class KafkaSource implements Source {
  /**
   * What to read.
   *
   * @param partitions the partition numbers; empty for all, including those added later
   * @param properties further settings of the Kafka clients, such as {@code security.protocol}
   */
  public record Options(
      String bootstrapServers,
      String topic,
      List<Integer> partitions,
      String group,
      Map<String, String> properties) {
    public Options {
      KafkaClients.checkLoginConfiguration(properties);
    }

    /**
     * Returns a name for the records that these options select. It asks the brokers for the topic's
     * id, because different clusters can have the same address, and one cluster has several.
     */
    public String createFeedName() throws IOException, InterruptedException {
      Uuid topicId = KafkaClients.describeTopic(this, System::currentTimeMillis).topicId();
      String numbers =
          partitions.stream()
              .sorted()
              .distinct()
              .map(String::valueOf)
              .collect(Collectors.joining(","));
      return SourceNames.createFeedName(
          "kafka/" + topic + (numbers.isEmpty() ? "" : "/" + numbers),
          group + "/" + (Uuid.ZERO_UUID.equals(topicId) ? bootstrapServers : topicId.toString()));
    }

    boolean selectsPartition(TopicPartition partition) {
      return partitions.isEmpty() || partitions.contains(partition.partition());
    }

    /** Omits {@code properties}, which hold secrets. */
    @Override
    public String toString() {
      return topic + " at " + bootstrapServers;
    }
  }

  private record RunStart(TopicPartition partition, OffsetAndMetadata offset) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaSource.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);
  private static final Duration REPLAY_POLL_TIMEOUT = Duration.ofMillis(1);

  /** Current records go first, but a replay that they have delayed for this long continues. */
  private static final long MAX_REPLAY_PAUSE_NS = 200_000_000;

  /** A shorter backlog is read in order, in less time than a second consumer needs to start. */
  static final long MIN_SKIPPED_RECORD_COUNT = 10_000;

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);
  private static final long COMMIT_INTERVAL_NS = 500_000_000L;

  /** Applies while the feeds of other processes wait for this one's offsets. */
  private static final long SHORT_COMMIT_INTERVAL_NS = 100_000_000L;

  /** Kafka expires an offset that is not committed again. */
  private static final long IDLE_COMMIT_INTERVAL_NS = 20_000_000_000L;

  private final Options options;
  private final String originGroup;
  private final MessageSink sink;
  private final LongSupplier wallClock;
  private final LossReplayer replayer;
  private final TopologyVersionPoller versionPoller;
  private final SiteOffsets siteOffsets;
  private final Map<TopicPartition, Long> positions = new HashMap<>();

  /**
   * Where each partition continues. Offsets carry their leader epoch, so that a later process
   * notices when an unclean election has put other records below them.
   */
  private final Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>();

  /** Where a truncated partition continues while it has no next offset. */
  private final Map<TopicPartition, OffsetAndMetadata> divergentOffsets = new HashMap<>();

  /** By a serial number: the start of each run of records that has unanswered events. */
  private final NavigableMap<Long, RunStart> unansweredRuns = new ConcurrentSkipListMap<>();

  private @Nullable KafkaTopic topic;
  private KafkaLagMonitor monitor;
  private long nextRunNumber;
  private long nextCommitNs = System.nanoTime();
  private long committedNs;
  private Map<TopicPartition, OffsetAndMetadata> committedOffsets = Map.of();
  private boolean committing;
  private boolean checkedBacklog;
  private volatile boolean stopped;

  public KafkaSource(Options options, MessageSink sink) {
    this(options, sink, options.group());
  }

  /** {@code originGroup} has the offsets of the cluster whose backup this one was restored from. */
  public KafkaSource(Options options, MessageSink sink, String originGroup) {
    this(options, sink, originGroup, System::currentTimeMillis);
  }

  /** A step back of {@code wallClock} makes the source replace its Kafka clients. */
  KafkaSource(Options options, MessageSink sink, String originGroup, LongSupplier wallClock) {
    this.wallClock = wallClock;
    this.originGroup = originGroup;
    this.options = options;
    this.sink = sink;
    replayer = new LossReplayer(sink, () -> KafkaClients.createConsumer(options), this::recordKey);
    versionPoller = new TopologyVersionPoller(sink::readTopologyVersion);
    siteOffsets = new SiteOffsets(sink::readProgress);
    monitor = createMonitor(options, sink);
  }

  private void recordKey(String id, byte @Nullable [] key) {
    monitor.recordKey(id, key);
  }

  private static KafkaLagMonitor createMonitor(Options options, MessageSink sink) {
    return new KafkaLagMonitor(options, sink.getFeed(), sink.getSettings().silentAfterMs());
  }

  @Override
  public void run() throws IOException, InterruptedException {
    try {
      copyTopic();
    } catch (KafkaException exception) {
      throw KafkaClients.createFailure(options, exception);
    }
  }

  private void copyTopic() throws IOException, InterruptedException {
    AtomicReference<KafkaConsumer<byte[], byte[]>> currentConsumer =
        new AtomicReference<>(KafkaClients.createConsumer(options));
    try (ClockStepDetector stepDetector =
            new ClockStepDetector(
                wallClock, () -> Objects.requireNonNull(currentConsumer.get()).wakeup());
        KafkaConnections connections =
            new KafkaConnections(KafkaClients.createCommonProperties(options));
        GroupOffsetPoller groupOffsets = new GroupOffsetPoller(options)) {
      KafkaClients.describeTopic(options, wallClock);
      copyRecords(currentConsumer, connections, groupOffsets, stepDetector);
      sink.flushEvents();
      Objects.requireNonNull(currentConsumer.get()).commitSync(findSafeOffsets(), STOP_TIMEOUT);
    } catch (TimeoutException | WakeupException exception) {
      LOGGER.warn(
          "the last offsets are not committed, so the next start reads those records again");
    } finally {
      replayer.close();
      Objects.requireNonNull(currentConsumer.get()).close(CloseOptions.timeout(STOP_TIMEOUT));
    }
  }

  @Override
  public void stop() {
    stopped = true;
  }

  /** Follows added partitions and a recreated topic. A timeout changes nothing. */
  private void assignPartitions(
      KafkaConsumer<byte[], byte[]> consumer, KafkaTopic described, KafkaProbe probe) {
    Set<TopicPartition> partitions =
        described.partitions().stream()
            .filter(options::selectsPartition)
            .collect(Collectors.toSet());
    if (partitions.isEmpty()) {
      throw new KafkaException("the topic no longer has the partitions " + options.partitions());
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = consumer.committed(partitions, STOP_TIMEOUT);
    SiteEpoch.Origin origin = sink.getOrigin();
    Map<TopicPartition, OffsetAndMetadata> originOffsets =
        originGroup.equals(options.group())
                || partitions.stream().map(offsets::get).allMatch(described::acceptsOffset)
            ? offsets
            : KafkaClients.readGroupOffsets(
                options, originGroup, partitions, STOP_TIMEOUT, wallClock);
    boolean recreated = topic != null && !topic.isSameLog(described);
    if (recreated) {
      // This also discards the fetched records and the positions of the former log.
      consumer.unsubscribe();
      positions.clear();
      nextOffsets.clear();
      divergentOffsets.clear();
      unansweredRuns.clear();
      siteOffsets.discardOffsets();
      replayer.close();
      monitor = createMonitor(options, sink);
      sink.restartFeed();
    }
    Set<TopicPartition> formerPartitions = consumer.assignment();
    consumer.assign(partitions);
    if (topic != null && !recreated) {
      described.partitions().stream()
          .filter(Predicate.not(topic.partitions()::contains))
          .forEach(monitor::addNewPartition);
    }
    topic = described;
    for (TopicPartition partition : partitions) {
      OffsetAndMetadata offset = offsets.get(partition);
      if (formerPartitions.contains(partition)) {
        continue;
      }
      boolean continues = offset != null && !recreated && described.acceptsOffset(offset);
      replayer.addPartition(partition, continues ? offset : null);
      OffsetAndMetadata originOffset = originOffsets.get(partition);
      if (!continues && origin != null && originOffset != null) {
        replayer
            .getReplay(partition)
            .removals
            .inheritMetadata(
                originOffset.metadata(), described.findSharedVersion(originOffset, origin));
        // The reset for a missing offset would discard that history.
        consumer.seekToBeginning(List.of(partition));
      }
      if (offset != null && continues) {
        continuePartition(consumer, partition, offset, probe);
        monitor.continuePartition(partition, offset);
      } else if (offset != null || recreated) {
        LOGGER.warn(
            "reading {} from its start: the offset of the group {} belongs to another cluster or to a deleted topic",
            partition,
            options.group());
        consumer.seekToBeginning(List.of(partition));
      }
    }
  }

  /**
   * An {@code offset} without an epoch, as Kafka's tools and a reset give it, refers to the log of
   * the present leader.
   */
  private void continuePartition(
      KafkaConsumer<byte[], byte[]> consumer,
      TopicPartition partition,
      OffsetAndMetadata offset,
      KafkaProbe probe) {
    OffsetAndMetadata nextOffset =
        new OffsetAndMetadata(
            offset.offset(), offset.leaderEpoch().or(() -> probe.findLeaderEpoch(partition)), "");
    consumer.seek(partition, nextOffset);
    nextOffsets.put(partition, nextOffset);
  }

  /** Closes {@code formerConsumer}. The result continues after the last written records. */
  private KafkaConsumer<byte[], byte[]> replaceConsumer(
      KafkaConsumer<byte[], byte[]> formerConsumer) {
    Set<TopicPartition> partitions = formerConsumer.assignment();
    formerConsumer.close(CloseOptions.timeout(Duration.ZERO));
    committing = false;
    KafkaConsumer<byte[], byte[]> consumer = KafkaClients.createConsumer(options);
    consumer.assign(partitions);
    for (TopicPartition partition : partitions) {
      OffsetAndMetadata offset =
          nextOffsets.getOrDefault(partition, divergentOffsets.get(partition));
      if (offset == null) {
        consumer.seekToBeginning(List.of(partition));
      } else {
        consumer.seek(partition, offset);
      }
    }
    return consumer;
  }

  private void copyRecords(
      AtomicReference<KafkaConsumer<byte[], byte[]>> currentConsumer,
      KafkaConnections connections,
      GroupOffsetPoller groupOffsets,
      ClockStepDetector stepDetector)
      throws IOException, InterruptedException {
    KafkaProbe probe =
        new KafkaProbe(
            connections,
            connections.getBootstrapBrokers(),
            options.topic(),
            EventWriter.createFeedMark());
    int maxPollRecordCount = KafkaClients.getMaxPollRecordCount(options);
    long replayedNs = System.nanoTime();
    while (!stopped) {
      if (stepDetector.pollStep()) {
        // Their timeouts, backoffs and metadata refreshes would wait for the clock's former value.
        LOGGER.warn("the wall clock stepped back; replacing the Kafka clients");
        currentConsumer.set(replaceConsumer(Objects.requireNonNull(currentConsumer.get())));
        replayer.replaceConsumer();
        groupOffsets.resetClient();
      }
      KafkaConsumer<byte[], byte[]> consumer = Objects.requireNonNull(currentConsumer.get());
      boolean accepting = sink.resendRefusedEvents();
      if (accepting) {
        consumer.resume(consumer.paused());
      } else {
        consumer.pause(consumer.assignment());
      }
      connections.pollResponses();
      KafkaProbe.Sample sample = probe.finishRound();
      probe.startRound(EventWriter.createFeedMark(), monitor::dependsOnPartition, positions);
      KafkaTopic described = probe.getTopic(sink.getSettings().clusterId());
      if (described == null) {
        // A consumer logs each fetch from a deleted topic, and repeats it without a delay.
        Thread.sleep(POLL_TIMEOUT);
        continue;
      }
      boolean hasMoreRecords = pollRecords(consumer, described, probe) >= maxPollRecordCount;
      if (described.equals(topic)) {
        groupOffsets.pollOffsets(described).ifPresent(monitor::setGroupOffsets);
        if (sample != null) {
          monitor.addSample(sample);
        }
        if (monitor.releaseNewPartitions()) {
          sink.restartFeed();
        }
        if (accepting) {
          monitor.pollFeedMarks(positions, sink.getStableRevision()).ifPresent(sink::advanceFeed);
          if (!hasMoreRecords || System.nanoTime() - replayedNs >= MAX_REPLAY_PAUSE_NS) {
            replayer.replayRecords(positions);
            replayer.getNextOffsets().forEach(this::adoptRecordEpoch);
            replayedNs = System.nanoTime();
          }
        }
      }
    }
  }

  /**
   * The epoch of a skipped backlog's last record also reveals an election that lies between that
   * record and the present leader's epoch.
   */
  private void adoptRecordEpoch(TopicPartition partition, OffsetAndMetadata replayed) {
    nextOffsets.computeIfPresent(
        partition,
        (key, next) ->
            next.offset() == replayed.offset()
                    && replayed.leaderEpoch().orElse(Integer.MAX_VALUE)
                        < next.leaderEpoch().orElse(-1)
                ? replayed
                : next);
  }

  /** Returns the number of records that were written. */
  private int pollRecords(
      KafkaConsumer<byte[], byte[]> consumer, KafkaTopic described, KafkaProbe probe)
      throws IOException, InterruptedException {
    try {
      if (!described.equals(topic)) {
        assignPartitions(consumer, described, probe);
      }
      recordTopologyVersions(consumer);
      if (!checkedBacklog) {
        skipBacklog(consumer, probe);
      }
      consumer.pause(
          consumer.assignment().stream()
              .filter(partition ->
                  replayer.getReplay(partition).removals.blocksReading(getNextOffset(partition)))
              .toList());
      ConsumerRecords<byte[], byte[]> records =
          KafkaPoller.pollRecords(
              consumer,
              replayer.isRunning() ? REPLAY_POLL_TIMEOUT : POLL_TIMEOUT,
              sink,
              this::recordCorruptOffset);
      // These records may follow a change that happened during the poll.
      recordTopologyVersions(consumer);
      for (TopicPartition partition : records.partitions()) {
        writeRecords(partition, records.records(partition));
      }
      KafkaClients.updateNextOffsets(nextOffsets, records);
      // A position also passes transaction markers and aborted records, which a poll omits.
      for (TopicPartition partition : consumer.assignment()) {
        KafkaClients.findPosition(consumer, partition)
            .ifPresent(position -> {
              positions.put(partition, position);
              // Without an offset, a later process could not tell that retention deleted records.
              if (!nextOffsets.containsKey(partition)) {
                continuePartition(
                    consumer,
                    partition,
                    divergentOffsets.getOrDefault(partition, new OffsetAndMetadata(position)),
                    probe);
              }
            });
      }
      if (monitor.isUnkeyed()) {
        siteOffsets.updateOffsets(positions, sink.getStableRevision());
      }
      commitOffsets(consumer);
      return records.count();
    } catch (TimeoutException exception) {
      LOGGER.debug("the brokers have not answered yet", exception);
    } catch (WakeupException exception) {
      LOGGER.debug("a step of the wall clock interrupted the consumer", exception);
    } catch (InvalidOffsetException exception) {
      if (exception instanceof OffsetOutOfRangeException && nextRunNumber > 0) {
        sink.restartFeed();
      }
      divergentOffsets.keySet().removeAll(exception.partitions());
      if (exception instanceof LogTruncationException truncation) {
        divergentOffsets.putAll(truncation.divergentOffsets());
      }
      siteOffsets.discardOffsets();
      positions.keySet().removeAll(exception.partitions());
      nextOffsets.keySet().removeAll(exception.partitions());
      KafkaClients.resetPositions(consumer, exception)
          .forEach((partition, offset) -> replayer.getReplay(partition).rewindTo(offset));
    }
    return 0;
  }

  private void recordCorruptOffset(TopicPartition partition, long offset) {
    replayer.getReplay(partition).corruptRanges.addOffset(offset);
    sink.restartFeed();
  }

  private void recordTopologyVersions(KafkaConsumer<byte[], byte[]> consumer) {
    List<Long> versions = sink.listTopologyVersions();
    for (TopicPartition partition : consumer.assignment()) {
      replayer.getReplay(partition).removals.recordVersions(getNextOffset(partition), versions);
    }
    versionPoller.pollVersions(
        versions.size(),
        consumer.assignment().stream()
            .map(partition -> replayer.getReplay(partition).removals)
            .toList(),
        System.nanoTime());
  }

  private long getNextOffset(TopicPartition partition) {
    OffsetAndMetadata offset = nextOffsets.get(partition);
    return offset == null ? 0 : offset.offset();
  }

  private void writeRecords(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records)
      throws IOException, InterruptedException {
    long runNumber = nextRunNumber++;
    ConsumerRecord<byte[], byte[]> first = records.getFirst();
    unansweredRuns.put(
        runNumber,
        new RunStart(partition, new OffsetAndMetadata(first.offset(), first.leaderEpoch(), "")));
    long startOffset = first.offset();
    long endOffset = records.getLast().offset() + 1;
    PartitionReplay replay = replayer.getReplay(partition);
    Delivery delivery =
        Delivery.forReplayableMessages(
            () -> unansweredRuns.remove(runNumber),
            id -> replay.deferEvent(id, startOffset, endOffset));
    delivery.unknownListener =
        replay.createUnknownListener(startOffset, endOffset, sink.getTopologyRevision());
    long firstCurrentOffset =
        monitor.findFirstCurrentOffset(partition, EventWriter.createFeedMark());
    for (ConsumerRecord<byte[], byte[]> record : records) {
      MessageAge age =
          record.offset() >= firstCurrentOffset ? MessageAge.CURRENT : MessageAge.BACKLOG;
      writeRecord(sink, partition, record, age, replay, delivery, this::recordKey);
    }
    delivery.removeReference();
    positions.put(partition, endOffset);
  }

  /**
   * Writes a record that this process reads for the first time. {@code keyListener} gets each
   * event's source id and the record's key.
   */
  static void writeRecord(
      MessageSink sink,
      TopicPartition partition,
      ConsumerRecord<byte[], byte[]> record,
      MessageAge age,
      PartitionReplay replay,
      Delivery delivery,
      BiConsumer<String, byte @Nullable []> keyListener)
      throws IOException, InterruptedException {
    long offset = record.offset();
    if (record.value() != null) {
      sink.writeMessage(
          record.value(),
          Objects.requireNonNullElse(record.key(), EventReader.NO_KEY),
          age,
          id -> {
            keyListener.accept(id, record.key());
            return !replay.removals.precedesRemoval(id, offset);
          },
          delivery,
          () -> partition + " offset " + offset);
    }
  }

  /**
   * Continues at the end of a long backlog, which {@link #replayer} then reads. That is safe only
   * before this process has written: the values from before the backlog are another instance's, so
   * this feed's marks do not make them live. A partition whose end is unknown is read in order.
   */
  private void skipBacklog(KafkaConsumer<byte[], byte[]> consumer, KafkaProbe probe)
      throws InterruptedException {
    // A missing offset throws here, before the slower request for the ends.
    consumer.assignment().forEach(partition -> KafkaClients.findPosition(consumer, partition));
    Map<TopicPartition, OffsetAndMetadata> endOffsets =
        KafkaClients.readEndOffsets(options, consumer.assignment(), STOP_TIMEOUT, () -> stopped);
    if (endOffsets.isEmpty()) {
      throw new TimeoutException("no leader has reported the end of its partition");
    }
    Map<TopicPartition, Long> startOffsets = new HashMap<>();
    long recordCount = 0;
    for (Map.Entry<TopicPartition, OffsetAndMetadata> end : endOffsets.entrySet()) {
      long startOffset = consumer.position(end.getKey(), STOP_TIMEOUT);
      if (startOffset < end.getValue().offset()) {
        startOffsets.put(end.getKey(), startOffset);
        recordCount += end.getValue().offset() - startOffset;
      }
    }
    checkedBacklog = true;
    if (endOffsets.size() < consumer.assignment().size()) {
      LOGGER.warn(
          "the leaders of {} do not answer; reading the other partitions meanwhile",
          consumer.assignment().stream().filter(key -> !endOffsets.containsKey(key)).toList());
    }
    if (recordCount < MIN_SKIPPED_RECORD_COUNT) {
      return;
    }
    LOGGER.info(
        "reading current records first, and a backlog of {} records beside them", recordCount);
    long firstRunNumber = nextRunNumber;
    startOffsets.forEach((partition, startOffset) -> {
      OffsetAndMetadata end = Objects.requireNonNull(endOffsets.get(partition));
      Optional<Integer> startEpoch =
          Optional.ofNullable(nextOffsets.getOrDefault(partition, divergentOffsets.get(partition)))
              .flatMap(OffsetAndMetadata::leaderEpoch)
              .or(end::leaderEpoch);
      unansweredRuns.put(
          nextRunNumber++,
          new RunStart(partition, new OffsetAndMetadata(startOffset, startEpoch, "")));
      replayer.getReplay(partition).skipRecords(startOffset, end.offset());
      continuePartition(consumer, partition, end, probe);
    });
    long endRunNumber = nextRunNumber;
    sink.startSkippedBacklog(() -> unansweredRuns.subMap(firstRunNumber, endRunNumber).clear());
  }

  private Map<TopicPartition, OffsetAndMetadata> findSafeOffsets() {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(nextOffsets);
    for (RunStart run : unansweredRuns.values()) {
      offsets.computeIfPresent(
          run.partition(),
          (partition, offset) -> run.offset().offset() < offset.offset() ? run.offset() : offset);
    }
    offsets.replaceAll((partition, answered) -> {
      PartitionReplay replay = replayer.getReplay(partition);
      OffsetAndMetadata safe =
          replay.getFirstRefusedOffset() < answered.offset()
              ? new OffsetAndMetadata(replay.getFirstRefusedOffset(), answered.leaderEpoch(), "")
              : answered;
      return Objects.requireNonNull(topic)
          .tagOffset(
              safe,
              monitor.formatMetadata(partition, getNextOffset(partition))
                  + replay.markOffset(System.currentTimeMillis(), safe.offset())
                  + KafkaTopic.formatOrigin(sink.getOrigin()));
    });
    siteOffsets.recordSafeOffsets(offsets, positions);
    offsets.replaceAll(siteOffsets::appendMetadata);
    return offsets;
  }

  private void commitOffsets(KafkaConsumer<byte[], byte[]> consumer) {
    long nowNs = System.nanoTime();
    if (nowNs - nextCommitNs < 0) {
      return;
    }
    boolean awaited = !options.partitions().isEmpty() && !monitor.hasTagged(consumer.assignment());
    nextCommitNs = nowNs + (awaited ? SHORT_COMMIT_INTERVAL_NS : COMMIT_INTERVAL_NS);
    Map<TopicPartition, OffsetAndMetadata> offsets = findSafeOffsets();
    if (committing
        || (offsets.equals(committedOffsets) && nowNs - committedNs < IDLE_COMMIT_INTERVAL_NS)) {
      return;
    }
    committing = true;
    consumer.commitAsync(
        offsets,
        (ignored, failure) -> {
          committing = false;
          if (failure == null) {
            committedOffsets = offsets;
            committedNs = nowNs;
          } else {
            LOGGER.warn(
                "committing offsets for the group {} failed and will be repeated: {}",
                options.group(),
                failure.getMessage());
          }
        });
  }
}
