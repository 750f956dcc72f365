package io.tieline.engine.partition.change;

import io.tieline.protocol.cluster.EditVersions;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * How far a partition has followed the topology changes.
 *
 * @param lacksRemoteImports whether its edit still waits for an actor from another site
 * @param lacksTransfers whether its edit still waits for any actor, or for the freeze of one that
 *     moves within the site
 */
public record ChangeProgress(
    ChangeStatus status,
    EditVersions versions,
    boolean lacksRemoteImports,
    boolean lacksTransfers,
    Verification verification) {
  public WireWriter write(WireWriter output) {
    return versions
        .write(status.write(output))
        .writeBoolean(lacksRemoteImports)
        .writeBoolean(lacksTransfers)
        .writeVarLong(verification.ordinal());
  }

  public static ChangeProgress read(WireReader input) {
    return new ChangeProgress(
        ChangeStatus.read(input),
        EditVersions.read(input),
        input.readBoolean(),
        input.readBoolean(),
        input.readEnum(Verification.values()));
  }
}
