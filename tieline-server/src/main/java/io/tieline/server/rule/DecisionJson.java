package io.tieline.server.rule;

import static io.tieline.server.http.ViewJson.formatName;

import io.tieline.engine.rule.Decision;
import io.tieline.engine.rule.RuleAdministration.Audit;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of commands and of the audit log. */
public final class DecisionJson {
  private DecisionJson() {}

  /** Returns the body of a webhook request. */
  static ObjectNode formatCommand(Decision decision) {
    Decision.Evidence evidence = decision.evidence();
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
        .put("value", evidence.value())
        .put("decided_unix_ms", decision.decidedUnixMs())
        .put("expires_unix_ms", decision.getExpiresUnixMs());
  }

  public static ObjectNode formatAudit(Audit audit) {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("rule_count", audit.ruleCount());
    ArrayNode decisions = json.putArray("decisions");
    audit
        .decisions()
        .forEach(decision ->
            decisions.add(formatCommand(decision).put("outcome", formatName(decision.outcome()))));
    audit.unreachableSites().forEach(json.putArray("unreachable_sites")::add);
    return json;
  }
}
