package io.tieline.protocol.cluster;

import io.tieline.protocol.cluster.Directory.LocationListener;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Locates a bounded number of ids of one type, in up to two rounds.
 *
 * <p>In the first round each site answers from its owners, and a match is delivered at once. Ids
 * that no site has go to a second round, in which each site must confirm their absence from state
 * that is current. Only then is an id {@link Directory#UNKNOWN}.
 */
final class LocateBatch {
  /** Batches up to this size pass a bulk look-up in the queue. */
  private static final int MAX_URGENT_ID_COUNT = 256;

  /** The ids from {@code offset} on belong to {@code listener}, starting at {@code idIndex}. */
  private record Segment(int offset, int idIndex, LocationListener listener) {}

  private final int typeIndex;

  /** The ids, encoded once for all sites and rounds. */
  private final WireWriter encodedIds = new WireWriter();

  private final List<Segment> segments = new ArrayList<>();
  private final BitSet openPositions = new BitSet();
  private List<SiteChannel> sites = List.of();
  private long[] topologyVersions = {};
  private int[] idOffsets = {0};
  private int idCount;
  private int openRequestCount;
  private boolean confirming;
  private boolean incomplete;

  LocateBatch(int typeIndex) {
    this.typeIndex = typeIndex;
  }

  int getTypeIndex() {
    return typeIndex;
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

  private void startRound() {
    openRequestCount = sites.size();
    topologyVersions = new long[sites.size()];
    for (int siteIndex = 0; siteIndex < sites.size(); siteIndex++) {
      sites.get(siteIndex).send(new SiteRequest(siteIndex), idCount <= MAX_URGENT_ID_COUNT);
    }
  }

  private void finishRequest(boolean complete) {
    incomplete |= !complete;
    if (--openRequestCount > 0 || openPositions.isEmpty()) {
      return;
    }
    if (!incomplete && Arrays.stream(topologyVersions).allMatch(version -> version > 0)) {
      List<Long> versions = Arrays.stream(topologyVersions).boxed().toList();
      for (int position : openPositions.stream().toArray()) {
        Segment segment = findSegment(position);
        segment.listener().onUnknown(segment.idIndex() + position - segment.offset(), versions);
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
    openPositions.clear(position);
    Segment segment = findSegment(position);
    segment.listener().onLocation(segment.idIndex() + position - segment.offset(), location);
  }

  private void reportAbsence(int siteIndex) {
    for (int position : openPositions.stream().toArray()) {
      Segment segment = findSegment(position);
      segment.listener().onAbsent(segment.idIndex() + position - segment.offset(), siteIndex);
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
    private int[] positions = {};

    SiteRequest(int siteIndex) {
      this.siteIndex = siteIndex;
    }

    @Override
    public String getMethod() {
      return LookupCodec.LOCATE_METHOD;
    }

    @Override
    public @Nullable WireWriter createBody() {
      positions = openPositions.stream().toArray();
      if (positions.length == 0) {
        return null;
      }
      int expectedLength = (encodedIds.getLength() / idCount + 1) * positions.length;
      return LookupCodec.writeQuery(
          new WireWriter(expectedLength).writeBoolean(confirming),
          typeIndex,
          encodedIds.getArray(),
          idOffsets,
          positions);
    }

    @Override
    public boolean onReply(WireReader reply) {
      boolean complete = reply.readBoolean();
      topologyVersions[siteIndex] = reply.readVarLong();
      LookupCodec.readMatches(
          reply, positions.length, (index, location) -> resolve(positions[index], location));
      if (complete) {
        reportAbsence(siteIndex);
      }
      finishRequest(complete);
      return complete;
    }

    @Override
    public boolean isSecondRound() {
      return confirming;
    }

    @Override
    public void onFailure() {
      finishRequest(false);
    }
  }
}
