package io.tieline.protocol.cluster;

import io.tieline.protocol.cluster.Directory.LocationListener;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Locates a bounded number of ids of one type, in up to two rounds.
 *
 * <p>In the first round each site answers from any replica, and a match is delivered at once. Ids
 * that no site has go to a second round, in which each site must confirm their absence from state
 * that is current. Only then is an id {@link Directory#UNKNOWN}.
 *
 * <p>If a site is silent or a round incomplete, the owners of the sites that did answer are asked
 * too, so that a feed can be confirmed there. A follower's denial would not do: it may have missed
 * the source's arrival.
 *
 * <p>After {@link #startAtHome}, the first round asks the other sites only for what one site lacks.
 */
final class LocateBatch {
  /** Batches up to this size pass a bulk look-up in the queue. */
  private static final int MAX_URGENT_ID_COUNT = 256;

  /** Longer than a round trip between sites, so that an ordinary look-up needs no owner. */
  private static final long OWNER_CHECK_DELAY_NS = 100_000_000;

  /** How long a slow home site delays the requests to the other sites. */
  private static final long HOME_TIMEOUT_NS = 300_000_000;

  /** The ids from {@code offset} on belong to {@code listener}, starting at {@code idIndex}. */
  private record Segment(int offset, int idIndex, LocationListener listener) {
    int getIdIndex(int position) {
      return idIndex + position - offset;
    }
  }

  private final EventLoop loop;
  private final int typeIndex;

  /** The ids, encoded once for all sites and rounds. */
  private final WireWriter encodedIds = new WireWriter();

  private final List<Segment> segments = new ArrayList<>();
  private final BitSet openPositions = new BitSet();

  /** The replies of the second round, by site index. */
  private final Map<Integer, KnownTopologies> denials = new HashMap<>();

  private List<SiteChannel> sites = List.of();
  private long[] topologyVersions = {};
  private int[] idOffsets = {0};
  private int idCount;
  private int openRequestCount;
  private final BitSet uncheckedSiteIndexes = new BitSet();
  private final Timer ownerCheckTimer;
  private long ownerCheckNs;

  /** Sends the first round to the other sites; null unless that is still to be done. */
  private @Nullable Runnable deferredStart;

  private final Timer homeTimer;
  private boolean confirming;
  private boolean incomplete;

  LocateBatch(EventLoop loop, int typeIndex) {
    ownerCheckTimer = loop.createTimer(this::checkSilence);
    ownerCheckNs = loop.getNowNs() + OWNER_CHECK_DELAY_NS;
    homeTimer = loop.createTimer(this::startOtherSites);
    this.loop = loop;
    this.typeIndex = typeIndex;
  }

  boolean acceptsIds(int newTypeIndex) {
    return newTypeIndex == typeIndex && getFreeCount() > 0;
  }

  boolean isSmall() {
    return idCount <= MAX_URGENT_ID_COUNT;
  }

  int getFreeCount() {
    return LookupCodec.MAX_ID_COUNT - idCount;
  }

  void addIds(List<String> newIds, int firstIdIndex, LocationListener listener) {
    segments.add(new Segment(idCount, firstIdIndex, listener));
    openPositions.set(idCount, idCount + newIds.size());
    if (idCount + newIds.size() >= idOffsets.length) {
      idOffsets = Arrays.copyOf(idOffsets, 2 * idCount + newIds.size() + 1);
    }
    for (String id : newIds) {
      idOffsets[++idCount] = LookupCodec.writeId(encodedIds, id).getLength();
    }
  }

  /** Starts the first round, which fails at once if there is no site. */
  void start(List<SiteChannel> siteChannels) {
    sites = siteChannels;
    if (sites.isEmpty()) {
      resolveRemaining(Directory.UNREACHABLE);
    } else {
      startRound();
    }
  }

  /** Starts in one site. {@code homeCallback} runs when that has answered, failed or timed out. */
  void startAtHome(List<SiteChannel> siteChannels, int homeIndex, Runnable homeCallback) {
    sites = siteChannels;
    topologyVersions = new long[sites.size()];
    deferredStart =
        () -> {
          ownerCheckNs = loop.getNowNs() + OWNER_CHECK_DELAY_NS;
          ownerCheckTimer.cancel();
          for (int siteIndex = 0; siteIndex < sites.size(); siteIndex++) {
            if (siteIndex != homeIndex && !openPositions.isEmpty()) {
              sendRequest(siteIndex, LookupScope.ANY_REPLICA);
              ownerCheckTimer.scheduleBy(ownerCheckNs);
            }
          }
          homeCallback.run();
        };
    homeTimer.scheduleBy(loop.getNowNs() + HOME_TIMEOUT_NS);
    sendRequest(homeIndex, LookupScope.ANY_REPLICA);
  }

  private void startOtherSites() {
    Runnable start = deferredStart;
    deferredStart = null;
    homeTimer.cancel();
    if (start != null) {
      start.run();
    }
  }

  private void startRound() {
    topologyVersions = new long[sites.size()];
    for (int siteIndex = 0; siteIndex < sites.size(); siteIndex++) {
      sendRequest(siteIndex, confirming ? LookupScope.STABLE_OWNERS : LookupScope.ANY_REPLICA);
    }
  }

  private void sendRequest(int siteIndex, LookupScope scope) {
    openRequestCount++;
    sites.get(siteIndex).send(new SiteRequest(siteIndex, scope), isSmall());
  }

  /** Sites that are merely busy with look-ups must not get further requests. */
  private void checkSilence() {
    closeCancelledPositions();
    if (sites.stream()
        .anyMatch(site -> site.isSilentSince(loop.getNowNs() - OWNER_CHECK_DELAY_NS))) {
      startOwnerChecks();
    } else if (!openPositions.isEmpty()) {
      ownerCheckTimer.scheduleBy(loop.getNowNs() + OWNER_CHECK_DELAY_NS);
    }
  }

  private void startOwnerChecks() {
    uncheckedSiteIndexes.stream()
        .filter(siteIndex ->
            openPositions.stream().anyMatch(position -> needsAbsence(position, siteIndex)))
        .forEach(siteIndex -> sendRequest(siteIndex, LookupScope.OWNERS));
    uncheckedSiteIndexes.clear();
  }

  private boolean needsAbsence(int position, int siteIndex) {
    Segment segment = findSegment(position);
    return segment.listener().needsAbsence(segment.getIdIndex(position), siteIndex);
  }

  private void finishRequest(boolean complete) {
    startOtherSites();
    incomplete |= !complete;
    if (incomplete) {
      startOwnerChecks();
    }
    if (--openRequestCount > 0 || openPositions.isEmpty()) {
      return;
    }
    incomplete |= !KnownTopologies.areConsistent(denials);
    if (!incomplete && Arrays.stream(topologyVersions).allMatch(version -> version > 0)) {
      List<Long> versions = Arrays.stream(topologyVersions).boxed().toList();
      for (int position : openPositions.stream().toArray()) {
        Segment segment = findSegment(position);
        segment.listener().onUnknown(segment.getIdIndex(position), versions);
      }
      openPositions.clear();
    } else if (incomplete || confirming) {
      resolveRemaining(incomplete ? Directory.UNREACHABLE : Directory.UNKNOWN);
    } else {
      confirming = true;
      startRound();
    }
  }

  private void resolveRemaining(long location) {
    for (int position : openPositions.stream().toArray()) {
      resolve(position, location);
    }
  }

  private void resolve(int position, long location) {
    if (!openPositions.get(position)) {
      return;
    }
    Segment segment = findSegment(position);
    if (location < 0
        || segment.listener().acceptsLocation(segment.getIdIndex(position), location)) {
      openPositions.clear(position);
      segment.listener().onLocation(segment.getIdIndex(position), location);
    } else {
      // The id exists, so a second round could not confirm its absence.
      incomplete = true;
    }
  }

  private void reportAbsence(int[] askedPositions, int siteIndex) {
    for (int position : Arrays.stream(askedPositions).filter(openPositions::get).toArray()) {
      Segment segment = findSegment(position);
      segment.listener().onAbsent(segment.getIdIndex(position), siteIndex);
    }
  }

  private void closeCancelledPositions() {
    int endPosition = idCount;
    for (int index = segments.size() - 1; index >= 0; index--) {
      Segment segment = segments.get(index);
      if (segment.listener().isCancelled()) {
        openPositions.clear(segment.offset(), endPosition);
      }
      endPosition = segment.offset();
    }
  }

  private Segment findSegment(int position) {
    int low = 0;
    int high = segments.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (segments.get(middle).offset() <= position) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return segments.get(low);
  }

  /** Asks one site for the ids that are still open when its window has room. */
  private final class SiteRequest implements SiteChannel.Request {
    private final int siteIndex;
    private final LookupScope scope;
    private int[] positions = {};

    SiteRequest(int siteIndex, LookupScope scope) {
      this.scope = scope;
      this.siteIndex = siteIndex;
    }

    @Override
    public String getMethod() {
      return LookupCodec.LOCATE_METHOD;
    }

    @Override
    public @Nullable WireWriter createBody() {
      closeCancelledPositions();
      positions =
          openPositions.stream()
              .filter(position -> scope != LookupScope.OWNERS || needsAbsence(position, siteIndex))
              .toArray();
      if (positions.length == 0) {
        // Open ids that need no owner check still wait for the end of this round.
        finishRequest(true);
        return null;
      }
      int expectedLength = (encodedIds.getLength() / idCount + 1) * positions.length;
      return LookupCodec.writeQuery(
          new WireWriter(expectedLength).writeVarLong(scope.ordinal()),
          typeIndex,
          encodedIds.getArray(),
          idOffsets,
          positions);
    }

    @Override
    public boolean onReply(WireReader reply) {
      segments.forEach(segment -> segment.listener().onSiteReply());
      boolean complete = reply.readBoolean();
      long topologyVersion = reply.readVarLong();
      if (scope != LookupScope.OWNERS) {
        topologyVersions[siteIndex] = topologyVersion;
      }
      if (scope == LookupScope.STABLE_OWNERS) {
        denials.put(siteIndex, KnownTopologies.read(reply));
      }
      LookupCodec.readMatches(
          reply, positions.length, (index, location) -> resolve(positions[index], location));
      if (complete && scope == LookupScope.ANY_REPLICA) {
        uncheckedSiteIndexes.set(siteIndex);
        ownerCheckTimer.scheduleBy(ownerCheckNs);
      } else if (complete) {
        uncheckedSiteIndexes.clear(siteIndex);
        reportAbsence(positions, siteIndex);
      }
      finishRequest(complete);
      return complete;
    }

    @Override
    public boolean isObsolete() {
      return segments.stream().allMatch(segment -> segment.listener().isCancelled());
    }

    @Override
    public boolean isSecondRound() {
      return scope != LookupScope.ANY_REPLICA;
    }

    @Override
    public void onFailure() {
      finishRequest(false);
    }
  }
}
