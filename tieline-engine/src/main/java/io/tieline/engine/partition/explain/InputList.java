package io.tieline.engine.partition.explain;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/** The first direct inputs of an actor, views before sources, and the number of all of them. */
public record InputList(List<ActorAddress> inputs, int inputCount) {
  /** The limit on the length of {@code inputs}. */
  public static final int MAX_LIMIT = 10_000;

  public WireWriter write(WireWriter output) {
    return output.writeList(inputs, MapCodec::writeAddress).writeVarLong(inputCount);
  }

  static InputList read(WireReader input) {
    return new InputList(input.readList(MapCodec::readAddress), input.readVarInt());
  }
}
