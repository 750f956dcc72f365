package io.tieline.engine.recording;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/** What has been recorded about the present state of one view. */
public final class ViewPeriods {
  /** The conditions that the view is in, by name. */
  final SortedMap<String, Long> startsMs = new TreeMap<>();

  /** The end of the last period of each other condition. */
  final SortedMap<String, Long> endsMs = new TreeMap<>();

  int unreachableCount;
  long countChangeMs;

  /** The end of the last gap that a source had in its former partition; 0 if none. */
  long inheritedGapEndMs;

  public boolean isInCondition(String name) {
    return startsMs.containsKey(name);
  }

  /** Returns the time of the condition's last start or end; 0 without one. */
  public long getChangeMs(String name) {
    return startsMs.getOrDefault(name, endsMs.getOrDefault(name, 0L));
  }

  /** Returns the number of its sources that are behind a lost feed. */
  public int getUnreachableCount() {
    return unreachableCount;
  }

  /** Returns when {@link #getUnreachableCount} last changed; 0 if never. */
  public long getCountChangeMs() {
    return countChangeMs;
  }

  WireWriter write(WireWriter output) {
    output
        .writeVarLong(unreachableCount)
        .writeVarLong(countChangeMs)
        .writeVarLong(inheritedGapEndMs);
    return writeTimes(writeTimes(output, startsMs), endsMs);
  }

  private static WireWriter writeTimes(WireWriter output, SortedMap<String, Long> timesMs) {
    return output.writeList(
        timesMs.entrySet(),
        (writer, entry) -> writer.writeString(entry.getKey()).writeVarLong(entry.getValue()));
  }

  /**
   * {@code hasEnds} is false for a snapshot before format 5. An exported state of those formats
   * ends before them.
   */
  static ViewPeriods read(WireReader input, boolean hasEnds) {
    ViewPeriods periods = new ViewPeriods();
    periods.unreachableCount = input.readVarInt();
    periods.countChangeMs = input.readVarLong();
    periods.inheritedGapEndMs = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      periods.startsMs.put(input.readString(), input.readVarLong());
    }
    for (int remaining = hasEnds && input.hasRemaining() ? input.readCount() : 0;
        remaining > 0;
        remaining--) {
      periods.endsMs.put(input.readString(), input.readVarLong());
    }
    return periods;
  }
}
