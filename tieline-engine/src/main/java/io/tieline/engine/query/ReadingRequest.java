package io.tieline.engine.query;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * A request for one page of a source's stored readings.
 *
 * @param fromUnixMs the earliest time of saving, inclusive
 * @param toUnixMs the latest time of saving, inclusive
 * @param cursor empty, or the {@link ReadingPage#nextCursor} of the previous page
 */
public record ReadingRequest(
    ActorAddress source, long fromUnixMs, long toUnixMs, List<Long> cursor, int limit) {
  public static final int MAX_LIMIT = 10_000;

  /** Returns the request for the first and largest page of all readings of {@code source}. */
  public static ReadingRequest forAllReadings(ActorAddress source) {
    return new ReadingRequest(source, 0, Long.MAX_VALUE, List.of(), MAX_LIMIT);
  }

  public ReadingRequest withCursor(List<Long> newCursor) {
    return new ReadingRequest(source, fromUnixMs, toUnixMs, newCursor, limit);
  }

  WireWriter write(WireWriter output) {
    return MapCodec.writeAddress(output, source)
        .writeSignedVarLong(fromUnixMs)
        .writeSignedVarLong(toUnixMs)
        .writeList(cursor, WireWriter::writeSignedVarLong)
        .writeVarLong(limit - 1L);
  }

  static ReadingRequest read(WireReader input) {
    return new ReadingRequest(
        MapCodec.readAddress(input),
        input.readSignedVarLong(),
        input.readSignedVarLong(),
        input.readList(WireReader::readSignedVarLong),
        input.readIndex(MAX_LIMIT) + 1);
  }
}
