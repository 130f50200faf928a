// Runs `tidewave rehearse` for a test, and reads its result.
import { readFile, writeFile } from "node:fs/promises";

import { waitsForACore } from "./lags.mjs";
import { TIDEWAVE } from "./process.mjs";

/**
 * @typedef {{name: string, state: string, measured: string, limit: string}} Check
 * @typedef {{outcome: string, summary: string, promises: Check[], guards: Check[],
 *   figures: Record<string, number>}} Result
 */

/**
 * Its cluster and its results go into the workspace.
 * @param {import("./process.mjs").Workspace} workspace
 * @param {string[]} args
 * @param {string[]} prefix Goes before the command.
 */
export function startRehearsal(workspace, args, prefix = []) {
  return workspace.start([...prefix, TIDEWAVE, "rehearse", ...args, "--out", workspace.folder], {
    TMPDIR: workspace.folder,
  });
}

/**
 * @param {import("./process.mjs").Workspace} workspace
 * @param {string[]} args
 * @param {string[]} prefix Goes before the command.
 */
export async function rehearse(workspace, args, prefix = []) {
  const child = startRehearsal(workspace, args, prefix);
  const [code, waitedForACore] = await Promise.all([child.ended, waitsForACore(child)]);
  const json = await readFile(workspace.path("result.json"), "utf8").catch(() => {
    throw new Error(`the rehearsal left no result:\n${child.output}`);
  });
  return { code, waitedForACore, output: child.output, result: /** @type {Result} */ (JSON.parse(json)) };
}

/**
 * Their numbers, from 1.
 * @param {Result} result
 */
export function brokenPromises(result) {
  return result.promises.flatMap((promise, index) => (promise.state === "held" ? [] : [index + 1]));
}

/**
 * Plays a scenario of full links at its small size, with links that keep `share` of what they were carrying.
 * @param {import("./process.mjs").Workspace} workspace
 * @param {"shield-links" | "site-uplink"} name
 * @param {number} share
 * @param {string[]} prefix
 */
export async function rehearseWithShare(workspace, name, share, prefix = []) {
  const scenario = await readFile(new URL(`../../../scenarios/${name}.toml`, import.meta.url), "utf8");
  const file = workspace.path("scenario.toml");
  await writeFile(file, scenario.replace(/^share = .*$/m, `share = ${share}`));
  return rehearse(workspace, [file, "--small"], prefix);
}
