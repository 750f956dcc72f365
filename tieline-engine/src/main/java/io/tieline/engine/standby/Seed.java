package io.tieline.engine.standby;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The start of one group in a site's next epoch. Every voter stores it before the epoch is
 * committed.
 *
 * @param id the epoch's {@link SiteEpoch#seedId}, which also names the checkpoint's file
 * @param trial whether it only rehearses a planned move, while the site still serves
 */
public record Seed(
    long id, long epoch, CheckpointInfo checkpoint, List<String> voters, boolean trial) {
  /**
   * Request: a seed, the copy id and the endpoint of its checkpoint, and its age. Reply: whether it
   * is durable; if not, ask again.
   */
  static final String STAGE_METHOD = "seed.stage";

  /** The age of a checkpoint after which the site may have gone on serving. */
  public static final long UNKNOWN_AGE = -1;

  /** Starts the failure of a transfer whose checkpoint a node has evicted from its memory. */
  public static final String MISSING_BYTES_PREFIX = "this node lacks ";

  /**
   * Has {@code target} download the checkpoint of {@code copyId} from {@code source}, and store
   * this seed. {@code ageNs} is the time since the checkpoint's owner time.
   */
  public CompletableFuture<Boolean> stageOn(
      AdminClient admin, Endpoint target, long copyId, Endpoint source, long ageNs) {
    long startNs = admin.getLoop().getNowNs();
    return admin
        .call(
            target,
            STAGE_METHOD,
            write(new WireWriter())
                .writeLong(copyId)
                .writeString(source.host())
                .writeVarLong(source.port())
                .writeSignedVarLong(ageNs),
            WireReader::readBoolean)
        .thenCompose(durable ->
            durable
                ? CompletableFuture.completedFuture(true)
                : stageOn(
                    admin,
                    target,
                    copyId,
                    source,
                    ageNs == UNKNOWN_AGE ? ageNs : ageNs + admin.getLoop().getNowNs() - startNs));
  }

  /** Returns the message with which {@link #stageOn} fails if the node cannot store the seed. */
  public static String describeStalledDisk(String nodeName) {
    return "the disk of node " + nodeName + " is stalled";
  }

  /** The same if a file does not match its checksum after the node has written it. */
  public static String describeCorruptingDisk(String nodeName) {
    return "the disk of node " + nodeName + " has corrupted a checkpoint";
  }

  int getSiteIndex() {
    return PartitionInfo.getSiteIndex(checkpoint.groupId());
  }

  WireWriter write(WireWriter output) {
    return checkpoint
        .write(output.writeLong(id).writeVarLong(epoch))
        .writeList(voters, WireWriter::writeString)
        .writeBoolean(trial);
  }

  static Seed read(WireReader input) {
    return new Seed(
        input.readLong(),
        input.readVarLong(),
        CheckpointInfo.read(input),
        input.readList(WireReader::readString),
        input.readBoolean());
  }
}
