package io.tieline.raft;

import io.tieline.raft.Configuration.Member;
import io.tieline.raft.Configuration.MemberRole;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's override for a group without a quorum: one replica applies its whole log and
 * becomes the only voter. It then adds the former voters again, as they return.
 *
 * <p>The other replicas may hold committed entries that this one lacks, and readers may have seen
 * them. The index therefore jumps beyond any that the group can have reached, and so do the state
 * machine's versions.
 *
 * <p>Each recovery has an id: its Unix time in ms, and above that of the recovery which it
 * continues. Terms cannot order recoveries, because the replicas that were left out may still hold
 * elections. Replicas with different ids exchange no votes or entries, and the one with the lower
 * id is discarded once the other is in use. Until then, a replica votes for the recovery only if
 * the {@link RecoveryLineage} includes its log. Clocks can withhold that vote, but never grant it.
 * A group that has restarted since its recovery replaces no other recovery's log on a starting
 * node.
 */
final class ForcedRecovery {
  /** An ordinary election ends well within this time. */
  static final long MIN_LEADERLESS_NS = 2_000_000_000;

  private static final long MIN_INDEX_JUMP = 1L << 32;

  private static final String STOPPED_MESSAGE =
      " was stopped by an exception; first restart its node with a corrected application";

  private ForcedRecovery() {}

  /** Replies once the new configuration is durable. */
  static void start(@Nullable RaftGroup group, GroupStatus expected, ControlCallback reply) {
    String prefix = "the replica of group " + expected.groupId();
    if (group == null || group.log.getConfiguration().isEmpty()) {
      reply.onFailure(prefix + " has no data on this node");
    } else if (!group.context.epochPolicy.isEpochConfirmed(group.getGroupId())) {
      reply.onFailure(
          prefix
              + " is in an unconfirmed site; first reconnect its standby or run 'tieline cluster confirm-site'");
    } else if (group.election.getLeaderlessNs() < MIN_LEADERLESS_NS
        || group.snapshots.isInstalling()) {
      reply.onFailure(prefix + " had a leader or started less than 2 s ago");
    } else if (!group
        .log
        .getLastPosition()
        .equals(new LogPosition(expected.lastEntryTerm(), expected.lastIndex()))) {
      reply.onFailure(prefix + " has changed since its status was read");
    } else if (group.applier.getStateMachine().isStopped()) {
      reply.onFailure(prefix + STOPPED_MESSAGE);
    } else {
      recoverGroup(group, reply);
    }
  }

  /**
   * Returns whether the clocks say that {@code group} stopped before the sender's recovery. An id
   * in the future shows no order, unless this node has been a member of that recovery.
   */
  static boolean hasStoppedBefore(RaftGroup group, Message.Header header) {
    return (group.getBarrierState() != JoinBarrier.State.JOINED
            || group.election.getLeaderlessNs() >= MIN_LEADERLESS_NS)
        && !group.getMetadata().hasContinuedAfter(header)
        && (hasRecipientParticipated(header)
            || header.recoveryId() <= group.getMedianWallClockMs());
  }

  /**
   * Returns whether this node has had a replica of the sender's recovery. A recovery clears all
   * incarnations, and its leaders name only those of replicas with its id.
   */
  static boolean hasRecipientParticipated(Message.Header header) {
    return header.recipientIncarnation() != Configuration.NO_INCARNATION;
  }

  /** Returns whether the sender's recovery lacks an entry that {@code group} knows as committed. */
  static boolean omitsCommits(RaftGroup group, Message.Header header) {
    return omitsEntries(group, header, group.getMetadata().committedEntry())
        || omitsEntries(group, header, group.log.getPosition(group.log.getCommitIndex()));
  }

  /**
   * Returns whether the sender's recovery lacks entries of {@code group} up to {@code position}.
   * Configurations do not count, because a recovery replaces them anyway.
   */
  static boolean omitsEntries(RaftGroup group, Message.Header header, LogPosition position) {
    GroupMetadata metadata = group.getMetadata();
    return metadata.isOmittedFromRecovery(header, position)
        && header
            .lineage()
            .findLastEntry(metadata.recoveryId())
            .filter(group.log::hasOnlyConfigurationsAfter)
            .isEmpty();
  }

  /**
   * Returns whether {@code group} continues a recovery that the sender's does not know, and that
   * may have been made later, while the sender's replicas were stopped.
   */
  static boolean mayFollowRecovery(RaftGroup group, Message.Header header) {
    GroupMetadata metadata = group.getMetadata();
    return header.lineage().restarted()
        && metadata.lineage().hasRecovery()
        && header.lineage().findLastEntry(metadata.recoveryId()).isEmpty()
        && omitsCommits(group, header);
  }

  private static void recoverGroup(RaftGroup group, ControlCallback reply) {
    HostContext context = group.context;
    GroupLog log = group.log;
    List<String> formerVoters =
        log.getConfiguration().members().stream()
            .filter(member -> member.role() != MemberRole.LEARNER)
            .map(Member::name)
            .toList();

    Discontinuity discontinuity = Discontinuity.create(context.loop.getRandom(), group);
    // A replica of a former epoch becomes one of the current epoch.
    long term =
        Math.max(
            group.getTerm(),
            GroupEpoch.getFirstTerm(context.epochPolicy.getMinEpoch(group.getGroupId())));
    LogPosition position =
        new LogPosition(
            discontinuity.getTermAfter(term),
            Math.max(log.getLastIndex() + MIN_INDEX_JUMP, discontinuity.getClockFloor()));
    context
        .loop
        .getLog()
        .logWarning(
            "group "
                + group.getGroupId()
                + ": forced recovery from entry "
                + log.getLastIndex()
                + " without a quorum of "
                + formerVoters);
    group.beginForcedRecovery(position.term());
    log.commitUpTo(log.getLastIndex());
    group.applier.requireCommittedEntries();
    group.applier.processCommittedEntries();
    while (group.applier.needsReplay()) {
      group.applier.runReplayStep(new StateBuffer());
    }
    group.applier.getStateMachine().onHistoryReset(position.index());
    if (!group.applier.getStateMachine().prepareSnapshot()) {
      // The commit index has no quorum, so the replica ignores its peers until it restarts.
      reply.onFailure("the replica of group " + group.getGroupId() + STOPPED_MESSAGE);
      return;
    }

    Configuration configuration =
        new Configuration(
            position,
            Stream.concat(Stream.of(context.nodeName), formerVoters.stream())
                .distinct()
                .map(name ->
                    new Member(
                        name,
                        name.equals(context.nodeName) ? MemberRole.VOTER : MemberRole.FORMER_VOTER,
                        Configuration.NO_INCARNATION))
                .toList());
    GroupMetadata metadata = group.getMetadata();
    group.snapshots.replaceLogAndMetadata(
        group.snapshots.createSnapshot(position, configuration),
        metadata.withNextRecoveryId(
            discontinuity.wallClockMs(),
            metadata.lineage().withAncestor(metadata.recoveryId(), log.getLastPosition())),
        () -> {
          group.finishForcedRecovery(formerVoters);
          reply.onSuccess(new WireWriter(0));
        });
  }
}
