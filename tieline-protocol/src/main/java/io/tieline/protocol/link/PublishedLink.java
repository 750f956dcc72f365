package io.tieline.protocol.link;

import org.jspecify.annotations.Nullable;

/** All that a publisher stores for one link: 56 bytes, however far the subscriber is behind. */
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

  PublisherStream.@Nullable SentGroup group;
  @Nullable PublishedLink previousOfCopy;
  @Nullable PublishedLink nextOfCopy;

  /** Whether the link waits for the present or the next sweep of its stream. */
  boolean queued;

  PublishedLink(PublisherStream stream, Copy copy, int id, int serial, long heldVersion) {
    this.stream = stream;
    this.copy = copy;
    slot = copy.slot;
    this.id = id;
    this.serial = serial;
    this.heldVersion = heldVersion;
    nextOfCopy = copy.table.firstLinks[slot];
    if (nextOfCopy != null) {
      nextOfCopy.previousOfCopy = this;
    }
    copy.table.firstLinks[slot] = this;
    index = stream.addLink(this);
  }

  void close() {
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
