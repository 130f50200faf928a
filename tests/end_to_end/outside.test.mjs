// A short seeded run of the outside check, and proof that each of its checks can fail.
import assert from "node:assert/strict";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { test } from "node:test";
import * as deadlines from "../outside/deadlines.mjs";
import { CHECKS, judge, report } from "../outside/judge.mjs";
import { readRecord } from "../outside/record.mjs";
import { recordLocal } from "../outside/recorder.mjs";
import { shaOf, specimen, uriOf } from "../outside/specimen.mjs";

/** @import { Get, Run } from "../outside/types.js" */

test("a cluster under seeded faults gives no wrong answer and loses nothing", async () => {
  const out = fs.mkdtempSync(join(tmpdir(), "outside-"));
  const program = resolve(process.env.TIDEWAVE ?? "build/tidewave");
  const load = { seed: "1", duration: 36_000, viewers: 4, retention: 600_000, soak: false };
  await recordLocal({ out, program, ...load, cuts: false, beyond: 15 });
  const run = await readRecord(out);
  const verdict = judge(run);
  const told = `${report(run, verdict)}The record and logs are in ${out}`;
  assert.ok(run.fault.length > 0, told);
  for (const { name, findings, judged } of verdict.results) {
    if (!(name in deadlines)) assert.deepEqual(findings, [], told);
    if (["bytes", "storedTwice", "nothingLost", "neverBackwards"].includes(name))
      assert.ok(judged > 20, told);
  }
  fs.rmSync(out, { recursive: true });
});

/** @param {Run} run @param {Get["who"]} who @param {Get["what"]} what */
const gets = (run, who, what) => run.get.filter((get) => get.who === who && get.what === what);

/** @param {Run} run @param {string} check */
const findings = (run, check) => judge(run).results.find(({ name }) => name === check)?.findings.length;

/** Edits one version of rendition 0's playlist. @param {Run} run @param {number} slot @param {string | RegExp} from @param {string} to */
const edit = (run, slot, from, to) => (run.text[slot].text = run.text[slot].text.replace(from, to));

/** @param {Run} run @param {Get} get @param {Partial<Get>} change */
const repeat = (run, get, change) =>
  run.get.push({ ...get, t: get.t + 10_000, end: get.end + 10_000, ...change });

/** @param {Run} run @param {"memory" | "descriptors" | "disk"} what */
const leak = (run, what) => run.sample.forEach((sample, i) => (sample[what] *= 1 + i / 20));

/** @param {Run} run */
const delay = (run) => (gets(run, "probe", "segment")[5].end += 4000);

/** Two more viewers fill the edge from 0 to 20 s. @param {Run} run */
function fill(run) {
  for (const get of gets(run, "probe", "segment").slice(0, 10)) {
    for (const session of [2, 3]) run.get.push({ ...get, who: "viewer", session });
  }
}

/** Three newcomers come at the same instant, and stay. @param {Run} run */
function rush(run) {
  for (const get of [gets(run, "viewer", "master")[0], gets(run, "probe", "playlist")[1]]) {
    for (const session of [2, 3, 4]) run.get.push({ ...get, who: "newcomer", session });
  }
}

/** One rewinder, with one session's URLs, is all that a refusing edge has. @param {Run} run */
function refuseForRewinder(run) {
  refuse(run, 2);
  run.setup[0].maxViewers = 10;
  for (const get of gets(run, "rewinder", "segment")) get.session = 2;
}

/** The last segment but one is never listed, and its playlist is refused. @param {Run} run */
function leaveOut(run) {
  for (const slot of [18, 19]) edit(run, slot, `#EXTINF:2,\n${uriOf(0, 18)}\n`, "");
  run.put[37].status = 409;
}

/** @param {Run} run */
const refuseNext = (run) => Object.assign(run.put[39], { status: 409, shas: [shaOf(0, 18), shaOf(0, 19)] });

/** A slot's playlist comes before its segment. @param {Run} run @param {number} slot */
function overtake(run, slot) {
  Object.assign(run.put[2 * slot + 1], { t: slot * 2000 - 20, end: slot * 2000 - 10, status: 202 });
}

/** @param {Run} run @param {number} retryAfter */
const refuse = (run, retryAfter) =>
  Object.assign(gets(run, "viewer", "master")[2], { status: 503, retryAfter });

/** Rendition 0's packager restarts at slot 10, and its playlist takes `ms` at another origin. @param {Run} run @param {number} ms */
function restartElsewhere(run, ms) {
  for (const made of run.made.filter(({ slot }) => slot >= 10)) made.take = 2;
  Object.assign(run.put[21], { origin: "origin-1", end: run.put[21].t + ms });
}

/** A second take begins a second after the end marker. @param {Run} run */
function resume(run) {
  run.made.push({ ...run.made[19], t: 39_000, slot: 20, take: 2, sha: shaOf(0, 20) });
  run.put.push({ ...run.put[39], t: 39_000, end: 39_010, shas: [shaOf(0, 20)], ends: false });
}

/** @type {[string, string, (run: Run) => unknown][]} */
const SPOILS = [
  ["bytes", "another segment's bytes", (run) => (gets(run, "probe", "segment")[3].body = shaOf(0, 4))],
  ["bytes", "a wrong digest", (run) => (run.get[0].badDigest = true)],
  ["wholeBodies", "a cut body", (run) => repeat(run, run.get[1], { status: 0, cut: true })],
  ["storedTwice", "one copy", (run) => (run.copies[4].count = 1)],
  ["nothingLost", "a segment that is gone", (run) => (gets(run, "sweep", "segment")[7].status = 0)],
  ["nothingLost", "a segment never listed", (run) => edit(run, 19, `#EXTINF:2,\n${uriOf(0, 19)}\n`, "")],
  [
    "nothingLost",
    "an overtaken segment never listed",
    (run) => [overtake(run, 19), edit(run, 19, `#EXTINF:2,\n${uriOf(0, 19)}\n`, "")],
  ],
  ["neverRefused", "a refusal of what is listed", (run) => (run.put[9].status = 409)],
  ["neverRefused", "a refused segment", (run) => (run.put[8].status = 400)],
  ["neverRefused", "a second refusal for one segment", (run) => [leaveOut(run), refuseNext(run)]],
  [
    "neverRefused",
    "a refusal of what came on time, in the words of an earlier playlist",
    (run) => [leaveOut(run), Object.assign(run.put[37], { status: 200, echo: true }), refuseNext(run)],
  ],
  ["repliesAreTrue", "a 200 before the segment", (run) => (run.put[8].t += 100)],
  ["reloadsBlock", "an early answer", (run) => (gets(run, "blocker", "playlist")[0].awaited = 2)],
  ["noErrors", "a 404 for a listed segment", (run) => repeat(run, run.get[1], { status: 404 })],
  ["noErrors", "a refused playlist", (run) => repeat(run, run.get[0], { status: 503 })],
  ["neverBackwards", "an older playlist", (run) => repeat(run, run.get[0], {})],
  [
    "neverBackwards",
    "an end that goes away",
    (run) => {
      run.text.push({ id: "open", text: run.text[19].text.replace("#EXT-X-ENDLIST\n", "") });
      repeat(run, gets(run, "probe", "playlist")[19], { body: "open" });
    },
  ],
  ["entriesStay", "a changed entry", (run) => edit(run, 8, uriOf(0, 3), uriOf(1, 3))],
  ["entriesStay", "a changed target duration", (run) => edit(run, 8, "DURATION:2", "DURATION:3")],
  ["faithful", "an entry before its upload", (run) => (run.put[10].t += 1000)],
  ["faithful", "a repeated segment", (run) => edit(run, 19, uriOf(0, 19), uriOf(0, 18))],
  ["faithful", "an unmarked restart", (run) => (run.made[19].take = 2)],
  [
    "faithful",
    "a lone discontinuity",
    (run) => edit(run, 19, /.*\n.*\n#EXT-X-ENDLIST/, "#EXT-X-DISCONTINUITY\n$&"),
  ],
  [
    "faithful",
    "a discontinuity for nothing",
    (run) => [19, 39, 59].map((i) => edit(run, i, /.*\n.*\n#EXT-X-ENDLIST/, "#EXT-X-DISCONTINUITY\n$&")),
  ],
  ["faithful", "a short window", (run) => edit(run, 18, `#EXTINF:2,\n${uriOf(0, 18)}\n`, "")],
  ["faithful", "a needless gap", (run) => edit(run, 19, "#EXTINF", "#EXT-X-GAP\n$&")],
  ["faithful", "another init segment", (run) => (run.made[3].init = shaOf(9, 9))],
  ["ceilingHolds", "a rendition above the ceiling", (run) => (run.ceiling[0].bandwidth = 2_000_000)],
  ["endsAreReal", "an invented end", (run) => edit(run, 8, /$/, "#EXT-X-ENDLIST\n")],
  [
    "endsAreReal",
    "an end that only the take before sent",
    (run) => [(run.made[59].take = 2), (run.put[119].ends = false)],
  ],
  [
    "endsAreReal",
    "a variant that ends before the others",
    (run) => edit(run, 19, `#EXTINF:2,\n${uriOf(0, 19)}\n`, ""),
  ],
  ["admission", "no Retry-After", (run) => (gets(run, "viewer", "master")[2].status = 503)],
  ["admission", "a long Retry-After with no crowd", (run) => refuse(run, 16)],
  [
    "admission",
    "a long Retry-After from a faulty edge with no crowd",
    (run) => [refuse(run, 16), run.fault.push({ t: 8000, end: 10_000, kind: "drain", nodes: ["edge-0"] })],
  ],
  ["reserveIsKept", "one too many", fill],
  ["reserveIsKept", "too many at one instant", rush],
  ["repairIsReal", "a false claim", (run) => (run.repair[0].lacked = 3)],
  ["noCrashes", "a crash", (run) => run.exit.push({ t: 1, node: "edge-0", how: "SIGSEGV" })],
  ["flat", "growing memory", (run) => leak(run, "memory")],
  ["flat", "growing descriptors", (run) => leak(run, "descriptors")],
  ["flat", "a growing disk", (run) => leak(run, "disk")],
  ["fourSeconds", "a late segment", delay],
  ["fourSeconds", "a late segment that was overtaken", (run) => [overtake(run, 5), delay(run)]],
  ["endsShow", "a late end", (run) => (gets(run, "probe", "playlist")[19].end += 4000)],
  ["endsShow", "an end although uploads resumed", resume],
  ["publishing", "a slow upload", (run) => (run.put[9].end += 1000)],
  ["publishing", "a restart that is held too long", (run) => restartElsewhere(run, 2100)],
  ["publishing", "a refused upload", (run) => (run.put[9].status = 503)],
  ["answered", "silence", (run) => (gets(run, "rewinder", "segment")[2].status = 0)],
  ["answered", "a broken connection", (run) => (gets(run, "viewer", "master")[2].status = 0)],
  [
    "noStalls",
    "a stall",
    (run) => run.stall.push({ t: 9000, end: 9100, channel: "match", session: 1, why: "" }),
  ],
  ["roomIsUsed", "a needless refusal", (run) => [refuse(run, 2), (run.setup[0].maxViewers = 100)]],
  ["roomIsUsed", "a refusal that only rewinds could explain", refuseForRewinder],
  ["repairedInTime", "a slow repair", (run) => (run.repair[0].end += 30_000)],
  ["originFetches", "a herd", (run) => (run.sample[3].mostFetches = 5)],
  ["originFetches", "double fetches", (run) => (run.sample[59].fetches = 120)],
];

test("the faultless record passes every check, and every check has a record that fails it", () => {
  const { results, exitCode } = judge(specimen());
  assert.equal(exitCode, 0);
  for (const { name, judged } of results) assert.ok(judged > 0, name);
  assert.deepEqual(new Set(SPOILS.map(([check]) => check)), new Set(Object.keys(CHECKS)));
});

for (const [check, what, spoil] of SPOILS) {
  test(`${check} finds ${what}`, () => {
    const run = specimen();
    spoil(run);
    const { results, exitCode } = judge(run);
    assert.ok(results.find(({ name }) => name === check)?.findings.length);
    assert.equal(exitCode, 1);
  });
}

test("a lag of the machine excuses only the deadlines near it, and no wrong answer", () => {
  const run = specimen();
  delay(run);
  run.lag.push({ t: 30_000, end: 30_500, what: "clients" });
  assert.equal(judge(run).exitCode, 1);
  run.lag.push({ t: 9000, end: 9500, what: "clients" });
  assert.equal(judge(run).exitCode, 2);
  gets(run, "probe", "segment")[5].badDigest = true;
  assert.equal(judge(run).exitCode, 1);
});

test("a restart may be held only at an origin that the old copy did not reach", () => {
  const run = specimen();
  restartElsewhere(run, 1500);
  assert.equal(findings(run, "publishing"), 0);
  run.put[21].origin = "origin-0";
  assert.equal(findings(run, "publishing"), 1);
});

test("a ceiling excuses an unlisted segment only if it is above it, and came at that time", () => {
  for (const { lowered = 500_000, slot = 19, lost = 1 } of [
    { lost: 0 },
    { lowered: 2_000_000 },
    { slot: 15 },
  ]) {
    const run = specimen();
    edit(run, 39, uriOf(1, 19), uriOf(0, 19));
    gets(run, "probe", "playlist")[slot].lowered = lowered;
    assert.equal(findings(run, "nothingLost"), lost);
  }
});

test("a restart's playlist may be refused for old bytes only until its own have come", () => {
  for (const { delay = 600, said = "v0_0.ts", listed = false, wrong = 1 } of [
    { wrong: 0 },
    { delay: 0 },
    { said: "v0_1.ts" },
    { listed: true },
  ]) {
    const run = specimen();
    for (const made of run.made.filter(({ slot }) => slot >= 10)) made.take = 2;
    run.put[1].status = 0;
    if (!listed) run.text.forEach((_, i) => edit(run, i, uriOf(0, 0), uriOf(1, 0)));
    run.put[20].end += delay;
    Object.assign(run.put[21], { status: 409, said });
    assert.equal(findings(run, "neverRefused"), wrong);
  }
});

test("a hung edge excuses a short stall of a player with one segment, and no other", () => {
  for (const { segments = 1, kind = "pause", end = 9050, exitCode = 1 } of [
    { exitCode: 0 },
    { segments: 2 },
    { kind: "cut-one-link" },
    { end: 9600 },
  ]) {
    const run = specimen();
    const viewer = { who: /** @type {const} */ ("viewer"), session: 2 };
    const fetches = gets(run, "probe", "segment").map((get) => ({ ...get, ...viewer }));
    Object.assign(fetches[segments], { status: 0, body: "no progress", t: 7000, end: 9000 });
    run.get.push({ ...gets(run, "viewer", "master")[0], ...viewer }, ...fetches.slice(0, segments + 1));
    run.fault.push({ t: 7000, end: 9000, kind, nodes: ["edge-0"] });
    run.stall.push({ t: 9000, end, channel: "match", session: 2, why: "" });
    assert.equal(judge(run).exitCode, exitCode);
  }
});

test("one faulty origin excuses no delay, and two do", () => {
  const run = specimen();
  delay(run);
  run.fault.push({ t: 9000, end: 12_000, kind: "kill", nodes: ["origin-1"] });
  assert.equal(judge(run).exitCode, 1);
  run.fault.push({ t: 9000, end: 12_000, kind: "kill", nodes: ["origin-2"] });
  assert.equal(judge(run).exitCode, 0);
});
