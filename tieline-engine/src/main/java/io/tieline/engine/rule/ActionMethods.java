package io.tieline.engine.rule;

import io.tieline.engine.rule.book.Decision;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Optional;

/**
 * The control methods with which an owner logs an operator's action before its deadline, or never.
 *
 * <p>A request can wait in a socket for any time, and clocks differ. So the caller first reads the
 * owner's clock, and adds the time that it has left when the reply arrives. That deadline is not
 * later than the caller's own, and only the process whose clock was read accepts it.
 */
final class ActionMethods {
  /**
   * The arguments are a partition id and whether a majority must confirm the owner first. The reply
   * is the clock's id and time.
   */
  static final String CLOCK_METHOD = "rule.read-clock";

  /**
   * The arguments are a partition id, the clock's id, the deadline, the entry, and the id suffix of
   * its decision or an empty string. The reply is why the entry was not proposed; or an empty
   * string and that decision, once the entry is applied. After a failure it may be in the log.
   */
  static final String SUBMIT_METHOD = "rule.submit-action";

  private static final long PROOF_POLL_INTERVAL_NS = 2_000_000;
  private static final long PROOF_TIMEOUT_NS = 1_000_000_000;
  private static final String NOT_OWNER_MESSAGE = "not the owner";

  private final RuleMethods.Host host;

  /** Random; 0 until the clock is first read. */
  private long clockId;

  ActionMethods(RuleMethods.Host host) {
    this.host = host;
  }

  /** Returns a monotonic time that includes the time for which the machine was suspended. */
  static long readClockNs(EventLoop loop) {
    return loop.getNowNs()
        + loop.getSleepDetector().getSleptNs(loop.getNowNs(), loop.getWallClockMs());
  }

  void registerMethods(ControlServer server) {
    server.register(CLOCK_METHOD, Role.ADMIN, this::readClock);
    server.register(SUBMIT_METHOD, Role.ADMIN, this::submitAction);
  }

  private void readClock(WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    boolean needsProof = request.readBoolean();
    RuleEvaluator rules = host.findProvenRuleEvaluator(partitionId);
    if (rules == null) {
      reply.onFailure(NOT_OWNER_MESSAGE);
    } else if (needsProof) {
      rules.context.replica().requestProof();
      waitForProof(partitionId, rules.context.loop().getNowNs(), reply);
    } else {
      sendClock(rules.context.loop(), reply);
    }
  }

  /** An owner that has just lost its majority would commit the entry when the majority returns. */
  private void waitForProof(int partitionId, long startNs, ControlCallback reply) {
    RuleEvaluator rules = host.findProvenRuleEvaluator(partitionId);
    if (rules == null) {
      reply.onFailure(NOT_OWNER_MESSAGE);
      return;
    }
    EventLoop loop = rules.context.loop();
    if (rules.context.replica().getProofNs() >= startNs) {
      sendClock(loop, reply);
    } else if (loop.getNowNs() - startNs > PROOF_TIMEOUT_NS) {
      reply.onFailure("no majority of partition " + partitionId + " confirms its owner");
    } else {
      loop.createTimer(() -> waitForProof(partitionId, startNs, reply))
          .scheduleBy(loop.getNowNs() + PROOF_POLL_INTERVAL_NS);
    }
  }

  private void sendClock(EventLoop loop, ControlCallback reply) {
    clockId = clockId == 0 ? loop.getRandom().nextLong(1, Long.MAX_VALUE) : clockId;
    reply.onSuccess(new WireWriter().writeLong(clockId).writeLong(readClockNs(loop)));
  }

  private void submitAction(WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    long requestClockId = request.readLong();
    long deadlineNs = request.readLong();
    byte[] entry = request.readBytes();
    String idSuffix = request.readString();
    RuleEvaluator rules = host.findProvenRuleEvaluator(partitionId);
    if (rules == null || requestClockId != clockId) {
      reply.onSuccess(new WireWriter().writeString(NOT_OWNER_MESSAGE));
    } else if (readClockNs(rules.context.loop()) >= deadlineNs) {
      reply.onSuccess(new WireWriter().writeString("the action arrived after its deadline"));
    } else {
      host.submitCommand(
          partitionId,
          entry,
          ControlCallback.of(
              applied -> {
                Optional<Decision> decision =
                    idSuffix.isEmpty() ? Optional.empty() : rules.book.audit.findDecision(idSuffix);
                reply.onSuccess(
                    new WireWriter()
                        .writeString("")
                        .writeList(
                            decision.stream().toList(), (writer, each) -> each.write(writer)));
              },
              reply::onFailure));
    }
  }
}
