/** @import { View } from "tieline" */

import { client } from "./session.js";

const SAMPLE_INTERVAL_MS = 1000;
const IDLE_REDRAW_LIMIT = 50;
export const SAMPLE_COUNT = 60;

/** A subscription with the last minute of its power. A stale second is a gap, not a repeated value. */
class LiveView {
  /** @type {(number | null)[]} */
  samples = Array(SAMPLE_COUNT).fill(null);
  idleRedrawCount = 0;
  #sampledSecond = 0;

  /** @param {string} name */
  constructor(name) {
    this.subscription = client.subscribe(name);
    /** @type {View} */
    this.view = this.subscription.read();
  }

  refresh() {
    this.view = this.subscription.read();
    const second = Math.floor(performance.now() / SAMPLE_INTERVAL_MS);
    if (second > this.#sampledSecond) {
      const gap = Array(Math.min(SAMPLE_COUNT, second - this.#sampledSecond - 1)).fill(null);
      const power = this.view.status === "stale" ? null : (this.view.value?.power_w ?? null);
      this.samples = [...this.samples, ...gap, power].slice(-SAMPLE_COUNT);
      this.#sampledSecond = second;
    }
  }
}

/** @type {Map<string, LiveView>} */
const liveViews = new Map();

/** Subscribes to `name` for as long as redraws call this. @param {string} name */
export function openView(name) {
  const live = liveViews.get(name) ?? new LiveView(name);
  liveViews.set(name, live);
  live.idleRedrawCount = 0;
  return live;
}

/** @param {string} name */
export function readView(name) {
  return openView(name).view;
}

/** Call this before each redraw. */
export function refreshViews() {
  for (const [name, live] of liveViews) {
    if (live.idleRedrawCount++ < IDLE_REDRAW_LIMIT) {
      live.refresh();
    } else {
      live.subscription.close();
      liveViews.delete(name);
    }
  }
}
