package io.tieline.server.rule;

import static io.tieline.formats.ViewJson.formatName;

import io.tieline.api.ActorSchema;
import io.tieline.engine.rule.RuleAdministration.Audit;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Delivery;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of commands and of the audit log. */
public final class DecisionJson {
  private DecisionJson() {}

  /** Returns the body of a webhook request. */
  static ObjectNode formatCommand(Decision decision) {
    Decision.Evidence evidence = decision.evidence();
    Decision.Justification justification = decision.justification();
    return JsonNodeFactory.instance
        .objectNode()
        .put("id", decision.id())
        .put("sequence", decision.sequence())
        .put("rule", decision.rule())
        .put("action", formatName(decision.action()))
        .put("view", evidence.view().toString())
        .put("version", evidence.version())
        .put("status", formatName(evidence.status()))
        .put("age_ms", evidence.ageMs() < 0 ? null : Long.valueOf(evidence.ageMs()))
        .put("field", evidence.field())
        .put("value", convertNumber(evidence.value()))
        .put("cause", formatName(justification.cause()))
        .put("threshold", convertNumber(justification.threshold()))
        .put("proven_value", convertNumber(justification.provenValue()))
        .put("operator", justification.operator().isEmpty() ? null : justification.operator())
        .put("reason", justification.reason().isEmpty() ? null : justification.reason())
        .put("decided_unix_ms", decision.decidedUnixMs())
        .put("expires_unix_ms", decision.getExpiresUnixMs());
  }

  /** Returns one record of the audit log. */
  public static ObjectNode formatDecision(Decision decision) {
    return formatCommand(decision)
        .put("outcome", formatName(decision.outcome()))
        .put("delivery", formatDelivery(decision.delivery()));
  }

  static @Nullable Long convertNumber(long value) {
    return value == ActorSchema.NULL ? null : value;
  }

  static @Nullable String formatDelivery(Delivery delivery) {
    return delivery == Delivery.NONE ? null : formatName(delivery);
  }

  public static ObjectNode formatAudit(Audit audit) {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("rule_count", audit.ruleCount());
    ArrayNode decisions = json.putArray("decisions");
    audit.decisions().forEach(decision -> decisions.add(formatDecision(decision)));
    audit.unreachableSites().forEach(json.putArray("unreachable_sites")::add);
    return json;
  }
}
