package io.tieline.server.rule;

import static io.tieline.formats.ViewJson.formatName;

import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.RuleFilter.Selection;
import io.tieline.engine.rule.WildcardStatus;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.CommandStatus;
import io.tieline.engine.rule.book.Inhibit;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleStatus;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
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
    ArrayNode removedRules = json.putArray("removed_rules");
    list.removedRules().forEach(status -> removedRules.add(formatStatus(status)));
    ArrayNode wildcards = json.putArray("wildcard_rules");
    list.wildcards().forEach(status -> wildcards.add(formatWildcard(status)));
    ArrayNode inhibits = json.putArray("inhibits");
    list.inhibits().forEach(inhibit -> inhibits.add(formatInhibit(inhibit)));
    list.unreachableSites().forEach(json.putArray("unreachable_sites")::add);
    return json;
  }

  private static ObjectNode formatWildcard(WildcardStatus status) {
    ObjectNode json = formatDefinition(status.rule(), false);
    for (Selection selection : Selection.values()) {
      json.put(
          (selection == Selection.ALL ? "view" : formatName(selection)) + "_count",
          status.getCount(selection));
    }
    return json;
  }

  public static ObjectNode formatInhibit(Inhibit inhibit) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("id", Inhibit.formatId(inhibit.id()))
        .put("rule", inhibit.rule().isEmpty() ? null : inhibit.rule())
        .put("view", Objects.toString(inhibit.view(), null))
        .put("operator", inhibit.operator().isEmpty() ? null : inhibit.operator())
        .put("reason", inhibit.reason())
        .put("since_unix_ms", inhibit.unixMs());
  }

  private static ObjectNode formatDefinition(Rule rule, boolean removed) {
    boolean shedsAbove = rule.shedsAbove();
    return JsonNodeFactory.instance
        .objectNode()
        .put("name", rule.name())
        .put("view", rule.view().toString())
        .put("below", Objects.toString(rule.below(), null))
        .put("field", rule.field())
        .put(shedsAbove ? "shed_above" : "shed_below", rule.threshold())
        .put(shedsAbove ? "restore_below" : "restore_above", rule.restoreThreshold())
        .put("hold_ms", rule.holdMs())
        .put("max_held_percent", rule.maxHeldPercent())
        .put("max_clock_lag_ms", rule.maxClockLagMs())
        .put("accept_unproven", rule.acceptUnproven())
        .put("restore", rule.restoration().manual() ? "manual" : "automatic")
        .put("restore_hold_ms", rule.restoration().holdMs())
        .put("min_shed_ms", rule.restoration().minShedMs())
        .put("restore_spread_ms", rule.restoration().spreadMs())
        .put("restore_after_ms", rule.restoreAfterMs())
        .put("shed_effect_ms", rule.shedEffectMs())
        .put("mode", removed ? "removed" : rule.armed() ? "armed" : "shadow")
        .put("expiry_ms", rule.expiryMs());
  }

  private static ObjectNode formatStatus(RuleStatus status) {
    CommandStatus command = status.command();
    String state =
        switch (command.state()) {
          case SHED -> "shed";
          case RESTORE -> "restored";
          case NONE -> "unknown";
        };
    return formatDefinition(status.rule(), command.removed())
        .put("inhibited", command.inhibited())
        .put("state", state)
        .put("state_since_unix_ms", convertTime(command.sinceUnixMs()))
        .put(
            "undelivered_action",
            command.unconfirmedAction() == Action.NONE
                ? null
                : formatName(command.unconfirmedAction()))
        .put("delivery", DecisionJson.formatDelivery(command.delivery()))
        .put("awaiting_restore", command.awaitingRestore())
        .put("restore_due_unix_ms", convertTime(command.restoreDueUnixMs()))
        .put("phase", formatName(status.phase()))
        .put("phase_since_unix_ms", status.sinceUnixMs())
        .put(
            "reason",
            status.reason() == RuleStatus.Reason.NONE ? null : formatName(status.reason()))
        .put("hold_elapsed_ms", status.holdElapsedMs())
        .put("value", DecisionJson.convertNumber(status.value()))
        .put("source_count", status.sourceCount())
        .put("held_source_count", status.heldSourceCount())
        .put(
            "unproven_source_count",
            status.unprovenSourceCount() < 0 ? null : Long.valueOf(status.unprovenSourceCount()));
  }

  private static @Nullable Long convertTime(long unixMs) {
    return unixMs == 0 ? null : unixMs;
  }
}
