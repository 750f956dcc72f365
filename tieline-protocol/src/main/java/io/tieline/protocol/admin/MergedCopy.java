package io.tieline.protocol.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The newest consistent set of intact checkpoints that a site's holders have between them.
 *
 * @param sourcesByGroup the report of the node and the copy that have each checkpoint's file
 * @param timeSource the report whose time and lag hold for every checkpoint
 */
public record MergedCopy(
    List<CheckpointInfo> checkpoints,
    Map<Integer, StandbyReport> sourcesByGroup,
    StandbyReport timeSource) {
  /** Returns an empty result if no copy is intact or can be completed from the others. */
  public static Optional<MergedCopy> mergeReports(List<StandbyReport> reports) {
    List<StandbyReport> holders = reports.stream().filter(report -> report.copy() != null).toList();
    return holders.stream()
        .flatMap(base -> mergeInto(base, holders).stream())
        .reduce((first, second) -> second.isPreferredTo(first) ? second : first);
  }

  /** If different topologies keep two copies from merging, the one of later leaders is used. */
  private boolean isPreferredTo(MergedCopy other) {
    boolean hasLaterLeader = hasLaterLeaderThan(other);
    return hasLaterLeader == other.hasLaterLeaderThan(this)
        ? createReport().isNewerThan(other.createReport())
        : hasLaterLeader;
  }

  private boolean hasLaterLeaderThan(MergedCopy other) {
    return checkpoints.stream()
        .anyMatch(own ->
            other.checkpoints.stream()
                .anyMatch(checkpoint ->
                    checkpoint.groupId() == own.groupId() && own.hasLaterLeaderThan(checkpoint)));
  }

  /** Returns the checkpoints as a copy, whose id names none of their files. */
  public SiteCopy createCopy() {
    SiteCopy source = timeSource.requireCopy();
    return new SiteCopy(
        checkpoints.hashCode(), source.epoch(), source.completeUnixMs(), checkpoints);
  }

  public StandbyReport getSource(CheckpointInfo checkpoint) {
    return Objects.requireNonNull(sourcesByGroup.get(checkpoint.groupId()));
  }

  private StandbyReport createReport() {
    return new StandbyReport(
        timeSource.node(),
        createCopy(),
        List.of(),
        timeSource.lagMs(),
        timeSource.minLagMs(),
        false,
        0);
  }

  private static boolean includesCopy(
      Map<Integer, StandbyReport> sourcesByGroup, StandbyReport holder) {
    return holder.requireCopy().listPartitionCheckpoints().stream()
        .allMatch(checkpoint -> {
          StandbyReport source = sourcesByGroup.get(checkpoint.groupId());
          return source != null
              && source.requireCopy().epoch() == holder.requireCopy().epoch()
              && (source.requireCopy().checkpoints().contains(checkpoint)
                  || source.hasNewerCheckpointThan(holder, checkpoint.groupId()));
        });
  }

  private static Optional<MergedCopy> mergeInto(StandbyReport base, List<StandbyReport> holders) {
    List<CheckpointInfo> checkpoints = new ArrayList<>();
    Map<Integer, StandbyReport> sourcesByGroup = new TreeMap<>();
    for (CheckpointInfo checkpoint : base.requireCopy().checkpoints()) {
      int groupId = checkpoint.groupId();
      Optional<StandbyReport> source =
          Stream.concat(Stream.of(base), holders.stream())
              .filter(holder -> holder.requireCopy().epoch() == base.requireCopy().epoch())
              .filter(holder ->
                  holder
                      .findIntactCheckpoint(groupId)
                      .filter(other -> base.requireCopy().canReplace(checkpoint, other))
                      .isPresent())
              .reduce((first, second) ->
                  second.hasNewerCheckpointThan(first, groupId) ? second : first);
      if (source.isEmpty()) {
        return Optional.empty();
      }
      sourcesByGroup.put(groupId, source.get());
      checkpoints.add(source.get().findIntactCheckpoint(groupId).orElseThrow());
    }
    // Each checkpoint is complete through the time of its own copy, and of any that it supersedes.
    StandbyReport timeSource = base;
    for (StandbyReport source : sourcesByGroup.values()) {
      if (timeSource.isNewerThan(source)) {
        timeSource = source;
      }
    }
    for (StandbyReport holder : holders) {
      if (holder.isNewerThan(timeSource) && includesCopy(sourcesByGroup, holder)) {
        timeSource = holder;
      }
    }
    return Optional.of(new MergedCopy(checkpoints, sourcesByGroup, timeSource));
  }
}
