package io.tieline.connectors;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventSchema;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.client.internal.TopologyQueries;
import io.tieline.client.internal.WriterFeeds;
import io.tieline.client.internal.WriterFilters;
import io.tieline.connectors.ReaddedSources.ObsoleteFilter;
import io.tieline.csv.CsvException;
import io.tieline.formats.EventFormat;
import io.tieline.formats.EventLayout;
import io.tieline.formats.EventReader;
import io.tieline.formats.MalformedInputException;
import io.tieline.formats.MessageParser;
import io.tieline.formats.TagTable;
import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PublishedVersion;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.EventValidator;
import io.tieline.protocol.ingest.ResultListener;
import io.tieline.protocol.ingest.SiteProgress;
import io.tieline.protocol.ingest.SourceReport.Warning;
import io.tieline.runtime.wire.MalformedDataException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Parses broker messages and writes their events until each is saved, a duplicate or rejected. One
 * thread uses it; results arrive on the client's thread.
 */
public final class MessageSink implements AutoCloseable {
  private record RemovalQuery(
      List<Long> firstVersions, List<Long> lastVersions, List<PublishedVersion> observedVersions) {}

  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RESEND_INTERVAL = Duration.ofMillis(100);
  private static final Duration ZERO_WAIT_BUDGET = Duration.ofMillis(500);
  private static final long PROOF_INTERVAL_MS = 100;
  private static final long REPORT_DELAY_MS = 500;

  /** The site index under which unknown sources are recorded. */
  private static final int NO_SITE = -1;

  /** A refused event takes about a tenth of this. */
  private static final int HEAP_BYTES_PER_REFUSED_EVENT = 2_048;

  final SourceStatistics statistics;
  final DeferredBatchCodec batchCodec;
  private final String feed;
  private final String typeName;
  private final EventSchema schema;
  private final MessageParser parser;
  private final ClusterSettings settings;
  private final TielineClient client;
  private final EventWriter writer;
  private final EventWriter backfillWriter;
  private final FeedRestarter feedRestarter;
  private final ReceiptProver prover;
  private final ReaddedSources readdedSources;
  private final KnownZeroDetector knownZeros;
  private final AcknowledgingSites acknowledgingSites = new AcknowledgingSites();
  private final List<SiteEpoch.Loss> initialLosses;
  private final Map<RemovalQuery, Future<List<ActorRemoval>>> removalQueries = new HashMap<>();

  private final TagTable<PendingEvent> pendingEvents = new TagTable<>();
  private final RefusedEvents refusedEvents =
      new RefusedEvents(
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_REFUSED_EVENT,
              1,
              Integer.MAX_VALUE));
  private final UnansweredZeros unansweredZeros = new UnansweredZeros(ZERO_WAIT_BUDGET.toNanos());
  private final AtomicLong pendingBacklogCount = new AtomicLong();

  /** When an event of a backlog was last written or answered. */
  private volatile long backlogProgressNs;

  private volatile FeedMarks feedMarks = FeedMarks.UNLIMITED;
  private @Nullable SkippedZeros skippedZeros;
  private long nextEventNumber;
  private long delayedKnownZeroCount;
  private long nextResendNs = System.nanoTime();
  private long requestedFeedMark = Long.MIN_VALUE;
  private long minFeedMark = Long.MIN_VALUE;
  private boolean paused;

  /**
   * Opens the writers of {@code feed}.
   *
   * @param type the source type; empty for the cluster's only one
   * @param format {@code JSON} also accepts a single object
   */
  public MessageSink(TielineClient client, String type, EventFormat format, String feed)
      throws InterruptedException {
    this(
        client,
        type,
        format,
        new EventLayout(
            Objects.requireNonNull(client.getMap().getSettings().selectSourceType(type).events())),
        feed);
  }

  /** Reads messages with {@code layout}, which is of {@code type} and may have a mapping. */
  public MessageSink(
      TielineClient client, String type, EventFormat format, EventLayout layout, String feed)
      throws InterruptedException {
    parser = new MessageParser(format, layout);
    this.client = client;
    this.feed = feed;
    settings = client.getMap().getSettings();
    ActorSchema sourceType = settings.selectSourceType(type);
    typeName = sourceType.name();
    schema = Objects.requireNonNull(sourceType.events());
    statistics =
        new SourceStatistics(
            schema,
            new SourceReporter(
                TopologyQueries.forClient(client)::sendReport,
                CompletableFuture.delayedExecutor(REPORT_DELAY_MS, TimeUnit.MILLISECONDS)));
    batchCodec = new DeferredBatchCodec(typeName, schema.fields().size());
    knownZeros = new KnownZeroDetector(settings, sourceType);
    initialLosses = listLosses();
    WriterOptions options =
        WriterOptions.forType(sourceType.name()).withListener(new WriterListener());
    writer = client.openWriter(options.withManualFeed(feed));
    backfillWriter = client.openWriter(options.withFeed(feed).withBackfill(true));
    feedRestarter = new FeedRestarter(() -> WriterFeeds.restartFeed(writer));
    prover =
        new ReceiptProver(
            this::listTopologyVersions,
            this::readTopologyVersion,
            CompletableFuture.delayedExecutor(PROOF_INTERVAL_MS, TimeUnit.MILLISECONDS));
    readdedSources =
        new ReaddedSources(
            this::listTopologyVersions,
            versions ->
                startQuery(
                    new RemovalQuery(
                        ActorRemoval.includeEarlierChanges(versions), versions, List.of())),
            prover);
    WriterFeeds.setSiteWatermarks(writer, siteIndex -> feedMarks.getSiteMark(siteIndex));
    WriterFilters.setFilter(writer, this::checkDelayedEvents);
    WriterFilters.setFilter(backfillWriter, this::checkDelayedEvents);
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  /** Returns the backup from which the cluster was restored, or null. */
  public SiteEpoch.@Nullable Origin getOrigin() {
    return client.getMap().getSites().getFirst().epoch().origin();
  }

  /** Returns the latest intervals whose acknowledged events some site has lost. */
  List<SiteEpoch.Loss> listLosses() {
    return client.getMap().getSites().stream()
        .flatMap(site -> site.epoch().losses().stream())
        .toList();
  }

  /**
   * Returns a test of whether a takeover may have lost events of a source that this sink wrote. An
   * unknown source passes, because the lost site may have added it.
   */
  Predicate<String> createLossFilter() {
    List<Integer> siteIndexes = new ArrayList<>(List.of(NO_SITE));
    for (SiteMap site : client.getMap().getSites()) {
      if (!initialLosses.containsAll(site.epoch().losses())) {
        siteIndexes.add(site.getIndex());
      }
    }
    return id -> acknowledgingSites.mayHaveAcknowledged(id, siteIndexes);
  }

  long getDelayedKnownZeroCount() {
    return delayedKnownZeroCount;
  }

  String getFeed() {
    return feed;
  }

  /** Returns a number from 0 up that differs after a topology change has started or finished. */
  long getTopologyRevision() {
    long revision = 0;
    for (SiteMap site : client.getMap().getSites()) {
      revision =
          1_000_003 * revision + 2 * site.topologyVersion() + (site.topologyStable() ? 1 : 0);
    }
    return revision & Long.MAX_VALUE;
  }

  /** Returns {@link #getTopologyRevision}, unless a change is running. */
  long getStableRevision() {
    long revision = getTopologyRevision();
    return client.getMap().getSites().stream().allMatch(SiteMap::topologyStable)
        ? revision
        : SiteOffsets.UNSTABLE_REVISION;
  }

  /**
   * Returns the progress of the messages so far by site index; nothing while some of their events
   * have not reached the client's streams.
   */
  Future<List<SiteProgress>> readProgress() {
    int siteCount = skippedZeros == null ? client.getMap().getSites().size() : 0;
    return WriterFeeds.readProgress(writer, siteCount)
        .thenCombine(
            WriterFeeds.readProgress(backfillWriter, siteCount),
            (current, backfill) ->
                IntStream.range(0, Math.min(current.size(), backfill.size()))
                    .mapToObj(index -> current.get(index).mergeWith(backfill.get(index)))
                    .toList());
  }

  /** Returns the topology version of each site, by site index. */
  List<Long> listTopologyVersions() {
    return client.getMap().getSites().stream().map(SiteMap::topologyVersion).toList();
  }

  CompletableFuture<PublishedVersion> readTopologyVersion(int siteIndex) {
    return TopologyQueries.forClient(client).readTopologyVersion(siteIndex);
  }

  /**
   * Lists the sources of this sink's type that were removed after {@code topologyVersions}. Kafka
   * partitions with equal arguments share a running query.
   */
  Future<List<ActorRemoval>> listRemovals(
      List<Long> topologyVersions, List<PublishedVersion> observedVersions) {
    removalQueries.values().removeIf(Future::isDone);
    return removalQueries.computeIfAbsent(
        new RemovalQuery(topologyVersions, listTopologyVersions(), observedVersions),
        this::startQuery);
  }

  private CompletableFuture<List<ActorRemoval>> startQuery(RemovalQuery query) {
    return TopologyQueries.forClient(client)
        .listRemovals(query.firstVersions(), query.lastVersions(), query.observedVersions())
        .thenApply(removals ->
            removals.stream()
                .filter(removal -> removal.address().type().equals(typeName))
                .toList());
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void checkDelayedEvents(
      long firstTag, int siteIndex, Consumer<LongPredicate> resultHandler) {
    readdedSources
        .loadFilter(pendingEvents.getEvent(firstTag).delivery().proof, siteIndex)
        .thenAccept(filter ->
            resultHandler.accept(tag -> {
              PendingEvent event = pendingEvents.getEvent(tag);
              return filter.test(event.id(), event.delivery().proof);
            }));
  }

  public SourceCounts getCounts() {
    return statistics.getCounts();
  }

  /** Writes a message's events. {@code origin} names the message in the log. */
  void writeMessage(
      byte[] payload, byte[] key, MessageAge age, Delivery delivery, Supplier<String> origin)
      throws IOException, InterruptedException {
    writeMessage(payload, key, age, id -> true, delivery, origin);
  }

  /** Writes a message's events of {@code ids}. */
  void writeMessage(
      byte[] payload,
      byte[] key,
      MessageAge age,
      Predicate<String> ids,
      Delivery delivery,
      Supplier<String> origin)
      throws IOException, InterruptedException {
    statistics.recordMessage();
    writeEvents(payload, key, age, delivery, origin, ids);
  }

  /** Writes a message's events of {@code ids} again, as backfill. */
  void replayMessage(
      byte[] payload, byte[] key, Predicate<String> ids, Delivery delivery, Supplier<String> origin)
      throws IOException, InterruptedException {
    writeEvents(payload, key, MessageAge.UNKNOWN, delivery, origin, ids);
  }

  /**
   * Writes a deferred batch as backfill, and takes over the reference of {@code delivery}. Returns
   * false, without an effect, while the cluster is being asked for its removals.
   */
  boolean replayBatch(byte[] payload, Delivery delivery) throws InterruptedException {
    try {
      List<PendingEvent> events = batchCodec.decodeBatch(payload, delivery);
      if (delivery.isRetry()) {
        delivery.proof = ReceiptProof.ABSENT_SOURCE;
      }
      ObsoleteFilter filter = readdedSources.pollReplayFilter(delivery.proof);
      if (filter == null) {
        return false;
      }
      for (PendingEvent event : events) {
        delivery.addReference();
        writeDelayedEvent(event, filter);
      }
    } catch (MalformedDataException exception) {
      statistics.recordRejection(
          EventResult.INVALID_FIELD,
          () -> "a deferred batch of " + payload.length + " bytes",
          String.valueOf(exception.getMessage()));
    }
    delivery.removeReference();
    return true;
  }

  /** Writes {@code event} again as backfill, which takes over the reference of {@code delivery}. */
  void retryEvent(PendingEvent event, Delivery delivery) throws InterruptedException {
    delivery.proof = event.delivery().proof;
    writeEvent(event.toBackfill(delivery));
  }

  private void writeDelayedEvent(PendingEvent event, ObsoleteFilter filter)
      throws InterruptedException {
    if (filter.test(event.id(), event.delivery().proof)) {
      recordFinalResult(event, EventResult.UNKNOWN_SOURCE, ResultListener.NO_PARTITION);
      event.finishDelivery();
    } else {
      writeEvent(event);
    }
  }

  private void writeEvents(
      byte[] payload,
      byte[] key,
      MessageAge age,
      Delivery delivery,
      Supplier<String> origin,
      Predicate<String> idFilter)
      throws IOException, InterruptedException {
    ReceiptProof proof = prover.requestProof();
    if (!proof.equals(delivery.proof)) {
      delivery.proof = proof;
    }
    long lineNumber = 1;
    try {
      EventReader reader = parser.openMessage(payload, key);
      while (reader.readEvent()) {
        lineNumber = reader.getLineNumber();
        String error = reader.getError();
        String id = reader.getId();
        if (error != null) {
          rejectInvalidEvent(delivery, origin, "line " + lineNumber + ": " + error);
          if ((age == MessageAge.CURRENT || age == MessageAge.BACKLOG)
              && !id.isEmpty()
              && idFilter.test(id)) {
            addEvent(createInvalidEvent(reader, delivery, origin));
          } else if (age == MessageAge.SKIPPED && skippedZeros != null && idFilter.test(id)) {
            skippedZeros.recordBacklogEvent(id);
          }
        } else if (idFilter.test(id)) {
          addValidEvent(reader, id, age, delivery, origin);
        }
      }
      String warning = reader.getWarning();
      if (warning != null) {
        statistics.reportMappingWarning(origin, warning);
      }
      if (!reader.getIgnoredNames().isEmpty()) {
        reader.getIgnoredNames().forEach(statistics::reportIgnoredName);
      }
    } catch (MalformedInputException exception) {
      for (long count = Math.max(1, countRowsAfter(payload, lineNumber)); count > 0; count--) {
        rejectInvalidEvent(delivery, origin, String.valueOf(exception.getMessage()));
      }
    }
  }

  private void addValidEvent(
      EventReader reader, String id, MessageAge age, Delivery delivery, Supplier<String> origin)
      throws InterruptedException {
    boolean delayedZero =
        (age == MessageAge.BACKLOG || age == MessageAge.SKIPPED) && knownZeros.isKnownZero(reader);
    delayedKnownZeroCount += delayedZero ? 1 : 0;
    SkippedZeros zeros = age == MessageAge.SKIPPED ? skippedZeros : null;
    PendingEvent event =
        new PendingEvent(
            nextEventNumber++,
            id,
            reader.getGeneration(),
            reader.getSequence(),
            reader.getTimestampMs(),
            reader.getMeasuredMs(),
            reader.getFields().clone(),
            age == MessageAge.CURRENT || (delayedZero && age == MessageAge.BACKLOG),
            delayedZero && zeros != null ? zeros.createDelivery(delivery) : delivery,
            origin);
    if (age == MessageAge.BACKLOG && delayedZero) {
      unansweredZeros.addZero(id, event.number());
    } else if (age == MessageAge.BACKLOG) {
      unansweredZeros.waitForResult(id);
    }
    if (zeros != null) {
      if (delayedZero) {
        zeros.addZero(event);
      } else {
        zeros.recordBacklogEvent(id);
      }
      writeReleasedZeros(zeros);
    }
    if (zeros == null || !delayedZero) {
      addEvent(event);
    }
  }

  /**
   * A zero has waited, so its source may have been added again. It stays queued while the cluster
   * is being asked about that.
   */
  private void writeReleasedZeros(SkippedZeros zeros) throws InterruptedException {
    for (PendingEvent zero; (zero = zeros.peekReleasedZero()) != null; ) {
      ObsoleteFilter filter = readdedSources.pollFilter(zero.delivery().proof);
      if (filter == null) {
        return;
      }
      zeros.removeReleasedZero();
      // The event takes over the initial reference of its own delivery.
      writeDelayedEvent(zero, filter);
    }
  }

  /** Precedes the messages of {@link MessageAge#SKIPPED}. */
  void startSkippedBacklog(Runnable completionTask) {
    skippedZeros = new SkippedZeros(completionTask);
  }

  /**
   * Follows the last skipped message, and needs none of their results. The source repeats this
   * call, which has no effect once every zero is written.
   */
  void finishSkippedBacklog() throws InterruptedException {
    SkippedZeros zeros = skippedZeros;
    if (zeros != null) {
      zeros.finishReading();
      writeReleasedZeros(zeros);
      skippedZeros = zeros.isFinished() ? null : zeros;
    }
  }

  /** The invalid events of a replayed message were counted when it was first read. */
  private void rejectInvalidEvent(Delivery delivery, Supplier<String> origin, String cause) {
    if (!delivery.isReplay()) {
      statistics.recordRejection(EventResult.INVALID_FIELD, origin, cause);
    }
  }

  /** The owner must see that the source has reported, because that ends a known zero. */
  private PendingEvent createInvalidEvent(
      EventReader reader, Delivery delivery, Supplier<String> origin) {
    return new PendingEvent(
        nextEventNumber++,
        reader.getId(),
        PendingEvent.INVALID_GENERATION,
        ActorSchema.NULL,
        reader.getTimestampMs() < 0 ? EventValidator.MAX_SEQUENCE : reader.getTimestampMs(),
        ActorSchema.NULL,
        new long[schema.fields().size()],
        true,
        delivery,
        origin);
  }

  private void addEvent(PendingEvent event) throws InterruptedException {
    Delivery delivery = event.delivery();
    delivery.addReference();
    if (skippedZeros != null && delivery.isInOrder()) {
      skippedZeros.recordLaterEvent(event.id());
    }
    if (delivery.message != null) {
      delivery.message.addEvent(event);
      // Kafka reports deleted records itself, and has no order among partitions.
      statistics.reportGap(event);
    }
    writeEvent(event);
  }

  private static long countRowsAfter(byte[] payload, long lineNumber) {
    return new String(payload, StandardCharsets.ISO_8859_1)
        .lines()
        .skip(lineNumber)
        .filter(line -> !line.trim().isEmpty())
        .count();
  }

  private void writeEvent(PendingEvent event) throws InterruptedException {
    if (event.isFromBacklog()) {
      backlogProgressNs = System.nanoTime();
      pendingBacklogCount.incrementAndGet();
    }
    (event.current() ? writer : backfillWriter)
        .write(
            event.id(),
            event.generation(),
            event.sequence(),
            event.timestampMs(),
            event.measuredMs(),
            event.fields(),
            pendingEvents.addEvent(event));
  }

  /**
   * Writes again the events that the client's buffer refused, if that is due. Returns whether the
   * source may take new messages, which bounds its memory during a long cut.
   */
  boolean resendRefusedEvents() throws InterruptedException {
    long startNs = System.nanoTime();
    if (startNs - nextResendNs >= 0) {
      // Resent events may be refused again, so a pause lasts until the next resend.
      paused = refusedEvents.isFull();
      resendEvents(refusedEvents.removeEvents());
      if (!paused) {
        writer.advanceFeed(requestedFeedMark);
      }
      long endNs = System.nanoTime();
      nextResendNs = endNs + Math.max(RESEND_INTERVAL.toNanos(), endNs - startNs);
    }
    return !paused && !refusedEvents.isFull();
  }

  /** Does not wait for the filter, because the feed must not pass these events. */
  private void resendEvents(List<PendingEvent> events) throws InterruptedException {
    Map<ReceiptProof, ObsoleteFilter> filters = new HashMap<>();
    for (PendingEvent event : events) {
      writeDelayedEvent(
          event,
          filters.computeIfAbsent(
              event.delivery().proof,
              proof ->
                  Objects.requireNonNullElse(
                      readdedSources.pollFilter(proof), ObsoleteFilter.NONE)));
    }
  }

  /** Logs and counts {@code warning}, and calls {@link #restartFeed}. */
  void reportPossibleLoss(Warning warning, Supplier<String> message) {
    statistics.recordWarning(warning, 1, message);
    restartFeed();
  }

  /**
   * States that the successor of a value that the broker had until now may never arrive. The feed
   * then confirms none of those values again.
   */
  void restartFeed() {
    feedRestarter.recordGap(EventWriter.createFeedMark());
  }

  /** Keeps the feed behind until the values that were current at {@code mark} have expired. */
  void delayFeed(long mark) {
    minFeedMark =
        Math.max(minFeedMark, mark + TimeUnit.MILLISECONDS.toNanos(settings.silentAfterMs()));
  }

  /**
   * States that every message which the broker had at {@code mark} has been written. The client
   * does not hold a feed back for backfill, so this does for a backlog, unless that has been
   * stalled for so long that its meters are silent.
   */
  void advanceFeed(long mark) {
    if (!feedRestarter.checkMark(mark, nextEventNumber) || mark < minFeedMark) {
      return;
    }
    if (pendingBacklogCount.get() > 0
        && System.nanoTime() - backlogProgressNs
            < TimeUnit.MILLISECONDS.toNanos(settings.silentAfterMs())) {
      return;
    }
    requestedFeedMark = mark;
    if (refusedEvents.isEmpty()) {
      writer.advanceFeed(mark);
    }
  }

  /** Like {@link #advanceFeed(long)}, where messages at other processes hold back some sites. */
  void advanceFeed(FeedMarks marks) {
    feedMarks = marks;
    advanceFeed(marks.getLatestMark());
  }

  void flushEvents() throws InterruptedException {
    writer.flush(FLUSH_TIMEOUT);
    backfillWriter.flush(FLUSH_TIMEOUT);
  }

  private final class WriterListener implements ResultListener {
    @Override
    public void onResult(long tag, EventResult result) {
      handleResult(tag, result, NO_PARTITION);
    }

    @Override
    public void onResult(long tag, EventResult result, int partitionId) {
      handleResult(tag, result, partitionId);
    }
  }

  private void handleResult(long tag, EventResult result, int partitionId) {
    PendingEvent event = pendingEvents.removeEvent(tag);
    unansweredZeros.recordResult(event.id(), event.number());
    if (event.isFromBacklog()) {
      backlogProgressNs = System.nanoTime();
      pendingBacklogCount.decrementAndGet();
    }
    if (result.isRetryable()) {
      refusedEvents.addEvent(event);
      return;
    }
    recordFinalResult(event, result, partitionId);
    Consumer<PendingEvent> unknownListener = event.delivery().unknownListener;
    if (result == EventResult.UNKNOWN_SOURCE && unknownListener != null && !event.isInvalid()) {
      unknownListener.accept(event);
    } else {
      event.finishDelivery();
    }
  }

  private void recordFinalResult(PendingEvent event, EventResult result, int partitionId) {
    if (result == EventResult.UNKNOWN_SOURCE) {
      acknowledgingSites.recordAcknowledgement(event.idHash(), NO_SITE);
      if (event.delivery().isRetry()) {
        return;
      }
    }
    if (result.isAcknowledged()) {
      acknowledgingSites.recordAcknowledgement(
          event.idHash(), PartitionInfo.getSiteIndex(partitionId));
      statistics.recordAcknowledgement(result);
      if (event.current()) {
        feedRestarter.recordCurrentResult(event.number());
      }
    } else if (!event.isInvalid()) {
      statistics.recordRejection(
          result,
          event.origin(),
          schema.idField()
              + " "
              + CsvException.quoteText(event.id())
              + ": "
              + result.name().toLowerCase(Locale.ROOT));
    }
  }

  @Override
  public void close() {
    backfillWriter.close();
    writer.close();
  }
}
