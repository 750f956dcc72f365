package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/** Encodes sorted rows as a sequence of pages without an index, for a message or a log entry. */
public final class RowPacker {
  private final PageEncoder encoder = new PageEncoder();
  private final PageColumns pageRows = new PageColumns();
  private final WireWriter page = new WireWriter();

  /** Encodes the rows from {@code start} up to {@code end}. */
  public byte[] packRows(Rows rows, int start, int end) {
    WireWriter output = new WireWriter();
    for (int row = start; row < end; row += PageFormat.MAX_ROW_COUNT) {
      pageRows.clear();
      pageRows.addRows(rows, row, Math.min(end, row + PageFormat.MAX_ROW_COUNT));
      encoder.encodePage(pageRows, page.reset());
      output.writeBytes(page.toByteArray());
    }
    return output.toByteArray();
  }

  /** Appends the rows of a result of {@link #packRows}. */
  public static void unpackRows(byte[] bytes, Rows output) {
    for (WireReader input = new WireReader(bytes); input.hasRemaining(); ) {
      byte[] page = input.readBytes();
      new PageDecoder(Arrays.copyOf(page, page.length + PackedArray.PADDING_BYTES), page.length)
          .decodeAllRows(output);
    }
  }
}
