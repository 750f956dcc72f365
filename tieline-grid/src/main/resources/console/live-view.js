/** @import { Client, View } from "tieline" */

const SAMPLE_INTERVAL_MS = 1000;
export const SAMPLE_COUNT = 60;

/** A subscription with the last minute of its power. A stale second is a gap, not a repeated value. */
export class LiveView {
  /** @type {(number | null)[]} */
  samples = [];
  #sampledSecond = 0;

  /** @param {Client} client @param {string} name */
  constructor(client, name) {
    this.name = name;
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

/** Orders outages first, then overloads, then power. @param {LiveView} first @param {LiveView} second */
export function compareSeverity(first, second) {
  const [firstKeys, secondKeys] = [first, second].map(({ view: { value, degraded_reason } }) => [
    (value?.deenergized_meter_count ?? Number(value?.voltage_mv === 0)) +
      (value?.silent_meter_count ?? Number(degraded_reason === "sources_silent")) -
      (value?.unreachable_meter_count ?? 0),
    value?.overloaded_transformer_count ?? 0,
    Math.abs(value?.power_w ?? 0),
  ]);
  return firstKeys.reduce((order, key, index) => order || secondKeys[index] - key, 0);
}
