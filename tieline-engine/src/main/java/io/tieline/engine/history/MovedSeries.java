package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * A moved source's series in its present and in a former partition.
 *
 * @param bounds of the readings in that former partition
 */
record MovedSeries(long series, long originSeries, KeyBounds bounds) {
  WireWriter write(WireWriter output) {
    return bounds.write(writeSeries(writeSeries(output, series), originSeries));
  }

  static MovedSeries read(WireReader input) {
    return new MovedSeries(readSeries(input), readSeries(input), KeyBounds.read(input));
  }

  static WireWriter writeSeries(WireWriter output, long series) {
    return output.writeVarLong(ReadingHistory.getHandle(series)).writeVarLong((int) series);
  }

  static long readSeries(WireReader input) {
    return (long) input.readVarInt() << Integer.SIZE | input.readVarInt();
  }
}
