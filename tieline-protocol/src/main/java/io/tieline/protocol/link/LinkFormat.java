package io.tieline.protocol.link;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The binary records of a link connection; see docs/formats/links.md. A record starts with a varint
 * that holds an id and, in its low three bits, the kind.
 */
final class LinkFormat {
  // Subscriber to publisher.
  static final int CREDIT = 0;
  static final int OPEN_CHANNEL = 1;
  static final int CLOSE_CHANNEL = 2;
  static final int SELECT_CHANNEL = 3;
  static final int SUBSCRIBE = 4;
  static final int UNSUBSCRIBE = 5;
  static final int HELD_VERSION = 6;

  // Publisher to subscriber. The records up to GONE name a link.
  static final int DELTA_ROW = 0;
  static final int FULL_ROW = 1;
  static final int JOIN = 2;
  static final int GONE = 3;
  static final int PROOF = 4;
  static final int SELECT_STREAM = 5;
  static final int STATUS = 6;
  static final int END = 7;

  static final int MAX_PATH_LENGTH = 8;

  /** Replaces the time in an {@code END} record while the publisher is short of CPU. */
  static final long NO_DRAIN_TIME = 0;

  /** Derived ids join several ids from users, so this exceeds their limit. */
  static final int MAX_ID_LENGTH = 512;

  // The flags of a proof.
  private static final int HAS_TIME = 1;
  private static final int HAS_FEEDS = 2;
  private static final int HAS_ESTIMATE = 4;
  private static final int RETENTION_SHIFT = 3;

  private static final int KIND_BITS = 3;
  private static final long NS_PER_US = 1_000;
  private static final StaleReason[] REASONS = StaleReason.values();

  // The cause in a GONE record. It is 0 if the partition lacks the actor, and knows no destination.
  static final int GONE_REFUSED = 1;
  static final int GONE_FIRST_DESTINATION = 2;

  private LinkFormat() {}

  static WireWriter writeTag(WireWriter output, int kind, int id) {
    return output.writeVarLong((long) id << KIND_BITS | kind);
  }

  /** Writes a tag whose id is the zigzag-coded difference between two link ids. */
  static WireWriter writeLinkTag(WireWriter output, int kind, int linkId, int previousLinkId) {
    int difference = linkId - previousLinkId;
    return writeTag(output, kind, difference << 1 ^ difference >> (Integer.SIZE - 1));
  }

  /** Returns the link id of a tag that {@link #writeLinkTag} wrote. */
  static int getLinkId(long tag, int previousLinkId) {
    int linkId = previousLinkId + (getId(tag) >>> 1 ^ -(getId(tag) & 1));
    if (linkId < 0) {
      throw new MalformedDataException("link id " + linkId + " is negative");
    }
    return linkId;
  }

  static long readTag(WireReader input) {
    long tag = input.readVarLong();
    if (tag >>> KIND_BITS > Integer.MAX_VALUE) {
      throw new MalformedDataException("link record id " + (tag >>> KIND_BITS) + " is too large");
    }
    return tag;
  }

  static int getKind(long tag) {
    return (int) tag & ((1 << KIND_BITS) - 1);
  }

  static int getId(long tag) {
    return (int) (tag >>> KIND_BITS);
  }

  /** Writes a time in microseconds, rounded down so that no age is understated. */
  static void writeTime(WireWriter output, long timeNs) {
    output.writeSignedVarLong(Math.floorDiv(timeNs, NS_PER_US));
  }

  static long readTime(WireReader input) {
    return input.readSignedVarLong() * NS_PER_US;
  }

  static void writeProof(WireWriter output, Proof proof) {
    int flags =
        (proof.hasTime() ? HAS_TIME : 0)
            | (proof.hasFeeds() ? HAS_FEEDS : 0)
            | (proof.hasFeedTime() ? 0 : HAS_ESTIMATE)
            | proof.retention().ordinal() << RETENTION_SHIFT;
    output.writeVarLong(proof.reason().ordinal()).writeByte(flags);
    if (proof.hasTime()) {
      writeTime(output, proof.timeNs());
    }
    if (!proof.hasFeedTime()) {
      output.writeVarLong(proof.estimatedWallClockMs());
    } else if (proof.hasFeeds()) {
      writeTime(output, proof.feedTimeNs() - proof.timeNs());
    }
  }

  static Proof readProof(WireReader input) {
    StaleReason reason = input.readEnum(REASONS);
    int flags = input.readByte();
    Retention retention = Retention.fromOrdinal(flags >> RETENTION_SHIFT);
    boolean hasFeeds = (flags & HAS_FEEDS) != 0;
    long timeNs = (flags & HAS_TIME) != 0 ? readTime(input) : Proof.NO_TIME;
    if ((flags & HAS_ESTIMATE) != 0) {
      return new Proof(timeNs, Proof.NO_TIME, hasFeeds, input.readVarLong(), reason, retention);
    }
    return new Proof(
        timeNs, hasFeeds ? timeNs + readTime(input) : timeNs, hasFeeds, 0, reason, retention);
  }
}
