package io.tieline.engine.partition.state;

import io.tieline.runtime.wire.IdHash;
import java.nio.charset.StandardCharsets;

/** An actor's type and id, encoded and hashed once for look-ups in many partitions. */
public final class ActorKey {
  final int typeIndex;
  final String id;
  final byte[] idBytes;
  final long hash;

  public ActorKey(int typeIndex, String id) {
    this.typeIndex = typeIndex;
    this.id = id;
    idBytes = id.getBytes(StandardCharsets.UTF_8);
    hash = IdHash.computeHash(typeIndex, idBytes, 0, idBytes.length);
  }
}
