package io.tieline.server.http;

import io.tieline.api.ActorSchema;
import io.tieline.engine.history.ReadingColumns;
import io.tieline.engine.query.ReadingPage;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A position in a listing of stored events.
 *
 * @param columns see {@link ReadingPage#nextCursor}; empty at the start and the end
 * @param retainedFromUnixMs the highest value of the pages so far. A partition's value falls when a
 *     lost segment returns, but the listing still lacks the events that it has skipped
 */
record ReadingCursor(List<Long> columns, long retainedFromUnixMs) {
  /** Returns the position after {@code page}, which starts at this one. */
  ReadingCursor advanceCursor(ReadingPage page) {
    return new ReadingCursor(
        page.nextCursor(), Math.max(retainedFromUnixMs, page.retainedFromUnixMs()));
  }

  /** Returns null at the end of the listing. */
  @Nullable String encodeCursor() {
    return columns.isEmpty()
        ? null
        : Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(
                new WireWriter()
                    .writeList(columns, WireWriter::writeSignedVarLong)
                    .writeVarLong(retainedFromUnixMs)
                    .toByteArray());
  }

  static ReadingCursor decodeCursor(String cursor) {
    if (cursor.isEmpty()) {
      return new ReadingCursor(List.of(), 0);
    }
    try {
      WireReader input = new WireReader(Base64.getUrlDecoder().decode(cursor));
      List<Long> columns = input.readList(WireReader::readSignedVarLong);
      // A cursor of release 0.3.0 ends after its columns.
      long retainedFromUnixMs = input.hasRemaining() ? input.readVarLong() : 0;
      if (!input.hasRemaining()
          && !columns.isEmpty()
          && columns.size() <= ReadingColumns.FIRST_FIELD + ActorSchema.MAX_FIELD_COUNT) {
        return new ReadingCursor(columns, retainedFromUnixMs);
      }
    } catch (IllegalArgumentException | MalformedDataException exception) {
      // Reported below.
    }
    throw Cursors.createInvalidCursor(cursor);
  }
}
