package io.tieline.engine.partition.identifier;

import io.tieline.runtime.wire.IdHash;
import io.tieline.runtime.wire.WireWriter;
import java.nio.charset.StandardCharsets;

/** An actor's type and id, encoded and hashed once for look-ups in many partitions. */
public final class ActorKey {
  public final int typeIndex;
  final byte[] bytes;
  final int offset;
  final int length;
  final long hash;

  public ActorKey(int typeIndex, String id) {
    this(typeIndex, id.getBytes(StandardCharsets.UTF_8));
  }

  private ActorKey(int typeIndex, byte[] id) {
    this(typeIndex, id, 0, id.length);
  }

  /** Creates a key whose id is a range of {@code bytes} in UTF-8. The array must not change. */
  public ActorKey(int typeIndex, byte[] bytes, int offset, int length) {
    this.typeIndex = typeIndex;
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
    hash = IdHash.computeHash(typeIndex, bytes, offset, length);
  }

  public String getId() {
    return new String(bytes, offset, length, StandardCharsets.UTF_8);
  }

  /** Writes the id as {@link WireWriter#writeString} does. */
  public void writeId(WireWriter output) {
    output.writeVarLong(length).writeRaw(bytes, offset, length);
  }
}
