package io.tieline.protocol.link;

import org.jspecify.annotations.Nullable;

/** All that a publisher stores for one link: 56 bytes, however far the subscriber is behind. */
final class PublishedLink {
  final PublisherStream stream;
  final Copy copy;
  final int id;
  final int serial;

  /** The version that the subscriber holds once it has read what was sent. */
  long heldVersion;

  PublisherStream.@Nullable SentGroup group;
  @Nullable PublishedLink previousOfCopy;
  @Nullable PublishedLink nextOfCopy;

  /** Whether the link is in its stream's queue of changes. */
  boolean queued;

  boolean closed;

  PublishedLink(PublisherStream stream, Copy copy, int id, int serial, long heldVersion) {
    this.stream = stream;
    this.copy = copy;
    this.id = id;
    this.serial = serial;
    this.heldVersion = heldVersion;
    nextOfCopy = copy.firstLink;
    if (nextOfCopy != null) {
      nextOfCopy.previousOfCopy = this;
    }
    copy.firstLink = this;
  }

  void close() {
    closed = true;
    if (nextOfCopy != null) {
      nextOfCopy.previousOfCopy = previousOfCopy;
    }
    if (previousOfCopy != null) {
      previousOfCopy.nextOfCopy = nextOfCopy;
    } else {
      copy.firstLink = nextOfCopy;
    }
    previousOfCopy = null;
    nextOfCopy = null;
    stream.onLinkClosed(this);
    copy.table.releaseCopy(copy, stream.kind == StreamKind.BACKGROUND);
  }
}
