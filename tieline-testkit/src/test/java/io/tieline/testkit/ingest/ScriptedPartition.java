package io.tieline.testkit.ingest;

import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.FeedKey;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.HandleChecksum;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.protocol.ingest.IngestTarget.Callback;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/** A partition that commits into a set after a delay. Its feed tokens are the true time. */
final class ScriptedPartition {
  record SavedEvent(long handle, long sequence) {}

  final int id;
  final Set<SavedEvent> savedEvents = new LinkedHashSet<>();
  final Set<Long> movedHandles = new HashSet<>();
  final Set<Long> frozenHandles = new HashSet<>();
  final Set<Long> overloadedHandles = new HashSet<>();
  final Set<String> feeds = new HashSet<>();
  String owner;
  EditVersions editVersions = EditVersions.INITIAL;
  long commitDelayNs = ScriptedCluster.MS;
  boolean refusesBackfill;
  boolean refusesCurrentEvents;
  long importNumber;
  int refusedBatchCount;
  int maxBatchEventCount;
  int maxUnansweredCountPerSource;
  long feedProofNs = Long.MIN_VALUE / 2;
  LongConsumer confirmationListener = proofNs -> {};
  private final SimulatedWorld world;
  private final Map<Long, Integer> unansweredCounts = new HashMap<>();

  ScriptedPartition(SimulatedWorld world, int id, String owner) {
    this.world = world;
    this.id = id;
    this.owner = owner;
  }

  long getFeedAgeMs() {
    return (world.getTimeNs() - feedProofNs) / ScriptedCluster.MS;
  }

  IngestTarget createTarget(SimulatedLoop node, LongFunction<String> idsByHandle) {
    return new IngestTarget() {
      @Override
      public void submit(String feed, boolean backfill, ByteBuffer batch, Callback callback) {
        if (backfill ? refusesBackfill : refusesCurrentEvents) {
          refusedBatchCount++;
          callback.onRefused(EventResult.OVERLOADED);
          return;
        }
        EventColumns events = new EventColumns();
        EventBatchReader reader = new EventBatchReader().openBatch(batch);
        reader.decodeEvents(0, reader.getCount(), events);
        for (int index = 0; index < events.getCount(); index++) {
          int count = unansweredCounts.merge(events.getHandles()[index], 1, Integer::sum);
          maxUnansweredCountPerSource = Math.max(maxUnansweredCountPerSource, count);
        }
        world.schedule(
            commitDelayNs, () -> node.execute(() -> commitBatch(node, feed, events, callback)));
      }

      @Override
      public int getHandleChecksum(long handle) {
        byte[] sourceId = idsByHandle.apply(handle).getBytes(StandardCharsets.UTF_8);
        return HandleChecksum.computeChecksum((int) handle, sourceId, 0, sourceId.length);
      }

      @Override
      public EditVersions getEditVersions() {
        return editVersions;
      }

      @Override
      public boolean hasFeed(String feed) {
        return feeds.contains(FeedKey.extractName(feed));
      }

      @Override
      public boolean closeFeed(String feed) {
        return !feeds.remove(FeedKey.extractName(feed));
      }

      @Override
      public long createFeedToken(String feed) {
        return world.getTimeNs() & ~FeedToken.IMPORT_MASK | importNumber;
      }

      @Override
      public void confirmFeed(String feed, long token) {
        feedProofNs = Math.max(feedProofNs, token);
        confirmationListener.accept(token);
      }
    };
  }

  private void commitBatch(
      SimulatedLoop node, String feed, EventColumns events, IngestTarget.Callback callback) {
    maxBatchEventCount = Math.max(maxBatchEventCount, events.getCount());
    for (int index = 0; index < events.getCount(); index++) {
      unansweredCounts.merge(events.getHandles()[index], -1, Integer::sum);
    }
    if (!owner.equals(node.getHost())) {
      callback.onRefused(EventResult.OWNER_UNREACHABLE);
      return;
    }
    feeds.add(FeedKey.extractName(feed));
    byte[] results = new byte[events.getCount()];
    for (int index = 0; index < results.length; index++) {
      SavedEvent event = new SavedEvent(events.getHandles()[index], events.getSequences()[index]);
      if (overloadedHandles.contains(event.handle())) {
        results[index] = (byte) EventResult.OVERLOADED.ordinal();
        continue;
      }
      EventResult result =
          movedHandles.contains(event.handle())
              ? EventResult.DEPARTED
              : frozenHandles.contains(event.handle())
                  ? EventResult.MOVED
                  : savedEvents.add(event) ? EventResult.SAVED : EventResult.DUPLICATE;
      results[index] = (byte) result.ordinal();
    }
    callback.onApplied(results, results.length);
  }
}
