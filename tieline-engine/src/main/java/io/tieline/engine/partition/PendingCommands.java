package io.tieline.engine.partition;

import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.raft.Replica;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The administrative commands that a partition's leader has proposed and not yet applied. */
final class PendingCommands {
  private static final int MAX_COUNT = 32;

  private final int partitionId;
  private final ToLongFunction<byte[]> proposer;
  private final Map<Long, ControlCallback> callbacks = new LinkedHashMap<>();

  /** {@code proposer} returns the command's index, or -1 if this node may not propose it. */
  PendingCommands(int partitionId, ToLongFunction<byte[]> proposer) {
    this.partitionId = partitionId;
    this.proposer = proposer;
  }

  void submitCommand(byte[] command, ControlCallback callback) {
    if (!PartitionState.isAdministrativeCommand(command)
        || command.length > Replica.MAX_COMMAND_BYTES) {
      callback.onFailure(
          "command must be a topology or rule command of at most "
              + Replica.MAX_COMMAND_BYTES
              + " bytes");
      return;
    }
    if (callbacks.size() >= MAX_COUNT) {
      callback.onFailure(
          "partition " + partitionId + " has " + callbacks.size() + " pending commands");
      return;
    }
    long index = proposer.applyAsLong(command);
    if (index < 0) {
      callback.onFailure("this node does not own partition " + partitionId);
    } else {
      callbacks.put(index, callback);
    }
  }

  /** Replies for the applied entry at {@code index}. An empty {@code refusal} is a success. */
  void completeCommand(long index, String refusal) {
    ControlCallback callback = callbacks.remove(index);
    if (callback != null && refusal.isEmpty()) {
      callback.onSuccess(new WireWriter(0));
    } else if (callback != null) {
      callback.onFailure(refusal);
    }
  }

  void failCommands(String reason) {
    List<ControlCallback> failed = List.copyOf(callbacks.values());
    callbacks.clear();
    failed.forEach(callback -> callback.onFailure(reason));
  }
}
