package io.tieline.protocol.cluster;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One period in which a site's groups run in one place. A takeover, a planned move and a restore
 * each start an epoch, whose groups start from checkpoints. See docs/site-loss.md.
 *
 * @param number 0 from {@code cluster init} on. A map of a later epoch replaces every version of an
 *     earlier one
 * @param seedId identifies the checkpoints from which the epoch's groups start
 * @param hostSite the site whose nodes run the groups; empty if that is the site itself
 * @param idleNodes the site's own nodes, while another site hosts it
 * @param minNodeEpoch a node of the site whose map has an earlier epoch was declared lost, and must
 *     stop
 * @param losses the latest ones, oldest first
 * @param pendingMove the planned move for which the partitions are suspended, or null
 */
public record SiteEpoch(
    long number,
    long seedId,
    String hostSite,
    List<NodeInfo> idleNodes,
    long minNodeEpoch,
    List<Loss> losses,
    @Nullable Move pendingMove) {
  public static final SiteEpoch INITIAL = new SiteEpoch(0, 0, "", List.of(), 0, List.of(), null);

  private static final int MAX_LOSS_COUNT = 8;

  /** The site may lack the events that were acknowledged between these times. */
  public record Loss(long startUnixMs, long endUnixMs) {}

  /** The catalog cancels a move that is not committed within {@code timeoutMs}. */
  public record Move(long seedId, String destinationSite, long timeoutMs) {}

  /** Returns the epoch that the pending move starts. Its number is odd. */
  public SiteEpoch createMoved(long newSeedId, String newHostSite, List<NodeInfo> newIdleNodes) {
    return new SiteEpoch(
        (number + 1) | 1, newSeedId, newHostSite, newIdleNodes, minNodeEpoch, losses, null);
  }

  /**
   * Returns the epoch after a loss. It supersedes a move that the lost site committed and told
   * nobody.
   */
  public SiteEpoch createRecovered(long newSeedId, String newHostSite, Loss loss) {
    long newNumber = ((number + 1) | 1) + 1;
    return new SiteEpoch(
        newNumber,
        newSeedId,
        newHostSite,
        newHostSite.isEmpty() ? List.of() : idleNodes,
        hostSite.isEmpty() ? newNumber : minNodeEpoch,
        Stream.concat(
                losses.stream().skip(Math.max(0, losses.size() + 1 - MAX_LOSS_COUNT)),
                Stream.of(loss))
            .toList(),
        null);
  }

  public SiteEpoch withPendingMove(@Nullable Move move) {
    return new SiteEpoch(number, seedId, hostSite, idleNodes, minNodeEpoch, losses, move);
  }

  public SiteEpoch withIdleNodes(List<NodeInfo> nodes) {
    return new SiteEpoch(number, seedId, hostSite, nodes, minNodeEpoch, losses, pendingMove);
  }

  /** Returns the seed id of the pending move, or 0. */
  public long getPendingSeedId() {
    return pendingMove == null ? 0 : pendingMove.seedId();
  }

  WireWriter write(WireWriter output) {
    output
        .writeVarLong(number)
        .writeLong(seedId)
        .writeString(hostSite)
        .writeList(
            idleNodes, (writer, node) -> MapCodec.writeNode(writer, node).writeString(node.rack()))
        .writeVarLong(minNodeEpoch)
        .writeList(
            losses,
            (writer, loss) ->
                writer.writeVarLong(loss.startUnixMs()).writeVarLong(loss.endUnixMs()))
        .writeBoolean(pendingMove != null);
    return pendingMove == null
        ? output
        : output
            .writeLong(pendingMove.seedId())
            .writeString(pendingMove.destinationSite())
            .writeVarLong(pendingMove.timeoutMs());
  }

  static SiteEpoch read(WireReader input) {
    return new SiteEpoch(
        input.readVarLong(),
        input.readLong(),
        input.readString(),
        input.readList(reader -> MapCodec.readNode(reader).withRack(reader.readString())),
        input.readVarLong(),
        input.readList(reader -> new Loss(reader.readVarLong(), reader.readVarLong())),
        input.readBoolean()
            ? new Move(input.readLong(), input.readString(), input.readVarInt())
            : null);
  }
}
