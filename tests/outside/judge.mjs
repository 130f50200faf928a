// Runs every check over a record, and words the verdict.
import * as answers from "./answers.mjs";
import * as deadlines from "./deadlines.mjs";
import { History, overlaps } from "./history.mjs";

/** @import { Finding, Run } from "./types.js" */

/** @type {Record<string, answers.Check>} */
export const CHECKS = { ...answers, ...deadlines };
const SHOWN = 5;

/** Exit code 0: all held. 1: something broke. 2: nothing wrong was seen, but deadlines could not be judged. @param {Run} run */
export function judge(run) {
  const history = new History(run);
  const results = Object.entries(CHECKS).map(([name, check]) => {
    /** @type {Finding[]} */
    const findings = [];
    let judged = 0;
    check(history, (holds, t, text) => {
      judged++;
      if (!holds) findings.push({ t, text: text() });
    });
    const counts = !(name in deadlines) || !run.lag.length;
    return { name, judged, findings, counts };
  });
  const broke = results.some(({ findings, counts }) => counts && findings.length);
  const empty = !history.published.size || !history.playlists.length;
  return { results, exitCode: broke ? 1 : run.lag.length || empty ? 2 : 0 };
}

/** @param {Run} run @param {ReturnType<typeof judge>} verdict */
export function report(run, { results, exitCode }) {
  const began = run.made[0]?.t;
  /** @param {number} t */
  const at = (t) => `${((t - began) / 1000).toFixed(2)} s`;
  const lines = [`Began at ${began} ms, Unix time. ${run.put.length} uploads, ${run.get.length} requests.`];
  lines.push(`${run.fault.length} faults. The clients or the machine fell behind ${run.lag.length} times.`);
  for (const { name, judged, findings, counts } of results) {
    const state = !counts ? "not judged" : findings.length ? "BROKEN" : judged ? "held" : "not met";
    lines.push(`${name.padEnd(16)}${state.padEnd(12)}${findings.length} of ${judged}`);
    // In a run that fell behind, misses far from any lag are still worth a look.
    const telling = findings.filter(
      ({ t }) => counts || !run.lag.some((lag) => overlaps(lag, t - 5000, t + 5000)),
    );
    for (const { t, text } of telling.slice(0, SHOWN)) {
      const near = run.fault.filter((fault) => overlaps(fault, t - 6000, t + 2000));
      const faults = near.map((fault) => `${fault.kind} ${fault.nodes} ${at(fault.t)} to ${at(fault.end)}`);
      lines.push(`  ${at(t)}: ${text}`, `      near: ${faults.join("; ") || "no fault"}`);
    }
  }
  lines.push(
    ["All held.", "A promise broke.", "No wrong answer or loss. No verdict on deadlines."][exitCode],
  );
  return lines.join("\n") + "\n";
}
