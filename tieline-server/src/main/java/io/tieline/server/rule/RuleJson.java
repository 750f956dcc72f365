package io.tieline.server.rule;

import static io.tieline.server.http.ViewJson.formatName;

import io.tieline.api.ActorSchema;
import io.tieline.engine.rule.Action;
import io.tieline.engine.rule.Rule;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.RuleStatus;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of the rules and their statuses. It never has a webhook. */
public final class RuleJson {
  private RuleJson() {}

  public static ObjectNode formatRules(RuleList list) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    ArrayNode rules = json.putArray("rules");
    list.rules().forEach(status -> rules.add(formatStatus(status)));
    list.unreachableSites().forEach(json.putArray("unreachable_sites")::add);
    return json;
  }

  private static ObjectNode formatStatus(RuleStatus status) {
    Rule rule = status.rule();
    boolean shedsAbove = rule.threshold() > rule.restoreThreshold();
    String state =
        switch (status.lastAction()) {
          case SHED -> "shed";
          case RESTORE -> "restored";
          case NONE -> "unknown";
        };
    return JsonNodeFactory.instance
        .objectNode()
        .put("name", rule.name())
        .put("view", rule.view().toString())
        .put("field", rule.field())
        .put(shedsAbove ? "shed_above" : "shed_below", rule.threshold())
        .put(shedsAbove ? "restore_below" : "restore_above", rule.restoreThreshold())
        .put("hold_ms", rule.holdMs())
        .put("max_held_percent", rule.maxHeldPercent())
        .put("max_clock_lag_ms", rule.maxClockLagMs())
        .put("mode", rule.armed() ? "armed" : "shadow")
        .put("expiry_ms", rule.expiryMs())
        .put("state", state)
        .put(
            "state_since_unix_ms",
            status.lastActionUnixMs() == 0 ? null : Long.valueOf(status.lastActionUnixMs()))
        .put(
            "undelivered_action",
            status.undeliveredAction() == Action.NONE
                ? null
                : formatName(status.undeliveredAction()))
        .put("phase", formatName(status.phase()))
        .put("phase_since_unix_ms", status.sinceUnixMs())
        .put(
            "reason",
            status.reason() == RuleStatus.Reason.NONE ? null : formatName(status.reason()))
        .put("hold_elapsed_ms", status.holdElapsedMs())
        .put("value", status.value() == ActorSchema.NULL ? null : Long.valueOf(status.value()))
        .put("source_count", status.sourceCount())
        .put("held_source_count", status.heldSourceCount());
  }
}
