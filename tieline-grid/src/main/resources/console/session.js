// The connection to the node, and the token that it uses.

import { addSubmitListener, getElement } from "./widgets.js";

export const REDRAW_INTERVAL_MS = 200;

// The path is not a literal, so the type checker uses the client's source and not its compiled copy.
/** @type {typeof import("tieline")} */
const { Client } = await import(new URL("tieline.js", import.meta.url).href);
const token = sessionStorage.getItem("token") ?? undefined;

/** @param {string} reason */
function showSignInForm(reason) {
  sessionStorage.removeItem("token");
  getElement("sign-in-reason").textContent = token ? `Signed out: ${reason}.` : "This cluster needs a token.";
  getElement("sign-in").hidden = false;
  getElement("sign-out").hidden = getElement("content").hidden = true;
  // An open dialog makes the form inert. One that reports an action stays until the dispatcher closes it.
  if (!getElement("action-result").textContent) /** @type {HTMLDialogElement} */ (getElement("action")).close();
}

function createClient() {
  try {
    return new Client(location.origin, { token, intervalMs: REDRAW_INTERVAL_MS });
  } catch (error) {
    showSignInForm(/** @type {Error} */ (error).message);
    return new Client(location.origin);
  }
}

export function isSignedOut() {
  return !getElement("sign-in").hidden;
}

/** Sends a GET request. A refusal of the token ends the session. @param {string} path @returns {Promise<any>} */
export async function requestJson(path) {
  try {
    return await client.request(path);
  } catch (error) {
    const { cause, message } = /** @type {Error} */ (error);
    if (cause === 401 || cause === 403) {
      client.close();
      showSignInForm(message);
    }
    throw typeof cause === "number" ? error : new Error("the server does not answer");
  }
}

addSubmitListener("sign-in", "token", (text) => {
  sessionStorage.setItem("token", text);
  location.reload();
});
getElement("sign-out").hidden = !token;
getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem("token");
  location.reload();
});

export const client = createClient();
