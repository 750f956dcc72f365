package io.tieline.protocol.link;

import org.jspecify.annotations.Nullable;

/** All that a publisher stores for one link: 64 bytes, however far the subscriber is behind. */
final class PublishedLink {
  final PublisherStream stream;
  final Copy copy;

  /** The slot of {@link #copy}. */
  final int slot;

  /** The link's index in its stream. */
  final int index;

  final int id;
  final int serial;

  /** The version that the subscriber holds once it has read what was sent. */
  long heldVersion;

  /** Whether {@link #heldVersion} is of the copy's history, so that the copy's proofs cover it. */
  boolean sharesHistory;

  /** Whether a node, and not only a client, vouches for the held version. */
  boolean trusted;

  PublisherStream.@Nullable SentGroup group;
  @Nullable PublishedLink previousOfCopy;
  @Nullable PublishedLink nextOfCopy;

  /** Whether the link waits for the present or the next sweep of its stream. */
  boolean queued;

  private long heldHistoryId;
  private boolean moved;

  PublishedLink(
      PublisherStream stream, Copy copy, int id, int serial, HeldVersion held, boolean trusted) {
    this.stream = stream;
    this.copy = copy;
    slot = copy.slot;
    this.id = id;
    this.serial = serial;
    this.trusted = trusted;
    heldVersion = held.version();
    heldHistoryId = held.historyId();
    moved = held.moved();
    nextOfCopy = copy.table.firstLinks[slot];
    if (nextOfCopy != null) {
      nextOfCopy.previousOfCopy = this;
    }
    copy.table.firstLinks[slot] = this;
    index = stream.addLink(this);
  }

  HeldVersion getHeldVersion() {
    return new HeldVersion(heldHistoryId, heldVersion, moved);
  }

  /** Moves the link to the history of its present copy, unless the version would not increase. */
  boolean tryAdoptHistory() {
    HeldVersionReporter reporter = copy.table.heldVersions;
    HeldVersion held = getHeldVersion();
    if (held.conflictsWith(copy.historyId, copy.getVersion())) {
      if (trusted) {
        reporter.addConflict(this, held);
      }
      return false;
    }
    reporter.removeConflict(this);
    if (heldHistoryId != copy.historyId && heldVersion <= copy.getVersion()) {
      if (trusted && !moved) {
        reporter.addReport(held);
      }
      // A version of another history is no base for a delta.
      heldVersion = Copy.NO_VERSION;
    }
    heldHistoryId = copy.historyId;
    moved = false;
    sharesHistory = true;
    return true;
  }

  void close() {
    copy.table.heldVersions.removeConflict(this);
    if (nextOfCopy != null) {
      nextOfCopy.previousOfCopy = previousOfCopy;
    }
    if (previousOfCopy != null) {
      previousOfCopy.nextOfCopy = nextOfCopy;
    } else {
      copy.table.firstLinks[slot] = nextOfCopy;
    }
    previousOfCopy = null;
    nextOfCopy = null;
    stream.onLinkClosed(this);
    copy.table.releaseCopy(copy, stream.kind == StreamKind.BACKGROUND);
  }
}
