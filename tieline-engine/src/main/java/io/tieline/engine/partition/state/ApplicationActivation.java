package io.tieline.engine.partition.state;

import io.tieline.engine.partition.entry.EntryType;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.raft.Discontinuity;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * An entry of the type {@link EntryType#APPLICATION_ACTIVATION}.
 *
 * @param checkpointBytes the length of the checkpoint that precedes the entry; 0 if each replica
 *     keeps its own state
 * @param timeMs the owner time; a value below the logged time has no effect
 */
public record ApplicationActivation(
    String version,
    ClusterSettings settings,
    long settingsRevision,
    int checkpointBytes,
    long timeMs,
    Discontinuity discontinuity,
    FormerSettings formerSettings) {
  public byte[] encode() {
    WireWriter output = new WireWriter().writeByte(EntryType.APPLICATION_ACTIVATION.ordinal());
    MapCodec.writeSettings(output.writeString(version), settings);
    output.writeVarLong(settingsRevision).writeVarLong(checkpointBytes).writeVarLong(timeMs);
    return formerSettings.write(discontinuity.write(output)).toByteArray();
  }

  public static ApplicationActivation read(WireReader input) {
    return new ApplicationActivation(
        input.readString(),
        MapCodec.readSettings(input),
        input.readVarLong(),
        input.readVarInt(),
        input.readVarLong(),
        Discontinuity.read(input),
        FormerSettings.read(input));
  }
}
