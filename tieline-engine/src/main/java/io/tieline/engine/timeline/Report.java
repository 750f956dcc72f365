package io.tieline.engine.timeline;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/** The answer to a {@link ReportRequest}: sums over the partitions that replied. */
public final class Report {
  /** The sources that are in the scope now. */
  public long sourceCount;

  public long sustainedCount;

  /** The known time of the sustained periods, also after the end of the range. */
  public long sustainedMs;

  public long momentaryCount;

  /** The periods that may be either: they have not ended, or a part of them is unknown. */
  public long unclassifiedCount;

  /** The sum over the sources of the time in the range in which their state was unknown. */
  public long unknownSourceMs;

  /** The time before which events may have expired or been lost; 0 if none has. */
  public long retainedFromUnixMs;

  public List<String> unreachableSites = List.of();

  WireWriter write(WireWriter output) {
    output
        .writeVarLong(sourceCount)
        .writeVarLong(sustainedCount)
        .writeVarLong(sustainedMs)
        .writeVarLong(momentaryCount);
    return output
        .writeVarLong(unclassifiedCount)
        .writeVarLong(unknownSourceMs)
        .writeVarLong(retainedFromUnixMs);
  }

  void addTotals(Report other) {
    addReply(new WireReader(other.write(new WireWriter()).toByteArray()));
  }

  void addReply(WireReader input) {
    sourceCount += input.readVarLong();
    sustainedCount += input.readVarLong();
    sustainedMs += input.readVarLong();
    momentaryCount += input.readVarLong();
    unclassifiedCount += input.readVarLong();
    unknownSourceMs += input.readVarLong();
    retainedFromUnixMs = Math.max(retainedFromUnixMs, input.readVarLong());
  }
}
