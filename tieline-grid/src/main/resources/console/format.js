/** @import { View, ViewValue } from "tieline" */

export const NO_VALUE = "–";

/** The most power that a last gasp can have. */
const MAX_NOISE_POWER_W = 10;

/** @param {number | null | undefined} value @param {string} unit */
export function formatQuantity(value, unit) {
  if (value == null) return NO_VALUE;
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, Math.abs(value))) / 3));
  return `${(value / 1000 ** exponent).toFixed(exponent ? 2 : 0)} ${["", "k", "M", "G", "T"][exponent]}${unit}`;
}

/** @param {number | null | undefined} watts */
export function formatPower(watts) {
  return formatQuantity(watts, "W");
}

/** @param {number | null | undefined} count */
export function formatCount(count) {
  return count == null ? NO_VALUE : count.toLocaleString("en-US");
}

/** Returns the browser's local time, with the date unless it is today. @param {number | null | undefined} unixMs */
export function formatTime(unixMs) {
  if (!unixMs) return NO_VALUE;
  const time = new Date(unixMs);
  return time.toDateString() === new Date().toDateString()
    ? time.toLocaleTimeString([], { hourCycle: "h23" })
    : time.toLocaleString([], { hourCycle: "h23", dateStyle: "medium", timeStyle: "medium" });
}

/** Rounds up, so that an age is never understated. @param {number} ageMs */
export function formatDuration(ageMs) {
  if (ageMs < 120_000) return `${(Math.ceil(ageMs / 100) / 10).toFixed(1)} s`;
  return ageMs < 7_200_000 ? `${Math.ceil(ageMs / 60_000)} min` : `${Math.ceil(ageMs / 360_000) / 10} h`;
}

/** Formats a value in the unit that ends the name of its field. @param {string} field @param {number | null | undefined} value */
export function formatField(field, value) {
  if (value == null) return NO_VALUE;
  if (field.endsWith("_w")) return formatPower(value);
  if (field.endsWith("_wh")) return formatQuantity(value, "Wh");
  if (field.endsWith("_va")) return formatQuantity(value, "VA");
  if (field.endsWith("_mv")) return `${(value / 1000).toFixed(1)} V`;
  if (field.endsWith("_percent")) return `${formatCount(value)}%`;
  if (field.endsWith("_ms")) return formatTime(value);
  return field === "sequence" ? String(value) : formatCount(value);
}

/** A meter's ages count back from its newest reading and not from now, so they are shown as times. @param {string} field @param {ViewValue} value */
export function formatRowField(field, value) {
  const number = value[field];
  return field.endsWith("_age_ms") && number != null
    ? formatTime((value.timestamp_ms ?? 0) - number)
    : formatField(field, number);
}

/** @type {Record<string, string>} */
const IRREGULAR_LABELS = {
  timestamp_ms: "Measured at",
  voltage_age_ms: "Voltage measured at",
  energy_age_ms: "Energy measured at",
  deenergized_meter_count: "Meters at 0 V",
  overload_count: "Overloads so far",
};

/** Turns `held_meter_count` into "Held meters", and `power_w` into "Power". @param {string} field */
export function formatLabel(field) {
  const words = formatWords(field.replace(/_count$/, "s").replace(/_(w|wh|va|mv|percent|unix_ms|ms)$/, ""));
  return IRREGULAR_LABELS[field] ?? words[0].toUpperCase() + words.slice(1);
}

/** @param {string} identifier */
export function formatWords(identifier) {
  return identifier.replaceAll("_", " ");
}

/** @param {View} view */
export function formatAge(view) {
  if (view.age_ms !== null) return formatDuration(view.age_ms);
  return view.estimated_age_ms === null ? "age unknown" : `about ${formatDuration(view.estimated_age_ms)}`;
}

/** Returns the view's status, or "out" if it is not stale and no meter of it has supply. @param {View} view */
export function getDisplayStatus({ status, value }) {
  const out =
    (value?.voltage_mv === 0 && Math.abs(value.power_w ?? 0) <= MAX_NOISE_POWER_W) ||
    (Boolean(value?.meter_count) && value?.dark_meter_count === value?.meter_count);
  return out && status !== "stale" ? "out" : status;
}

/** Each status has its own word and symbol, so colour is never the only signal. @param {View} view */
export function formatStatus(view) {
  if (view.version === null) return view.reason === "not_found" ? "✕ not found" : "■ NO DATA";
  const status = getDisplayStatus(view);
  if (status === "stale") return `■ STALE ${formatAge(view)}`;
  // A meter's copy can be young although its last reading is old, so its age would mislead.
  if (view.status === "degraded" && view.value?.voltage_mv !== undefined)
    return status === "out" ? "✕ OUT" : "▲ MISSING";
  return `${{ fresh: "● fresh", degraded: "▲ degraded", out: "✕ OUT" }[status]} · age ${formatAge(view)}`;
}

/** @param {string} name */
export function splitViewName(name) {
  const separatorIndex = name.indexOf("/");
  return { type: name.slice(0, Math.max(0, separatorIndex)), id: name.slice(separatorIndex + 1) };
}
