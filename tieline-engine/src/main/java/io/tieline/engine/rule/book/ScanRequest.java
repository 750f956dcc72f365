package io.tieline.engine.rule.book;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a rule asks of each partition that has sources of its view.
 *
 * @param action that of {@code condition}
 * @param baseline for a restore, that of the shed; null if it is unknown
 * @param effectAgeMs the time since the end of the shed's effect, if the scan settles the sources
 *     that have reported since; otherwise {@link #NO_SETTLEMENT}
 */
public record ScanRequest(
    Scope scope,
    Action action,
    Condition condition,
    @Nullable ShedBaseline baseline,
    long effectAgeMs) {
  public static final long NO_SETTLEMENT = -1;

  /** Ordinals are sent on the wire. */
  public enum Scope {
    /** Visits no source, and only starts or prolongs a {@code WeightRecorder}. */
    RECORDING,
    /** Returns the counts of a {@link ProvenValue}. */
    COUNTS,
    /** Returns a whole {@link ProvenValue}. */
    VALUE,
    /** Also records, and returns the {@link FrozenValues} and a shed's {@link ShedBaseline}. */
    HOLD;

    public boolean startsRecording() {
      return this == RECORDING || this == HOLD;
    }
  }

  public WireWriter write(WireWriter output) {
    condition.write(output.writeVarLong(scope.ordinal()).writeVarLong(action.ordinal()));
    return ShedBaseline.writeOptional(output, baseline).writeSignedVarLong(effectAgeMs);
  }

  public static ScanRequest read(WireReader input) {
    return new ScanRequest(
        input.readEnum(Scope.values()),
        input.readEnum(Action.values()),
        Condition.read(input),
        ShedBaseline.readOptional(input),
        input.readSignedVarLong());
  }
}
