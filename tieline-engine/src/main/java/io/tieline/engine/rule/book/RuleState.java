package io.tieline.engine.rule.book;

import io.tieline.engine.rule.book.Decision.Justification;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one rule on one view. Only applied log entries change it.
 *
 * <p>Invariant: once {@link #isUnrestored} is true, only a restore that the receiver confirms, or
 * that an operator records, makes it false or deletes the state.
 */
public final class RuleState {
  /** A decision carries the last logged owner time, and an idle owner logs it once a second. */
  public static final long MAX_OWNER_TIME_LAG_MS = 1_100;

  static final long NO_CLUSTER = 0;
  public static final long NOT_AWAITING = Long.MIN_VALUE;

  /** The stored flags. Format version 2 has the first, version 3 three, and version 4 four. */
  private static final int MOVING = 1;

  private static final int HAS_CLUSTER_ID = 2;
  private static final int HAS_UNCONFIRMED_ACTION = 4;
  private static final int HAS_SHED = 8;
  private static final int HAS_FORMER_NAMES = 16;
  private static final int MAY_LACK_COMMANDS = 64;
  private static final int SHED_UNKNOWN = 32;

  /** Bounds the {@link #formerNames} that no inhibit names. */
  private static final int MAX_FORMER_NAME_COUNT = 8;

  public Rule rule;

  /** The last armed definition of an unrestored rule that has been disarmed; otherwise null. */
  @Nullable Rule formerRule;

  /** Whether the rule has been removed, and is kept only until it is restored. */
  public boolean removed;

  /** Whether a wildcard rule of the partition's {@link RulePolicy} has created the state. */
  public boolean wildcard;

  /**
   * The instance in the policy of which {@link #rule} is known to be a copy. It is not stored, and
   * only saves an edit of the topology from comparing them.
   */
  @Nullable Rule knownWildcard;

  /** The parameter that is 100% of a {@link PercentField}; 0 for any other field. */
  public long percentBase;

  /** The cluster in which an operator last applied the rule. Format versions 1 and 2 have none. */
  long clusterId;

  /** The log index of the last change of {@link #rule} or {@link #lastAction}. */
  public long revision;

  /** {@link Action#NONE} if the receiver may be in either state. */
  public Action lastAction = Action.RESTORE;

  /**
   * Whether old disks may lack commands that followed {@link #lastAction}. The state is then
   * unknown, and a shed may follow a shed. No restore follows a restore by itself, because most
   * such breakers were never shed.
   */
  public boolean mayLackCommands;

  /**
   * Whether the state was restored before entries were lost. They may have had no shed, or a manual
   * one, so the rule must not restore.
   */
  public boolean shedUnknown;

  /** The action of the last command if its retries ended unconfirmed; otherwise NONE. */
  public Action unconfirmedAction = Action.NONE;

  /** The result of the last command whose retries have ended. */
  public Delivery delivery = Delivery.NONE;

  /** When {@link #lastAction} was set; 0 before the first decision. */
  public long lastActionUnixMs;

  /** The id of the version history in which {@link #lastAction} was decided. */
  long historyId;

  /** The command that is being delivered; 0 for none. */
  public long pendingSequence;

  /** Whether another partition may have imported the rule, so that it must not change here. */
  public boolean moving;

  /** The hold as the owner last logged it. */
  public @Nullable LoggedHold hold;

  /** That of the sheds since the last restore; null if there is none, or if it is unknown. */
  public @Nullable ShedBaseline baseline;

  /** Whether a shed may stand that {@link #baseline} lacks. A later shed does not change that. */
  boolean baselineLost;

  /** The owner time of the last shed, or of the end of its delivery; 0 if it is unknown. */
  long shedTimeMs;

  /** Whether an operator sent the standing shed, which then only an operator restores. */
  boolean shedByOperator;

  /**
   * The sequence of an operator's restore that the rule's own shed has superseded before its result
   * was known; otherwise 0. That result decides {@link #shedByOperator}.
   */
  public long supersededRestoreSequence;

  /** An operator's restore of all views of the rule, which this view has yet to send. */
  public @Nullable RestoreRequest requestedRestore;

  /** The request for which the pending command was decided; null for any other command. */
  public @Nullable RestoreRequest pendingRequest;

  /** The rules that this state continues on its view, oldest first. Their inhibits apply to it. */
  List<String> formerNames = List.of();

  /** The owner time since which the sources cannot show whether the shed is still needed. */
  public long awaitingSinceMs = NOT_AWAITING;

  RuleState(Rule rule, long revision, long clusterId) {
    this.rule = rule;
    this.revision = revision;
    this.clusterId = clusterId;
  }

  public RuleKey getKey() {
    return rule.getKey();
  }

  /** Returns the definition that has the webhook and the expiry of the rule's commands. */
  public Rule getCommandRule() {
    return formerRule == null ? rule : formerRule;
  }

  /** Returns whether a receiver may have executed a shed and no later restore. */
  public boolean isUnrestored() {
    return getCommandRule().armed() && (lastAction != Action.RESTORE || pendingSequence != 0);
  }

  /**
   * Returns whether the rule is unrestored, and its last command has neither failed nor been lost.
   */
  boolean hasStandingShed() {
    return isUnrestored() && lastAction != Action.NONE;
  }

  /**
   * Returns whether the view has left the rule's {@link Rule#below}, and no shed keeps the state.
   */
  boolean hasOutlivedCoverage(RulePolicy policy) {
    return wildcard
        && !removed
        && !moving
        && !hasStandingShed()
        && !policy.createCoverageTest(rule).test(rule.view());
  }

  /** Returns whether the rule's condition may cause {@code action} next. */
  public boolean mayDecide(Action action) {
    return action != lastAction
        || (action == Action.SHED && mayLackCommands && pendingSequence == 0);
  }

  /** See {@link CommandStatus#state}. */
  public Action getReceiverState() {
    return pendingSequence != 0 ? Action.SHED : mayLackCommands ? Action.NONE : lastAction;
  }

  /** Returns whether the rule was disarmed or removed while unrestored, and so decides nothing. */
  public boolean isDisarmed() {
    return removed || formerRule != null;
  }

  /** Returns whether only an operator, or {@link Rule#restoreAfterMs}, will end the shed. */
  public boolean isAwaitingRestore() {
    return lastAction != Action.RESTORE && (needsOperator() || awaitingSinceMs != NOT_AWAITING);
  }

  /** Returns whether the rule decides no restore by itself. */
  public boolean needsOperator() {
    return isDisarmed() || shedByOperator || rule.restoration().manual();
  }

  boolean isInhibited(RulePolicy policy) {
    for (String name : formerNames) {
      if (policy.isInhibited(name, rule.view())) {
        return true;
      }
    }
    return policy.isInhibited(rule.name(), rule.view());
  }

  /** Returns whether an inhibit applies that {@code request} does not override. */
  public boolean isRequestBlocked(@Nullable RestoreRequest request, RulePolicy policy) {
    return request != null
        && isInhibited(policy)
        && policy.listInhibits().stream()
            .anyMatch(inhibit ->
                (inhibit.view() == null || inhibit.view().equals(rule.view()))
                    && (inhibit.rule().isEmpty()
                        || inhibit.rule().equals(rule.name())
                        || formerNames.contains(inhibit.rule()))
                    && request.isBlockedBy(inhibit));
  }

  /**
   * Returns whether the rule's own shed ends {@link #requestedRestore}. It does unless the operator
   * has asked to end a known shed.
   */
  public boolean isRequestEndedByShed() {
    return lastAction != Action.SHED && !shedByOperator;
  }

  /** Returns null unless {@link #baseline} has every shed that may stand. */
  public @Nullable ShedBaseline getCompleteBaseline() {
    return baselineLost ? null : baseline;
  }

  /** Returns {@link #formerNames}, and then the present one. */
  List<String> listNames() {
    return Stream.concat(formerNames.stream(), Stream.of(rule.name())).toList();
  }

  /**
   * Sets {@link #formerNames} to those of {@code names} that an inhibit names. A standing shed also
   * keeps the last ones, because an inhibit from a disconnected site can arrive after the renaming.
   */
  void retainFormerNames(List<String> names, RulePolicy policy) {
    if (names.isEmpty()) {
      return;
    }
    List<String> others =
        names.stream().distinct().filter(name -> !name.equals(rule.name())).toList();
    int firstRecentIndex = others.size() - (isUnrestored() ? MAX_FORMER_NAME_COUNT : 0);
    formerNames =
        others.stream()
            .filter(name ->
                others.indexOf(name) >= firstRecentIndex || policy.hasInhibitOf(name, rule.view()))
            .toList();
  }

  /** Returns the owner time before which the rule decides no restore. */
  public long getEarliestRestoreMs() {
    long minShedMs = rule.restoration().minShedMs();
    return shedTimeMs == 0 || minShedMs == 0 ? 0 : shedTimeMs + minShedMs + MAX_OWNER_TIME_LAG_MS;
  }

  /** Returns whether the rule was armed in another cluster, from whose backup it has come. */
  public boolean isSuspended(long runningClusterId) {
    return getCommandRule().armed() && clusterId != NO_CLUSTER && clusterId != runningClusterId;
  }

  /**
   * Reverts {@link PossibleLosses#suspendRules} if the rule is disarmed, and so sends only what an
   * operator requests. A rule from another cluster stays suspended.
   */
  void endTakeoverSuspension(long runningClusterId) {
    if (isDisarmed() && clusterId == ~runningClusterId) {
      clusterId = runningClusterId;
    }
  }

  /**
   * Returns whether the standing shed may have lowered the load of an energized source. One of
   * formats 1 to 3 had no {@link Rule#shedEffectMs}, and so has no effect on such a source.
   */
  public boolean mayHaveShedPartially() {
    return rule.mayShedPartially() && (baseline != null || baselineLost);
  }

  void startRevision(long index) {
    revision = index;
    hold = null;
  }

  /**
   * The rule's own shed replaces a manual one whose restore may have been executed. The operator
   * has ordered that restore and is not told that it failed, so nobody relies on the manual shed.
   */
  void replaceManualShed() {
    if (lastAction == Action.RESTORE && pendingSequence != 0) {
      supersededRestoreSequence = pendingSequence;
    } else if (unconfirmedAction == Action.RESTORE && delivery.mayBeExecuted()) {
      shedByOperator = false;
    }
  }

  void cancelRequest(long index) {
    startRevision(index);
    requestedRestore = null;
  }

  /** Lets either action follow. */
  void forgetAction(long index, long wallClockMs) {
    startRevision(index);
    lastAction = Action.NONE;
    lastActionUnixMs = wallClockMs;
  }

  /** Call this if lost entries may have had commands. See {@link RuleBook#format5}. */
  void forgetHistory(long index, long wallClockMs, boolean format5) {
    forgetShed();
    baselineLost = true;
    shedUnknown |= format5 && rule.armed() && !isUnrestored();
    if (lastAction != Action.NONE) {
      forgetAction(index, wallClockMs);
    }
  }

  void shiftTimers(long shiftMs) {
    shedTimeMs += shedTimeMs == 0 ? 0 : shiftMs;
    awaitingSinceMs += awaitingSinceMs == NOT_AWAITING ? 0 : shiftMs;
  }

  void forgetShed() {
    baseline = null;
    baselineLost = false;
    awaitingSinceMs = NOT_AWAITING;
  }

  /** Writes the state with owner times relative to {@code baseMs}. */
  void write(WireWriter output, long baseMs) {
    write(output, baseMs, rule);
  }

  /** Writes {@code definition} in place of {@link #rule}. */
  void write(WireWriter output, long baseMs, Rule definition) {
    definition.write(output);
    output.writeVarLong(revision).writeVarLong(lastAction.ordinal()).writeVarLong(pendingSequence);
    output
        .writeLong(historyId)
        .writeVarLong(lastActionUnixMs)
        .writeByte(
            (moving ? MOVING : 0)
                | (mayLackCommands ? MAY_LACK_COMMANDS : 0)
                | (shedUnknown ? SHED_UNKNOWN : 0)
                | HAS_CLUSTER_ID
                | HAS_UNCONFIRMED_ACTION
                | HAS_SHED
                | HAS_FORMER_NAMES)
        .writeLong(clusterId)
        .writeVarLong(unconfirmedAction.ordinal())
        .writeBoolean(hold != null);
    if (hold != null) {
      hold.decodeHold().write(output, baseMs);
    }
    writeShed(output, baseMs);
    output.writeList(formerNames, WireWriter::writeString).writeBoolean(pendingRequest != null);
    if (pendingRequest != null) {
      pendingRequest.write(output);
    }
    output.writeVarLong(supersededRestoreSequence);
  }

  private void writeShed(WireWriter output, long baseMs) {
    output.writeVarLong(delivery.ordinal()).writeBoolean(removed).writeBoolean(formerRule != null);
    if (formerRule != null) {
      formerRule.write(output);
    }
    ShedBaseline.writeOptional(output, baseline).writeBoolean(baselineLost);
    output.writeBoolean(awaitingSinceMs != NOT_AWAITING);
    if (awaitingSinceMs != NOT_AWAITING) {
      output.writeSignedVarLong(baseMs - awaitingSinceMs);
    }
    output.writeBoolean(wildcard).writeSignedVarLong(percentBase).writeBoolean(shedTimeMs != 0);
    if (shedTimeMs != 0) {
      output.writeSignedVarLong(baseMs - shedTimeMs);
    }
    output.writeBoolean(shedByOperator).writeBoolean(requestedRestore != null);
    if (requestedRestore != null) {
      requestedRestore.write(output);
    }
  }

  static RuleState read(WireReader input, int formatVersion, long baseMs) {
    RuleState state =
        new RuleState(Rule.read(input, formatVersion), input.readVarLong(), NO_CLUSTER);
    state.lastAction = input.readEnum(Action.values());
    state.pendingSequence = input.readVarLong();
    if (formatVersion > 1) {
      state.historyId = input.readLong();
      state.lastActionUnixMs = input.readVarLong();
      int flags = input.readIndex(2 * MAY_LACK_COMMANDS);
      state.moving = (flags & MOVING) != 0;
      state.mayLackCommands = (flags & MAY_LACK_COMMANDS) != 0;
      state.shedUnknown = (flags & SHED_UNKNOWN) != 0;
      state.clusterId = (flags & HAS_CLUSTER_ID) == 0 ? NO_CLUSTER : input.readLong();
      state.unconfirmedAction =
          (flags & HAS_UNCONFIRMED_ACTION) == 0 ? Action.NONE : input.readEnum(Action.values());
      state.hold = input.readBoolean() ? LoggedHold.read(input, baseMs) : null;
      if ((flags & HAS_SHED) != 0) {
        state.readShed(input, baseMs);
      }
      if ((flags & HAS_FORMER_NAMES) != 0) {
        state.requestedRestore = input.readBoolean() ? RestoreRequest.read(input) : null;
        state.formerNames = input.readList(WireReader::readString);
        state.pendingRequest = input.readBoolean() ? RestoreRequest.read(input) : null;
        state.supersededRestoreSequence = input.readVarLong();
      } else if ((flags & HAS_SHED) != 0 && input.readBoolean()) {
        state.requestedRestore = new RestoreRequest(Justification.read(input), List.of());
      }
    }
    return state;
  }

  private void readShed(WireReader input, long baseMs) {
    delivery = input.readEnum(Delivery.values());
    removed = input.readBoolean();
    formerRule = input.readBoolean() ? Rule.read(input, Rule.FORMAT_VERSION) : null;
    baseline = ShedBaseline.readOptional(input);
    baselineLost = input.readBoolean();
    awaitingSinceMs = input.readBoolean() ? baseMs - input.readSignedVarLong() : NOT_AWAITING;
    wildcard = input.readBoolean();
    percentBase = input.readSignedVarLong();
    shedTimeMs = input.readBoolean() ? baseMs - input.readSignedVarLong() : 0;
    shedByOperator = input.readBoolean();
  }
}
