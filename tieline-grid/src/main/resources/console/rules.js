// Rules, their shed state, and their decisions.
/** @import { Column } from "./tables.js" */
/**
 * @typedef {{ name: string, view: string, field: string, value: number | null, mode: string, shed_above?: number, shed_below?: number,
 *   state: string, state_since_unix_ms: number | null, phase: string, phase_since_unix_ms: number, reason: string | null,
 *   hold_ms: number, hold_elapsed_ms: number, undelivered_action: string | null, delivery: string | null, awaiting_restore: boolean,
 *   restore_due_unix_ms: number | null, unproven_source_count: number | null, inhibited: boolean,
 *   isUnreachable?: boolean }} Rule
 */
/**
 * @typedef {Pick<Rule, "name" | "view" | "field" | "mode" | "shed_above" | "shed_below"> & { below: string | null }
 *   & Record<`${"view" | "shed" | "unknown" | "awaiting_restore" | "holding" | "blocked" | "inhibited" | "pending" | "undelivered"}_count`, number>} Wildcard
 */
/** @typedef {{ id: string, rule: string | null, view: string | null, operator: string | null, reason: string, since_unix_ms: number }} Inhibit */
/**
 * `problemStates` are those of wildcard rules that are undelivered or unknown.
 * @typedef {{ rules: Rule[], removed_rules: Rule[], wildcard_rules: Wildcard[], inhibits: Inhibit[], unreachable_sites: string[],
 *   next_cursor?: string | null, problemStates?: Rule[], hasMoreProblemStates?: boolean }} RuleList
 */
/** @typedef {{ id: string, decided_unix_ms: number, rule: string, action: string, outcome: string, operator: string | null, reason: string | null,
 *   view: string, field: string, value: number }} Decision */

import { createActionButtons, describeTarget, mayDispatch } from "./actions.js";
import {
  formatCount,
  formatDuration,
  formatField,
  formatLabel,
  formatTime,
  formatWords,
  NO_VALUE,
  splitViewName,
} from "./format.js";
import { readView } from "./live-view.js";
import { Resource } from "./resource.js";
import { requestJson } from "./session.js";
import { loadDescendants } from "./substations.js";
import { createPagedTable, createPanel, createTextColumn } from "./tables.js";
import { NAME_COLUMN } from "./views.js";
import { addAction, createBadge, createText, createWidget } from "./widgets.js";

const PAGE_SIZE = 10;
const MAX_DECISION_COUNT = 100;
const MAX_BANNER_NAME_COUNT = 5;
const MAX_PROBLEM_STATE_COUNT = 100;
const MAX_SHED_STATE_COUNT = 1000;
const DESCENDANT_INTERVAL_MS = 10_000;

/** @type {Resource<RuleList>} */
const rules = new Resource("/v1/rules", undefined, loadRules);

/** The counts of the last reply to which every site contributed. @type {Wildcard[]} */
let completeWildcards = [];

/** @param {Rule} rule */
function getRuleKey({ name, view }) {
  return JSON.stringify([name, view]);
}

/** Appends those of `formerRules` that an incomplete `reply` lacks. @param {RuleList} reply @param {Rule[]} formerRules @returns {RuleList} */
function addUnreachableRules(reply, formerRules) {
  const listedKeys = new Set(reply.rules.map(getRuleKey));
  const unreachableRules = (reply.unreachable_sites.length ? formerRules : [])
    .filter((rule) => !listedKeys.has(getRuleKey(rule)))
    .map((rule) => ({ ...rule, isUnreachable: true }));
  return { ...reply, rules: [...reply.rules, ...unreachableRules] };
}

/** Resolves to some of the states of wildcard rules that are undelivered or unknown. @param {RuleList} reply */
async function loadProblemStates({ wildcard_rules }) {
  const filters = /** @type {const} */ (["undelivered", "unknown"]).filter((state) =>
    wildcard_rules.some((rule) => rule[`${state}_count`] > 0),
  );
  /** @type {RuleList[]} */
  const pages = await Promise.all(
    filters.map((state) => requestJson(`/v1/rules?state=${state}&limit=${MAX_PROBLEM_STATE_COUNT}`)),
  );
  const states = pages
    .flatMap((page) => page.rules)
    .filter((rule) => wildcard_rules.some(({ name }) => name === rule.name));
  return {
    problemStates: [...new Map(states.map((rule) => [getRuleKey(rule), rule])).values()],
    hasMoreProblemStates: pages.some((page) => page.next_cursor),
  };
}

/** Adds the removed rules that have shed load, and the last known rules of unreachable sites. @param {string} path @returns {Promise<RuleList>} */
async function loadRules(path) {
  /** @type {RuleList} */
  const reply = await requestJson(path);
  if (reply.unreachable_sites.length === 0) completeWildcards = reply.wildcard_rules;
  const problems = await loadProblemStates(reply);
  return addUnreachableRules(
    { ...reply, rules: [...reply.rules, ...reply.removed_rules], ...problems },
    rules.reply?.rules ?? [],
  );
}

/** Returns whether the rule's state describes a breaker. A disarmed rule's does until its load is restored. @param {Rule} rule */
function controlsLoad({ mode, awaiting_restore }) {
  return mode !== "shadow" || awaiting_restore;
}

/** A receiver that has not answered may still have acted. @param {Rule} rule */
function describeDelivery({ undelivered_action, delivery }) {
  const problem = { not_delivered: "NOT DELIVERED", rejected: "REJECTED" }[delivery ?? ""] ?? "NOT CONFIRMED";
  return undelivered_action ? `■ ${undelivered_action.toUpperCase()} ${problem}` : "";
}

/** @param {Rule} rule */
function describeState(rule) {
  const { state, state_since_unix_ms, undelivered_action } = rule;
  if (undelivered_action) return describeDelivery(rule);
  const text = { shed: controlsLoad(rule) ? "■ SHED" : "▲ would shed", unknown: "▲ unknown" }[state] ?? `● ${state}`;
  return state_since_unix_ms ? `${text} since ${formatTime(state_since_unix_ms)}` : text;
}

/** @param {Rule} rule */
function getStateStatus(rule) {
  if (rule.undelivered_action || rule.isUnreachable) return "stale";
  if (rule.state === "restored") return "fresh";
  return rule.state === "shed" && controlsLoad(rule) ? "out" : "degraded";
}

/** @param {Rule} rule */
function describePhase({ phase, phase_since_unix_ms, reason, hold_elapsed_ms, hold_ms, ...rule }) {
  if (rule.isUnreachable) return "■ UNREACHABLE: last known state";
  if (rule.awaiting_restore) {
    const due = rule.restore_due_unix_ms ? `at ${formatTime(rule.restore_due_unix_ms)}` : "by an operator";
    return `▲ AWAITING RESTORE ${due}: ${formatWords(reason ?? phase)}`;
  }
  if (reason) return `▲ ${phase.toUpperCase()} since ${formatTime(phase_since_unix_ms)}: ${formatWords(reason)}`;
  return phase === "holding" ? `holding, ${formatDuration(hold_elapsed_ms)} of ${formatDuration(hold_ms)}` : phase;
}

/** @param {Rule | Wildcard} rule */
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
        () => (getRule().phase === "idle" && !getRule().isUnreachable ? "unknown" : "degraded"),
        () => describePhase(getRule()),
      ),
  },
  createTextColumn("Mode", (rule) => rule.mode),
  createTextColumn("Sheds if", describeCondition),
  createTextColumn("Value", (rule) => formatField(rule.field, rule.isUnreachable ? null : rule.value), true),
  createTextColumn(
    "Unproven meters",
    (rule) => formatCount(rule.isUnreachable ? null : rule.unproven_source_count),
    true,
  ),
];

/** @type {Column<Wildcard>[]} */
const WILDCARD_COLUMNS = [
  createTextColumn("Rule", (rule) => rule.name),
  createTextColumn("Covers", (rule) => rule.view + (rule.below ? ` below ${rule.below}` : "")),
  createTextColumn("Mode", (rule) => rule.mode),
  createTextColumn("Sheds if", describeCondition),
  createTextColumn("Views", (rule) => formatCount(rule.view_count), true),
  createTextColumn("Shed", (rule) => formatCount(rule.shed_count), true),
  createTextColumn("Unknown", (rule) => formatCount(rule.unknown_count), true),
  createTextColumn("Holding", (rule) => formatCount(rule.holding_count), true),
  createTextColumn("Blocked", (rule) => formatCount(rule.blocked_count), true),
];

/** @type {Column<Inhibit>[]} */
const INHIBIT_COLUMNS = [
  createTextColumn("Applies to", describeTarget),
  createTextColumn("Since", (inhibit) => formatTime(inhibit.since_unix_ms)),
  createTextColumn("By", (inhibit) => inhibit.operator ?? ""),
  createTextColumn("Reason", (inhibit) => inhibit.reason),
];

/**
 * Adds the buttons, if the token may use them.
 * @template T
 * @param {Column<T>[]} columns @param {(item: T) => import("./actions.js").Action[]} listActions @returns {Column<T>[]}
 */
function addActionColumn(columns, listActions) {
  if (!mayDispatch()) return columns;
  return [...columns, { label: "Actions", createCell: (getItem) => createActionButtons(() => listActions(getItem())) }];
}

/** @param {Rule} rule */
function listRuleActions(rule) {
  // An action on a view with this id would apply to all views.
  if (splitViewName(rule.view).id === "*") return [];
  const actions = [
    rule.mode !== "removed" && "inhibit",
    rule.mode === "armed" && rule.state !== "shed" && "shed",
    controlsLoad(rule) && rule.state !== "restored" && "restore",
  ];
  return actions.flatMap((action) => (action ? [{ action, rule: rule.name, view: rule.view }] : []));
}

/** @param {Wildcard} wildcard */
function listWildcardActions({ name, view, mode, shed_count, unknown_count }) {
  const viewCount = shed_count + unknown_count;
  const restores = mode === "armed" && viewCount > 0 ? [{ action: "restore", rule: name, view, viewCount }] : [];
  return [{ action: "inhibit", rule: name, view: null }, ...restores];
}

/** @type {Column<Decision>[]} */
const DECISION_COLUMNS = [
  createTextColumn("Time", (decision) => formatTime(decision.decided_unix_ms)),
  createTextColumn("Rule", (decision) => decision.rule),
  NAME_COLUMN,
  createTextColumn(
    "Action",
    (decision) =>
      `${decision.action}, ${decision.outcome}${decision.reason ? `, by ${decision.operator ?? "an operator"}: ${decision.reason}` : ""}`,
  ),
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

/** Polls the states of wildcard rules that match `filter`, and keeps those of unreachable sites. @param {string} filter */
function createStateSource(filter) {
  /** @type {Resource<RuleList>} */
  const resource = new Resource(`/v1/rules?${filter}`, undefined, async (path) =>
    addUnreachableRules(await requestJson(path), listKnownStates()),
  );
  /** A state that the filter omits is no longer shed if its view's owner answers. @returns {Rule[]} */
  const listKnownStates = () =>
    (resource.reply?.rules ?? []).filter(
      (rule) => !rule.isUnreachable || readView(rule.view).reason === "owner_unreachable",
    );
  const listStates = () =>
    listKnownStates().map((rule) => (resource.isStale() ? { ...rule, isUnreachable: true } : rule));
  return { resource, listStates };
}

/** Polls the views below `area`. An incomplete reply keeps the former ones. @param {string} area */
function createDescendantResource(area) {
  /** @type {Resource<{ views: Set<string> }>} */
  const resource = new Resource(area, DESCENDANT_INTERVAL_MS, async () => {
    const reply = await loadDescendants(area);
    if (reply.unreachable_sites.length || reply.topology_changing)
      for (const view of resource.reply?.views ?? []) reply.views.add(view);
    return reply;
  });
  return resource;
}

/**
 * The rules that watch `view` or a view below it, or all rules. Shed and blocked ones come first. Of wildcard rules it has
 * the states on `view`, and others only if they are shed, undelivered or unknown.
 * @param {string} [view]
 */
function createStatePanel(view) {
  const descendants = view && /^(substation|region)/.test(view) ? createDescendantResource(view) : null;
  const spansViews = !view || descendants !== null;
  const sources = [
    ...(spansViews ? [`state=shed&limit=${MAX_SHED_STATE_COUNT}`] : []),
    ...(view ? [`view=${encodeURIComponent(view)}`] : []),
  ].map(createStateSource);
  const listSources = () => (rules.reply?.wildcard_rules.length ? sources : []);
  const listAllStates = () => [
    ...listSources().flatMap((source) => source.listStates()),
    ...(rules.reply?.problemStates ?? []),
    ...(rules.reply?.rules ?? []),
  ];
  /** @param {Rule} rule */
  const isOwnState = (rule) => view === undefined || getShownView(rule.view) === getShownView(view);
  const listResources = () => [
    ...listSources().map((source) => source.resource),
    ...(descendants && !listAllStates().every(isOwnState) ? [descendants] : []),
  ];
  const listRules = () =>
    [...new Map(listAllStates().map((rule) => [getRuleKey(rule), rule])).values()]
      .filter((rule) => isOwnState(rule) || descendants?.reply?.views.has(rule.view))
      .sort((first, second) => computeSeverity(second) - computeSeverity(first));
  const isTruncated = () =>
    spansViews && Boolean(listSources()[0]?.resource.reply?.next_cursor || rules.reply?.hasMoreProblemStates);
  const describeOmissions = () => {
    const problems = rules.describeProblem() + rules.describeGaps() ? [] : listResources();
    const problem = problems.map((resource) => resource.describeProblem() || resource.describeGaps()).find(Boolean);
    const truncation =
      "■ INCOMPLETE: too many views of the grid are shed, undelivered or unknown. A view's own page has its state.";
    return `${problem ?? ""} ${isTruncated() ? truncation : ""}`.trim();
  };
  const describeCount = () =>
    [rules, ...listResources()].some(({ reply }) => reply === null)
      ? NO_VALUE
      : `${isTruncated() ? "≥ " : ""}${formatCount(listRules().length)}`;
  const summary = createWidget(
    "span",
    "",
    createText("span", "muted", describeCount),
    " ",
    createActionButtons(() => [{ action: "inhibit", rule: null, view: null }]),
  );
  const table = createPagedTable(addActionColumn(RULE_COLUMNS, listRuleActions), listRules, getRuleKey, PAGE_SIZE);
  const refreshResources = () => {
    for (const resource of listResources()) resource.refresh();
  };
  return addAction(refreshResources, createPanel("Rules", rules, summary, { ...table, describeOmissions }));
}

/**
 * A panel that is hidden while it has no rows.
 * @template T
 * @param {string} title @param {Column<T>[]} columns @param {() => T[]} listItems @param {(item: T) => string} getKey
 */
function createOptionalPanel(title, columns, listItems, getKey) {
  const count = createText("span", "muted", () => formatCount(listItems().length));
  const panel = createPanel(title, rules, count, createPagedTable(columns, listItems, getKey, PAGE_SIZE));
  return addAction((element) => element.toggleAttribute("hidden", !listItems().length), panel);
}

/** The panels of the overview, or of the page of `view`. @param {string} [view] */
export function createRulePanels(view) {
  return [
    createOptionalPanel(
      "Inhibits",
      addActionColumn(INHIBIT_COLUMNS, (inhibit) => [
        { action: "release", rule: inhibit.rule, view: inhibit.view, inhibit },
      ]),
      () => rules.reply?.inhibits ?? [],
      (inhibit) => inhibit.id,
    ),
    createOptionalPanel(
      "Wildcard rules",
      addActionColumn(WILDCARD_COLUMNS, listWildcardActions),
      () => (view ? [] : (rules.reply?.wildcard_rules ?? [])),
      (rule) => rule.name,
    ),
    createStatePanel(view),
  ];
}

/** @param {string} label @param {string[]} names */
function describeNames(label, names) {
  const remainder = names.length > MAX_BANNER_NAME_COUNT ? ` and ${names.length - MAX_BANNER_NAME_COUNT} more` : "";
  return names.length ? `${label}: ${names.slice(0, MAX_BANNER_NAME_COUNT).join(", ")}${remainder}. ` : "";
}

/** Names each kind of failed delivery, with its rules and the views of wildcard rules. */
function describeDeliveryProblems() {
  const states = (rules.reply?.problemStates ?? []).filter((rule) => rule.undelivered_action);
  const namedStates = [
    ...(rules.reply?.rules ?? []).filter(controlsLoad).map((rule) => ({ rule, name: describeRule(rule) })),
    ...states.map((rule) => ({ rule, name: `${rule.name} on ${rule.view}` })),
  ];
  /** @param {string} problem */
  const listNames = (problem) =>
    namedStates.filter(({ rule }) => describeDelivery(rule) === problem).map(({ name }) => name);
  const problems = [...new Set(namedStates.map(({ rule }) => describeDelivery(rule)))]
    .filter(Boolean)
    .map((problem) => describeNames(problem, listNames(problem)));
  const wildcards = rules.reply?.wildcard_rules ?? [];
  const hasUnlistedStates = wildcards.reduce((sum, rule) => sum + rule.undelivered_count, 0) > states.length;
  const total = describeArmedRules(
    "■ COMMAND NOT CONFIRMED",
    () => false,
    (rule) => rule.undelivered_count,
  );
  return problems.join("") + (hasUnlistedStates || rules.reply?.unreachable_sites.length ? total : "");
}

/** @param {Rule} rule */
function describeRule({ name, isUnreachable }) {
  return name + (isUnreachable ? " (last known)" : "");
}

/** @param {string} label @param {(rule: Rule) => boolean} filter @param {(rule: Wildcard) => number} countViews */
function describeArmedRules(label, filter, countViews = () => 0) {
  /** @param {Wildcard[]} wildcards @param {string} suffix */
  const describeWildcards = (wildcards, suffix) =>
    wildcards
      .filter((rule) => rule.mode === "armed" && countViews(rule) > 0)
      .map((rule) => `${rule.name} on ${formatCount(countViews(rule))} of ${formatCount(rule.view_count)} ${suffix}`);
  const wildcards = rules.reply?.wildcard_rules ?? [];
  const wildcardNames = rules.reply?.unreachable_sites.length
    ? [
        ...describeWildcards(wildcards, "reachable views"),
        ...describeWildcards(completeWildcards, "views (last known)"),
      ]
    : describeWildcards(wildcards, "views");
  const names = (rules.reply?.rules ?? []).filter((rule) => controlsLoad(rule) && filter(rule)).map(describeRule);
  return describeNames(label, [...wildcardNames, ...names]);
}

/** Names the inhibits, and the armed rules that have shed load or cannot act. */
export function createRuleBanner() {
  const describeRules = () => {
    const sites = rules.reply?.unreachable_sites ?? [];
    const text =
      describeNames("■ INHIBITED", [...new Set(rules.reply?.inhibits.map(describeTarget))]) +
      describeDeliveryProblems() +
      describeArmedRules(
        "■ Load is shed by",
        (rule) => rule.state === "shed" && !rule.undelivered_action,
        (rule) => rule.shed_count - rule.pending_count,
      ) +
      describeArmedRules(
        "▲ Shed state unknown",
        (rule) => rule.state === "unknown" && !rule.undelivered_action,
        (rule) => rule.unknown_count - (rule.undelivered_count - rule.pending_count),
      ) +
      describeArmedRules(
        "▲ Awaiting restore",
        (rule) => rule.awaiting_restore,
        (rule) => rule.awaiting_restore_count,
      ) +
      describeArmedRules(
        "▲ Blocked",
        (rule) =>
          rule.phase === "blocked" && !rule.awaiting_restore && !rule.inhibited && rule.reason !== "restore_delayed",
        (rule) => rule.blocked_count,
      ) +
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
