package io.tieline.engine.rule;

import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.explain.PartitionCoverage;
import io.tieline.engine.rule.book.OperatorAction;
import io.tieline.engine.rule.book.RuleEntries;
import io.tieline.protocol.admin.AdminException;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The control methods of a partition's rules. Each takes a partition id first. */
public final class RuleMethods {
  /** What the methods need of a node. */
  public interface Host {
    /** Returns null unless the node is the partition's proven owner. */
    @Nullable RuleEvaluator findProvenRuleEvaluator(int partitionId);

    PartitionCoverage createCoverage(int partitionId);

    /** The node must own the partition. */
    List<SiteLink> listSiteLinks(int partitionId);

    void submitCommand(int partitionId, byte[] command, ControlCallback reply);
  }

  private final ControlServer server;
  private final Host host;

  private RuleMethods(ControlServer server, Host host) {
    this.server = server;
    this.host = host;
  }

  public static void registerMethods(ControlServer server, Host host) {
    RuleMethods methods = new RuleMethods(server, host);
    new ActionMethods(host).registerMethods(server);
    methods.registerMethod(
        RuleAdministration.AUDIT_METHOD,
        Role.VIEWER,
        (rules, request) -> rules.book.writeAudit(methods.writeCoverage(rules), request));
    methods.registerMethod(
        RuleAdministration.LIST_METHOD,
        Role.VIEWER,
        (rules, request) ->
            rules
                .createPage(
                    RuleFilter.read(request),
                    Math.min(request.readVarInt(), RulePage.MAX_STATUS_COUNT))
                .write(methods.writeCoverage(rules)));
    methods.registerMethod(
        RuleOperations.PREPARE_METHOD, Role.ADMIN, RuleEvaluator::prepareDecision);
    methods.registerMethod(
        ViewLister.LIST_METHOD,
        Role.ADMIN,
        (rules, request) ->
            ViewLister.answerRequest(
                rules.context.owner().getGraph(),
                host.listSiteLinks(rules.context.replica().getGroupId()),
                request));
    server.register(
        RuleOperations.LOG_METHOD,
        Role.ADMIN,
        (request, reply) ->
            host.submitCommand(
                request.readVarInt(),
                RuleEntries.encodeActionEvent(
                    new OperatorAction(
                        request.readString(),
                        "",
                        null,
                        reply.getTokenName(),
                        request.readString())),
                reply));
    methods.registerMethod(
        InhibitRecovery.READ_METHOD,
        Role.NODE,
        (rules, request) -> rules.book.policy.write(new WireWriter()));
    methods.registerMethod(
        PolicyReplicator.OFFER_METHOD,
        Role.NODE,
        (rules, request) ->
            new WireWriter().writeBoolean(request.readLong() != rules.book.policy.computeDigest()));
  }

  private WireWriter writeCoverage(RuleEvaluator rules) {
    int partitionId = rules.context.replica().getGroupId();
    PartitionCoverage coverage = host.createCoverage(partitionId);
    if (rules.mayHaveUndetectedLoss()) {
      coverage.markOutdated(partitionId);
    }
    return coverage.write(new WireWriter());
  }

  private void registerMethod(
      String name, Role role, BiFunction<RuleEvaluator, WireReader, WireWriter> handler) {
    server.register(
        name,
        role,
        (request, reply) -> {
          RuleEvaluator rules = host.findProvenRuleEvaluator(request.readVarInt());
          WireWriter body;
          try {
            body = rules == null ? null : handler.apply(rules, request);
          } catch (AdminException exception) {
            reply.onFailure(String.valueOf(exception.getMessage()));
            return;
          }
          if (body == null) {
            reply.onFailure("not the owner");
          } else {
            reply.onSuccess(body);
          }
        });
  }
}
