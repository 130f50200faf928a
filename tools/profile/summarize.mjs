// Says where a rehearsal's time went, from its records and the machines' samples. See docs/rehearsal.md.
// Usage: node summarize.mjs RESULTS START FROM-UNTIL...
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";

/** @typedef {[value: number, count: number][]} Bins Values in milliseconds. */
/** @typedef {[from: number, until: number]} Period Seconds since the start. */
/** @typedef {{host: string, records: any[], seconds: any[]}} Machine */

const [results, startText, ...periodTexts] = process.argv.slice(2);
if (!results || !periodTexts.length || !periodTexts.every((text) => /^\d+-\d+$/.test(text))) {
  console.error("Usage: node summarize.mjs RESULTS START FROM-UNTIL...");
  process.exit(2);
}
const start = Number(startText);

/** @param {number[]} values */
const sum = (values) => values.reduce((a, b) => a + b, 0);
/** @param {number[]} values @returns {Bins} */
const asBins = (values) => values.map((value) => [value, 1]);
/** @param {number} share */
const percent = (share) => `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`;
/** @param {string} name */
const roleOf = (name) => name.replace(/-\d+$/, "");

/** @param {Bins} bins @param {number} fraction */
function quantile(bins, fraction) {
  const sorted = bins.filter(([, count]) => count > 0).sort((a, b) => a[0] - b[0]);
  let left = fraction * sum(sorted.map(([, count]) => count));
  return (sorted.find(([, count]) => (left -= count) <= 0) ?? sorted.at(-1))?.[0] ?? NaN;
}

/** @param {Bins} bins @param {number[]} fractions */
const quantiles = (bins, fractions) => fractions.map((fraction) => quantile(bins, fraction).toFixed(0));

/** @param {string[]} head @param {(string | number)[][]} rows */
function table(head, rows) {
  for (const row of [head, head.map(() => "---"), ...rows]) console.log(`| ${row.join(" | ")} |`);
  console.log();
}

/** @template T @param {Map<string, T[]>} groups @param {string} key @param {T} value */
const add = (groups, key, value) => (groups.get(key) ?? groups.set(key, []).get(key))?.push(value);

const files = readdirSync(results);
/** @type {Machine[]} */
const machines = files
  .filter((file) => file.endsWith(".samples"))
  .map((file) => {
    const lines = readFileSync(join(results, file), "utf8").split("\n").slice(0, -1);
    const records = lines.map((line) => JSON.parse(line)).map((one) => ({ ...one, at: one.at - start }));
    return { host: file.slice(0, -".samples".length), records, seconds: records.filter((one) => one.cpu) };
  });

// An audience's record is its tally as JSON, after a binary header.
const tallies = files
  .filter((file) => /^audience-.*\.record$/.test(file))
  .map((file) => readFileSync(join(results, file), "latin1"))
  .map((text) => JSON.parse(text.slice(text.indexOf('{"format"'), text.lastIndexOf("}") + 1)));

/** @param {Bins} bins In microseconds. @returns {Bins} */
const inMilliseconds = (bins) => bins.map(([value, count]) => [value / 1000, count]);

/** @param {Period} period @param {string} name @returns {Bins} */
function waits([from, until], name) {
  /** @type {Map<number, number>} */
  const counts = new Map();
  for (const tally of tallies) {
    for (const second of tally.seconds.slice(from, until)) {
      for (const [value, count] of second[name]) counts.set(value, (counts.get(value) ?? 0) + count);
    }
  }
  return inMilliseconds([...counts]);
}

/** For each segment of the match, how long each edge took. @param {Period} period */
function deliveries([from, until]) {
  /** @type {Map<string, Bins>} */
  const bySegment = new Map();
  for (const { channel, number, sent, delay } of tallies.flatMap((tally) => tally.spreads)) {
    if (channel !== "match" || sent < from * 1e6 || sent >= until * 1e6) continue;
    for (const bin of inMilliseconds(delay)) add(bySegment, number, bin);
  }
  return [...bySegment.values()];
}

/** @param {Period} period */
function printPhases(period) {
  /** @type {Map<string, number[]>} */
  const starts = new Map();
  for (const { ready, started, at } of machines.flatMap((machine) => machine.records)) {
    const began = started - start;
    const inside = began < period[1] && (began >= period[0] || period[0] === 0);
    if (ready && inside) add(starts, roleOf(ready), 1000 * (at - began));
  }
  const segments = deliveries(period);
  const marks = [0.5, 0.9, 1];
  /** @param {number} which */
  const ofSegments = (which) =>
    marks.map((mark) => quantile(asBins(segments.map((bins) => quantile(bins, mark))), which).toFixed(0));
  const recovery = waits(period, "recovery");
  table(
    ["Phase, ms", "Half", "90%", "Last"],
    [
      ...[...starts].map(([role, times]) => [
        `${times.length} ${role}s start, until ready`,
        ...quantiles(asBins(times), marks),
      ]),
      [`From upload to fetched at the edges, the median of ${segments.length} segments`, ...ofSegments(0.5)],
      ["The same, at worst", ...ofSegments(1)],
      ...(recovery.length ? [["Viewers of lost sites play again", ...quantiles(recovery, marks)]] : []),
    ],
  );
}

/** How much each metric rose in the period, summed by role. @param {Period} period */
function metricsIn([from, until]) {
  /** @type {Map<string, number>} */
  const risen = new Map();
  for (const machine of machines) {
    const last = new Map();
    for (const { node, pid, metrics, at } of machine.records.filter((one) => one.metrics)) {
      const before = last.get(pid) ?? {};
      last.set(pid, metrics);
      if (at < from || at >= until) continue;
      for (const [name, value] of Object.entries(metrics)) {
        const key = `${roleOf(node)} ${name}`;
        risen.set(key, (risen.get(key) ?? 0) + value - (before[name] ?? 0));
      }
    }
  }
  return risen;
}

/** @param {Period} period */
function printRequests(period) {
  const marks = [0.5, 0.9, 0.99, 0.999];
  const rows = ["start_up", "playlist_wait", "segment_wait", "lateness"].map((name) => {
    const bins = waits(period, name);
    const mean = sum(bins.map(([value, count]) => value * count)) / sum(bins.map(([, count]) => count));
    return [name, sum(bins.map(([, count]) => count)), mean.toFixed(1), ...quantiles(bins, marks)];
  });
  const risen = metricsIn(period);
  /** @type {Map<string, Bins>} */
  const buckets = new Map();
  for (const [key, count] of risen) {
    const [, name, bound] = key.match(/^(.*)_bucket\{le="(.*)"\}$/) ?? [];
    if (name) add(buckets, name, [bound === "+Inf" ? Infinity : 1000 * Number(bound), count]);
  }
  for (const [name, below] of [...buckets].sort()) {
    below.sort((a, b) => a[0] - b[0]);
    const count = below.at(-1)?.[1] ?? 0;
    if (count === 0) continue;
    const bounds = marks.map((mark) => `≤ ${below.find(([, under]) => under >= mark * count)?.[0]}`);
    rows.push([name, count, ((1000 * (risen.get(`${name}_sum`) ?? 0)) / count).toFixed(1), ...bounds]);
  }
  table(["Single waits, ms", "Count", "Mean", "Half", "90%", "99%", "99.9%"], rows);
  table(
    ["Counter", "Rose by"],
    [...risen].filter(([key, count]) => key.includes("_total") && count > 0).sort(),
  );
}

/** @param {Machine} machine @param {Period} period */
const secondsIn = (machine, [from, until]) =>
  machine.seconds.filter(({ at }) => at > from - 0.5 && at < until + 0.5);

/** Shares of the machine: programs, kernel, interrupts, disk, stolen, idle. @param {any[]} seconds */
function machineShares(seconds) {
  /** @type {number[]} */
  const ticks = seconds.at(-1).cpu.map((/** @type {number} */ now, /** @type {number} */ i) => {
    return now - seconds[0].cpu[i];
  });
  const [user, nice, system, idle, disk, hard, soft, stolen] = ticks.map((one) => one / sum(ticks));
  return [user + nice, system, hard + soft, disk, stolen, idle];
}

/** @param {Period} period */
function printMachines(period) {
  /** @type {Map<string, number[][]>} */
  const shares = new Map();
  /** @type {Map<string, number[][]>} */
  const cores = new Map();
  for (const machine of machines) {
    const seconds = secondsIn(machine, period);
    if (seconds.length < 2) continue;
    const ready = machine.records.find((one) => one.ready);
    add(shares, ready ? roleOf(ready.ready) : "packager", machineShares(seconds));
    /** @type {Map<string, any[][]>} */
    const byProcess = new Map();
    for (const { at, processes } of seconds) {
      for (const [name, pid, ...times] of processes) add(byProcess, `${name} ${pid}`, [at, ...times]);
    }
    for (const [key, samples] of byProcess) {
      const [span, ...used] = samples[samples.length - 1].map((now, i) => now - samples[0][i]);
      const perSecond = used.map((milliseconds) => milliseconds / 1000 / span);
      if (span > 0) add(cores, roleOf(key.split(" ")[0]), perSecond);
    }
  }
  /** @param {number[][]} all */
  const means = (all) => all[0].map((_, i) => sum(all.map((one) => one[i])) / all.length);
  table(
    ["Machines", "Programs", "Kernel", "Interrupts", "Disk", "Stolen", "Idle", "Least idle"],
    [...shares].map(([role, all]) => [
      `${all.length} of ${role}s`,
      ...means(all).map(percent),
      percent(Math.min(...all.map((one) => one[5]))),
    ]),
  );
  table(
    ["A process, in cores", "Program", "Kernel", "Waiting for a core", "Busiest thread", "That, at most"],
    [...cores].map(([role, all]) => [
      `${all.length} × ${role}`,
      ...[...means(all), Math.max(...all.map((one) => one[3]))].map((value) => value.toFixed(3)),
    ]),
  );
}

/** @param {Period} period */
function printAudience([from, until]) {
  const names = ["viewers", "requests", "admissions", "turned_away", "failovers", "stalls"];
  const seconds = tallies.flatMap((tally) => tally.seconds.slice(from, until));
  const totals = names.map((name) => sum(seconds.map((second) => second[name])));
  totals[0] = Math.round(totals[0] / (until - from));
  table(["viewers, on average", ...names.slice(1)], [totals]);
}

for (const text of periodTexts) {
  const [from, until] = text.split("-").map(Number);
  console.log(`## From ${from} to ${until} s\n`);
  for (const print of [printAudience, printPhases, printRequests, printMachines]) print([from, until]);
}
