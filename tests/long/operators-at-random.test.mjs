// Two operators give commands at random, some of which are killed, while nodes are killed or cannot write.
// No key that was withdrawn may work again, no certificate may go back, and no paid channel may be free.
//   TIDEWAVE_FIRST_SEED=7 TIDEWAVE_SEEDS=1 node --test tests/long/operators-at-random.test.mjs
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { appendFile, readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "node:tls";

import { Authority } from "../end_to_end/support/authority.mjs";
import { Fleet, Stream, nodesIn } from "../end_to_end/support/fleet.mjs";
import { Workspace, until } from "../end_to_end/support/process.mjs";
import { Session } from "../end_to_end/support/viewer.mjs";
import { Random } from "../outside/random.mjs";

const FIRST_SEED = Number(process.env.TIDEWAVE_FIRST_SEED ?? 1);
const SEEDS = Number(process.env.TIDEWAVE_SEEDS ?? 20);
const STEPS = 40;
const FOLDERS = ["fleet", "second"];

/** @typedef {Record<string, string>} Node */

const sha256 = (/** @type {string} */ key) => createHash("sha256").update(key).digest("hex");

/** 0 if there is no answer. @param {string} url @param {RequestInit} [init] */
async function statusOf(url, init) {
  const reply = await fetch(url, { ...init, signal: AbortSignal.timeout(3000) }).catch(() => undefined);
  await reply?.arrayBuffer().catch(() => {});
  return reply?.status ?? 0;
}

/** @param {Node} edge */
async function certificateNumber({ host, tls_port }) {
  const socket = connect({ host, port: Number(tls_port), rejectUnauthorized: false });
  const name = await once(socket, "secureConnect").then(
    () => socket.getPeerCertificate().subject.CN,
    () => undefined,
  );
  socket.destroy();
  return Number(name);
}

/** Judges only by what nodes answer. */
class Witness {
  /** @type {Map<string, {ask: (node: Node) => Promise<number>, role: string, state: string}>} */
  keys = new Map();
  /** @type {Map<string, number>} */
  certificates = new Map();

  /** @param {string} name @param {string} role @param {(node: Node) => Promise<number>} ask */
  watch(name, role, ask) {
    if (!this.keys.has(name)) this.keys.set(name, { ask, role, state: "new" });
  }

  /** @param {string} channel @param {string} key */
  watchIngestKey(channel, key) {
    const init = { method: "PUT", body: "bytes", headers: { Authorization: `Bearer ${key}` } };
    this.watch(`key ${key} of ${channel}`, "origin", ({ host, port }) =>
      statusOf(`http://${host}:${port}/ingest/${channel}@main.1/0.ts`, init),
    );
  }

  /** @param {Node[]} nodes @param {string[]} paid */
  async judge(nodes, paid) {
    for (const [name, key] of this.keys) {
      const statuses = await Promise.all(nodes.filter(({ role }) => role === key.role).map(key.ask));
      const works = statuses.some((status) => status >= 200 && status < 300);
      assert.ok(!works || key.state !== "withdrawn", `${name} works again: ${statuses}`);
      if (works) key.state = "works";
      else if (key.state === "works" && statuses.some((status) => [401, 403].includes(status)))
        key.state = "withdrawn";
    }
    for (const edge of nodes.filter(({ role }) => role === "edge")) {
      for (const channel of paid) {
        const status = await statusOf(`http://${edge.host}:${edge.port}/live/${channel}/master.m3u8?stay`);
        assert.ok([0, 403, 503].includes(status), `${edge.name} gives ${status} for ${channel}`);
      }
      const number = await certificateNumber(edge);
      assert.ok(
        !(number < (this.certificates.get(edge.name) ?? 0)),
        `${edge.name} is back at certificate ${number}`,
      );
      if (!Number.isNaN(number)) this.certificates.set(edge.name, number);
    }
  }
}

/** @param {import("node:test").TestContext} t @param {Random} random @param {string[]} story */
async function play(t, random, story) {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator } = fleet;
  await fleet.init();
  await appendFile(
    fleet.config,
    `[channels.match]\n[channels.final]\ningest_key_sha256 = "${sha256("0")}"\n`,
  );
  await fleet.run("export");
  await fleet.start();
  const nodes = await nodesIn(fleet.config);
  const edges = nodes.filter(({ role }) => role === "edge");
  const master = `http://${edges[0].host}:${edges[0].port}/live/match/master.m3u8?stay`;
  const stream = await Stream.start(t, fleet.config);
  await until("the match", async () => (await statusOf(master)) === 200);
  await stream.finish();
  await fleet.run("end match");
  const authority = await Authority.make(operator);
  const issue = async (/** @type {number} */ number) =>
    `certificate set ${await authority.issue(
      `${number}`,
      edges.map(({ host }) => host),
    )} --authority root.pem`;
  await fleet.run(await issue(0));
  await operator.run("cp -r fleet second");

  const witness = new Witness();
  witness.watchIngestKey("final", "0");
  const read = (/** @type {string} */ path) => readFile(operator.path(path), "utf8");
  const pick = (/** @type {any[]} */ list) => list[random.between(0, list.length - 1)];
  /** @param {string} folder @param {string} command */
  const give = async (folder, command) => {
    const child = operator.start(`tidewave ${command} --config ${folder}/cluster.toml`);
    if (random.chance(10)) await sleep(random.between(0, 150)).then(() => child.process.kill("SIGKILL"));
    story.push(`${folder}: ${command}: ${await child.ended}`);
  };
  const apply = (/** @type {string} */ folder) =>
    give(folder, pick(["apply", "apply --overwrite", "apply --partly"]));
  /** @type {((folder: string, step: number) => Promise<unknown>)[]} */
  const steps = [
    apply,
    (folder) => give(folder, pick(["apply --undo", "reload", "export"])),
    async (folder, step) => give(folder, await issue(step)),
    async (folder) => {
      const secret = pick(["ingest", "session"]);
      for (const flag of ["", "", " --retire"].slice(0, random.between(1, 5))) {
        await give(folder, `rotate ${secret}${flag}`);
        await apply(folder);
      }
    },
    async (folder, step) => {
      await appendFile(
        operator.path(`${folder}/cluster.toml`),
        `[channels.c${step}]\nrequire_entry = true\n`,
      );
      await apply(folder);
    },
    async (folder, step) => {
      const text = await read(`${folder}/cluster.toml`);
      await writeFile(
        operator.path(`${folder}/cluster.toml`),
        text.replace(/(?<=ingest_key_sha256 = ")\w+/, sha256(`${step}`)),
      );
      witness.watchIngestKey("final", `${step}`);
      await apply(folder);
    },
    // From the folder that applied last, as the other's file may have a key that `--overwrite` would reinstate.
    async (folder) => {
      const source = FOLDERS.find((other) => other !== folder);
      const newest = (await read(`${nodes[0].host}/edition`)).trim();
      if (!(await read(`${source}/edition`)).includes(newest)) return;
      const files = pick(["cluster.toml", "secrets", "."]);
      await operator.run(`cp -r ${source}/${files} ${folder}/`);
      story.push(`${folder}: took ${files}`);
    },
  ];
  /** @type {Record<string, (node: Node) => Promise<() => unknown>>} Each gives its end. */
  const faults = {
    async killed(node) {
      fleet.running.get(node.name)?.process.kill("SIGKILL");
      await fleet.running.get(node.name)?.ended;
      return () => fleet.startNode(node);
    },
    async "cannot write"({ host }) {
      await operator.run(`rm -f ${host}/edition.signed`);
      await operator.run(`mkdir -p ${host}/edition.signed/in-the-way`);
      return () => operator.run(`rm -r ${host}/edition.signed`);
    },
  };

  /** @type {{end: () => unknown, at: number} | undefined} */
  let fault;
  for (let step = 1; step <= STEPS; step++) {
    if (!fault && random.chance(40)) {
      // The first origin's folder tells which file is in force, and the first edge makes the sessions.
      const node = pick(nodes.filter((one) => one !== nodes[0] && one !== edges[0]));
      const kind = pick(Object.keys(faults));
      story.push(`${node.name}: ${kind}`);
      fault = { end: await faults[kind](node), at: step + random.between(0, 4) };
    }
    for (const folder of FOLDERS)
      witness.watchIngestKey("side", (await read(`${folder}/secrets/ingest.token`)).trim());
    await pick(steps)(pick(FOLDERS), step);
    if (fault?.at === step) {
      await fault.end();
      story.push("the fault ends");
      fault = undefined;
    }
    const { url } = (await Session.join(master)).variants[0];
    const keys = await read(`${edges[0].host}/secrets/session.keys`);
    witness.watch(`a session under ${keys.slice(0, 8)}`, "edge", ({ host }) =>
      statusOf(url.replace(edges[0].host, host)),
    );
    const inForce = await read(`${nodes[0].host}/cluster.toml`);
    await witness.judge(
      nodes,
      [...inForce.matchAll(/\[channels\.(c\d+)\]/g)].map(([, name]) => name),
    );
  }
  const withdrawn = [...witness.keys.values()].filter(({ state }) => state === "withdrawn");
  t.diagnostic(
    `${withdrawn.length} keys were withdrawn, and ${story.filter((line) => line.endsWith(": 0")).length} commands succeeded`,
  );
}

for (let seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
  test(`seed ${seed}`, async (t) => {
    /** @type {string[]} */
    const story = [];
    await play(t, new Random(`${seed}`), story).catch((error) => {
      throw new Error(`${error.message}\n${story.join("\n")}`, { cause: error });
    });
  });
}
