/** @import { View } from "tieline" */

/** @param {number | null | undefined} watts */
export function formatPower(watts) {
  if (watts == null) return "–";
  const exponent = Math.min(3, Math.floor(Math.log10(Math.max(1, Math.abs(watts))) / 3));
  return `${(watts / 1000 ** exponent).toFixed(exponent ? 2 : 0)} ${["W", "kW", "MW", "GW"][exponent]}`;
}

/** @param {number | null | undefined} count */
export function formatCount(count) {
  return count == null ? "–" : count.toLocaleString("en-US");
}

/** Rounds up, so that an age is never understated. @param {number} ageMs */
function formatDuration(ageMs) {
  return ageMs < 120_000 ? `${(Math.ceil(ageMs / 100) / 10).toFixed(1)} s` : `${Math.ceil(ageMs / 60_000)} min`;
}

/** @param {View} view */
export function formatAge(view) {
  if (view.age_ms !== null) return formatDuration(view.age_ms);
  return view.estimated_age_ms === null ? "age unknown" : `about ${formatDuration(view.estimated_age_ms)}`;
}

/** Each status has its own word and symbol, so colour is never the only signal. @param {View} view */
export function formatStatus(view) {
  if (view.version === null) return view.reason === "not_found" ? "✕ not found" : "■ NO DATA";
  if (view.status === "stale") return `■ STALE ${formatAge(view)} · v${view.version}`;
  return view.status === "degraded" ? "▲ degraded" : "● fresh";
}

/** @param {string} name */
export function splitViewName(name) {
  const separatorIndex = name.indexOf("/");
  return { type: name.slice(0, separatorIndex), id: name.slice(separatorIndex + 1) };
}
