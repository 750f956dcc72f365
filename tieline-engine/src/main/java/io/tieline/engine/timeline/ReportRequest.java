package io.tieline.engine.timeline;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * A request for the totals of the sources' periods in a condition that start within a time range.
 *
 * @param view an address, or empty for all sources
 * @param sustainedAfterMs a longer period is sustained, and any other momentary
 */
public record ReportRequest(
    String view, String condition, long fromUnixMs, long toUnixMs, long sustainedAfterMs) {
  public ReportRequest {
    if (fromUnixMs > toUnixMs) {
      throw new IllegalArgumentException(
          "from_unix_ms must be at most to_unix_ms, " + toUnixMs + ", got " + fromUnixMs);
    }
  }

  WireWriter write(WireWriter output) {
    return output
        .writeString(view)
        .writeString(condition)
        .writeVarLong(fromUnixMs)
        .writeVarLong(toUnixMs)
        .writeVarLong(sustainedAfterMs);
  }

  static ReportRequest read(WireReader input) {
    return new ReportRequest(
        input.readString(),
        input.readString(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong());
  }
}
