package io.tieline.engine.ingest;

import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.protocol.ingest.Departures;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.FeedKey;
import io.tieline.protocol.ingest.FeedPresence;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestMessage;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.protocol.ingest.IngestTargets;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One ingest connection. Every batch gets exactly one reply, and the replies of a cycle share a
 * frame. While a batch waits for its commit, keep-alives tell the client that the node is running.
 */
final class IngestSession implements ConnectionListener {
  private static final int MAX_PENDING_BATCHES = 16_384;
  private static final long MAX_QUEUED_BYTES = 16 << 20;
  private static final int MAX_RELAYED_QUERY_COUNT = 4_096;
  private static final int FRAME_BYTES = 256 << 10;
  private static final long KEEP_ALIVE_NS = 400_000_000L;
  private static final EventResult[] RESULTS = EventResult.values();

  private record RelayedQuery(int partitionId, String feed) {}

  private final EventLoop loop;
  private final IngestTargets targets;
  private final Connection connection;
  private final Timer timer;
  private final WireWriter replies = new WireWriter();
  private final long[] eventCounts;
  private final Int2ObjectHashMap<EditVersions> announcedVersions = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<Departures> announcedDepartures = new Int2ObjectHashMap<>();
  private final BatchPacer pacer;
  private final BackfillPacer backfillPacer;
  private final HandleVerifier handles;
  private final OwnerAnnouncer announcer;
  private final FrameQueue frames;
  private final IngestRouter router;

  /** The actions that cancel the unanswered queries. */
  private final SequencedMap<RelayedQuery, Runnable> relayedQueries = new LinkedHashMap<>();

  private int announcedIntervalMs;
  private int pendingCount;
  private int queuedFrameCount;
  private boolean closed;
  private @Nullable BatchReply lastBatch;

  IngestSession(
      EventLoop loop,
      IngestTargets targets,
      Connection connection,
      long[] eventCounts,
      BatchPacer pacer,
      BackfillPacer backfillPacer,
      HandleVerifier handles,
      OwnerAnnouncer announcer,
      FrameQueue frames,
      IngestRouter router) {
    this.frames = frames;
    this.router = router;
    this.announcer = announcer;
    this.handles = handles;
    this.backfillPacer = backfillPacer;
    this.pacer = pacer;
    this.loop = loop;
    this.eventCounts = eventCounts;
    this.targets = targets;
    this.connection = connection;
    timer = loop.createTimer(this::flushReplies);
    connection.allowDeferredReads();
  }

  @Override
  public void onFrame(Connection source, WireReader frame) {
    if (!connection.getPeer().role().includes(Role.INGEST)) {
      throw new MalformedDataException("writing events requires the role ingest");
    }
    if (!frames.tryRunFrame(() -> readMessages(frame, false))) {
      queuedFrameCount++;
      timer.scheduleBy(loop.getNowNs() + KEEP_ALIVE_NS);
      byte[] bytes = frame.readRaw(frame.getRemaining());
      frames.addFrame(bytes.length, late -> runQueuedFrame(bytes, late));
    }
  }

  private void runQueuedFrame(byte[] frame, boolean late) {
    queuedFrameCount--;
    try {
      readMessages(new WireReader(frame), late);
    } catch (MalformedDataException exception) {
      loop.getLog().logWarning("closing an ingest connection: " + exception.getMessage());
      connection.close();
      onClose(connection, "malformed frame");
    }
  }

  /** The backfill of a {@code late} frame is refused. */
  private void readMessages(WireReader frame, boolean late) {
    while (frame.hasRemaining() && !closed) {
      connection.checkQueuedBytes(MAX_QUEUED_BYTES);
      IngestMessage type = IngestMessage.readType(frame);
      int partitionId = frame.readVarInt();
      IngestTarget target = targets.findIngestTarget(partitionId);
      switch (type) {
        case BATCH -> submitBatch(partitionId, target, frame, late);
        case QUERY -> answerQuery(partitionId, target, readFeed(frame));
        case RELAY_QUERY -> relayQuery(new RelayedQuery(partitionId, readFeed(frame)));
        case CONFIRM_FEED -> confirmFeed(target, frame.readString(), frame.readLong());
        case FIND_SOURCES -> findSources(partitionId, target, frame);
        case CLOSE_FEED -> closeFeed(partitionId, target, readFeed(frame));
        case CONFIRM_AFTER_BATCH ->
            getLastBatch(partitionId, frame.readVarLong()).feedToken = frame.readLong();
        case QUERY_AFTER_BATCH -> getLastBatch(partitionId, frame.readVarLong()).addQuery(target);
        default -> throw new MalformedDataException("a client sent the ingest message " + type);
      }
    }
  }

  private static String readFeed(WireReader frame) {
    return checkFeed(frame.readString());
  }

  private static String checkFeed(String feed) {
    try {
      if (!feed.isEmpty()) {
        FeedToken.checkFeedName(FeedKey.extractName(feed));
      }
      return feed;
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException(String.valueOf(exception.getMessage()));
    }
  }

  private void submitBatch(
      int partitionId, @Nullable IngestTarget target, WireReader frame, boolean late) {
    long number = frame.readVarLong();
    String feed = readFeed(frame);
    boolean backfill = frame.readBoolean();
    long checksumSum = frame.readLong();
    ByteBuffer batch = frame.readBuffer(frame.readVarInt());
    int eventCount = handles.openBatch(batch);
    BatchReply reply = new BatchReply(partitionId, number, eventCount, target, feed);
    int intervalMs = pacer.recordBatch(loop.getNowNs());
    if (intervalMs != announcedIntervalMs) {
      announcedIntervalMs = intervalMs;
      startReply(IngestMessage.BATCH_INTERVAL, partitionId).writeVarLong(intervalMs);
    }
    lastBatch = reply;
    pendingCount++;
    if (target == null) {
      answerQuery(partitionId, null, feed);
      reply.onRefused(EventResult.OWNER_UNREACHABLE);
    } else if (pendingCount > MAX_PENDING_BATCHES || (backfill && late)) {
      reply.onRefused(EventResult.OVERLOADED);
    } else if (handles.sumChecksums(target, null) != checksumSum) {
      handles.sumChecksums(
          target,
          reply
              .startRefusal(IngestMessage.HANDLES_DIFFER, EventResult.DEPARTED)
              .writeVarLong(eventCount));
    } else {
      timer.scheduleBy(loop.getNowNs() + KEEP_ALIVE_NS);
      if (backfill) {
        backfillPacer.submitBatch(target, feed, batch, eventCount, reply);
      } else {
        target.submit(feed, false, batch, reply);
      }
    }
    handles.closeBatch();
  }

  void sendOwnerHint(int partitionId, String hint) {
    startReply(IngestMessage.NOT_OWNER, partitionId).writeString(hint);
  }

  void answerQuery(int partitionId, @Nullable IngestTarget target, String feed) {
    if (target == null) {
      String hint = targets.getOwnerHint(partitionId);
      announcer.addQuery(this, partitionId, feed, hint);
      sendOwnerHint(partitionId, hint);
      String stopMessage = targets.findStopMessage(partitionId);
      if (!stopMessage.isEmpty()) {
        startReply(IngestMessage.STOPPED, partitionId).writeString(stopMessage);
      }
    } else {
      announceEdits(partitionId, target);
      List<Integer> destinationIds = feed.isEmpty() ? null : target.findFeedMove(feed);
      if (destinationIds != null) {
        startReply(IngestMessage.FEED_MOVES, partitionId)
            .writeString(feed)
            .writeList(destinationIds, (output, id) -> output.writeVarLong(id));
      }
      startReply(IngestMessage.OWNER, partitionId)
          .writeString(feed)
          .writeByte(
              (feed.isEmpty() ? FeedPresence.ABSENT : target.recordFeedQuery(feed)).ordinal())
          .writeLong(target.createFeedToken(feed));
    }
  }

  private void announceEdits(int partitionId, IngestTarget target) {
    EditVersions versions = target.getEditVersions();
    if (!versions.equals(announcedVersions.put(partitionId, versions))) {
      versions.write(startReply(IngestMessage.EDIT_VERSIONS, partitionId));
    }
    Departures departures = target.findDepartures();
    if (departures != null
        && !departures.equals(announcedDepartures.put(partitionId, departures))) {
      departures.write(startReply(IngestMessage.DEPARTURES, partitionId));
    }
  }

  private void findSources(int partitionId, @Nullable IngestTarget target, WireReader frame) {
    int typeIndex = frame.readVarInt();
    long number = frame.readVarLong();
    Map<String, Integer> handlesById = new LinkedHashMap<>();
    for (String id : LookupCodec.readIds(frame)) {
      int handle = target == null ? -1 : target.findSourceHandle(typeIndex, id);
      if (handle >= 0) {
        handlesById.put(id, handle);
      }
    }
    startReply(IngestMessage.FOUND_SOURCES, partitionId)
        .writeVarLong(typeIndex)
        .writeVarLong(number)
        .writeList(
            handlesById.entrySet(),
            (output, entry) -> output.writeString(entry.getKey()).writeVarLong(entry.getValue()));
  }

  private void relayQuery(RelayedQuery query) {
    Runnable formerCancellation =
        relayedQueries.size() >= MAX_RELAYED_QUERY_COUNT && !relayedQueries.containsKey(query)
            ? relayedQueries.pollFirstEntry().getValue()
            : relayedQueries.remove(query);
    if (formerCancellation != null) {
      formerCancellation.run();
    }
    relayedQueries.put(
        query,
        router.relayQuery(
            query.partitionId(),
            query.feed(),
            presence -> {
              relayedQueries.remove(query);
              startReply(IngestMessage.RELAYED_PRESENCE, query.partitionId())
                  .writeString(query.feed())
                  .writeByte(presence.ordinal());
            }));
  }

  private static void confirmFeed(@Nullable IngestTarget target, String feed, long token) {
    if (!checkFeed(FeedTable.extractWriterKey(feed)).isEmpty() && target != null) {
      target.confirmFeed(feed, token);
    }
  }

  private void closeFeed(int partitionId, @Nullable IngestTarget target, String feed) {
    if (!feed.startsWith(FeedToken.UNNAMED_FEED)) {
      throw new MalformedDataException("retiring a named feed requires the role admin");
    }
    if (target != null && target.closeFeed(feed)) {
      startReply(IngestMessage.FEED_CLOSED, partitionId).writeString(feed);
    }
  }

  private BatchReply getLastBatch(int partitionId, long number) {
    if (lastBatch == null || lastBatch.partitionId != partitionId || lastBatch.number != number) {
      throw new MalformedDataException("a feed's message does not follow its batch " + number);
    }
    return lastBatch;
  }

  private WireWriter startReply(IngestMessage type, int partitionId) {
    if (replies.getLength() >= loop.varyConstant(FRAME_BYTES, 1, 64)) {
      flushReplies();
    }
    timer.scheduleBy(loop.getNowNs());
    return type.writeHeader(replies, partitionId);
  }

  private void flushReplies() {
    boolean owesReply = pendingCount + queuedFrameCount > 0;
    if (replies.getLength() > 0 || owesReply) {
      connection.send(replies);
      replies.reset();
    }
    if (owesReply) {
      timer.scheduleBy(loop.getNowNs() + KEEP_ALIVE_NS);
    }
  }

  @Override
  public void onClose(Connection source, String reason) {
    timer.cancel();
    closed = true;
    relayedQueries.values().forEach(Runnable::run);
  }

  private static boolean hasRetryableResult(byte @Nullable [] results, int eventCount) {
    for (int index = 0; results != null && index < eventCount; index++) {
      if (RESULTS[results[index]].isRetryable()) {
        return true;
      }
    }
    return false;
  }

  private final class BatchReply implements IngestTarget.Callback {
    private final int partitionId;
    private final long number;
    private final int submittedCount;
    private final String feed;

    /** Null once the batch has its reply, so that an idle session retains no former owner. */
    private @Nullable IngestTarget target;

    private long feedToken = FeedToken.NO_TOKEN;
    private boolean hasQuery;

    BatchReply(
        int partitionId,
        long number,
        int submittedCount,
        @Nullable IngestTarget target,
        String feed) {
      this.target = target;
      this.feed = feed;
      this.submittedCount = submittedCount;
      this.partitionId = partitionId;
      this.number = number;
    }

    /** The answer waits for the batch's reply, unless that has been given. */
    void addQuery(@Nullable IngestTarget presentTarget) {
      hasQuery = true;
      if (target == null && presentTarget != null) {
        answerQuery(partitionId, presentTarget, feed);
      }
    }

    @Override
    public void onApplied(byte @Nullable [] results, int eventCount) {
      pendingCount--;
      if (target != null && !feed.isEmpty()) {
        boolean confirms =
            feedToken != FeedToken.NO_TOKEN && !hasRetryableResult(results, eventCount);
        if (confirms) {
          target.confirmFeedAfterBatch(feed, feedToken);
        }
        if (confirms || hasQuery) {
          answerQuery(partitionId, target, feed);
        } else if (hasRetryableResult(results, eventCount)) {
          // The client relates the refusal of a moving source to its edit.
          announceEdits(partitionId, target);
        }
      }
      target = null;
      WireWriter output = startReply(IngestMessage.APPLIED, partitionId).writeVarLong(number);
      if (results == null) {
        output.writeVarLong(0);
        eventCounts[EventResult.SAVED.ordinal()] += eventCount;
      } else {
        output.writeVarLong(eventCount).writeRaw(results, 0, eventCount);
        int savedCount = eventCount;
        for (int index = 0; index < eventCount; index++) {
          if (results[index] != EventResult.SAVED.ordinal()) {
            eventCounts[results[index]]++;
            savedCount--;
          }
        }
        eventCounts[EventResult.SAVED.ordinal()] += savedCount;
      }
    }

    @Override
    public void onRefused(EventResult reason) {
      startRefusal(IngestMessage.REFUSED, reason).writeByte(reason.ordinal());
    }

    WireWriter startRefusal(IngestMessage type, EventResult reason) {
      target = null;
      eventCounts[reason.ordinal()] += submittedCount;
      pendingCount--;
      return startReply(type, partitionId).writeVarLong(number);
    }
  }
}
