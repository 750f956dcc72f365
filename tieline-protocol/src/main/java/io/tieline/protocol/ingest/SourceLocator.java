package io.tieline.protocol.ingest;

import static io.tieline.protocol.ingest.Lookup.NO_ATTEMPT;

import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.Timer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a stream's events while their sources are being located, in order per source. An id enters
 * the {@link SourceTable} only once it is found.
 */
final class SourceLocator {
  static final int ANY_SITE = Integer.MAX_VALUE;

  private static final long ALL_SITES = -1;

  private static final int MAX_IDS_PER_CALL = 4096;
  private static final int MAX_UNANSWERED_IDS = 65_536;
  private static final int MAX_WAITING_EVENTS = 65_536;

  /** Ids that take longer than this wait for a silent site, and no longer hold back other ids. */
  private static final long ANSWER_WINDOW_NS = 200_000_000L;

  private static final long RETRY_DELAY_NS = 50_000_000L;
  private static final long MAX_RETRY_DELAY_NS = 1_000_000_000L;

  /** Keeps the retries of a large move from delaying the move. Its end restarts them all. */
  private static final long RETRY_DELAY_PER_ID_NS = 500_000L;

  /** How long a request waits for its first look-ups to validate the {@link UnknownSources}. */
  private static final long VALIDATION_TIMEOUT_NS = 400_000_000L;

  /** Events that have waited this long pass the {@link DelayedEventFilter}. */
  private static final long FILTER_DELAY_NS = 1_000_000_000L;

  /** An unreachable id without events is looked up for this long after its last refusal. */
  private static final long REFUSAL_RETENTION_NS = 10_000_000_000L;

  private final IngestStream stream;
  private final IngestRouter router;
  private final int rowLength;
  private final Timer timer;
  private final Set<LocateCall> openCalls = new LinkedHashSet<>();
  private Map<String, Lookup> lookups = new HashMap<>();
  private ArrayDeque<Lookup> newLookups = new ArrayDeque<>();
  private ArrayDeque<Lookup> delayedLookups = new ArrayDeque<>();

  /** The {@code absentSites} and {@code oldestNs} of the lookups that have events. */
  private final WaitingTimes oldestTimes = new WaitingTimes();

  /** The {@link OutdatedRoutes#getEpoch} in which the present attempts started. */
  private int routeEpoch;

  /** The sources whose last look-up returned the partition that they had left. */
  private final BitSet misroutedSources = new BitSet();

  private int waitingCount;
  private int unreachableCount;
  private int unansweredIdCount;
  private long windowStartNs;
  private @Nullable UnknownSources unknownSources;
  private @Nullable List<Long> confirmedVersions;
  private long validationDeadlineNs;
  private LongConsumer relocationListener = tag -> {};
  private @Nullable DelayedEventFilter delayedEventFilter;

  SourceLocator(IngestStream stream) {
    this.stream = stream;
    router = stream.router;
    rowLength = EventBuffer.FIRST_FIELD + stream.fieldCount;
    timer = router.loop.createTimer(this::startLookups);
  }

  /** {@code listener} gets the tag of each event that an owner has refused. */
  void setRelocationListener(LongConsumer listener) {
    relocationListener = listener;
  }

  void setDelayedEventFilter(DelayedEventFilter filter) {
    delayedEventFilter = filter;
  }

  /** Only for a stream whose events were all received before its first look-up. */
  void enableUnknownCache() {
    unknownSources = router.getUnknownSources(stream.typeIndex);
    validationDeadlineNs = router.loop.getNowNs() + VALIDATION_TIMEOUT_NS;
  }

  /**
   * Returns the admission of an id that earlier requests found unknown; null if it needs a look-up.
   */
  IngestStream.@Nullable Admission checkUnknownCache(byte[] id, int offset, int length) {
    if (unknownSources == null || !unknownSources.containsId(id, offset, length)) {
      return null;
    }
    if (confirmedVersions != null) {
      return unknownSources.hasVersions(confirmedVersions)
          ? IngestStream.Admission.UNREGISTERED
          : null;
    }
    return waitingCount >= MAX_IDS_PER_CALL && router.loop.getNowNs() < validationDeadlineNs
        ? IngestStream.Admission.BUSY
        : null;
  }

  /** Returns whether any lookup is in progress. */
  boolean isBusy() {
    return !lookups.isEmpty();
  }

  /** Returns whether a lookup is in progress that has not yet failed to reach a site. */
  boolean hasFirstAttempts() {
    return !newLookups.isEmpty()
        || unansweredIdCount > 0
        || stream.verifier.prefetcher.isDownloading();
  }

  /**
   * Returns whether the source's route was downloaded while earlier events still wait for a
   * look-up.
   */
  boolean hasEarlierLookup(int source) {
    BitSet lookedUpSources = stream.verifier.prefetcher.lookedUpSources;
    if (lookups.isEmpty() || !lookedUpSources.get(source)) {
      return false;
    }
    lookedUpSources.set(source, lookups.containsKey(stream.sources.getId(source)));
    return lookedUpSources.get(source);
  }

  /** Starts to locate a source before it has events. */
  void prefetchSource(String id) {
    getLookup(id, false);
  }

  IngestStream.Admission offerEvent(String id, long[] rows, int offset, long tag) {
    Lookup lookup = lookups.get(id);
    if (lookup != null && lookup.unreachable) {
      if (!hasSpaceForUnreachableEvents()) {
        lookup.retentionEndNs = router.loop.getNowNs() + REFUSAL_RETENTION_NS;
        recordRefusal(lookup);
        return IngestStream.Admission.REFUSED;
      }
    } else if (!hasSpace()
        || (waitingCount >= MAX_IDS_PER_CALL && stream.verifier.prefetcher.isDownloading())) {
      return IngestStream.Admission.BUSY;
    }
    addEvent(getLookup(id, false), rows, offset, tag, router.loop.getNowNs());
    return IngestStream.Admission.ACCEPTED;
  }

  private void recordRefusal(Lookup lookup) {
    stream.recordRefusal(siteIndex -> (lookup.absentSites & getSiteBit(siteIndex)) != 0);
  }

  /**
   * Look-ups in a site that is cut off fail only after most of a request's timeout. Beyond the
   * usual limit, events are therefore taken for as long as their look-ups can start.
   */
  private boolean hasSpace() {
    int freeCount = router.getFreeCount();
    return waitingCount < Math.min(MAX_WAITING_EVENTS, freeCount)
        || (newLookups.size() < 4 * MAX_IDS_PER_CALL
            && waitingCount + unreachableCount < freeCount / 2);
  }

  /**
   * Takes back an event that {@code queue} refused for {@code reason}. It holds back its feed like
   * any that is being located, unless its source is in transit, which no confirmation covers.
   */
  void relocateEvent(
      int source,
      PartitionQueue queue,
      long[] row,
      long acceptedNs,
      EventResult reason,
      boolean frozen) {
    boolean moving =
        reason == EventResult.MOVED
            && !stream.verifier.getOutdatedRoutes().containsSource(source)
            && !stream.verifier.hasMoved(source, queue);
    long route = stream.sources.getRoute(source);
    stream.sources.setRoute(source, SourceTable.NO_ROUTE);
    if (reason == EventResult.DEPARTED) {
      stream.verifier.forwarder.addSource(source, queue, stream.getFeedQueues());
    }
    Lookup lookup = getLookup(stream.sources.getId(source), moving || misroutedSources.get(source));
    if (!frozen) {
      lookup.frozenLocation = -1;
    } else if (route >>> 32 == queue.queueIndex) {
      lookup.frozenLocation = Directory.createLocation(queue.partitionId, (int) route);
    }
    if (reason == EventResult.DEPARTED) {
      lookup.formerPartitionId = queue.partitionId;
    }
    if (moving || (reason != EventResult.MOVED && lookup.absentSites == ALL_SITES)) {
      countLookup(lookup, -1);
      lookup.absentSites = moving ? ALL_SITES : 0;
      countLookup(lookup, 1);
    }
    addEvent(lookup, row, 0, row[EventBuffer.TAG], acceptedNs);
    if (reason != EventResult.OVERLOADED
        && router.loop.getNowNs() - acceptedNs >= OwnerRoute.STALL_DELAY_NS) {
      stream.deferredEvents.addSource(source);
    }
    reportDelay(row[EventBuffer.TAG]);
  }

  void reportDelay(long tag) {
    relocationListener.accept(tag);
  }

  /** Takes an event that the stream has already accepted. */
  void addUnroutedEvent(int source, long[] row, long acceptedNs) {
    addEvent(
        getLookup(stream.sources.getId(source), false), row, 0, row[EventBuffer.TAG], acceptedNs);
  }

  private boolean hasSpaceForUnreachableEvents() {
    return unreachableCount < router.getFreeCount() / 2 && router.hasSpaceForBlockedEvents();
  }

  /** Returns whether an event from up to {@code barrierNs} may have its source in the partition. */
  boolean holdsBack(PartitionQueue queue, long token, long barrierNs) {
    int siteIndex = PartitionInfo.getSiteIndex(queue.partitionId);
    if (findOldestNs(siteIndex) > barrierNs) {
      return false;
    }
    OutdatedRoutes routes = stream.verifier.getOutdatedRoutes();
    return lookups.size() > MAX_IDS_PER_CALL
        || lookups.values().stream()
            .anyMatch(lookup ->
                lookup.eventCount > 0
                    && lookup.oldestNs <= barrierNs
                    && (lookup.absentSites & getSiteBit(siteIndex)) == 0
                    && !routes.hasLeft(findSource(lookup), queue, token));
  }

  private int findSource(Lookup lookup) {
    byte[] id = lookup.id.getBytes(StandardCharsets.UTF_8);
    return stream.sources.findSource(id, 0, id.length);
  }

  /** Returns when the oldest event was accepted whose source may be in the site. */
  long findOldestNs(int siteIndex) {
    return oldestTimes.findOldestNs(getSiteBit(siteIndex));
  }

  /**
   * After a topology change, discards the denials so far: any source may have been released. An
   * attempt that holds back the feed is replaced, because it may be waiting for a silent site.
   */
  void restartOutdatedLookups() {
    int epoch = stream.verifier.getOutdatedRoutes().getEpoch();
    if (epoch == routeEpoch) {
      return;
    }
    routeEpoch = epoch;
    newLookups.addAll(delayedLookups);
    delayedLookups.clear();
    for (Lookup lookup : lookups.values()) {
      if (lookup.attemptEpoch != NO_ATTEMPT && hasFeedEvents(lookup)) {
        lookup.attemptEpoch = NO_ATTEMPT;
        newLookups.add(lookup);
      }
      countLookup(lookup, -1);
      lookup.absentSites = 0;
      countLookup(lookup, 1);
      timer.scheduleBy(router.loop.getNowNs());
    }
  }

  private boolean hasFeedEvents(Lookup lookup) {
    return stream.holdsBackFeeds() && lookup.eventCount > 0;
  }

  private static long getSiteBit(int siteIndex) {
    return siteIndex < Long.SIZE ? 1L << siteIndex : 0;
  }

  void discardEvents(LongConsumer tagConsumer) {
    for (Lookup lookup : lookups.values()) {
      for (int index = 0; index < lookup.eventCount; index++) {
        tagConsumer.accept(lookup.rows[index * rowLength + EventBuffer.TAG]);
      }
    }
    timer.cancel();
    stream.verifier.forwarder.removeLocator(this);
    router.addBufferedEvents(-waitingCount - unreachableCount);
    // Open calls keep this locator reachable, and clear() would retain the collections' arrays.
    lookups = new HashMap<>();
    newLookups = new ArrayDeque<>(0);
    delayedLookups = new ArrayDeque<>(0);
    openCalls.forEach(LocateCall::abandonLookups);
    openCalls.clear();
  }

  private Lookup getLookup(String id, boolean delayed) {
    restartOutdatedLookups();
    stream.verifier.forwarder.addLocator(id, this);
    Lookup lookup = lookups.get(id);
    if (lookup == null) {
      lookup = new Lookup(id);
      lookups.put(id, lookup);
      stream.verifier.prefetcher.onLookupStarted(id);
      if (delayed) {
        delayLookup(
            lookup,
            Math.min(
                RETRY_DELAY_NS + delayedLookups.size() * RETRY_DELAY_PER_ID_NS,
                MAX_RETRY_DELAY_NS));
      } else {
        newLookups.add(lookup);
        timer.scheduleBy(router.loop.getNowNs());
      }
    }
    return lookup;
  }

  private void delayLookup(Lookup lookup, long delayNs) {
    lookup.retryNs = router.loop.getNowNs() + delayNs;
    delayedLookups.add(lookup);
    timer.scheduleBy(lookup.retryNs);
  }

  private void addEvent(Lookup lookup, long[] rows, int offset, long tag, long acceptedNs) {
    countLookup(lookup, -1);
    int end = lookup.eventCount++ * rowLength;
    if (end == lookup.rows.length) {
      lookup.rows = Arrays.copyOf(lookup.rows, Math.max(rowLength, 2 * end));
    }
    System.arraycopy(rows, offset, lookup.rows, end, rowLength);
    lookup.rows[end + EventBuffer.TAG] = tag;
    lookup.oldestNs = Math.min(lookup.oldestNs, acceptedNs);
    countLookup(lookup, 1);
  }

  /** Adds the lookup to the counts and multisets ({@code sign} 1), or removes it (-1). */
  private void countLookup(Lookup lookup, int sign) {
    if (lookup.eventCount == 0) {
      return;
    }
    if (sign > 0) {
      lookup.timeGroup = oldestTimes.addTime(lookup.absentSites, lookup.oldestNs);
    } else {
      oldestTimes.removeTime(Objects.requireNonNull(lookup.timeGroup));
    }
    unreachableCount += lookup.unreachable ? sign * lookup.eventCount : 0;
    waitingCount += lookup.unreachable ? 0 : sign * lookup.eventCount;
    router.addBufferedEvents(sign * lookup.eventCount);
  }

  private void startLookups() {
    restartOutdatedLookups();
    int startEpoch = routeEpoch;
    long nowNs = router.loop.getNowNs();
    if (nowNs - windowStartNs >= ANSWER_WINDOW_NS) {
      windowStartNs = nowNs;
      unansweredIdCount = 0;
    }
    if (unansweredIdCount >= MAX_UNANSWERED_IDS || router.hasOverdueLookups()) {
      timer.scheduleBy(nowNs + ANSWER_WINDOW_NS / 40);
      return;
    }
    List<Lookup> started = new ArrayList<>();
    while (started.size() < MAX_IDS_PER_CALL && !newLookups.isEmpty()) {
      started.add(newLookups.remove());
    }
    while (started.size() < MAX_IDS_PER_CALL
        && !delayedLookups.isEmpty()
        && delayedLookups.element().retryNs <= nowNs + RETRY_DELAY_NS / 2) {
      started.add(delayedLookups.remove());
    }
    if (!newLookups.isEmpty()) {
      timer.scheduleBy(nowNs);
    } else if (!delayedLookups.isEmpty()) {
      timer.scheduleBy(delayedLookups.element().retryNs);
    }
    started.removeIf(lookup -> lookup.forwarded);
    unansweredIdCount += started.size();
    List<Lookup> frozenLookups =
        started.stream().filter(lookup -> lookup.frozenLocation >= 0).toList();
    started.removeIf(lookup -> lookup.frozenLocation >= 0);
    frozenLookups.forEach(
        lookup -> completeLookup(lookup, lookup.frozenLocation, nowNs, startEpoch));
    if (!started.isEmpty()) {
      started.forEach(lookup -> lookup.attemptEpoch = startEpoch);
      LocateCall call = new LocateCall(started, nowNs, startEpoch);
      openCalls.add(call);
      router.directory.locate(stream.typeIndex, call.ids, call);
    }
  }

  /**
   * Ends the look-up of {@code id}, unless its events must pass the {@link DelayedEventFilter}.
   *
   * @param current whether no topology change has followed the query
   */
  void onForwarded(String id, long location, boolean current) {
    Lookup lookup = lookups.get(id);
    if (lookup != null && delayedEventFilter == null) {
      restartOutdatedLookups();
      lookup.forwarded = true;
      lookup.attemptEpoch = NO_ATTEMPT;
      completeLookup(lookup, location, Long.MIN_VALUE, current ? routeEpoch : NO_ATTEMPT);
    }
  }

  private void excludeSite(Lookup lookup, int siteIndex) {
    if (!stream.isClosed()
        && !lookup.forwarded
        && (lookup.absentSites & getSiteBit(siteIndex)) == 0) {
      countLookup(lookup, -1);
      lookup.absentSites |= getSiteBit(siteIndex);
      countLookup(lookup, 1);
    }
  }

  /** Extends the attempt by the filter's check, if the events are delayed. */
  private void checkLocation(Lookup lookup, long location, long startNs, int startEpoch) {
    if (delayedEventFilter == null
        || location < 0
        || stream.isClosed()
        || lookup.attemptEpoch != startEpoch
        || lookup.eventCount == 0
        || router.loop.getNowNs() - lookup.oldestNs < FILTER_DELAY_NS) {
      completeAttempt(lookup, location, startNs, startEpoch);
      return;
    }
    delayedEventFilter.checkEvents(
        lookup.rows[EventBuffer.TAG],
        PartitionInfo.getSiteIndex(Directory.getPartitionId(location)),
        obsoleteTags -> {
          lookup.obsoleteTags = obsoleteTags;
          completeAttempt(lookup, location, startNs, startEpoch);
        });
  }

  /** Ignores the {@code location} of an attempt that {@link #restartOutdatedLookups} replaced. */
  private void completeAttempt(Lookup lookup, long location, long startNs, int startEpoch) {
    if (lookup.attemptEpoch == startEpoch) {
      lookup.attemptEpoch = NO_ATTEMPT;
      restartOutdatedLookups();
      completeLookup(lookup, location, startNs, startEpoch);
    } else if (startNs >= windowStartNs) {
      unansweredIdCount--;
    }
  }

  private void completeLookup(Lookup lookup, long location, long startNs, int startEpoch) {
    if (stream.isClosed()) {
      return;
    }
    unansweredIdCount -= startNs >= windowStartNs ? 1 : 0;
    if (location < 0 && startEpoch != routeEpoch) {
      newLookups.add(lookup);
      timer.scheduleBy(router.loop.getNowNs());
      return;
    }
    countLookup(lookup, -1);
    if (location == Directory.UNREACHABLE
        && lookup.eventCount > 0
        && hasSpaceForUnreachableEvents()) {
      lookup.unreachable = true;
      countLookup(lookup, 1);
      delayLookup(lookup, RETRY_DELAY_NS);
      return;
    }
    lookups.remove(lookup.id);
    if (location == Directory.UNREACHABLE) {
      retainUnreachableId(lookup);
      if (lookup.eventCount > 0) {
        recordRefusal(lookup);
      }
    }
    if (location < 0) {
      EventResult result =
          location == Directory.UNKNOWN ? EventResult.UNKNOWN_SOURCE : EventResult.OVERLOADED;
      stream.releaseDeferredEvents(findSource(lookup), lookup.oldestNs, lookup.oldestNs);
      for (int index = 0; index < lookup.eventCount && !stream.isClosed(); index++) {
        stream.reportResult(lookup.rows[index * rowLength + EventBuffer.TAG], result);
      }
      return;
    }
    int source = cacheRoute(lookup.id, location);
    boolean misrouted = Directory.getPartitionId(location) == lookup.formerPartitionId;
    misroutedSources.set(source, misrouted);
    if (misrouted || startEpoch != routeEpoch) {
      stream.verifier.getOutdatedRoutes().markOutdated(source);
    }
    long route = stream.sources.getRoute(source);
    long feedNs = lookup.absentSites == ALL_SITES ? router.loop.getNowNs() : lookup.oldestNs;
    List<Long> rejectedTags = removeObsoleteEvents(lookup);
    int end = lookup.eventCount * rowLength;
    for (; end > rowLength && stream.deferredEvents.hasSource(source); end -= rowLength) {
      stream.deferredEvents.prependEvent(
          source, Arrays.copyOfRange(lookup.rows, end - rowLength, end));
    }
    for (int offset = 0; offset < end; offset += rowLength) {
      long tag = lookup.rows[offset + EventBuffer.TAG];
      stream
          .getLane((int) (route >>> 32))
          .addEvent(source, (int) route, lookup.rows, offset, tag, lookup.oldestNs, feedNs);
    }
    if (end == 0 && !rejectedTags.isEmpty() && stream.deferredEvents.hasSource(source)) {
      // The events behind the rejected ones may be obsolete too, so they get another look-up.
      stream.sources.setRoute(source, SourceTable.NO_ROUTE);
      stream.releaseDeferredEvents(source, lookup.oldestNs, feedNs);
    }
    rejectedTags.forEach(tag -> stream.reportResult(tag, EventResult.UNKNOWN_SOURCE));
  }

  /**
   * Continues {@code ended} without its events. The id's next events are then refused at once,
   * instead of blocking the stream for a first attempt. The look-ups are bounded like the events.
   */
  private void retainUnreachableId(Lookup ended) {
    long nowNs = router.loop.getNowNs();
    long endNs = ended.eventCount > 0 ? nowNs + REFUSAL_RETENTION_NS : ended.retentionEndNs;
    if (stream.requestFeedKey == null
        && nowNs < endNs
        && lookups.size() < router.getMaxBufferedCount()) {
      Lookup lookup = new Lookup(ended.id);
      lookup.unreachable = true;
      lookup.absentSites = ended.absentSites;
      lookup.formerPartitionId = ended.formerPartitionId;
      lookup.retentionEndNs = endNs;
      lookups.put(lookup.id, lookup);
      delayLookup(lookup, RETRY_DELAY_NS);
    }
  }

  /** Returns the tags of the removed events. */
  private List<Long> removeObsoleteEvents(Lookup lookup) {
    if (lookup.obsoleteTags == null) {
      return List.of();
    }
    List<Long> tags = new ArrayList<>();
    for (int index = 0; index < lookup.eventCount; index++) {
      long tag = lookup.rows[index * rowLength + EventBuffer.TAG];
      if (lookup.obsoleteTags.test(tag)) {
        tags.add(tag);
      } else {
        System.arraycopy(
            lookup.rows,
            index * rowLength,
            lookup.rows,
            (index - tags.size()) * rowLength,
            rowLength);
      }
    }
    lookup.eventCount -= tags.size();
    return tags;
  }

  /** Returns the source's number. */
  private int cacheRoute(String id, long location) {
    int source = stream.sources.addSource(id);
    stream.verifier.setLocation(source, location);
    stream.verifier.prefetcher.onLocated(source, location);
    return source;
  }

  /**
   * One call of {@link Directory#locate}. After the stream has closed, its answers are cached for a
   * resend. It is cancelled instead if the router has too many such ids.
   */
  private final class LocateCall implements Directory.LocationListener {
    private final long startNs;
    private final int startEpoch;
    private final boolean hasOnlyNewIds;
    private List<Lookup> startedLookups;
    private List<String> ids;
    private int answerCount;
    private boolean abandoned;
    private boolean hasAnswer;

    LocateCall(List<Lookup> startedLookups, long startNs, int startEpoch) {
      this.startedLookups = startedLookups;
      this.startNs = startNs;
      this.startEpoch = startEpoch;
      ids = startedLookups.stream().map(lookup -> lookup.id).toList();
      hasOnlyNewIds = startedLookups.stream().noneMatch(this::hasHistory);
    }

    private boolean hasHistory(Lookup lookup) {
      return lookup.unreachable || findSource(lookup) >= 0;
    }

    void abandonLookups() {
      abandoned = true;
      startedLookups = List.of();
      if (!router.tryReserveAbandonedIds(ids.size())) {
        ids = List.of();
      } else if (!hasAnswer) {
        router.overdueLookups.put(this, startNs);
      }
    }

    private void recordAnswer() {
      if (!hasAnswer) {
        hasAnswer = true;
        router.overdueLookups.remove(this);
      }
    }

    @Override
    public boolean expectsHomeSite() {
      return hasOnlyNewIds;
    }

    @Override
    public boolean isCancelled() {
      return ids.isEmpty();
    }

    @Override
    public void onLocation(int idIndex, long location) {
      if (isCancelled()) {
        return;
      }
      recordAnswer();
      boolean isLastAnswer = ++answerCount == ids.size();
      if (!abandoned) {
        if (isLastAnswer) {
          openCalls.remove(this);
        }
        checkLocation(startedLookups.get(idIndex), location, startNs, startEpoch);
        return;
      }
      if (location >= 0 && startEpoch == stream.verifier.getOutdatedRoutes().getEpoch()) {
        cacheRoute(ids.get(idIndex), location);
      }
      if (isLastAnswer) {
        router.releaseAbandonedIds(ids.size());
      }
    }

    @Override
    public void onUnknown(int idIndex, List<Long> topologyVersions) {
      if (unknownSources != null && !isCancelled()) {
        confirmedVersions = topologyVersions;
        unknownSources.addId(ids.get(idIndex), topologyVersions);
      }
      onLocation(idIndex, Directory.UNKNOWN);
    }

    @Override
    public boolean needsAbsence(int idIndex, int siteIndex) {
      if (abandoned) {
        return false;
      }
      Lookup lookup = startedLookups.get(idIndex);
      return hasFeedEvents(lookup)
          && !lookup.forwarded
          && (lookup.absentSites & getSiteBit(siteIndex)) == 0;
    }

    @Override
    public void onSiteReply() {
      recordAnswer();
    }

    @Override
    public void onAbsent(int idIndex, int siteIndex) {
      recordAnswer();
      if (!abandoned && startEpoch == routeEpoch) {
        excludeSite(startedLookups.get(idIndex), siteIndex);
      }
    }
  }
}
