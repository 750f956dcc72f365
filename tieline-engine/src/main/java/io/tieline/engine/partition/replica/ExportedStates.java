package io.tieline.engine.partition.replica;

import io.tieline.api.ActorAddress;
import io.tieline.engine.history.HistoryReference;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ActorState;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The states of the actors that move to one partition, in chunks. */
public final class ExportedStates {
  private static final int MAX_CHUNK_ACTOR_COUNT = 4_096;

  /**
   * A position is the index of an actor. The positions after the last actor are their rules.
   *
   * @param nextPosition -1 in the last chunk
   * @param states refer to this partition for all stored readings
   */
  public record Chunk(int nextPosition, byte[] states, byte[] statesWithReadings, byte[] rules) {}

  private final ActorGraph graph;
  private final RuleBook rules;
  private final int partitionId;
  private final List<ActorAddress> actors;

  /** Without {@code edit}, no actor moves. */
  ExportedStates(
      @Nullable PartitionEdit edit, ActorGraph graph, RuleBook rules, int destinationId) {
    this.graph = graph;
    this.rules = rules;
    partitionId = edit == null ? 0 : edit.partitionId();
    actors =
        edit == null
            ? List.of()
            : edit.departures().stream()
                .filter(move -> move.peerId() == destinationId)
                .map(PartitionEdit.Move::address)
                .toList();
  }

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

  /** Returns where the readings of {@code actor} are; empty unless it is a source of the graph. */
  public static HistoryReference findReference(
      ActorGraph graph, int partitionId, ActorAddress actor) {
    int handle = graph.findHandle(actor);
    if (handle < 0 || !graph.isSource(actor)) {
      return HistoryReference.EMPTY;
    }
    SourceTable sources = graph.getSources();
    return sources.getHistory().exportSource(partitionId, handle, sources.getKeyBounds(handle));
  }

  /** Applies {@link HistoryReference#withEarlierCopy} to one encoded state. */
  public static byte[] addEarlierCopy(byte[] stateBytes, HistoryReference earlier) {
    ActorState state = ActorState.read(new WireReader(stateBytes), 0);
    state.history = state.history.withEarlierCopy(earlier);
    WireWriter output = new WireWriter();
    state.write(output, 0);
    return output.toByteArray();
  }

  /** Returns the references of the sources that the chunk at {@code position} can have. */
  public List<HistoryReference> listReferences(int position) {
    return actors.stream()
        .skip(position)
        .limit(MAX_CHUNK_ACTOR_COUNT)
        .filter(graph::isSource)
        .map(actor -> findReference(graph, partitionId, actor))
        .toList();
  }

  /**
   * {@code histories} replace a prefix of {@link #listReferences}, with which the chunk ends.
   * Without them, {@link Chunk#statesWithReadings} is empty.
   */
  public Chunk encodeChunk(int position, @Nullable List<HistoryReference> histories) {
    WireWriter states = new WireWriter();
    WireWriter statesWithReadings = new WireWriter();
    Iterator<HistoryReference> remaining = histories == null ? null : histories.iterator();
    int next = position;
    for (; next < actors.size(); next++) {
      boolean source = graph.isSource(actors.get(next));
      if (states.getLength() >= ChangeCommands.CHUNK_BYTES
          || (source && remaining != null && !remaining.hasNext())) {
        return new Chunk(next, states.toByteArray(), statesWithReadings.toByteArray(), new byte[0]);
      }
      ActorState state = ActorState.export(graph, partitionId, actors.get(next));
      state.write(states, graph.getTimeMs());
      if (remaining != null) {
        state.history = source ? remaining.next() : state.history;
        state.write(statesWithReadings, graph.getTimeMs());
      }
    }
    List<byte[]> ruleExports = rules.exportRules(new HashSet<>(actors), graph);
    WireWriter ruleOutput = new WireWriter();
    int end = actors.size() + ruleExports.size();
    for (; next < end && ruleOutput.getLength() < ChangeCommands.CHUNK_BYTES; next++) {
      byte[] rule = ruleExports.get(next - actors.size());
      ruleOutput.writeRaw(rule, 0, rule.length);
    }
    return new Chunk(
        next < end ? next : -1,
        states.toByteArray(),
        statesWithReadings.toByteArray(),
        ruleOutput.toByteArray());
  }
}
