// How long the test's own machine holds things up, measured apart from the product.
import { readdirSync, readFileSync } from "node:fs";
import { open } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { LONG_LAG_MS } from "../../outside/lags.mjs";
import { Workspace } from "./process.mjs";

const DISK_PERIOD_MS = 50;
const CORE_PERIOD_MS = 500;

/** The longest, or all long ones together. @param {number[]} lags */
export const lostTo = (lags) =>
  Math.max(
    ...lags,
    lags.reduce((sum, ms) => sum + (ms >= LONG_LAG_MS ? ms : 0), 0),
  );

/**
 * Times a sleep and a synced write, over and over, until the test ends.
 * @param {import("node:test").TestContext} test
 * @returns {Promise<(since: number) => number>} Takes a time of `performance.now()`.
 */
export async function watchDisk(test) {
  const file = await open((await Workspace.open(test)).path("probe"), "w");
  /** @type {{end: number, ms: number}[]} */
  const lags = [];
  const watch = async () => {
    while (!test.signal.aborted) {
      const due = performance.now() + DISK_PERIOD_MS;
      await sleep(DISK_PERIOD_MS, undefined, { ref: false });
      await file.write("x");
      await file.sync();
      lags.push({ end: performance.now(), ms: performance.now() - due });
    }
  };
  watch().finally(() => file.close());
  return (since) => lostTo(lags.filter(({ end }) => end > since).map(({ ms }) => ms));
}

/** Empty once the process has gone. @param {string} path */
function readProc(path) {
  try {
    return readFileSync(`/proc/${path}`, "utf8");
  } catch {
    return "";
  }
}

/** @param {string} pid */
function childrenOf(pid) {
  try {
    return readdirSync(`/proc/${pid}/task`).flatMap(
      (id) => readProc(`${pid}/task/${id}/children`).match(/\d+/g) ?? [],
    );
  } catch {
    return [];
  }
}

/**
 * How long the nodes and the audience of a rehearsal were ready to run and got no core, while it played.
 * @param {import("./process.mjs").Child} parent
 */
export async function waitsForACore(parent) {
  /** @type {Map<string, number>} */
  const waited = new Map();
  const lags = [];
  for (; parent.running && !parent.output.includes("Emptying the caches"); await sleep(CORE_PERIOD_MS)) {
    let longest = 0;
    for (const pid of childrenOf(`${parent.process.pid}`)) {
      const ms = Number(readProc(`${pid}/schedstat`).split(" ")[1] ?? 0) / 1e6;
      longest = Math.max(longest, ms - (waited.get(pid) ?? ms));
      waited.set(pid, ms);
    }
    lags.push(longest);
  }
  return lostTo(lags);
}
