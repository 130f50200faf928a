// A short seeded run of the outside check, and proof that each of its checks can fail.
import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import * as answers from "../outside/answers.mjs";
import { CHECKS, judge, report } from "../outside/judge.mjs";
import * as parts from "../outside/parts.mjs";
import { readRecord, sha256 } from "../outside/record.mjs";
import { chunkOf, datedPlaylist, shaOf, specimen, uriOf } from "../outside/specimen.mjs";
import { play } from "../outside/viewers.mjs";

/** @import { Get, Run } from "../outside/types.js" */

/**
 * Fails for whatever no lag explains, and if lags leave over half of a deadline's cases without a verdict.
 * @param {string} options @param {string[]} met Checks that must have had over 20 cases.
 */
async function check(context, options, met) {
  const out = fs.mkdtempSync(join(tmpdir(), "outside-"));
  const command = [fileURLToPath(new URL("../outside/run.mjs", import.meta.url)), "local", out];
  await once(
    spawn(process.execPath, [...command, ...options.split(" ")], { stdio: ["ignore", "ignore", "inherit"] }),
    "exit",
  );
  assert.ok(fs.existsSync(join(out, "verdict.txt")), `The run did not finish. Its logs are in ${out}`);
  const run = await readRecord(out);
  const verdict = judge(run);
  const told = `${report(run, verdict)}The record and logs are in ${out}`;
  assert.ok(run.fault.length > 0, told);
  const open = [];
  for (const { name, judged, findings, doubts } of verdict.results) {
    assert.equal(findings.length, 0, told);
    if (met.includes(name)) assert.ok(judged > 20 && doubts.length <= judged / 2, `${name}\n${told}`);
    if (doubts.length) open.push(`${name} ${doubts.length} of ${judged}`);
  }
  if (open.length)
    context.skip(`all else held, but the machine's lags explain these misses: ${open.join(", ")}`);
  fs.rmSync(out, { recursive: true });
  return verdict.history;
}

const ALWAYS = ["bytes", "storedTwice", "nothingLost", "neverBackwards"];

test("a cluster under seeded faults keeps every promise", async (context) => {
  const timed = ["fourSeconds", "publishing", "noStalls", "fleetIsUsed", "fetchesAddUp"];
  const ofParts = [...Object.keys(parts), "partsInFourSeconds", "partFetchesAddUp"];
  await check(context, "--seed 1 --seconds 40 --viewers 4 --beyond 0 --parts", [
    ...ALWAYS,
    ...timed,
    ...ofParts,
  ]);
});

test("a cluster with more faults than the promises cover stops rather than answers wrongly", async (context) => {
  const cuts = spawnSync("unshare", ["--net", "--mount", "nft", "list", "tables"]).status === 0;
  if (!cuts) context.diagnostic("no links are cut: that needs root and nftables");
  const options = `--seed 2 --seconds 50 --viewers 4 --beyond 100 --harsh${cuts ? " --cuts" : ""}`;
  assert.ok((await check(context, options, ALWAYS)).beyond.length > 0);
});

/** @param {Run} run @param {Get["who"]} who @param {Get["what"]} what */
const gets = (run, who, what) => run.get.filter((get) => get.who === who && get.what === what);

/** @param {Run} run @param {string} check */
const findings = (run, check) => judge(run).results.find(({ name }) => name === check)?.findings.length;

/** Replaces the text of the range of time. @param {string} text */
const clip = (text) => (/** @type {Run} */ run) => run.text.push({ id: "clip", text });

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

/** The last segment but one is never listed, and the next playlist is refused. @param {Run} run */
function leaveOut(run) {
  for (const slot of [18, 19]) edit(run, slot, `#EXTINF:2,\n${uriOf(0, 18)}\n`, "");
  run.put[39].status = 409;
  run.put[39].shas.unshift(shaOf(0, 18));
}

/** @param {Run} run */
const redirect = (run) => /** @type {Get} */ (run.get.find(({ to }) => to));

/** @param {Run} run @param {string} edge @param {string} [path] */
const redirectTo = (run, edge, path = redirect(run).path) => (redirect(run).to = { edge, path });

/** @param {Run} run @param {number} length @param {number} [session] */
const stall = (run, length, session = 1) =>
  run.stall.push({ t: 9000, end: 9000 + length, channel: "match", session, why: "" });

/** @param {Run} run @param {string} node @param {number} t @param {number} end */
const fail = (run, node, t, end, kind = "kill") => run.fault.push({ t, end, kind, nodes: [node] });

/** @param {Run} run */
const failSlowly = (run) => repeat(run, run.get[1], { status: 503, t: 1000, end: 17_000 });

/** The channel has two encoders, and the backup is on air from this slot on. @param {Run} run */
function pair(run, slot = Infinity) {
  for (const made of [...run.made]) {
    made.source = made.slot < slot ? "main" : "backup";
    const source = made.slot < slot ? "backup" : "main";
    run.made.push({ ...made, source, sha: shaOf(made.rendition + 3, made.slot) });
  }
}

/** @param {Run} run */
const order = (run) =>
  run.switch.push({ t: 17_000, end: 17_050, channel: "match", source: "backup", done: true });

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

/** The edge is not in the site that gets orders, and reports a ceiling. @param {Run} run */
function twoSites(run) {
  run.setup[0].nodes[3].site = "site-1";
  run.setup[0].nodes[4].site = "site-0";
  run.get[0].lowered = 500_000;
}

/** Rendition 1's last segment gives way to rendition 0's, under a ceiling that is reported at this slot. @param {Run} run */
function lower(run, slot = 19, lowered = 500_000) {
  edit(run, 39, uriOf(1, 19), uriOf(0, 19));
  gets(run, "probe", "playlist")[20 + slot].lowered = lowered;
}

/** @param {Run} run @param {number} t */
const notFound = (run, t) =>
  run.get.push({ ...gets(run, "viewer", "master")[0], t, end: t + 5, status: 404 });

/** @param {Run} run @param {string} node @param {number} count */
const fetchAgain = (run, node, count) => run.fetches.push({ ...run.fetches[5], t: 11_000, node, count });

/** @param {Run} run @param {string} kind */
const cutDuring = (run, kind) => [
  repeat(run, run.get[1], { status: 0, cut: true }),
  fail(run, "edge-0", 9000, 12_000, kind),
];

/** @param {Run} run */
const markLast = (run) =>
  [19, 39, 59].map((i) => edit(run, i, /.*\n.*\n#EXT-X-ENDLIST/, "#EXT-X-DISCONTINUITY\n$&"));

/** A blocking reload gets 503 after three target durations, but for `change`. @param {Run} run @param {Partial<Get>} [change] */
const block = (run, change) =>
  run.get.push({
    ...gets(run, "blocker", "playlist")[0],
    t: 600,
    end: 6600,
    awaited: 4,
    status: 503,
    ...change,
  });

const GAP = `0-19-${sha256("").slice(0, 16)}.ts`;

/** Rendition 0's last entry is a declared gap. A viewer gets an empty 200 for it, but for `change`. @param {Partial<Get>} [change] */
const fetchGap =
  (change, tag = "#EXT-X-GAP\n") =>
  (/** @type {Run} */ run) => {
    edit(run, 19, uriOf(0, 19), tag + GAP);
    repeat(run, run.get[1], { path: `/live/match/1/${GAP}`, body: sha256(""), ...change });
  };

/** Edits the low-latency playlists that end with chunks `first` to `last`. @param {string | RegExp} from @param {string} to */
const editParts =
  (from, to, first = 0, last = 21) =>
  (/** @type {Run} */ run) => {
    for (const one of run.text.filter(({ id }) => id.startsWith("parts")).slice(first, last + 1))
      one.text = one.text.replace(from, to);
  };

/** The low-latency session asks again for what gave `body`. @param {string} body @param {Partial<Get>} change */
const askAgain = (body, change) => (/** @type {Run} */ run) =>
  run.partGet.push({ ...run.partGet.find((get) => get.body === body), t: 9000, end: 9010, ...change });

/** @param {number} n @param {"sha" | "soFar"} [of] */
const checksum = (n, of = "sha") => chunkOf(n)[of].slice(0, 16);

/** @type {[string, string, (run: Run) => unknown][]} */
const SPOILS = [
  ["bytes", "another segment's bytes", (run) => (gets(run, "probe", "segment")[3].body = shaOf(0, 4))],
  ["bytes", "a gap with a body", fetchGap({ body: shaOf(0, 19) })],
  ["bytes", "an empty entry that is not declared a gap", fetchGap({}, "")],
  ["bytes", "an empty segment beside a gap", fetchGap({ path: `/live/match/1/${uriOf(0, 18)}` })],
  ["bytes", "a wrong digest", (run) => (run.get[0].badDigest = true)],
  ["wholeBodies", "a cut body", (run) => repeat(run, run.get[1], { status: 0, cut: true })],
  [
    "wholeBodies",
    "a body cut by an edge that has lost the shields",
    (run) => [
      repeat(run, run.get[1], { status: 0, cut: true }),
      fail(run, "edge-0", 9000, 12_000, "cut-from-nodes"),
    ],
  ],
  [
    "wholeBodies",
    "a greedy client's cut body",
    (run) => repeat(run, run.get[1], { status: 0, cut: true, who: "greedy" }),
  ],
  ["wholeBodies", "a body cut by a drain", (run) => cutDuring(run, "drain")],
  ["wholeBodies", "a body cut by SIGTERM", (run) => cutDuring(run, "terminate")],
  ["storedTwice", "one copy", (run) => (run.copies[4].count = 1)],
  ["nothingLost", "a segment that is gone", (run) => (gets(run, "sweep", "segment")[7].status = 0)],
  ["nothingLost", "a segment never listed", (run) => edit(run, 19, `#EXTINF:2,\n${uriOf(0, 19)}\n`, "")],
  [
    "nothingLost",
    "an overtaken segment never listed",
    (run) => [overtake(run, 19), edit(run, 19, `#EXTINF:2,\n${uriOf(0, 19)}\n`, "")],
  ],
  ["nothingLost", "a segment replaced under a ceiling that it fits", (run) => lower(run, 19, 2_000_000)],
  ["nothingLost", "a segment replaced after a ceiling was lifted", (run) => lower(run, 18)],
  [
    "nothingLost",
    "a segment above a ceiling with nothing in its place",
    (run) => [lower(run), edit(run, 39, `#EXTINF:2,\n${uriOf(0, 19)}\n`, "")],
  ],
  ["neverRefused", "a refusal of what is listed", (run) => (run.put[9].status = 409)],
  ["neverRefused", "a refused segment", (run) => (run.put[8].status = 400)],
  ["neverRefused", "a refusal of what came on time", leaveOut],
  ["neverRefused", "a refusal of what came while standing by", (run) => [pair(run), leaveOut(run)]],
  ["repliesAreTrue", "a 200 before the segment", (run) => (run.put[8].t += 100)],
  ["reloadsBlock", "an early answer", (run) => (gets(run, "blocker", "playlist")[0].awaited = 2)],
  ["reloadsBlock", "the last playlist at the timeout", (run) => block(run, { status: 200 })],
  ["reloadsBlock", "an early 503", (run) => block(run, { end: 6590 })],
  ["reloadsBlock", "a 503 for a number that was listed", (run) => block(run, { awaited: 2 })],
  ["noErrors", "another error at a blocking reload's timeout", (run) => block(run, { status: 504 })],
  ["noErrors", "a 404 for a listed segment", (run) => repeat(run, run.get[1], { status: 404 })],
  ["noErrors", "a refused playlist", (run) => repeat(run, run.get[0], { status: 503 })],
  ["noErrors", "a slow 503 when nothing has failed", failSlowly],
  ["redirectsAreSound", "a stranger", (run) => redirectTo(run, "http://elsewhere")],
  ["redirectsAreSound", "another channel", (run) => redirectTo(run, "edge-0", "/live/other/master.m3u8")],
  ["redirectsAreSound", "a redirected segment", (run) => (redirect(run).what = "segment")],
  ["redirectsAreSound", "a redirect in spite of ?stay", (run) => (redirect(run).follows = false)],
  ["redirectsAreSound", "a loop", (run) => (redirect(run).hop = 8)],
  ["redirectsAreSound", "a router that serves", (run) => (run.get[1].edge = "router-0")],
  ["upgradeWorks", "a step that failed", (run) => run.upgrade[0].failed.push("restart")],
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
  [
    "entriesStay",
    "a changed entry in a session of a lowered site",
    (run) => [twoSites(run), edit(run, 8, uriOf(0, 3), uriOf(1, 3))],
  ],
  ["entriesStay", "a changed target duration", (run) => edit(run, 8, "DURATION:2", "DURATION:3")],
  ["faithful", "an entry before its upload", (run) => (run.put[10].t += 1000)],
  ["faithful", "a repeated segment", (run) => edit(run, 19, uriOf(0, 19), uriOf(0, 18))],
  ["faithful", "an unmarked restart", (run) => (run.made[19].take = 2)],
  [
    "faithful",
    "a lone discontinuity",
    (run) => edit(run, 19, /.*\n.*\n#EXT-X-ENDLIST/, "#EXT-X-DISCONTINUITY\n$&"),
  ],
  ["faithful", "a discontinuity for nothing", markLast],
  [
    "lateRunsStayWhole",
    "a discontinuity for an unnamed run that is a second late",
    (run) => [markLast(run), [39, 79, 119].map((i) => Object.assign(run.put[i], { t: 39_100, end: 39_110 }))],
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
  [
    "admission",
    "a 404 after an end marker that was withdrawn",
    (run) => [(run.put[9].ends = true), (gets(run, "viewer", "master")[3].status = 404)],
  ],
  ["admission", "a 404 before the end marker shows", (run) => notFound(run, 38_100)],
  ["admission", "a 404 after an end that no upload follows", (run) => notFound(run, 40_500)],
  ["admission", "a Retry-After of over a minute", (run) => refuse(run, 61)],
  ["retriesAreShort", "a long Retry-After with no crowd", (run) => refuse(run, 16)],
  [
    "retriesAreShort",
    "a long Retry-After from a faulty edge with no crowd",
    (run) => [refuse(run, 16), run.fault.push({ t: 8000, end: 10_000, kind: "drain", nodes: ["edge-0"] })],
  ],
  ["reserveIsKept", "one too many", fill],
  ["reserveIsKept", "too many at one instant", rush],
  ["ordersHold", "an edge that goes on", (run) => run.bar[0].defiant.push("edge-0")],
  ["ordersHold", "an upload that is published", (run) => (run.bar[0].taken = 1)],
  ["revocationsHold", "a revoked session that plays on", (run) => (run.revocation[0].status = 200)],
  ["revocationsHold", "another session that is refused", (run) => (run.revocation[1].status = 403)],
  ["oldKeysFail", "a withdrawn key that admits a viewer", (run) => (run.attempt[0].status = 200)],
  ["oldKeysFail", "an upload just after its key was withdrawn", (run) => (run.attempt[2].status = 200)],
  ["goodKeysWork", "a paying viewer who is refused", (run) => (run.attempt[1].status = 403)],
  ["rangesAreExact", "an error", (run) => (run.range[1].status = 404)],
  ["rangesAreExact", "an early start", clip(datedPlaylist(0, 3, true))],
  ["rangesAreExact", "a late start", clip(datedPlaylist(2, 3, true))],
  ["rangesAreExact", "an early end", clip(datedPlaylist(1, 2, true))],
  ["rangesAreExact", "a late end", clip(datedPlaylist(1, 4, true))],
  ["rangesAreExact", "no end marker", clip(datedPlaylist(1, 3, false))],
  ["rangesAreExact", "a range that stops growing", clip(datedPlaylist(1, 2, false))],
  ["rangesAreExact", "another segment", clip(datedPlaylist(1, 3, true).replace(uriOf(0, 2), uriOf(1, 2)))],
  ["formsAgree", "a delta that differs", (run) => (run.form[0].differs = "it skips too much")],
  ["readyInTime", "a slow return", (run) => (run.comeback[0].end += 4000)],
  ["readyInTime", "a node that stays away", (run) => (run.comeback[0].ready = false)],
  ["ordersSucceed", "an order that fails", (run) => (run.bar[0].done = false)],
  ["idleEdgesShow", "a late segment", (run) => (run.coldLook[0].end += 4000)],
  ["idleEdgesShow", "a segment that never comes", (run) => (run.coldLook[0].came = false)],
  ["repairIsReal", "a false claim", (run) => (run.repair[0].lacked = 3)],
  ["noCrashes", "a crash", (run) => run.exit.push({ t: 1, node: "edge-0", how: "SIGSEGV" })],
  ["flat", "growing memory", (run) => leak(run, "memory")],
  ["flat", "growing descriptors", (run) => leak(run, "descriptors")],
  ["flat", "a growing disk", (run) => leak(run, "disk")],
  ["fourSeconds", "a late segment", delay],
  ["fourSeconds", "a late segment that was overtaken", (run) => [overtake(run, 5), delay(run)]],
  [
    "fourSeconds",
    "a late listing above a ceiling",
    (run) => [lower(run), (gets(run, "probe", "playlist")[39].end += 4000)],
  ],
  ["endsShow", "a late end", (run) => (gets(run, "probe", "playlist")[19].end += 4000)],
  ["endsShow", "an end although uploads resumed", resume],
  ["publishing", "a slow upload", (run) => (run.put[9].end += 1000)],
  ["publishing", "a restart that is held too long", (run) => restartElsewhere(run, 2100)],
  ["publishing", "a refused upload", (run) => (run.put[9].status = 503)],
  ["answered", "silence", (run) => (gets(run, "rewinder", "segment")[2].status = 0)],
  ["answered", "a broken connection", (run) => (gets(run, "viewer", "master")[2].status = 0)],
  [
    "answered",
    "a held playlist",
    (run) => repeat(run, run.get[0], { who: "viewer", status: 0, body: "no progress" }),
  ],
  ["noStalls", "a stall", (run) => stall(run, 100)],
  [
    "noStalls",
    "a stall for a segment that died with one of two encoders",
    (run) => [pair(run), stall(run, 1000)],
  ],
  [
    "noStalls",
    "a stall while the packager tried again at a silent origin",
    (run) => [stall(run, 1000), Object.assign(run.put[9], { t: 9520, end: 9530 })],
  ],
  ["noStalls", "a stall when its edge dies", (run) => [stall(run, 100), fail(run, "edge-0", 7000, 9000)]],
  [
    "fleetIsUsed",
    "a router's refusal with room at an edge",
    (run) => [repeat(run, redirect(run), { status: 503, to: undefined }), (run.setup[0].maxViewers = 100)],
  ],
  [
    "redirectsLeadToLife",
    "a redirect just over a second after a death",
    (run) => fail(run, "edge-0", -950, 200),
  ],
  ["redirectsLeadToLife", "a redirect to a dead edge", (run) => fail(run, "edge-0", -5000, 200)],
  [
    "redirectsLeadToLife",
    "a cut-off router's redirect to a dead edge",
    (run) => [fail(run, "edge-0", -5000, 200), fail(run, "router-0", -6000, 200, "cut-from-nodes")],
  ],
  [
    "bitrateIsKept",
    "a ceiling behind a link that is wide enough",
    (run) => [
      (run.get[0].lowered = 500_000),
      run.ceiling.pop(),
      run.thin.push({ t: 0, end: 9000, share: 1.5 }),
    ],
  ],
  ["bitrateIsKept", "a ceiling for another site's sake", twoSites],
  ["bitrateIsKept", "a ceiling with no cause", (run) => [(run.get[0].lowered = 500_000), run.ceiling.pop()]],
  ["backupTakesOver", "a switch with no cause", (run) => pair(run, 10)],
  ["backupTakesOver", "an order that is ignored", (run) => [pair(run), order(run)]],
  [
    "backupTakesOver",
    "a slow switch",
    (run) => {
      pair(run, 10);
      order(run);
      for (const get of gets(run, "probe", "playlist")) if (get.t > 20_000) get.end += 3500;
    },
  ],
  ["roomIsUsed", "a needless refusal", (run) => [refuse(run, 2), (run.setup[0].maxViewers = 100)]],
  ["roomIsUsed", "a refusal that only rewinds could explain", refuseForRewinder],
  ["repairedInTime", "a slow repair", (run) => (run.repair[0].end += 30_000)],
  ["rotShows", "bad files that go unnoticed", (run) => (run.rot[0].unnoticed = 1)],
  ["fetchesAddUp", "a second fetch with no fault", (run) => fetchAgain(run, "origin-1", 1)],
  [
    "fetchesAddUp",
    "five fetches over three origins",
    (run) => [fail(run, "origin-1", 9000, 10_000), [1, 2].map((i) => fetchAgain(run, `origin-${i}`, 2))],
  ],
  [
    "fetchesAddUp",
    "a fifth fetch for a shield that restarted before the segment",
    (run) => {
      run.setup[0].nodes.push({ name: "shield-0", role: "shield", url: "" });
      fail(run, "shield-0", 2000, 3000);
      fetchAgain(run, "origin-0", 5);
    },
  ],
  ["partBytes", "another part's bytes", askAgain(chunkOf(5).sha, { body: chunkOf(6).sha })],
  ["partBytes", "a short segment", askAgain(chunkOf(7).soFar, { body: chunkOf(6).soFar })],
  ["partBytes", "a wrong digest", askAgain(chunkOf(5).sha, { badDigest: true })],
  ["partBytes", "one name for two parts", editParts("p1-1.1", "p1-1.2")],
  [
    "segmentsAreParts",
    "a segment without its last part",
    editParts(checksum(7, "soFar"), checksum(6, "soFar")),
  ],
  ["segmentsAreParts", "a segment with more than its parts", editParts(/.*p1-1\.3.*\n/, "")],
  ["segmentsAreParts", "another segment's part", editParts(checksum(5), checksum(1))],
  ["segmentsAreParts", "a part out of place", editParts(checksum(6), checksum(5))],
  ["segmentsAreParts", "a part before its upload", (run) => (run.chunk[21].t += 100)],
  [
    "chunksAreFaithful",
    "an acknowledged segment that is torn",
    editParts(checksum(7, "soFar"), checksum(6, "soFar")),
  ],
  ["chunksAreFaithful", "an unmarked restart", (run) => (run.chunk[19].take = 2)],
  ["chunksAreFaithful", "another init segment", (run) => (run.chunk[19].init = shaOf(9, 9))],
  [
    "chunksAreKept",
    "a segment that is gone",
    (run) => (run.partGet.find(({ who }) => who === "sweep").status = 0),
  ],
  ["chunksAreTaken", "a refusal", (run) => (run.chunkedPut[2].status = 409)],
  ["partsStay", "a changed part", editParts(checksum(5), checksum(1), 8, 8)],
  ["partsStay", "a changed segment", editParts("EXTINF:2", "EXTINF:1.5", 8, 8)],
  ["partsStay", "parts that go half a second early", editParts(/.*p1-0\..*\n/g, "", 14, 14)],
  ["partsNeverBackwards", "a playlist that is one part older", askAgain("parts 16", {})],
  ["partReloadsBlock", "an early answer", askAgain("parts 17", { awaitedPart: 2 })],
  ["partReloadsBlock", "a closed segment for the part after it", askAgain("parts 19", { awaitedPart: 4 })],
  ["partReloadsBlock", "an early 503", askAgain("parts 17", { status: 503, end: 14_990 })],
  [
    "partsAreGiven",
    "a part that goes early",
    askAgain(chunkOf(1).sha, { status: 404, t: 16_400, end: 16_410 }),
  ],
  ["partsAreGiven", "a lost segment", askAgain(chunkOf(7).soFar, { status: 404 })],
  ["partsInFourSeconds", "a late part", (run) => (run.partGet[3].end += 4300)],
  [
    "partFetchesAddUp",
    "a second fetch with no fault",
    (run) => (run.fetches[run.fetches.length - 1].count = 2),
  ],
  ["originFetches", "a herd", (run) => (run.sample[3].mostFetches = 5)],
  ["originFetches", "double fetches", (run) => (run.sample[59].fetches = 120)],
];

test("the faultless record passes every check, and every check has a record that fails it", () => {
  const { results, exitCode } = judge(specimen());
  const paired = specimen();
  pair(paired, 10);
  order(paired);
  refuse(paired, 15);
  Object.assign(paired.put[39], { t: 39_100, end: 39_110 });
  assert.equal(exitCode, 0);
  const rare = judge(paired).results.filter(({ name }) =>
    /backupTakesOver|retriesAreShort|lateRuns/.test(name),
  );
  for (const { name, findings } of rare) assert.deepEqual(findings, [], name);
  for (const { name } of results)
    assert.ok(
      [...results, ...rare].some((one) => one.name === name && one.judged > 0),
      name,
    );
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

/** @param {Run} run @param {number} t @param {number} ms */
const lag = (run, t, ms, what = "clients") => run.lag.push({ t, end: t + ms, ms, what });

test("a lag excuses only a miss that it fell into, that is no longer than itself, and that it has a part in", () => {
  for (const { t = 8100, ms = 400, what = "clients", exitCode = 1 } of [
    { exitCode: 2 },
    { what: "origin-1", exitCode: 2 },
    { what: "edge-0" },
    { t: 7000 },
    { t: 9400 },
    { ms: 260 },
  ]) {
    const run = specimen();
    run.put[9].end += 1300;
    lag(run, t, ms, what);
    assert.equal(judge(run).exitCode, exitCode);
  }
});

test("long lags add up, and short ones or those of nodes side by side do not", () => {
  for (const { ms = 300, step = 400, other = "origin-0", exitCode = 1 } of [
    { exitCode: 2 },
    { ms: 240 },
    { step: 0, other: "origin-1" },
  ]) {
    const run = specimen();
    run.put[9].end += 1400;
    lag(run, 8100, ms, "origin-0");
    lag(run, 8100 + step, ms, other);
    assert.equal(judge(run).exitCode, exitCode);
  }
});

test("a lag counts only for what it took within the miss, and once if the disk's timer saw it too", () => {
  const short = { t: 8100, end: 8300, ms: 200 };
  const clients = { ...short, what: "clients" };
  for (const { lags, exitCode = 1 } of [
    { lags: [{ t: 7100, end: 8100, ms: 1000, what: "clients" }] },
    { lags: [{ t: 8100, end: 8600, ms: 200, what: "origin-0" }] },
    { lags: [clients, { ...short, what: "disk" }] },
    { lags: [{ t: 8100, end: 8500, ms: 400, what: "disk" }], exitCode: 2 },
    { lags: [clients, { ...short, what: "origin-0" }], exitCode: 2 },
  ]) {
    const run = specimen();
    run.put[9].end += 1300;
    run.lag.push(...lags);
    assert.equal(judge(run).exitCode, exitCode);
  }
});

test("a lag of a second excuses no spoilt record from a distance, and no lag excuses a wrong answer, loss or crash", () => {
  for (const [check, what, spoil] of SPOILS) {
    const run = specimen();
    spoil(run);
    if (check in answers || check in parts) lag(run, -1e6, 1e7);
    else lag(run, -22_000, 1000);
    assert.ok(findings(run, check), what);
  }
});

test("a declared gap's URL gives an empty 200", () => {
  const run = specimen();
  fetchGap()(run);
  assert.equal(findings(run, "bytes"), 0);
});

test("a blocking reload whose number does not come may get 503 after three target durations", () => {
  const run = specimen();
  block(run);
  assert.equal(judge(run).exitCode, 0);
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

test("a master may get 404 once the next event's packager has begun, until that event is listed", () => {
  const run = specimen();
  run.made.push({ ...run.made[19], t: 50_000, slot: 20, take: 2, sha: shaOf(0, 20) });
  notFound(run, 50_500);
  assert.equal(findings(run, "admission"), 0);
});

test("a player that a 307 sent to a silent edge moves on from the edge that it asked, as the reference player does", async () => {
  const nodes = [0, 1, 2].map((i) => ({ name: `edge-${i}`, role: "edge" }));
  const stage = { open: true, left: 1, all: () => nodes, rest: async () => {} };
  const asked = [];
  const client = {
    join: async () => ({ status: 200, edge: nodes[0], variants: [{}] }),
    reached: nodes[1],
    async playlist(edge) {
      stage.open = asked.push(edge.name) < 3;
      return asked.length === 1 ? { edge: nodes[1], entries: [] } : undefined;
    },
  };
  await play(stage, { pick: ([first]) => first, chance: () => false }, client, Infinity, nodes);
  assert.deepEqual(asked, ["edge-0", "edge-0", "edge-1"]);
});

test("a playlist may be refused for a file that came too late, or with no name for its run, for an earlier run's", () => {
  for (const { named, take, wrong } of [
    { named: true, take: 1, wrong: 0 },
    { named: false, take: 0, wrong: 0 },
    { named: true, take: 0, wrong: 1 },
  ]) {
    const run = specimen();
    const late = { ...run.made[4], t: 0, take, sha: shaOf(0, 99) };
    run.made.push(late);
    run.made[4].named = named;
    run.put.push({ ...run.put[8], shas: [late.sha] });
    Object.assign(run.put[9], { status: 409, shas: [take ? late.sha : shaOf(0, 4)] });
    assert.equal(findings(run, "neverRefused"), wrong);
  }
});

test("a packager's downtime excuses a stall no longer than itself, and none if it has a backup", () => {
  for (const { length = 900, source = undefined, stalls = 1 } of [
    { stalls: 0 },
    { length: 1100 },
    { source: "main" },
  ]) {
    const run = specimen();
    run.get = run.get.filter(({ what, t }) => what !== "master" || t < 2000);
    run.downtime.push({ t: 4000, end: 5000, channel: "match", kind: "restart", source });
    stall(run, length);
    assert.equal(findings(run, "noStalls"), stalls);
  }
});

test("a short fMP4 rendition may repeat its last segment before any other take, and not within one", () => {
  for (const { take, wrong } of [
    { take: 0, wrong: false },
    { take: 1, wrong: true },
  ]) {
    const run = specimen();
    run.made[17].init = shaOf(9, 9);
    run.made[19].take = take;
    edit(run, 19, uriOf(0, 18), uriOf(0, 17));
    const found = judge(run).results.flatMap((result) => result.findings);
    assert.equal(
      found.some(({ text }) => /repeated with no restart/.test(text)),
      wrong,
    );
  }
});

test("a silent edge excuses a stall of a player with one segment, and of no other", () => {
  for (const { segments = 1, kind = "pause", length = 50, exitCode = 1 } of [
    { exitCode: 0 },
    { segments: 2 },
    { kind: "cut-one-link" },
    { length: 2100 },
  ]) {
    const run = specimen();
    const viewer = { who: /** @type {const} */ ("viewer"), session: 2 };
    const fetches = gets(run, "probe", "segment").map((get) => ({ ...get, ...viewer }));
    Object.assign(fetches[segments], { status: 0, body: "no progress", t: 7000, end: 9000 });
    run.get.push({ ...gets(run, "viewer", "master")[0], ...viewer }, ...fetches.slice(0, segments + 1));
    fail(run, "edge-0", 7000, 9000, kind);
    stall(run, length, 2);
    assert.equal(judge(run).exitCode, exitCode);
  }
});

test("one faulty origin excuses no delay, and two do", () => {
  const run = specimen();
  delay(run);
  failSlowly(run);
  fail(run, "origin-1", 9000, 12_000);
  assert.equal(judge(run).exitCode, 1);
  fail(run, "origin-2", 9000, 12_000);
  assert.equal(judge(run).exitCode, 0);
});
