package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.LookupCodec;
import io.tieline.runtime.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Downloads the ids of a whole range of handles once look-ups have found a sixteenth of them. A
 * look-up goes to every site and holds its events in objects, so a downloaded route costs a
 * fraction of it. If a download fails, as it does without the role viewer, look-ups continue.
 */
final class RoutePrefetcher {
  private static final int MAX_OPEN_REQUEST_COUNT = 48;

  /**
   * How long after a request or reply further ids wait for the downloads instead of starting
   * look-ups.
   */
  private static final long WAIT_TIMEOUT_NS = 200_000_000;

  private static final int FILTER_MASK = (1 << 21) - 1;
  private static final long FAILURE_DELAY_NS = 10_000_000_000L;

  private final IngestRouter router;
  private final int typeIndex;
  private final SourceTable sources;
  private final RouteVerifier verifier;
  private final int minMatchCount;

  /** By the location of a range's first handle. */
  private final Map<Long, int[]> matchCounts = new HashMap<>();

  /** The sources that have had a route. Locating one again, as after a move, is no match. */
  private final BitSet countedSources = new BitSet();

  private final ArrayDeque<Long> dueRanges = new ArrayDeque<>();

  /** The downloaded sources whose earlier events may still wait for a look-up. */
  final BitSet lookedUpSources = new BitSet();

  /** A bit for the hash of each id that has had a look-up. */
  private final BitSet lookupFilter = new BitSet();

  private int openRequestCount;
  private long resumeNs;
  private long waitDeadlineNs;

  RoutePrefetcher(IngestRouter router, int typeIndex, SourceTable sources, RouteVerifier verifier) {
    this.router = router;
    this.typeIndex = typeIndex;
    this.sources = sources;
    this.verifier = verifier;
    minMatchCount = router.loop.varyConstant(LookupCodec.RANGE_HANDLE_COUNT / 16, 1, 4);
  }

  boolean isDownloading() {
    return openRequestCount > 0 && router.loop.getNowNs() < waitDeadlineNs;
  }

  void onLookupStarted(String id) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    lookupFilter.set(sources.computeHash(bytes, 0, bytes.length) & FILTER_MASK);
  }

  void onLocated(int source, long location) {
    if (countedSources.get(source)) {
      return;
    }
    countedSources.set(source);
    long range = location - location % LookupCodec.RANGE_HANDLE_COUNT;
    if (++matchCounts.computeIfAbsent(range, key -> new int[1])[0] == minMatchCount
        && router.loop.getNowNs() >= resumeNs) {
      dueRanges.add(range);
      sendRequests();
    }
  }

  private void sendRequests() {
    waitDeadlineNs = router.loop.getNowNs() + WAIT_TIMEOUT_NS;
    while (openRequestCount < MAX_OPEN_REQUEST_COUNT
        && !dueRanges.isEmpty()
        && router.routeCache.hasSpareCapacity(sources)) {
      long range = dueRanges.remove();
      int epoch = verifier.getOutdatedRoutes().getEpoch();
      openRequestCount++;
      router.directory.fetchIdRange(typeIndex, range, ids -> onReply(range, epoch, ids));
    }
  }

  private void onReply(long range, int epoch, @Nullable WireReader reply) {
    openRequestCount--;
    if (reply == null) {
      dueRanges.clear();
      resumeNs = router.loop.getNowNs() + FAILURE_DELAY_NS;
    }
    sendRequests();
    if (reply == null
        || epoch != verifier.getOutdatedRoutes().getEpoch()
        || !router.routeCache.hasSpareCapacity(sources)) {
      return;
    }
    byte[] bytes = reply.readRaw(reply.getRemaining());
    WireReader ids = new WireReader(bytes);
    int[] hashes = new int[LookupCodec.RANGE_HANDLE_COUNT];
    int[] offsets = new int[hashes.length];
    int count = 0;
    for (; count < hashes.length && ids.hasRemaining(); count++) {
      int length = ids.readByte();
      offsets[count] = ids.skipBytes(length);
      hashes[count] = sources.computeHash(bytes, offsets[count], length);
    }
    sources.loadSlots(hashes, count);
    for (int index = 0; index < count; index++) {
      int length = bytes[offsets[index] - 1] & 0xFF;
      int source =
          length == 0
              ? SourceTable.ABSENT
              : sources.addSource(hashes[index], bytes, offsets[index], length);
      if (source != SourceTable.ABSENT && sources.getRoute(source) == SourceTable.NO_ROUTE) {
        verifier.setLocation(source, range + index);
        countedSources.set(source);
        if (lookupFilter.get(hashes[index] & FILTER_MASK)) {
          lookedUpSources.set(source);
        }
      }
    }
  }
}
