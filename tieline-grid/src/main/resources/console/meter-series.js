// Turns a meter's stored readings into the samples of its trend.
/** @import { ViewValue } from "tieline" */
/** @typedef {Record<string, number>} Reading */

import { formatCount } from "./format.js";
import { createPath } from "./resource.js";
import { requestJson } from "./session.js";

const PAGE_SIZE = 10_000;
const MAX_PAGE_COUNT = 10;
const MIN_GAP_MS = 6000;

/** The owner's limit on how far the offset of a current reading is from the usual one. */
const MAX_OFFSET_DIFFERENCE_MS = 6000;

/** Resolves to the readings that were saved since `fromUnixMs`. @param {string} meter @param {number} fromUnixMs */
async function loadReadings(meter, fromUnixMs) {
  /** @type {Reading[]} */
  const readings = [];
  let cursor = "";
  for (let pageCount = 0; cursor !== null && pageCount < MAX_PAGE_COUNT; pageCount++) {
    const parameters = new URLSearchParams({ limit: String(PAGE_SIZE), from_unix_ms: String(fromUnixMs), cursor });
    const page = await requestJson(`${createPath("readings", meter)}?${parameters}`);
    readings.push(...page.readings);
    cursor = page.next_cursor;
  }
  return { readings, isTruncated: cursor !== null };
}

/** @param {Reading} reading */
function computeOffsetMs({ saved_unix_ms, timestamp_ms }) {
  return saved_unix_ms - timestamp_ms;
}

/**
 * A reading with the offset of the meter's live one was current at its arrival, even if the meter's clock is wrong. The
 * arrival of any other, such as backfill, says nothing about its time.
 * @param {Reading} reading @param {Reading | undefined} liveReading
 */
function getReadingUnixMs(reading, liveReading) {
  const wasCurrent =
    liveReading && Math.abs(computeOffsetMs(reading) - computeOffsetMs(liveReading)) <= MAX_OFFSET_DIFFERENCE_MS;
  return reading.measured_ms ?? (wasCurrent ? reading.saved_unix_ms : reading.timestamp_ms);
}

/** Inserts a stale sample where readings are missing. @param {{ unixMs: number, value: number | null }[]} points in time order */
function createSamples(points) {
  const stepsMs = points.slice(1).map(({ unixMs }, index) => unixMs - points[index].unixMs);
  const usualStepMs = stepsMs.toSorted((first, second) => first - second)[stepsMs.length >> 1] ?? 0;
  const samples = points.flatMap(({ unixMs, value }, index) => {
    const sample = { unix_ms: unixMs, min: value, mean: value, max: value, status: "fresh" };
    const gap = { unix_ms: unixMs + usualStepMs, min: null, mean: null, max: null, status: "stale" };
    return stepsMs[index] > Math.max(MIN_GAP_MS, 3 * usualStepMs) ? [sample, gap] : [sample];
  });
  return { step_ms: usualStepMs, samples };
}

/** @param {string} meter @param {string} field @param {number} fromUnixMs */
export async function loadMeterSeries(meter, field, fromUnixMs) {
  // The view is read first, so that the list includes its reading.
  /** @type {{ status: string, value: ViewValue | null }} */
  const { status, value } = await requestJson(createPath("views", meter));
  const { readings, isTruncated } = await loadReadings(meter, fromUnixMs);
  const liveReading = readings.findLast(
    ({ timestamp_ms }) => status === "fresh" && timestamp_ms === value?.timestamp_ms,
  );
  const toUnixMs = Math.max(Date.now(), readings.at(-1)?.saved_unix_ms ?? 0) + MAX_OFFSET_DIFFERENCE_MS;
  const points = readings
    .map((reading) => ({ unixMs: getReadingUnixMs(reading, liveReading), value: reading[field] ?? null }))
    .filter(({ unixMs }) => unixMs >= fromUnixMs && unixMs <= toUnixMs)
    .sort((first, second) => first.unixMs - second.unixMs);
  const omittedCount = readings.length - points.length;
  const notes = [
    omittedCount && `Readings that arrived in this range and are dated outside it: ${formatCount(omittedCount)}.`,
    isTruncated && `■ INCOMPLETE: only the first ${formatCount(readings.length)} that arrived were read.`,
  ];
  return { ...createSamples(points), unreachable_sites: [], note: notes.filter(Boolean).join(" ") };
}
