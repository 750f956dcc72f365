package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.WireReader;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** Reads the chunks that {@link ChangeState#exportStates} writes, outside any partition. */
public final class ExportedStates {
  private ExportedStates() {}

  /** Passes each actor of {@code chunk} with its state, which is itself a valid chunk. */
  public static void forEachState(byte[] chunk, BiConsumer<ActorAddress, byte[]> consumer) {
    WireReader input = new WireReader(chunk);
    while (input.hasRemaining()) {
      int offset = chunk.length - input.getRemaining();
      ActorAddress address = ActorState.read(input, 0).address;
      consumer.accept(
          address, Arrays.copyOfRange(chunk, offset, chunk.length - input.getRemaining()));
    }
  }
}
