package io.tieline.protocol.ingest;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Base64;
import java.util.Collections;
import java.util.HexFormat;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * All the state of an HTTP gateway's feed, so that any node can take its next request.
 *
 * @param ownerTokens by partition id, the token of each owner that may have sources of the feed;
 *     {@link #NO_TOKEN} for one that did not answer
 * @param topologySum the sum of the sites' topology versions when all partitions were last asked
 * @param writerId identifies the chain of requests that began with one without a token
 * @param renamed whether that chain writes under its {@linkplain #createUniqueName unique name}
 */
public record FeedToken(
    SortedMap<Integer, Long> ownerTokens, long topologySum, int writerId, boolean renamed) {
  public static final long NO_TOKEN = Long.MIN_VALUE;

  /** The writer id of a feed whose name is unique, and of a token that starts no chain. */
  public static final int NO_WRITER = 0;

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

  private static final int VERSION = 2;

  public FeedToken {
    ownerTokens = Collections.unmodifiableSortedMap(new TreeMap<>(ownerTokens));
  }

  /** Creates a token without a writer id. */
  public FeedToken(SortedMap<Integer, Long> ownerTokens, long topologySum) {
    this(ownerTokens, topologySum, NO_WRITER, false);
  }

  /** Returns the name under which a writer continues if another one also uses {@code name}. */
  public static String createUniqueName(String name, int writerId) {
    return appendSuffix(name, "~" + HexFormat.of().toHexDigits(writerId));
  }

  /** Unlike a unique name, this one lets a later process resume the feed {@code name}. */
  static String createSuccessorName(String name, int id) {
    return appendSuffix(name, "." + HexFormat.of().toHexDigits(id));
  }

  /**
   * Returns the writer id in a {@linkplain #createUniqueName unique name}, or {@link #NO_WRITER}.
   */
  public static int parseWriterId(String name) {
    int start = name.length() - Integer.BYTES * 2;
    return name.startsWith("~", start - 1)
            && name.chars().skip(start).allMatch(HexFormat::isHexDigit)
        ? HexFormat.fromHexDigits(name, start, name.length())
        : NO_WRITER;
  }

  static String describeConflict(String name, int writerId) {
    return "another process also writes the feed '%s', so this one continues as '%s'; give each process its own feed name"
        .formatted(name, createUniqueName(name, writerId));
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
          : new FeedToken(ownerTokens, topologySum, input.readVarInt(), input.readBoolean());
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
    output.writeVarLong(writerId).writeBoolean(renamed);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(output.toByteArray());
  }
}
