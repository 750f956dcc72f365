import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const root = fileURLToPath(new URL("../../..", import.meta.url));
export const launcher = join(root, "bin/tieline");
export const directory = mkdtempSync(join(tmpdir(), "tieline-clients-"));
export const topologyFile = join(directory, "topology.csv");
export const HOSTILE_ID = "<img src=x onerror=alert(1)>";

export async function runTieline(...commandArguments) {
  return (await promisify(execFile)(launcher, commandArguments)).stdout;
}

export function runLocal(subcommand, ...commandArguments) {
  return runTieline("local", subcommand, "--directory", directory, ...commandArguments);
}

/** Starts one node in each site of `topologyFile`, and returns the nodes. */
export async function startCluster(...options) {
  await runLocal("start", "--topology", topologyFile, "--nodes-per-site", "1", ...options);
  return JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8")).nodes;
}

export async function removeCluster() {
  await runLocal("stop");
  rmSync(directory, { recursive: true });
}

export async function waitUntil(condition, describeCondition = () => String(condition)) {
  const deadlineMs = performance.now() + 60_000;
  while (!(await condition())) {
    if (performance.now() > deadlineMs) assert.fail(`timed out waiting for ${describeCondition()}`);
    await setTimeout(50);
  }
}
