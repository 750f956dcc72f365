package io.tieline.protocol.link;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sweeps of one partition and {@link StreamKind} on one connection. A sweep captures the proofs
 * and the changed links, sends each link's current row once, and then sends the captured proofs. A
 * row that changes again waits for the next sweep, so every sweep ends however hot some rows are.
 *
 * <p>A row is sent with the present proof of its group in mind: if that is older than what was sent
 * or captured for the group, those are lowered first. So a link may join a group at any point of a
 * sweep, and a new link has a proof from its first frame.
 */
final class PublisherStream {
  /** What the subscriber knows of one proof group. */
  static final class SentGroup {
    /** Negative for a group of {@link FrameEncoder#separatesRowsOfLostFeeds}. */
    final int number;

    Proof sentProof;

    /** The proof that is due at the end of the present sweep, or null. */
    @Nullable Proof capturedProof;

    int memberCount;

    SentGroup(int number, Proof sentProof) {
      this.number = number;
      this.sentProof = sentProof;
    }
  }

  private static final int MAX_PROOFS_PER_ROW = 4;

  final StreamKind kind;

  /** Whether the publisher has the stream in its queue. */
  boolean scheduled;

  private final Publisher publisher;
  private final PublisherChannel channel;
  private final Map<Integer, SentGroup> groups = new LinkedHashMap<>();
  private final ArrayDeque<SentGroup> capturedGroups = new ArrayDeque<>(0);
  private final ArrayDeque<Integer> freeIndexes = new ArrayDeque<>(0);
  private @Nullable PublishedLink[] links = {};
  private int indexLimit;
  private int urgentLinkCount;

  /** The indexes of the links that wait for the next sweep. */
  private BitSet changedLinks = new BitSet(0);

  /** The indexes of the present sweep's links. Those below {@link #sweepIndex} are done. */
  private BitSet sweepLinks = new BitSet(0);

  private int sweepIndex;
  private int sweepLinkCount;
  private boolean proofsChanged;
  private long nextCaptureNs;
  private long nextSweepNs;

  PublisherStream(Publisher publisher, PublisherChannel channel, StreamKind kind) {
    this.publisher = publisher;
    this.channel = channel;
    this.kind = kind;
  }

  /** Returns the index of a new link. Sweeps follow the order of indexes. */
  int addLink(PublishedLink link) {
    int index = freeIndexes.isEmpty() ? indexLimit++ : freeIndexes.remove();
    if (index == links.length) {
      links = Arrays.copyOf(links, index + index / 4 + 2);
    }
    links[index] = link;
    urgentLinkCount += link.copy.urgent ? 1 : 0;
    return index;
  }

  void markChanged(PublishedLink link) {
    if (!link.queued) {
      link.queued = true;
      changedLinks.set(link.index);
      scheduleIfDue();
    }
  }

  void onProofsChanged() {
    proofsChanged = true;
    scheduleIfDue();
  }

  void scheduleIfDue() {
    if (!scheduled && hasWork()) {
      publisher.scheduleStream(this);
    }
  }

  void onLinkClosed(PublishedLink link) {
    leaveGroup(link);
    if (link.queued && !changedLinks.get(link.index)) {
      sweepLinkCount--;
    }
    changedLinks.clear(link.index);
    sweepLinks.clear(link.index);
    links[link.index] = null;
    urgentLinkCount -= link.copy.urgent ? 1 : 0;
    freeIndexes.add(link.index);
  }

  boolean isUrgent() {
    return urgentLinkCount > 0 && kind != StreamKind.BACKGROUND;
  }

  boolean hasWork() {
    return isSweeping()
        || (publisher.loop.getNowNs() >= nextSweepNs
            && (!changedLinks.isEmpty() || isCaptureDue()));
  }

  private boolean isSweeping() {
    return sweepLinkCount > 0 || !capturedGroups.isEmpty();
  }

  private boolean isCaptureDue() {
    return proofsChanged && !groups.isEmpty() && publisher.loop.getNowNs() >= nextCaptureNs;
  }

  /** Continues or starts a sweep, until it ends or the frame has {@code limitBytes}. */
  void writeSweep(FrameEncoder encoder, int limitBytes) {
    channel.watchProofs();
    if (!isSweeping()) {
      beginSweep();
    }
    if (!isSweeping()) {
      return;
    }
    encoder.selectStream(channel.id, kind);
    do {
      if (sweepLinkCount > 0) {
        sweepLinkCount--;
        int index = sweepLinks.nextSetBit(sweepIndex);
        sweepIndex = index + 1;
        writeLink(encoder, Objects.requireNonNull(links[index]));
      } else {
        SentGroup group = capturedGroups.remove();
        if (group.capturedProof != null) {
          writeProof(encoder, group, group.capturedProof);
        }
      }
    } while (isSweeping() && encoder.getLength() < limitBytes);
  }

  private void beginSweep() {
    BitSet previousLinks = sweepLinks;
    previousLinks.clear();
    sweepLinks = changedLinks;
    changedLinks = previousLinks;
    sweepIndex = 0;
    sweepLinkCount = sweepLinks.cardinality();
    long intervalNs =
        kind == StreamKind.BACKGROUND
            ? StreamKind.BACKGROUND_INTERVAL_NS
            : publisher.getSweepIntervalNs();
    // Aligned sweeps send every subscriber the same versions, so they share the base of deltas.
    nextSweepNs = intervalNs == 0 ? 0 : (publisher.loop.getNowNs() / intervalNs + 1) * intervalNs;
    // Proofs travel with every sweep of rows, unless they would far outnumber them.
    if (isCaptureDue() || (proofsChanged && groups.size() <= MAX_PROOFS_PER_ROW * sweepLinkCount)) {
      proofsChanged = false;
      nextCaptureNs = publisher.loop.getNowNs() + publisher.limits.proofIntervalNs();
      for (SentGroup group : groups.values()) {
        ProofGroup source = channel.table.groups.findGroup(Math.max(group.number, ~group.number));
        if (source != null && !source.proof.equals(group.sentProof)) {
          group.capturedProof = source.proof;
          capturedGroups.add(group);
        }
      }
    }
  }

  private void writeLink(FrameEncoder encoder, PublishedLink link) {
    link.queued = false;
    CopyTable table = channel.table;
    ProofGroup source = table.groups.findSlotGroup(link.slot);
    if (source == null) {
      if (link.copy.state == RowTable.State.GONE) {
        leaveGroup(link);
        encoder.writeMove(link.id, link.serial, link.copy.destinationId);
      }
      return;
    }
    if (!link.sharesHistory) {
      boolean wasJoined = link.group != null;
      leaveGroup(link);
      if (!link.tryAdoptHistory()) {
        if (wasJoined) {
          encoder.writeDetach(link.id, link.serial);
        }
        return;
      }
    }
    long version = table.rows.getVersion(link.slot);
    if (version < link.heldVersion) {
      // The subscriber's row may have feeds that the proofs of this older one do not cover.
      return;
    }
    SentGroup group = link.group;
    boolean separated =
        encoder.separatesRowsOfLostFeeds()
            && Freshness.getFeedStatus(link.copy.getRow()) == ViewStatus.STALE;
    int number = separated ? ~source.number : source.number;
    if (group != null && group.number == number) {
      lowerProof(encoder, group, source.proof);
    } else {
      joinGroup(encoder, link, number, source);
    }
    if (version > link.heldVersion) {
      if (!encoder.writeDelta(link.id, table.rows, link.slot, link.heldVersion)) {
        encoder.writeRow(link.id, link.copy);
      }
      link.heldVersion = version;
      link.trusted = true;
      publisher.sentRowCount++;
    }
  }

  private void joinGroup(FrameEncoder encoder, PublishedLink link, int number, ProofGroup source) {
    leaveGroup(link);
    SentGroup group = groups.get(number);
    if (group == null) {
      group = new SentGroup(number, source.proof);
      groups.put(group.number, group);
      writeProof(encoder, group, source.proof);
    } else {
      lowerProof(encoder, group, source.proof);
    }
    group.memberCount++;
    link.group = group;
    encoder.writeJoin(link.id, link.serial, group.number, link.copy.historyId);
  }

  private void lowerProof(FrameEncoder encoder, SentGroup group, Proof present) {
    Proof captured = group.capturedProof;
    if (present.hasOlderTime(group.sentProof)) {
      writeProof(encoder, group, present.combineWith(group.sentProof));
    }
    group.capturedProof =
        captured != null && present.hasOlderTime(captured)
            ? present.combineWith(captured)
            : captured;
  }

  private void writeProof(FrameEncoder encoder, SentGroup group, Proof proof) {
    group.sentProof = proof;
    group.capturedProof = null;
    encoder.writeProof(group.number, publisher.convertProof(proof));
  }

  private void leaveGroup(PublishedLink link) {
    SentGroup group = link.group;
    link.group = null;
    if (group != null && --group.memberCount == 0) {
      group.capturedProof = null;
      groups.remove(group.number);
    }
  }
}
