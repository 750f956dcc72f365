package io.tieline.protocol.cluster;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The look-up requests that any node answers for its whole site. */
public final class LookupCodec {
  /**
   * Request: a {@link LookupScope} and a {@link #writeQuery query}. Reply: whether the whole site
   * has answered in that way, its topology version if the catalog has just confirmed that
   * (otherwise 0), {@link KnownTopologies} for {@link LookupScope#STABLE_OWNERS}, and the {@link
   * #writeMatches matches}.
   */
  public static final String LOCATE_METHOD = "site.locate";

  /**
   * Request: a {@link #writeQuery query}, which the node sends to every site. Reply: each id's
   * location as defined by {@link Directory}, in 8 bytes.
   */
  public static final String LOCATE_IN_CLUSTER_METHOD = "cluster.locate";

  /** Request: empty. Reply: whether the node is working through look-ups, and will answer them. */
  public static final String PROBE_METHOD = "site.probe";

  /**
   * Request: type index, the id to start above, limit. Reply: the site's stable topology version,
   * {@link KnownTopologies}, and the ids in order.
   */
  public static final String LIST_METHOD = "site.list";

  /** Request: a list of addresses. Reply: the matches among the site's fallback rows. */
  public static final String LOCATE_FALLBACK_METHOD = "site.locate_fallback";

  /**
   * Request, to a replica: type index, the location of the first handle. Reply: for up to {@link
   * #RANGE_HANDLE_COUNT} handles, a length byte and the id; an empty id if the handle has no source
   * of the type.
   */
  public static final String ID_RANGE_METHOD = "replica.id_range";

  public static final int RANGE_HANDLE_COUNT = 4096;

  /** The limit on the ids in one request or reply, which keeps a node's work near 2 ms. */
  public static final int MAX_ID_COUNT = 4096;

  /** The limit on the UTF-8 length of an id, with which a full request takes half of a frame. */
  public static final int MAX_ID_BYTES = 512;

  private LookupCodec() {}

  /** Writes an id. An oversized one is replaced by the empty id, which no actor has either. */
  static WireWriter writeId(WireWriter output, String id) {
    boolean fits =
        id.length() <= MAX_ID_BYTES / 3
            || id.getBytes(StandardCharsets.UTF_8).length <= MAX_ID_BYTES;
    return output.writeString(fits ? id : "");
  }

  public static String readId(WireReader input) {
    int length = input.readIndex(MAX_ID_BYTES + 1);
    return new String(input.getArray(), input.skipBytes(length), length, StandardCharsets.UTF_8);
  }

  /** Reads the number of ids in a query, and checks it. */
  public static int readIdCount(WireReader input) {
    int count = input.readVarInt();
    if (count == 0 || count > MAX_ID_COUNT) {
      throw new MalformedDataException("expected 1 to " + MAX_ID_COUNT + " ids, got " + count);
    }
    return count;
  }

  public static List<String> readIds(WireReader input) {
    int count = readIdCount(input);
    List<String> ids = new ArrayList<>(count);
    while (ids.size() < count) {
      ids.add(readId(input));
    }
    return ids;
  }

  /**
   * Writes a query: the type index, and the list of the ids at {@code positions} of a sequence of
   * encoded strings.
   *
   * @param idOffsets where each id starts in {@code encodedIds}, and where the last one ends
   */
  static WireWriter writeQuery(
      WireWriter output, int typeIndex, byte[] encodedIds, int[] idOffsets, int[] positions) {
    output.writeVarLong(typeIndex).writeVarLong(positions.length);
    for (int position : positions) {
      int offset = idOffsets[position];
      output.writeRaw(encodedIds, offset, idOffsets[position + 1] - offset);
    }
    return output;
  }

  /** Writes the position and location of each element of {@code locations} that is not negative. */
  public static WireWriter writeMatches(WireWriter output, long[] locations) {
    for (int position = 0; position < locations.length; position++) {
      if (locations[position] >= 0) {
        output
            .writeVarLong(position)
            .writeVarLong(Directory.getPartitionId(locations[position]))
            .writeVarLong(Directory.getHandle(locations[position]));
      }
    }
    return output;
  }

  /** Reads the rest of {@code input} as the matches of a query with {@code idCount} ids. */
  public static void readMatches(
      WireReader input, int idCount, Directory.LocationListener listener) {
    while (input.hasRemaining()) {
      listener.onLocation(
          input.readIndex(idCount),
          Directory.createLocation(input.readVarInt(), input.readVarInt()));
    }
  }

  /** Returns the first {@code limit} distinct ids in order. */
  public static List<String> selectFirstIds(List<String> ids, int limit) {
    return ids.stream().sorted().distinct().limit(limit).toList();
  }
}
