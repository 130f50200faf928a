// Nodes that cannot take an applied file, or have missed it, still judge nobody by the rules from before.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { existsSync } from "node:fs";
import { appendFile, mkdir, readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { ask } from "./support/edge.mjs";
import { Fleet, Stream, nodesIn } from "./support/fleet.mjs";
import { Workspace, until } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

const PAID = "[channels.final]\nrequire_entry = true\n";

/** @param {import("node:test").TestContext} t */
async function runningFleet(t, tables = "") {
  const fleet = new Fleet(await Workspace.open(t));
  await fleet.init("tidewave", "", tables);
  await fleet.start();
  await fleet.run("apply");
  return fleet;
}

/** @param {Fleet} fleet @param {string} from @param {string} to */
async function replace(fleet, from, to) {
  await writeFile(fleet.config, (await readFile(fleet.config, "utf8")).replaceAll(from, to));
}

/** @param {Record<string, string>} node */
function untilReady({ name, host, admin_port }) {
  return until(name, async () => (await ask(`http://${host}:${admin_port}/readyz`)).status === 200);
}

/** A free channel gives 404, as nothing is published. @param {Record<string, string>} edge */
async function masterStatus({ host, port }, channel = "final") {
  return (await ask(`http://${host}:${port}/live/${channel}/master.m3u8?stay`)).status;
}

test("an edge that refuses a file obeys its access rules, also after a start on the last good one", async (t) => {
  const fleet = await runningFleet(t);
  const edge = await fleet.node("edge-0");
  await fleet.running.get(edge.name)?.stop();
  await replace(fleet, "[edge]\n", '[edge]\ncountry_database = "missing.mmdb"\n');
  await appendFile(fleet.config, `${PAID}[channels.cup]\ncountries = ["ZZ"]\n`);
  await fleet.run("apply --partly", 1);
  for (let start = 0; start < 2; ++start) {
    await fleet.running.get(edge.name)?.stop();
    fleet.startNode(edge);
    await untilReady(edge);
    assert.equal(await masterStatus(edge), 403);
    assert.ok([403, 503].includes(await masterStatus(edge, "cup")));
  }
});

test("an edge whose disk hangs obeys them too", async (t) => {
  const fleet = await runningFleet(t);
  const edge = await fleet.node("edge-0");
  await fleet.operator.run(`rm ${edge.host}/edition`);
  await fleet.operator.run(`mkfifo ${edge.host}/edition`);
  await appendFile(fleet.config, PAID);
  const applying = fleet.operator.start(`tidewave apply --config ${fleet.config}`);
  await until("the channel to be paid", async () => (await masterStatus(edge)) === 403);
  applying.process.kill("SIGKILL");
  fleet.running.get(edge.name)?.process.kill("SIGKILL");
});

test("edges that cannot write new keys use them all the same", async (t) => {
  const fleet = await runningFleet(t);
  const { operator, net } = fleet;
  const [listed, healthy, shield] = await Promise.all(
    ["edge-0", "edge-1", "shield-0"].map((name) => fleet.node(name)),
  );
  await operator.run(`tidewave invite --config ${fleet.config} --site north --networks 127.0.0.0/8 > token`);
  const joined = { ...listed, name: "joined", host: `${net}.21`, admin_port: `${Number(listed.port) + 1}` };
  operator.start(
    `tidewave edge --join https://${shield.host}:${shield.port} --token-file token --dir joined ` +
      `--host ${joined.host} --base-port ${listed.port}`,
  );
  await untilReady(joined);
  await Stream.start(t, fleet.config);
  await until("the match", async () => (await masterStatus(healthy, "match")) === 200);
  const newSession = async () =>
    (await Session.join(`http://${healthy.host}:${healthy.port}/live/match/master.m3u8?stay`)).variants[0]
      .url;
  const old = await newSession();

  for (const folder of [listed.host, "joined"]) {
    await operator.run(`rm ${folder}/secrets/session.keys`);
    await mkdir(operator.path(`${folder}/secrets/session.keys/in-the-way`), { recursive: true });
  }
  await operator.run("openssl rand -hex 32 > fleet/secrets/session.keys");
  await fleet.run("apply --partly", 1);
  const fresh = await newSession();
  for (const { host } of [listed, joined]) {
    assert.equal((await ask(fresh.replace(healthy.host, host))).status, 200, host);
    assert.equal((await ask(old.replace(healthy.host, host))).status, 403, host);
  }
});

test("an origin that returns obeys no key that was withdrawn meanwhile", async (t) => {
  const [old, next] = ["old", "next"].map((key) => createHash("sha256").update(key).digest("hex"));
  const fleet = await runningFleet(
    t,
    `[origin]\napi_key_sha256 = "${old}"\n[channels]\nrequire_entry = true\n`,
  );
  const origin = await fleet.node("origin-2");
  await fleet.running.get(origin.name)?.stop();
  await replace(fleet, old, next);
  await fleet.run("apply");
  fleet.startNode(origin);
  const verdict = async (/** @type {string} */ key) => {
    const init = { method: "PUT", body: "{}", headers: { Authorization: `Bearer ${key}` } };
    for (const deadline = Date.now() + 30_000; Date.now() < deadline;) {
      const reply = await fetch(`http://${origin.host}:${origin.port}/channels/final`, init).catch(() => {});
      await reply?.text();
      if (reply && reply.status !== 503) return reply.status;
    }
  };
  assert.deepEqual(await Promise.all([verdict("old"), verdict("next")]), [401, 200]);
});

test("after a power cut, origins stay in their data folders until `restart` moves them", async (t) => {
  const fleet = await runningFleet(t);
  const origins = (await nodesIn(fleet.config)).filter(({ role }) => role === "origin");
  await replace(fleet, 'data_dir = "data/', 'data_dir = "larger/');
  assert.match(await fleet.run("apply"), /to take up `data_dir`/);
  for (const { name } of origins) fleet.running.get(name)?.process.kill("SIGKILL");
  for (const { name } of origins) await fleet.running.get(name)?.stop();
  for (const origin of origins) fleet.startNode(origin);
  for (const origin of origins) await untilReady(origin);
  const moved = () =>
    origins.filter(({ host, name }) => existsSync(fleet.operator.path(`${host}/larger/${name}/journal`)))
      .length;
  assert.equal(moved(), 0);
  assert.ok((await fleet.status()).problems.some(({ text }) => /to take up `data_dir`/.test(text)));
  await fleet.run("restart origin");
  assert.equal(moved(), 3);
});
