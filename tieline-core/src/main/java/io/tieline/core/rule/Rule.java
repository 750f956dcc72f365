package io.tieline.core.rule;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;

/**
 * Sheds when {@code field} stays past {@code threshold} for {@code holdMs}, and restores when it
 * stays past {@code restoreThreshold} for as long. The rule sheds on high values if {@code
 * threshold} is the higher of the two, and otherwise on low values.
 *
 * @param armed false in shadow mode, which records decisions and sends nothing
 */
public record Rule(
    String name,
    ActorAddress view,
    String field,
    long threshold,
    long restoreThreshold,
    long holdMs,
    boolean armed,
    String webhookUrl,
    long expiryMs) {
  /**
   * Returns the action that {@code value} calls for, or {@link Action#NONE} between the thresholds.
   */
  Action selectAction(long value) {
    int direction = Long.compare(threshold, restoreThreshold);
    if (Long.compare(value, threshold) == direction) {
      return Action.SHED;
    }
    return Long.compare(restoreThreshold, value) == direction ? Action.RESTORE : Action.NONE;
  }

  void write(WireWriter output) {
    MapCodec.writeAddress(output.writeString(name), view);
    output
        .writeString(field)
        .writeSignedVarLong(threshold)
        .writeSignedVarLong(restoreThreshold)
        .writeVarLong(holdMs)
        .writeBoolean(armed)
        .writeString(webhookUrl)
        .writeVarLong(expiryMs);
  }

  static Rule read(WireReader input) {
    return new Rule(
        input.readString(),
        MapCodec.readAddress(input),
        input.readString(),
        input.readSignedVarLong(),
        input.readSignedVarLong(),
        input.readVarInt(),
        input.readBoolean(),
        input.readString(),
        input.readVarInt());
  }
}
