// Plays scenarios against Tidewave and the tuned nginx and Varnish trees, and prints a Markdown table.
//
//   node bench/tree/compare.mjs OUT_FOLDER SCENARIO... [-- options for tidewave rehearse]
//
// In each round the three trees run side by side, so that they meet the same machine. Results that are
// already in the folder are kept, so an interrupted comparison can go on.
import { existsSync, readFileSync } from "node:fs";
import { basename, join } from "node:path";

import { Child, TIDEWAVE } from "../../tests/end_to_end/support/process.mjs";

const TREES = ["tidewave", "nginx", "varnish"];
const ROUNDS = [1, 2, 3];

/**
 * @typedef {{outcome: string, promises: {state: string}[], steps: {wait_p999_ms: number}[],
 *   figures: Record<string, number>}} Result
 */

/** @type {Record<string, (result: Result) => number>} */
const COLUMNS = {
  "Publish to edge p99, ms": (result) => result.figures.publish_to_edge_p99_ms,
  "Wait p99.9 in the worst step, ms": (result) =>
    Math.max(result.figures.segment_wait_p999_ms, ...result.steps.map((step) => step.wait_p999_ms)),
  Stalls: (result) => result.figures.stalls,
  "Backwards playlists": (result) => result.figures.bad_playlists,
  "Wrong segments": (result) => result.figures.wrong_segments,
  "Most origin fetches": (result) => result.figures.origin_fetches_max,
};

/**
 * @param {string} folder
 * @param {string[]} args
 * @returns {Promise<Result>}
 */
async function play(folder, args) {
  const file = join(folder, "result.json");
  if (!existsSync(file)) {
    const child = new Child([TIDEWAVE, "rehearse", ...args, "--out", folder]);
    child.process.stderr.pipe(process.stderr);
    await child.ended;
  }
  return JSON.parse(readFileSync(file, "utf8"));
}

/**
 * The median, and the range if there is one.
 * @param {number[]} values
 */
function spread(values) {
  const sorted = values.map(Math.round).sort((a, b) => a - b);
  const [least, median, most] = [sorted[0], sorted[sorted.length >> 1], sorted[sorted.length - 1]];
  return least === most ? String(median) : `${median} (${least}-${most})`;
}

/** @param {Result[]} results */
function verdicts(results) {
  const broken = [1, 2, 3, 4, 5].filter((number) => results.some((result) => result.promises[number - 1].state !== "held"));
  const voids = results.filter((result) => result.outcome === "void").length;
  return (broken.join(", ") || "none") + (voids > 0 ? ` (${voids} void)` : "");
}

/** @param {string[]} cells */
const printRow = (cells) => console.log(`| ${cells.join(" | ")} |`);

const words = process.argv.slice(2);
const split = words.includes("--") ? words.indexOf("--") : words.length;
const [out, ...scenarios] = words.slice(0, split);
const options = words.slice(split + 1);

const heads = ["Scenario", "Tree", "Promises broken", ...Object.keys(COLUMNS)];
printRow(heads);
printRow(heads.map(() => "---"));
for (const scenario of scenarios) {
  const name = basename(scenario, ".toml");
  /** @type {Result[][]} */
  const rounds = [];
  for (const round of ROUNDS) {
    const runs = TREES.map((tree) => play(join(out, `${name}-${tree}-${round}`), [scenario, "--against", tree, ...options]));
    rounds.push(await Promise.all(runs));
  }
  TREES.forEach((tree, index) => {
    const results = rounds.map((round) => round[index]);
    printRow([name, tree, verdicts(results), ...Object.values(COLUMNS).map((column) => spread(results.map(column)))]);
  });
}
