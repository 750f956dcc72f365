package io.tieline.protocol.ingest;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Base64;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * All the state of an HTTP gateway's feed, so that any node can take its next request.
 *
 * @param ownerTokens by partition id, the token of each owner that may have sources of the feed;
 *     {@link #NO_TOKEN} for one that did not answer
 * @param topologySum the sum of the sites' topology versions when all partitions were last asked
 * @param instanceId the {@linkplain FeedKey instance} that a request without a token started. It
 *     stays valid when {@code ownerTokens} have expired
 * @param secondaryReplyCount how many of the replies that led to this token a node could
 *     {@linkplain RequestFeed#getReplyDelayNs delay}
 */
public record FeedToken(
    SortedMap<Integer, Long> ownerTokens,
    long topologySum,
    long instanceId,
    int secondaryReplyCount) {
  public static final long NO_TOKEN = Long.MIN_VALUE;

  /**
   * The name with which a stream asks for a feed of its own, which retires when the stream closes.
   * The router appends a random suffix.
   */
  public static final String UNNAMED_FEED = "unnamed:";

  /** Starts the names under which a partition keeps the moving sources of each feed. */
  public static final String TRANSIT_FEED_PREFIX = "(in transit) ";

  /**
   * The bits of an owner's token that are 0 unless it has just released moved sources. They then
   * count those releases from 1, cyclically, and make a router treat its routes as outdated.
   */
  public static final long IMPORT_MASK = 15;

  /** How long the tokens of every feed report a release. */
  public static final long IMPORT_PERIOD_NS = 400_000_000L;

  private static final int VERSION = 3;

  public FeedToken {
    ownerTokens = Collections.unmodifiableSortedMap(new TreeMap<>(ownerTokens));
  }

  /** Creates a token that belongs to no instance. */
  public FeedToken(SortedMap<Integer, Long> ownerTokens, long topologySum) {
    this(ownerTokens, topologySum, FeedKey.NO_INSTANCE, 0);
  }

  /** Throws {@link IllegalArgumentException} unless {@code name} can name a feed. */
  public static void checkFeedName(String name) {
    if (!ActorAddress.isValidId(name)) {
      throw new IllegalArgumentException(
          "feed name must have 1 to " + ActorAddress.MAX_ID_BYTES + " bytes");
    }
    if (name.startsWith(TRANSIT_FEED_PREFIX)) {
      throw new IllegalArgumentException(
          "feed name must not start with \"" + TRANSIT_FEED_PREFIX + "\"");
    }
  }

  /** Returns as much of {@code name} as a feed name has space for, and {@code suffix}. */
  public static String appendSuffix(String name, String suffix) {
    String prefix = name;
    while (!ActorAddress.isValidId(prefix + suffix)) {
      prefix = prefix.substring(0, prefix.offsetByCodePoints(prefix.length(), -1));
    }
    return prefix + suffix;
  }

  /** Parses what {@link #toString} returned, or throws {@link IllegalArgumentException}. */
  public static FeedToken parse(String text) {
    try {
      WireReader input = new WireReader(Base64.getUrlDecoder().decode(text));
      int version = input.readByte();
      if (version < 1 || version > VERSION) {
        throw new MalformedDataException("format version " + version + "; expected " + VERSION);
      }
      long topologySum = input.readVarLong();
      SortedMap<Integer, Long> ownerTokens = new TreeMap<>();
      for (int remaining = input.readCount(); remaining > 0; remaining--) {
        ownerTokens.put(input.readVarInt(), input.readLong());
      }
      return version == 1
          ? new FeedToken(ownerTokens, topologySum)
          : new FeedToken(ownerTokens, topologySum, input.readVarLong(), input.readVarInt());
    } catch (IllegalArgumentException | MalformedDataException exception) {
      throw new IllegalArgumentException(
          "feed_token is not a token from an earlier reply: " + exception.getMessage(), exception);
    }
  }

  /** Returns URL-safe text. */
  @Override
  public String toString() {
    WireWriter output = new WireWriter().writeByte(VERSION).writeVarLong(topologySum);
    output.writeList(
        ownerTokens.entrySet(),
        (writer, entry) -> writer.writeVarLong(entry.getKey()).writeLong(entry.getValue()));
    output.writeVarLong(instanceId).writeVarLong(secondaryReplyCount);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }
}
