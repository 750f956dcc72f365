package io.tieline.engine.partition.change;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a topology change does to one partition. A source that the edit does not name stays with its
 * view.
 *
 * @param views every view and remote input after the change
 * @param siteLinks every link from one of these views to a parent in another site
 * @param linkChanges {@link LinkChanges#EMPTY} unless the edit is in place
 * @param departures the actors that are removed, or that move to another partition
 * @param arrivals the actors whose state comes from another partition
 * @param unprovenViews views that are stale until they have a proof from after the activation
 * @param minimumVersion above the versions that added actors had earlier; 0 if none is added
 * @param schedule {@link ChangeSchedule#EMPTY} except in each site's first edited partition
 * @param inPlace whether the edit lists only what changes. {@code views} then has the new and the
 *     changed entries, without their inputs, and {@code siteLinks} is empty
 * @param keepsLinks whether the partition keeps its views and links
 * @param baseVersions the partition's versions before the edit
 * @param versions its versions after the edit
 * @param recovery null unless the change is a reconciliation
 */
public record PartitionEdit(
    int partitionId,
    List<ViewEntry> views,
    List<SiteLink> siteLinks,
    LinkChanges linkChanges,
    List<Move> departures,
    List<Move> arrivals,
    List<ActorAddress> unprovenViews,
    long minimumVersion,
    ChangeSchedule schedule,
    boolean inPlace,
    boolean keepsLinks,
    EditVersions baseVersions,
    EditVersions versions,
    @Nullable EditRecovery recovery) {
  /**
   * A former owner goes on marking a frozen source as silent, and updating a view, until it
   * activates. The new owner's versions start this far above the exported one: 18 hours of 1,000
   * entries per second.
   */
  public static final long VERSION_MARGIN = 1L << 26;

  // The forms of an edit, which are logged.
  private static final int COMPLETE = 0;
  private static final int IN_PLACE = 1;
  private static final int COMPLETE_WITH_SAME_LINKS = 2;
  private static final int IN_PLACE_WITH_LINK_CHANGES = 3;

  /** {@code peerId} is the partition at the other end of the move, or {@link #REMOVED}. */
  public record Move(ActorAddress address, int peerId) {
    public static final int REMOVED = -1;

    private static void write(WireWriter output, Move move) {
      MapCodec.writeAddress(output, move.address).writeVarLong(move.peerId + 1);
    }

    private static Move read(WireReader input) {
      return new Move(MapCodec.readAddress(input), input.readVarInt() - 1);
    }
  }

  public Set<ActorAddress> listDepartingActors() {
    return departures.stream().map(Move::address).collect(Collectors.toSet());
  }

  public Set<ActorAddress> listRemovedActors() {
    return departures.stream()
        .filter(move -> move.peerId() == Move.REMOVED)
        .map(Move::address)
        .collect(Collectors.toSet());
  }

  /** Returns the actors that must have no rule, because an operator's change removes them. */
  public Set<ActorAddress> listDeletedActors() {
    return recovery == null ? listRemovedActors() : Set.of();
  }

  /** See {@link EditRecovery#replacedActors}. */
  public Set<ActorAddress> listReplacedActors() {
    return recovery == null ? Set.of() : new HashSet<>(recovery.replacedActors());
  }

  public Set<ActorAddress> listArrivingActors() {
    return arrivals.stream().map(Move::address).collect(Collectors.toSet());
  }

  /** Returns the actors of {@code moves} that change their site, or else only their partition. */
  public List<ActorAddress> selectActors(List<Move> moves, boolean crossesSites) {
    int siteIndex = PartitionInfo.getSiteIndex(partitionId);
    return moves.stream()
        .filter(move ->
            move.peerId() != Move.REMOVED
                && (PartitionInfo.getSiteIndex(move.peerId()) != siteIndex) == crossesSites)
        .map(Move::address)
        .toList();
  }

  public WireWriter write(WireWriter output) {
    schedule
        .write(
            output
                .writeVarLong(partitionId)
                .writeList(views, ViewEntry::write)
                .writeList(siteLinks, SiteLink::write)
                .writeList(departures, Move::write)
                .writeList(arrivals, Move::write)
                .writeList(unprovenViews, MapCodec::writeAddress)
                .writeVarLong(minimumVersion))
        .writeByte(getForm());
    if (getForm() == IN_PLACE_WITH_LINK_CHANGES) {
      linkChanges.write(output);
    }
    versions.write(baseVersions.write(output));
    return recovery == null ? output : recovery.write(output);
  }

  private int getForm() {
    if (inPlace) {
      return keepsLinks ? IN_PLACE : IN_PLACE_WITH_LINK_CHANGES;
    }
    return keepsLinks ? COMPLETE_WITH_SAME_LINKS : COMPLETE;
  }

  public static PartitionEdit read(WireReader input) {
    int partitionId = input.readVarInt();
    List<ViewEntry> views = input.readList(ViewEntry::read);
    List<SiteLink> siteLinks = input.readList(SiteLink::read);
    List<Move> departures = input.readList(Move::read);
    List<Move> arrivals = input.readList(Move::read);
    List<ActorAddress> unprovenViews = input.readList(MapCodec::readAddress);
    long minimumVersion = input.readVarLong();
    ChangeSchedule schedule = ChangeSchedule.read(input);
    int form = input.hasRemaining() ? input.readIndex(IN_PLACE_WITH_LINK_CHANGES + 1) : COMPLETE;
    return new PartitionEdit(
        partitionId,
        views,
        siteLinks,
        form == IN_PLACE_WITH_LINK_CHANGES ? LinkChanges.read(input) : LinkChanges.EMPTY,
        departures,
        arrivals,
        unprovenViews,
        minimumVersion,
        schedule,
        form == IN_PLACE || form == IN_PLACE_WITH_LINK_CHANGES,
        form == IN_PLACE || form == COMPLETE_WITH_SAME_LINKS,
        input.hasRemaining() ? EditVersions.read(input) : EditVersions.INITIAL,
        input.hasRemaining() ? EditVersions.read(input) : EditVersions.INITIAL,
        input.hasRemaining() ? EditRecovery.read(input) : null);
  }
}
