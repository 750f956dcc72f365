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
 * @param unacknowledgedLoss when former nodes served after a takeover or move, until an operator
 *     has acknowledged that; otherwise null
 * @param departures the latest planned moves, oldest first
 * @param origin the backup of the last restore, or null
 * @param takenOverFromBackup whether the epoch began with a takeover from a backup
 */
public record SiteEpoch(
    long number,
    long seedId,
    String hostSite,
    List<NodeInfo> idleNodes,
    long minNodeEpoch,
    List<Loss> losses,
    @Nullable Move pendingMove,
    @Nullable Loss unacknowledgedLoss,
    List<Departure> departures,
    @Nullable Origin origin,
    boolean takenOverFromBackup) {
  public static final SiteEpoch INITIAL =
      new SiteEpoch(0, 0, "", List.of(), 0, List.of(), null, null, List.of(), null, false);

  private static final int MAX_LOSS_COUNT = 8;
  private static final int MAX_DEPARTURE_COUNT = 8;

  // The flags of the optional fields.
  private static final int HAS_MOVE = 1;
  private static final int HAS_UNACKNOWLEDGED_LOSS = 2;
  private static final int HAS_FORMAT_4_DEPARTURE = 4;
  private static final int HAS_ORIGIN = 8;
  private static final int HAS_DEPARTURES = 16;

  private static final int TAKEN_OVER_FROM_BACKUP = 32;

  /** The site may lack the events that were acknowledged between these times. */
  public record Loss(long startUnixMs, long endUnixMs) {
    private void write(WireWriter output) {
      output.writeVarLong(startUnixMs).writeVarLong(endUnixMs);
    }

    private static Loss read(WireReader input) {
      return new Loss(input.readVarLong(), input.readVarLong());
    }
  }

  /** The move that ended epoch {@code epochNumber} suspended its owners after {@code unixMs}. */
  public record Departure(long epochNumber, long unixMs) {}

  /** A restored cluster shares the changes of {@code clusterId} up to {@code topologyVersion}. */
  public record Origin(long clusterId, long topologyVersion) {}

  /** The catalog cancels a move that is not committed within {@code timeoutMs}. */
  public record Move(long seedId, String destinationSite, long timeoutMs) {}

  /** Returns the epoch that the pending move starts. Its number is odd. */
  public SiteEpoch createMoved(long newSeedId, String newHostSite, List<NodeInfo> newIdleNodes) {
    return new SiteEpoch(
        (number + 1) | 1,
        newSeedId,
        newHostSite,
        newIdleNodes,
        minNodeEpoch,
        losses,
        null,
        unacknowledgedLoss,
        departures,
        origin,
        false);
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
        appendLoss(losses, loss),
        null,
        unacknowledgedLoss,
        departures,
        origin,
        false);
  }

  private static List<Loss> appendLoss(List<Loss> others, Loss loss) {
    return Stream.concat(
            others.stream().skip(Math.max(0, others.size() + 1 - MAX_LOSS_COUNT)), Stream.of(loss))
        .toList();
  }

  /**
   * Adds an unacknowledged loss if a former node served after the takeover that it missed.
   *
   * @param knownLossUnixMs the end of the last loss in that node's map, or 0
   * @param servedUnixMs when it last served
   */
  public SiteEpoch withFormerService(long knownLossUnixMs, long servedUnixMs, long nowUnixMs) {
    List<Loss> missed = losses.stream().filter(loss -> loss.endUnixMs() > knownLossUnixMs).toList();
    if (missed.isEmpty()
        || servedUnixMs <= missed.get(0).endUnixMs()
        || missed.stream()
            .anyMatch(loss ->
                loss.startUnixMs() <= missed.get(0).endUnixMs()
                    && servedUnixMs <= loss.endUnixMs())) {
      return this;
    }
    return withUnacknowledgedLoss(missed.get(0).endUnixMs(), nowUnixMs);
  }

  /** Adds the time in which an owner from before a planned move has served. */
  public SiteEpoch withFormerOwnership(long startUnixMs, long nowUnixMs) {
    Loss initialLoss = findInitialLoss();
    return withUnacknowledgedLoss(
        initialLoss == null ? startUnixMs : initialLoss.endUnixMs(), nowUnixMs);
  }

  private SiteEpoch withUnacknowledgedLoss(long startUnixMs, long nowUnixMs) {
    Loss loss =
        new Loss(
            unacknowledgedLoss == null
                ? startUnixMs
                : Math.min(startUnixMs, unacknowledgedLoss.startUnixMs()),
            nowUnixMs);
    // Each further node extends the same loss.
    List<Loss> others =
        losses.stream().filter(other -> other.startUnixMs() != loss.startUnixMs()).toList();
    return new SiteEpoch(
        number,
        seedId,
        hostSite,
        idleNodes,
        minNodeEpoch,
        appendLoss(others, loss),
        pendingMove,
        loss,
        departures,
        origin,
        takenOverFromBackup);
  }

  /** Returns the loss with which this epoch began; null if it began without one. */
  public @Nullable Loss findInitialLoss() {
    // A later loss starts at the end of an earlier one.
    return number % 2 == 1
        ? null
        : losses.stream()
            .filter(loss ->
                losses.stream()
                    .noneMatch(
                        other -> !other.equals(loss) && other.endUnixMs() == loss.startUnixMs()))
            .reduce((first, second) -> second)
            .orElse(null);
  }

  public SiteEpoch withAcknowledgedLoss() {
    return new SiteEpoch(
        number,
        seedId,
        hostSite,
        idleNodes,
        minNodeEpoch,
        losses,
        pendingMove,
        null,
        departures,
        origin,
        takenOverFromBackup);
  }

  public SiteEpoch withPendingMove(@Nullable Move move) {
    return new SiteEpoch(
        number,
        seedId,
        hostSite,
        idleNodes,
        minNodeEpoch,
        losses,
        move,
        unacknowledgedLoss,
        departures,
        origin,
        takenOverFromBackup);
  }

  /**
   * Returns the time of the move that ended epoch {@code epochNumber}. If that is unknown, returns
   * an earlier time, which is 0 at least.
   */
  public long getDepartureUnixMs(long epochNumber) {
    return departures.stream()
        .filter(departure -> departure.epochNumber() <= epochNumber)
        .mapToLong(Departure::unixMs)
        .reduce(0, (first, second) -> second);
  }

  public SiteEpoch withDeparture(Departure departure) {
    return new SiteEpoch(
        number,
        seedId,
        hostSite,
        idleNodes,
        minNodeEpoch,
        losses,
        pendingMove,
        unacknowledgedLoss,
        Stream.concat(
                departures.stream().skip(Math.max(0, departures.size() + 1 - MAX_DEPARTURE_COUNT)),
                Stream.of(departure))
            .toList(),
        origin,
        takenOverFromBackup);
  }

  public SiteEpoch withIdleNodes(List<NodeInfo> nodes) {
    return new SiteEpoch(
        number,
        seedId,
        hostSite,
        nodes,
        minNodeEpoch,
        losses,
        pendingMove,
        unacknowledgedLoss,
        departures,
        origin,
        takenOverFromBackup);
  }

  public SiteEpoch withOrigin(Origin newOrigin) {
    return new SiteEpoch(
        number,
        seedId,
        hostSite,
        idleNodes,
        minNodeEpoch,
        losses,
        pendingMove,
        unacknowledgedLoss,
        departures,
        newOrigin,
        takenOverFromBackup);
  }

  public SiteEpoch withTakenOverFromBackup(boolean fromBackup) {
    return new SiteEpoch(
        number,
        seedId,
        hostSite,
        idleNodes,
        minNodeEpoch,
        losses,
        pendingMove,
        unacknowledgedLoss,
        departures,
        origin,
        fromBackup);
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
        .writeList(losses, (writer, loss) -> loss.write(writer))
        .writeByte(
            (pendingMove == null ? 0 : HAS_MOVE)
                | (unacknowledgedLoss == null ? 0 : HAS_UNACKNOWLEDGED_LOSS)
                | (departures.isEmpty() ? 0 : HAS_DEPARTURES)
                | (origin == null ? 0 : HAS_ORIGIN)
                | (takenOverFromBackup ? TAKEN_OVER_FROM_BACKUP : 0));
    if (origin != null) {
      output.writeLong(origin.clusterId()).writeVarLong(origin.topologyVersion());
    }
    if (!departures.isEmpty()) {
      output.writeList(
          departures,
          (writer, departure) ->
              writer.writeVarLong(departure.epochNumber()).writeLong(departure.unixMs()));
    }
    if (unacknowledgedLoss != null) {
      unacknowledgedLoss.write(output);
    }
    return pendingMove == null
        ? output
        : output
            .writeLong(pendingMove.seedId())
            .writeString(pendingMove.destinationSite())
            .writeVarLong(pendingMove.timeoutMs());
  }

  static SiteEpoch read(WireReader input) {
    long number = input.readVarLong();
    long seedId = input.readLong();
    String hostSite = input.readString();
    List<NodeInfo> idleNodes =
        input.readList(reader -> MapCodec.readNode(reader).withRack(reader.readString()));
    long minNodeEpoch = input.readVarLong();
    List<Loss> losses = input.readList(Loss::read);
    int flags = input.readByte();
    Origin origin =
        (flags & HAS_ORIGIN) == 0 ? null : new Origin(input.readLong(), input.readVarLong());
    List<Departure> departures = List.of();
    if ((flags & HAS_DEPARTURES) != 0) {
      departures = input.readList(reader -> new Departure(reader.readVarLong(), reader.readLong()));
    } else if ((flags & HAS_FORMAT_4_DEPARTURE) != 0) {
      departures = List.of(new Departure(0, input.readLong()));
    }
    Loss unacknowledgedLoss = (flags & HAS_UNACKNOWLEDGED_LOSS) == 0 ? null : Loss.read(input);
    Move move =
        (flags & HAS_MOVE) == 0
            ? null
            : new Move(input.readLong(), input.readString(), input.readVarInt());
    return new SiteEpoch(
        number,
        seedId,
        hostSite,
        idleNodes,
        minNodeEpoch,
        losses,
        move,
        unacknowledgedLoss,
        departures,
        origin,
        (flags & TAKEN_OVER_FROM_BACKUP) != 0);
  }
}
