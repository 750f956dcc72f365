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
 * <p>The recovery starts a history that ranks above all that the replica knows; see {@link
 * HistoryArbiter}.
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
            group.arbiter.drawFirstTerm(term),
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
                .toList(),
            group.arbiter.createRecoveryLineage(position.term()));
    group.snapshots.replaceLogAndMetadata(
        group.snapshots.createSnapshot(position, configuration),
        group.getMetadata(),
        () -> {
          group.finishForcedRecovery(formerVoters);
          reply.onSuccess(new WireWriter(0));
        });
  }
}
