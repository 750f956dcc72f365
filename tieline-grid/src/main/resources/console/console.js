// Routes between pages and redraws. Ages run in the browser, so they need no message.
/** @import { Widget } from "./widgets.js" */

import { cluster } from "./cluster.js";
import { refreshViews } from "./live-view.js";
import { createPage } from "./pages.js";
import { isSignedOut, REDRAW_INTERVAL_MS } from "./session.js";
import { describeAlarm, siteLinks } from "./sites.js";
import { addSubmitListener, getElement, setText } from "./widgets.js";

/** The time that the first subscriptions get before their absence is an alarm. */
const ALARM_DELAY_MS = 2000;

/** @type {Widget | null} */
let page = null;
let alarmStartMs = Infinity;

function redraw() {
  if (isSignedOut()) return;
  cluster.refresh();
  if (cluster.reply === null) {
    setText(getElement("page"), cluster.describeProblem());
    return;
  }
  if (page === null) {
    page = createPage(location.hash.slice(1));
    getElement("page").replaceChildren(page.element);
    alarmStartMs = Math.min(alarmStartMs, performance.now() + ALARM_DELAY_MS);
  }
  refreshViews();
  siteLinks.refresh();
  page.refresh();
  const alarm = describeAlarm();
  setText(getElement("node"), `as seen from ${cluster.reply.node.name}`);
  setText(getElement("alarm"), performance.now() < alarmStartMs ? "" : alarm);
  getElement("alarm").hidden = !getElement("alarm").textContent;
}

addSubmitListener("search", "query", (query) => {
  location.hash = query ? `search=${encodeURIComponent(query)}` : "";
});
addEventListener("hashchange", () => {
  page = null;
  redraw();
  scrollTo(0, 0);
});
// Browsers slow the timers of a hidden tab, so its picture may be old when it is shown again.
document.addEventListener("visibilitychange", redraw);
setInterval(redraw, REDRAW_INTERVAL_MS);
redraw();
