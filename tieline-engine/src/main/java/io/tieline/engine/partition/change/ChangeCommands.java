package io.tieline.engine.partition.change;

import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.raft.Discontinuity;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the commands of a topology change. Each is idempotent, and consists of the entry type, an
 * {@link Operation}, the change, and the operation's arguments.
 */
public final class ChangeCommands {
  /** The size of one part of an edit, a topology or an export. */
  public static final int CHUNK_BYTES = 512 << 10;

  /** The limit on an encoded edit. */
  public static final int MAX_EDIT_BYTES = 128 << 20;

  /** Part of the refusal of a command whose change has lost the partition's lock. */
  public static final String CONFLICT_MESSAGE = "another topology change has locked the partition";

  /** Refuses a step of a change that is not committed, which can therefore be planned again. */
  public static final String LOST_EDIT_MESSAGE = "the partition has lost a part of the staged edit";

  /** Ordinals are logged. */
  public enum Operation {
    LOCK,
    STAGE,
    IMPORT,
    /** Like {@link #ADVANCE}, but frozen sources stay in their feeds, as in release 0.1.0. */
    ADVANCE_V1,
    /** Like an advance to {@link Phase#PREPARED}, which in release 0.1.0 refused to move a rule. */
    PREPARE,
    IMPORT_RULES,
    ADVANCE,
    /** Like {@link #LOCK}, and also takes the lock from a committed change that cannot finish. */
    ABANDON,
    /** Replaces the {@link EpochState}. It belongs to no change. */
    SET_EPOCH,
    /**
     * Like {@link #IMPORT}, whose ages refer to the logged time, with the owner time of the export.
     */
    IMPORT_WITH_TIME,
    /** Drops retained exports that the destinations' standbys have. It belongs to no change. */
    RELEASE_EXPORTS,

    /**
     * Like {@link #ADVANCE}, and may omit {@link Phase#SITE_RELEASED}, or {@link Phase#DELEGATED}
     * if no actor leaves for another partition of the site.
     */
    SKIP
  }

  private ChangeCommands() {}

  /** Locks a partition for {@code change}, if its status is still {@code expected}. */
  public static byte[] encodeLock(ChangeStatus change, ChangeStatus expected) {
    return expected.write(startCommand(Operation.LOCK, change)).toByteArray();
  }

  /**
   * Like {@link #encodeLock}, for a partition that the committed change {@code abandonedVersion}
   * edits.
   */
  public static byte[] encodeAbandon(
      ChangeStatus change, ChangeStatus expected, long abandonedVersion) {
    return expected
        .write(startCommand(Operation.ABANDON, change))
        .writeVarLong(abandonedVersion)
        .toByteArray();
  }

  /** {@code loss} is null unless the partition may have lost entries. */
  public static byte[] encodeEpoch(EpochState epoch, @Nullable Discontinuity loss) {
    WireWriter output = epoch.write(startCommand(Operation.SET_EPOCH, ChangeStatus.INITIAL));
    return (loss == null ? output : loss.write(output).writeBoolean(true)).toByteArray();
  }

  /** Returns the state that {@code command} sets; null unless {@link #encodeEpoch} wrote it. */
  public static @Nullable EpochState decodeEpoch(WireReader command) {
    if (EntryType.read(command) != EntryType.CHANGE_STEP
        || command.readVarLong() != Operation.SET_EPOCH.ordinal()) {
      return null;
    }
    ChangeStatus.read(command);
    return EpochState.read(command);
  }

  /** Drops the retained exports to each partition up to its version in {@code versions}. */
  public static byte[] encodeExportRelease(PartitionVersions versions) {
    return versions
        .write(startCommand(Operation.RELEASE_EXPORTS, ChangeStatus.INITIAL))
        .toByteArray();
  }

  /** Returns the commands that stage {@code edit} in a locked partition and then validate it. */
  public static List<byte[]> encodeEdit(ChangeStatus change, PartitionEdit edit) {
    WireWriter encoded = edit.write(new WireWriter());
    List<byte[]> commands = new ArrayList<>();
    for (int offset = 0; offset < encoded.getLength(); offset += CHUNK_BYTES) {
      commands.add(
          startCommand(Operation.STAGE, change)
              .writeVarLong(offset)
              .writeRaw(
                  encoded.getArray(), offset, Math.min(CHUNK_BYTES, encoded.getLength() - offset))
              .toByteArray());
    }
    commands.add(startCommand(Operation.PREPARE, change.withPhase(Phase.PREPARED)).toByteArray());
    return commands;
  }

  /** Stages actor states that their present owner has exported. */
  public static byte[] encodeImport(ChangeStatus change, OptionalLong timeMs, byte[] states) {
    WireWriter output =
        timeMs.isEmpty()
            ? startCommand(Operation.IMPORT, change)
            : startCommand(Operation.IMPORT_WITH_TIME, change)
                .writeSignedVarLong(timeMs.getAsLong());
    return output.writeRaw(states, 0, states.length).toByteArray();
  }

  /** Stages the rules of arriving actors, which their present owner has exported. */
  public static byte[] encodeRuleImport(ChangeStatus change, byte[] rules) {
    return startCommand(Operation.IMPORT_RULES, change)
        .writeRaw(rules, 0, rules.length)
        .toByteArray();
  }

  /** Enters {@code phase}, which is not {@link Phase#ACTIVATED}: only the owner proposes that. */
  public static byte[] encodeAdvance(ChangeStatus change, Phase phase) {
    return startCommand(Operation.ADVANCE, change.withPhase(phase)).toByteArray();
  }

  /** Like {@link #encodeAdvance}, with {@link Operation#SKIP}. */
  public static byte[] encodeSkip(ChangeStatus change, Phase phase) {
    return startCommand(Operation.SKIP, change.withPhase(phase)).toByteArray();
  }

  private static WireWriter startCommand(Operation operation, ChangeStatus change) {
    return change.write(
        new WireWriter()
            .writeByte(EntryType.CHANGE_STEP.ordinal())
            .writeVarLong(operation.ordinal()));
  }
}
