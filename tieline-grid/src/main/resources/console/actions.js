// A dispatcher's actions on rules. Each needs a reason and a confirmation, and reports its result.
/** `rule` is null for all rules. @typedef {{ action: string, rule: string | null, view: string | null }} Action */
/** @import { Widget } from "./widgets.js" */

import { cluster } from "./cluster.js";
import { client } from "./session.js";
import { addAction, addSubmitListener, createList, createText, getElement, setText } from "./widgets.js";

/** @type {Record<string, string>} */
const EFFECTS = {
  inhibit: "No shed or restore is decided until the release. Load that is shed stays shed.",
  release: "Rules decide again, unless another inhibit applies.",
  shed: "This disconnects load now, whatever the view shows, until a dispatcher restores it.",
  restore: "This reconnects load, whatever the view shows.",
};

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
function openDialog(action) {
  openAction = action;
  form.reset();
  setText(getElement("action-title"), `${formatAction(action.action)} ${describeTarget(action)}?`);
  setText(getElement("action-effect"), EFFECTS[action.action]);
  showResult("", true);
  dialog.showModal();
}

/** Resolves to a description of the result. @param {Action} action @param {string} reason */
async function sendAction({ action, rule, view }, reason) {
  const path = `/v1/rules/${rule === null ? "" : `${encodeURIComponent(rule)}/`}${action}`;
  try {
    /** @type {{ outcome?: string }} */
    const { outcome } = await client.request(path, JSON.stringify({ reason, view }));
    if (outcome) return `● The ${action} is decided. The rule's state shows whether its receiver confirms it.`;
    return action === "restore" ? "● The restores have started." : `● The ${action} is in force in every site.`;
  } catch (error) {
    const { cause, message } = /** @type {Error} */ (error);
    return `■ ${typeof cause === "number" ? message : "The server does not answer, so the result is unknown."}`;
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
getElement("action-close").addEventListener("click", () => dialog.close());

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
