// Rules, their shed state, and their decisions.
/** @import { Column } from "./tables.js" */
/**
 * @typedef {{ name: string, view: string, field: string, value: number | null, mode: string, shed_above?: number, shed_below?: number,
 *   state: string, state_since_unix_ms: number | null, phase: string, phase_since_unix_ms: number, reason: string | null,
 *   hold_ms: number, hold_elapsed_ms: number, undelivered_action: string | null }} Rule
 */
/** @typedef {{ id: string, decided_unix_ms: number, rule: string, action: string, outcome: string, view: string, field: string, value: number }} Decision */

import {
  formatCount,
  formatDuration,
  formatField,
  formatLabel,
  formatTime,
  formatWords,
  splitViewName,
} from "./format.js";
import { Resource } from "./resource.js";
import { createPagedTable, createPanel, createTextColumn } from "./tables.js";
import { NAME_COLUMN } from "./views.js";
import { addAction, createBadge, createText } from "./widgets.js";

const PAGE_SIZE = 10;
const MAX_DECISION_COUNT = 100;
const MAX_BANNER_NAME_COUNT = 5;

/** @type {Resource<{ rules: Rule[], unreachable_sites: string[] }>} */
const rules = new Resource("/v1/rules");

/** @param {Rule} rule */
function describeState({ state, state_since_unix_ms, mode, undelivered_action }) {
  if (undelivered_action) return `■ ${undelivered_action.toUpperCase()} NOT DELIVERED`;
  const text = { shed: mode === "armed" ? "■ SHED" : "▲ would shed", unknown: "▲ unknown" }[state] ?? `● ${state}`;
  return state_since_unix_ms ? `${text} since ${formatTime(state_since_unix_ms)}` : text;
}

/** @param {Rule} rule */
function getStateStatus({ state, mode, undelivered_action }) {
  if (undelivered_action) return "stale";
  if (state === "restored") return "fresh";
  return state === "shed" && mode === "armed" ? "out" : "degraded";
}

/** @param {Rule} rule */
function describePhase({ phase, phase_since_unix_ms, reason, hold_elapsed_ms, hold_ms }) {
  if (reason) return `▲ ${phase.toUpperCase()} since ${formatTime(phase_since_unix_ms)}: ${formatWords(reason)}`;
  return phase === "holding" ? `holding, ${formatDuration(hold_elapsed_ms)} of ${formatDuration(hold_ms)}` : phase;
}

/** @param {Rule} rule */
function describeCondition({ field, shed_above, shed_below }) {
  return `${formatLabel(field)} ${shed_above === undefined ? "<" : ">"} ${formatField(field, shed_above ?? shed_below)}`;
}

/** @type {Column<Rule>[]} */
const RULE_COLUMNS = [
  createTextColumn("Rule", (rule) => rule.name),
  NAME_COLUMN,
  {
    label: "State",
    createCell: (getRule) =>
      createBadge(
        () => getStateStatus(getRule()),
        () => describeState(getRule()),
      ),
  },
  {
    label: "Phase",
    createCell: (getRule) =>
      createBadge(
        () => (getRule().phase === "idle" ? "unknown" : "degraded"),
        () => describePhase(getRule()),
      ),
  },
  createTextColumn("Mode", (rule) => rule.mode),
  createTextColumn("Sheds if", describeCondition),
  createTextColumn("Value", (rule) => formatField(rule.field, rule.value), true),
];

/** @type {Column<Decision>[]} */
const DECISION_COLUMNS = [
  createTextColumn("Time", (decision) => formatTime(decision.decided_unix_ms)),
  createTextColumn("Rule", (decision) => decision.rule),
  NAME_COLUMN,
  createTextColumn("Action", (decision) => `${decision.action}, ${decision.outcome}`),
  createTextColumn("Value", (decision) => formatField(decision.field, decision.value), true),
];

/** @param {Rule} rule */
function computeSeverity(rule) {
  return (
    4 * Number(Boolean(rule.undelivered_action)) + 2 * Number(rule.state !== "restored") + Number(rule.phase !== "idle")
  );
}

/** Returns the region that a `region_global` view shows, or any other `view` itself. @param {string} view */
function getShownView(view) {
  const { type, id } = splitViewName(view);
  return type === "region_global" ? `region/${id.slice(0, id.lastIndexOf("@"))}` : view;
}

/** The rules that watch `view`, or all rules. Shed and blocked ones come first. @param {string} [view] */
export function createRulePanel(view) {
  const listRules = () =>
    (rules.reply?.rules ?? [])
      .filter((rule) => view === undefined || getShownView(rule.view) === getShownView(view))
      .sort((first, second) => computeSeverity(second) - computeSeverity(first));
  const count = createText("span", "muted", () => formatCount(rules.reply && listRules().length));
  return createPanel(
    "Rules",
    rules,
    count,
    createPagedTable(RULE_COLUMNS, listRules, (rule) => `${rule.name} ${rule.view}`, PAGE_SIZE),
  );
}

/** @param {string} label @param {(rule: Rule) => boolean} filter */
function describeArmedRules(label, filter) {
  const names = (rules.reply?.rules ?? [])
    .filter((rule) => rule.mode === "armed" && filter(rule))
    .map((rule) => rule.name);
  const remainder = names.length > MAX_BANNER_NAME_COUNT ? ` and ${names.length - MAX_BANNER_NAME_COUNT} more` : "";
  return names.length ? `${label}: ${names.slice(0, MAX_BANNER_NAME_COUNT).join(", ")}${remainder}. ` : "";
}

/** Names the armed rules that have shed load or cannot act. */
export function createRuleBanner() {
  const describeRules = () => {
    const sites = rules.reply?.unreachable_sites ?? [];
    const text =
      describeArmedRules("■ SHED NOT DELIVERED", (rule) => rule.undelivered_action === "shed") +
      describeArmedRules("■ RESTORE NOT DELIVERED", (rule) => rule.undelivered_action === "restore") +
      describeArmedRules("■ Load is shed by", (rule) => rule.state === "shed" && !rule.undelivered_action) +
      describeArmedRules("▲ Shed state unknown", (rule) => rule.state === "unknown" && !rule.undelivered_action) +
      describeArmedRules("▲ Blocked", (rule) => rule.phase === "blocked") +
      (sites.length ? `▲ The state of any rules in ${sites.join(", ")} is unknown. ` : "");
    const problem = rules.isLoading() ? "" : rules.describeProblem();
    return text ? text + problem : problem && `▲ The state of the rules is unknown. ${problem}`;
  };
  const banner = createText("p", "banner", describeRules);
  banner.element.setAttribute("role", "status");
  return addAction(() => rules.refresh(), banner);
}

export function createDecisionPanel() {
  /** @type {Resource<{ decisions: Decision[], unreachable_sites: string[] }>} */
  const audit = new Resource(`/v1/decisions?limit=${MAX_DECISION_COUNT}`);
  const listDecisions = () =>
    (audit.reply?.decisions ?? []).toSorted((first, second) => second.decided_unix_ms - first.decided_unix_ms);
  const content = createPagedTable(DECISION_COLUMNS, listDecisions, (decision) => decision.id, PAGE_SIZE);
  const summary = createText("span", "muted", () =>
    listDecisions().length < MAX_DECISION_COUNT ? "newest first" : `only the newest ${MAX_DECISION_COUNT}`,
  );
  return createPanel("Decisions", audit, summary, content);
}
