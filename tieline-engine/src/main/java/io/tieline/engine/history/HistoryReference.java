package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * Says where the readings of an exported source are: in the exporting partition, and in each one
 * from which that has not finished importing. It moves with the source's state.
 */
public final class HistoryReference {
  public static final HistoryReference EMPTY = new HistoryReference(List.of(), false);

  record Part(RemoteRange range, long series, KeyBounds bounds) {}

  final List<Part> parts;

  /** See {@link FastClocks}. */
  final boolean hasFastClock;

  HistoryReference(List<Part> parts, boolean hasFastClock) {
    this.hasFastClock = hasFastClock;
    this.parts = parts;
  }

  public boolean isEmpty() {
    return parts.isEmpty();
  }

  public WireWriter write(WireWriter output) {
    return output
        .writeList(
            parts,
            (writer, part) ->
                part.bounds()
                    .write(MovedSeries.writeSeries(part.range().write(writer), part.series())))
        .writeBoolean(hasFastClock);
  }

  public static HistoryReference read(WireReader input) {
    return new HistoryReference(
        input.readList(reader ->
            new Part(
                RemoteRange.read(reader), MovedSeries.readSeries(reader), KeyBounds.read(reader))),
        input.readBoolean());
  }
}
