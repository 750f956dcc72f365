package io.tieline.protocol.event;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * A request for one page of the event log. An empty string or list selects everything.
 *
 * @param view an actor; the page has its events and those of the actors below it
 * @param viewTypes the types of the events' actors
 * @param fromUnixMs included, like {@code toUnixMs}
 * @param cursor empty, or {@link EventPage#nextCursor} of a request with the same filters and order
 * @param waitMs how long the node may hold an empty page
 */
public record EventQuery(
    String view,
    List<String> types,
    List<String> viewTypes,
    long fromUnixMs,
    long toUnixMs,
    boolean newestFirst,
    int limit,
    String cursor,
    int waitMs) {
  /** The control method, for the role viewer. */
  public static final String METHOD = "events.read";

  public static final int MAX_LIMIT = 10_000;
  public static final int MAX_WAIT_MS = 30_000;
  public static final int MAX_TYPE_COUNT = 32;

  /** The first 100 events. */
  public static final EventQuery ALL =
      new EventQuery("", List.of(), List.of(), 0, Long.MAX_VALUE, false, 100, "", 0);

  public EventQuery {
    checkRange("the number of types", Math.max(types.size(), viewTypes.size()), 0, MAX_TYPE_COUNT);
    checkRange("from_unix_ms", fromUnixMs, 0, toUnixMs);
    checkRange("limit", limit, 1, MAX_LIMIT);
    checkRange("wait_ms", waitMs, 0, MAX_WAIT_MS);
    types = List.copyOf(types);
    viewTypes = List.copyOf(viewTypes);
  }

  private static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          name + " must be from " + minimum + " to " + maximum + ", got " + value);
    }
  }

  public EventQuery withView(String newView) {
    return new EventQuery(
        newView, types, viewTypes, fromUnixMs, toUnixMs, newestFirst, limit, cursor, waitMs);
  }

  public EventQuery withTypes(List<String> newTypes) {
    return new EventQuery(
        view, newTypes, viewTypes, fromUnixMs, toUnixMs, newestFirst, limit, cursor, waitMs);
  }

  public EventQuery withViewTypes(List<String> newViewTypes) {
    return new EventQuery(
        view, types, newViewTypes, fromUnixMs, toUnixMs, newestFirst, limit, cursor, waitMs);
  }

  public EventQuery withFromUnixMs(long newFromUnixMs) {
    return new EventQuery(
        view, types, viewTypes, newFromUnixMs, toUnixMs, newestFirst, limit, cursor, waitMs);
  }

  public EventQuery withToUnixMs(long newToUnixMs) {
    return new EventQuery(
        view, types, viewTypes, fromUnixMs, newToUnixMs, newestFirst, limit, cursor, waitMs);
  }

  public EventQuery withNewestFirst(boolean newNewestFirst) {
    return new EventQuery(
        view, types, viewTypes, fromUnixMs, toUnixMs, newNewestFirst, limit, cursor, waitMs);
  }

  public EventQuery withLimit(int newLimit) {
    return new EventQuery(
        view, types, viewTypes, fromUnixMs, toUnixMs, newestFirst, newLimit, cursor, waitMs);
  }

  public EventQuery withCursor(String newCursor) {
    return new EventQuery(
        view, types, viewTypes, fromUnixMs, toUnixMs, newestFirst, limit, newCursor, waitMs);
  }

  public EventQuery withWaitMs(int newWaitMs) {
    return new EventQuery(
        view, types, viewTypes, fromUnixMs, toUnixMs, newestFirst, limit, cursor, newWaitMs);
  }

  public WireWriter write(WireWriter output) {
    output
        .writeString(view)
        .writeList(types, WireWriter::writeString)
        .writeList(viewTypes, WireWriter::writeString);
    output.writeVarLong(fromUnixMs).writeVarLong(toUnixMs).writeBoolean(newestFirst);
    return output.writeVarLong(limit).writeString(cursor).writeVarLong(waitMs);
  }

  public static EventQuery read(WireReader input) {
    return new EventQuery(
        input.readString(),
        input.readList(WireReader::readString),
        input.readList(WireReader::readString),
        input.readVarLong(),
        input.readVarLong(),
        input.readBoolean(),
        input.readVarInt(),
        input.readString(),
        input.readVarInt());
  }
}
