package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.rule.RuleBook;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** The chunks in which the states of moving actors are exported. */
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

  /** Implements {@link ChangeState#exportStates}. */
  static int writeChunk(
      PartitionEdit edit,
      ActorGraph graph,
      RuleBook rules,
      int destinationId,
      int position,
      WireWriter output,
      WireWriter ruleOutput) {
    List<PartitionEdit.Move> departures = edit.departures();
    for (int next = position; next < departures.size(); next++) {
      if (output.getLength() >= ChangeCommands.CHUNK_BYTES) {
        return next;
      }
      if (departures.get(next).peerId() == destinationId) {
        ActorState.export(graph, edit.partitionId(), departures.get(next).address())
            .write(output, graph.getTimeMs());
      }
    }
    List<byte[]> ruleExports =
        rules.exportRules(
            departures.stream()
                .filter(move -> move.peerId() == destinationId)
                .map(PartitionEdit.Move::address)
                .collect(Collectors.toSet()),
            graph);
    for (int next = Math.max(0, position - departures.size()); next < ruleExports.size(); next++) {
      if (ruleOutput.getLength() >= ChangeCommands.CHUNK_BYTES) {
        return departures.size() + next;
      }
      ruleOutput.writeRaw(ruleExports.get(next), 0, ruleExports.get(next).length);
    }
    return -1;
  }
}
