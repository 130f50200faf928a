// Runs every check over a record, and words the verdict.
import * as answers from "./answers.mjs";
import * as deadlines from "./deadlines.mjs";
import { figures } from "./figures.mjs";
import { History, overlaps } from "./history.mjs";
import { explainedByLag, LONG_LAG_MS } from "./lags.mjs";
import * as parts from "./parts.mjs";

/** @import { Finding, Run } from "./types.js" */

/** @type {Record<string, answers.Check>} */
export const CHECKS = { ...answers, ...parts, ...deadlines };
const SHOWN = 5;

/** Exit code 0: all held. 1: something broke. 2: deadlines were missed, but only by as much as the machine fell behind just then. @param {Run} run */
export function judge(run) {
  const history = new History(run);
  const results = Object.entries(CHECKS).map(([name, check]) => {
    /** @type {Record<"findings" | "doubts", Finding[]>} */
    const { findings, doubts } = { findings: [], doubts: [] };
    let judged = 0;
    check(history, (holds, t, text, miss) => {
      judged++;
      if (holds) return;
      (miss && explainedByLag(run, miss()) ? doubts : findings).push({ t, text: text() });
    });
    return { name, judged, findings, doubts };
  });
  const broke = results.some(({ findings }) => findings.length);
  const doubtful = results.some(({ doubts }) => doubts.length);
  const empty = !history.published.size || !history.playlists.length;
  return { history, results, exitCode: broke ? 1 : doubtful || empty ? 2 : 0 };
}

/** @param {Run} run @param {ReturnType<typeof judge>} verdict */
export function report(run, { history, results, exitCode }) {
  const began = run.made[0]?.t;
  /** @param {number} t */
  const at = (t) => `${((t - began) / 1000).toFixed(2)} s`;
  const lines = [`Began at ${began} ms, Unix time. ${run.put.length} uploads, ${run.get.length} requests.`];
  const lags = run.lag.filter(({ ms }) => ms >= LONG_LAG_MS).length;
  lines.push(
    `${run.fault.length} faults. The clients or the machine fell ${LONG_LAG_MS} ms behind ${lags} times.`,
  );
  for (const { name, judged, findings, doubts } of results) {
    const state = findings.length ? "BROKEN" : doubts.length ? "void" : judged ? "held" : "not met";
    const lagged = doubts.length ? `, and ${doubts.length} near a lag` : "";
    lines.push(`${name.padEnd(21)}${state.padEnd(12)}${findings.length} of ${judged}${lagged}`);
    for (const { t, text } of (findings.length ? findings : doubts).slice(0, SHOWN)) {
      const near = [
        ...run.fault,
        ...run.thin.map((one) => ({ ...one, kind: "thin", nodes: [one.share] })),
      ].filter((fault) => overlaps(fault, t - 6000, t + 2000));
      const faults = near.map((fault) => `${fault.kind} ${fault.nodes} ${at(fault.t)} to ${at(fault.end)}`);
      lines.push(`  ${at(t)}: ${text}`, `      near: ${faults.join("; ") || "no fault"}`);
    }
  }
  lines.push(...figures(history));
  lines.push(
    ["All held.", "A promise broke.", "No wrong answer or loss. The run is void: the machine fell behind."][
      exitCode
    ],
  );
  return lines.join("\n") + "\n";
}
