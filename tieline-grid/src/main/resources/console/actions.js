// A dispatcher's actions on rules. Each needs a reason and a confirmation, and reports its result.
/**
 * `rule` is null for all rules. A release has the `inhibit` of its row, and a restore of all views their `viewCount`.
 * @typedef {{ action: string, rule: string | null, view: string | null, viewCount?: number, inhibit?: { id: string, operator: string | null, reason: string } }} Action
 */
/** @import { Widget } from "./widgets.js" */

import { cluster } from "./cluster.js";
import { formatCount } from "./format.js";
import { client } from "./session.js";
import { addAction, addSubmitListener, createList, createText, getElement, setText } from "./widgets.js";

/** @type {Record<string, string>} */
const EFFECTS = {
  inhibit: "No shed or restore is decided until the release. Load that is shed stays shed.",
  release: "Rules decide again, unless another inhibit applies.",
  shed: "This disconnects load now, whatever the view shows, until a dispatcher restores it.",
  restore: "This reconnects load, whatever the view shows.",
};

/** An action expires before the client's timeout of 10 s. */
const EXPIRY_MS = 6000;

const dialog = /** @type {HTMLDialogElement} */ (getElement("action"));
const form = /** @type {HTMLFormElement} */ (getElement("action-form"));

/** The action as it was when the dialog opened, whatever its row shows by now. @type {Action | null} */
let openAction = null;

/** @param {Omit<Action, "action">} target */
export function describeTarget({ rule, view }) {
  return rule === null ? "all rules" : view === null ? rule : `${rule} on ${view}`;
}

/** @param {string} action */
function formatAction(action) {
  return action[0].toUpperCase() + action.slice(1);
}

/** @param {string} text @param {boolean} confirmable */
function showResult(text, confirmable) {
  setText(getElement("action-result"), text);
  getElement("action-confirm").hidden = !confirmable;
  setText(getElement("action-close"), text ? "Close" : "Cancel");
}

/** @param {Action} action */
function describeSubject({ inhibit, viewCount }) {
  if (inhibit) return `This ends only the inhibit by ${inhibit.operator ?? "an operator"}: "${inhibit.reason}". `;
  return viewCount ? `Views that are shed or unknown, in the sites that answer: ${formatCount(viewCount)}. ` : "";
}

/** @param {Action} action */
function openDialog(action) {
  openAction = action;
  form.reset();
  setText(getElement("action-title"), `${formatAction(action.action)} ${describeTarget(action)}?`);
  setText(getElement("action-effect"), describeSubject(action) + EFFECTS[action.action]);
  showResult("", true);
  dialog.showModal();
}

/** Only a node's own statement shows that an action has had no effect. @param {unknown} error */
function describeFailure(error) {
  const { cause, message, problem } = /** @type {Error & { problem?: { result?: string } }} */ (error);
  if (problem?.result === "committed") return `■ Partly done: ${message}`;
  if (problem?.result === "refused" || (typeof cause === "number" && cause >= 400 && cause < 500))
    return `■ Refused: ${message}`;
  const detail = typeof cause === "number" ? message : "the server does not answer";
  return `■ The result is unknown. Check the rule's state before you repeat the action. Cause: ${detail}`;
}

/** Resolves to a description of the result. @param {Action} action @param {string} reason */
async function sendAction({ action, rule, view, inhibit }, reason) {
  const path = `/v1/rules/${rule === null ? "" : `${encodeURIComponent(rule)}/`}${action}`;
  // The node's own clock dates the expiry, so no delay of the request and no wrong clock of the browser extends it.
  /** @type {{ now_unix_ms: number } | Error} */
  const clock = await client.request("/v1/cluster").catch((error) => error);
  if (!("now_unix_ms" in clock))
    return `■ Not sent: ${typeof clock.cause === "number" ? clock.message : "the server does not answer"}. Nothing was changed.`;
  const body = { reason, view, inhibit_ids: inhibit && [inhibit.id], expires_unix_ms: clock.now_unix_ms + EXPIRY_MS };
  try {
    /** @type {{ outcome?: string, remaining_inhibits?: object[] }} */
    const { outcome, remaining_inhibits } = await client.request(path, JSON.stringify(body));
    if (outcome) return `● The ${action} is decided. The rule's state shows whether its receiver confirms it.`;
    if (action === "restore") return "● The restores have started.";
    return `● The ${action} is in force in every site.${remaining_inhibits?.length ? " Another inhibit still applies." : ""}`;
  } catch (error) {
    return describeFailure(error);
  }
}

addSubmitListener("action-form", "reason", async (reason) => {
  const action = openAction;
  if (action === null || getElement("action-confirm").hidden) return;
  showResult("Sending…", false);
  const result = await sendAction(action, reason);
  if (openAction !== action) return;
  showResult(result, result.startsWith("■"));
  // A failure must be seen, even if the dialog was closed meanwhile.
  if (!dialog.open && result.startsWith("■")) dialog.showModal();
});
// The first click of a double click changes which button is under the pointer, so the second one does nothing.
getElement("action-confirm").addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
getElement("action-close").addEventListener("click", (event) => event.detail > 1 || dialog.close());

export function mayDispatch() {
  return ["dispatcher", "admin"].includes(cluster.reply?.role ?? "");
}

/** A button for each action, if the token may take them. @param {() => Action[]} listActions @returns {Widget} */
export function createActionButtons(listActions) {
  return createList(
    "span",
    "actions",
    () => (mayDispatch() ? listActions() : []),
    ({ action }) => action,
    (getAction) => {
      const button = createText("button", "", () => {
        const { action, rule } = getAction();
        return formatAction(action) + (rule === null ? " all rules" : "");
      });
      button.element.addEventListener("click", () => openDialog(getAction()));
      const getLabel = () => `${formatAction(getAction().action)} ${describeTarget(getAction())}`;
      return addAction((element) => element.setAttribute("aria-label", getLabel()), button);
    },
  );
}
