// Runs `tidewave rehearse` for a test, in a folder of its own that is removed afterwards.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";

export const TIDEWAVE = process.env.TIDEWAVE ?? new URL("../../../build/tidewave", import.meta.url).pathname;

/**
 * @typedef {{name: string, state: string, measured: string}} Check
 * @typedef {{outcome: string, summary: string, promises: Check[], guards: Check[],
 *   figures: Record<string, number>}} Result
 */

/**
 * @param {import("node:test").TestContext} test
 * @param {string} [scenario] Becomes the file test.toml.
 */
export async function workFolder(test, scenario) {
  const folder = await mkdtemp(join(tmpdir(), "tidewave-rehearsal-"));
  test.after(() => rm(folder, { recursive: true, force: true }));
  if (scenario) await writeFile(join(folder, "test.toml"), scenario);
  return folder;
}

/**
 * Its cluster and its results go into `folder`.
 * @param {string} folder
 * @param {string[]} args
 */
export function startRehearsal(folder, args) {
  const options = { cwd: folder, env: { ...process.env, TMPDIR: folder } };
  const child = spawn(TIDEWAVE, ["rehearse", ...args, "--out", folder], options);
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => (output += text));
  const ended = once(child, "close").then(([code]) => ({ code: /** @type {number} */ (code), output }));
  return { child, ended };
}

/**
 * @param {string} folder
 * @param {string[]} args
 */
export async function rehearse(folder, args) {
  const { code, output } = await startRehearsal(folder, args).ended;
  const json = await readFile(join(folder, "result.json"), "utf8").catch(() => {
    throw new Error(`the rehearsal left no result:\n${output}`);
  });
  return { code, output, result: /** @type {Result} */ (JSON.parse(json)) };
}

/**
 * Their numbers, from 1.
 * @param {Result} result
 */
export function brokenPromises(result) {
  return result.promises.flatMap((promise, index) => (promise.state === "held" ? [] : [index + 1]));
}
