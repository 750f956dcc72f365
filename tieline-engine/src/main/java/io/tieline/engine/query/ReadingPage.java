package io.tieline.engine.query;

import io.tieline.api.EventSchema;
import io.tieline.engine.history.ReadingColumns;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.SeriesPage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Readings of one source, in the order of their {@link StoredReading#savedUnixMs}.
 *
 * @param fieldNames the names of each reading's fields
 * @param nextCursor empty on the last page
 * @param retainedFromUnixMs every reading that was saved from this time on is still stored
 */
public record ReadingPage(
    List<String> fieldNames,
    List<StoredReading> readings,
    List<Long> nextCursor,
    long retainedFromUnixMs) {
  static WireWriter encodePage(EventSchema schema, SeriesPage page) {
    WireWriter output =
        new WireWriter()
            .writeList(schema.fields(), (writer, field) -> writer.writeString(field.name()))
            .writeVarLong(page.rows().getCount());
    for (int row = 0; row < page.rows().getCount(); row++) {
      for (int column = 0; column < ReadingColumns.FIRST_FIELD + schema.fields().size(); column++) {
        output.writeSignedVarLong(page.rows().get(row, column));
      }
    }
    return output
        .writeList(
            Arrays.stream(page.nextCursor()).boxed().toList(), WireWriter::writeSignedVarLong)
        .writeVarLong(page.retainedFromMs());
  }

  static ReadingPage read(WireReader input) {
    List<String> fieldNames = input.readList(WireReader::readString);
    int columnCount = ReadingColumns.FIRST_FIELD + fieldNames.size();
    return new ReadingPage(
        fieldNames,
        input.readList(reader -> readReading(reader, columnCount)),
        input.readList(WireReader::readSignedVarLong),
        input.readVarLong());
  }

  private static StoredReading readReading(WireReader input, int columnCount) {
    List<Long> columns = new ArrayList<>(columnCount);
    while (columns.size() < columnCount) {
      columns.add(input.readSignedVarLong());
    }
    return StoredReading.fromColumns(columns);
  }
}
