// Upgrades between two programs whose levels differ. The older is today's code at the level before, or else
// TIDEWAVE_EARLIER, which CI sets to the last release.
import assert from "node:assert/strict";
import { copyFile, link, readFile, rename, rm, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Cluster, newRun } from "./support/cluster.mjs";
import { credential } from "./support/credentials.mjs";
import { Crowd } from "./support/crowd.mjs";
import { ask } from "./support/edge.mjs";
import { Stream, nodesIn } from "./support/fleet.mjs";
import { LossyUplink } from "./support/lossy-uplink.mjs";
import { Operator, pidOf, printed } from "./support/operator.mjs";
import { openPlayers, timeFreezes } from "./support/players.mjs";
import { TIDEWAVE, Workspace, until } from "./support/process.mjs";
import { servedAt } from "./support/served.mjs";
import { holdSameState } from "./support/snapshots.mjs";
import { SOUND, TestCard, testCardCommand } from "./support/test-card.mjs";

const PROGRAMS = { old: process.env.TIDEWAVE_EARLIER ?? `${TIDEWAVE}-earlier`, new: TIDEWAVE };

/** A cluster under `tidewave up`, on the old program. Each program is also ./old or ./new. */
class Installation {
  /** @param {Cluster} cluster */
  constructor(cluster) {
    this.cluster = cluster;
    this.operator = new Operator(cluster.workspace);
  }

  /** @param {import("node:test").TestContext} t */
  static async start(t) {
    const cluster = await Cluster.create(await Workspace.open(t), { edges: 2, init: ["--routers", "1"] });
    const made = new Installation(cluster);
    for (const [name, file] of Object.entries(PROGRAMS)) await copyFile(file, made.operator.path(name));
    await made.install("old");
    const up = made.begin("up");
    await printed(up, /nodes are ready/);
    return { made, cluster, up };
  }

  /** @param {keyof typeof PROGRAMS} name */
  async install(name) {
    await link(this.operator.path(name), this.operator.path("draft"));
    await rename(this.operator.path("draft"), this.operator.path("installed"));
  }

  /** @param {string} command */
  begin(command) {
    return this.operator.start(`./installed ${command} --config ${this.cluster.config}`);
  }

  /** @param {string} command */
  run(command, expectedCode = 0, program = "installed") {
    return this.operator.run(`./${program} ${command} --config ${this.cluster.config}`, expectedCode);
  }
}

/** @param {import("./support/cluster.mjs").Node} node */
const journalOf = (node) => `${node.entry.data_dir}/journal`;

/** @param {import("./support/cluster.mjs").Node} node */
const reportOf = async (node) => JSON.parse((await ask(`${node.entry.admin_url}/status`)).text);

/**
 * The state that an origin of each program reaches from a journal. All nodes must have stopped.
 * @param {Installation} made
 * @param {Buffer} journal That of the first origin.
 */
async function statesFrom({ cluster, operator }, journal) {
  const [origin] = cluster.origins;
  const [{ peer_port }] = await nodesIn(cluster.config);
  const headers = await credential(cluster, "shield-0", origin.name);
  const states = [];
  for (const program of Object.keys(PROGRAMS)) {
    await writeFile(journalOf(origin), journal);
    origin.entry.command[0] = operator.path(program);
    origin.start();
    const { body } = await until("its state", async () => {
      const reply = await ask(`http://127.0.0.1:${peer_port}/snapshot`, { headers });
      return reply.status === 200 && reply;
    });
    states.push(body);
    await origin.kill();
  }
  return states;
}

test("an upgrade goes forward, back and to its finish under viewers, while nodes are killed", async (t) => {
  const { made, cluster, up } = await Installation.start(t);
  const encoder = testCardCommand("ts", "{url}");
  cluster.workspace.start([TIDEWAVE, "push", "card@main", "--config", cluster.config, "--", ...encoder]);
  const stream = await Stream.start(t, cluster.config);
  const crowd = new Crowd(
    t,
    stream,
    cluster.edges.map(({ url }) => url),
  );
  await crowd.watch(48);
  crowd.arriveAt(cluster.routers[0].url);
  const master = `${cluster.masterUrl("card")}?stay`;
  await until(
    "three segments",
    async () => (await reportOf(cluster.origins[0])).status.channels.card.last_segment > 2,
  );
  const player = await (await openPlayers(t, cluster.workspace, [])).browser("hls.js", master);
  await player.shows("start", () => true);
  const freezes = timeFreezes(t, { "hls.js": player });
  /** @type {Buffer[]} */
  const journals = [];

  /** @param {string} victim @param {RegExp} when */
  async function restartAndKill(victim, when) {
    const restart = made.begin("restart");
    await printed(restart, when);
    crowd.killed.add(cluster.node(victim).url);
    process.kill(pidOf(up, victim), "SIGKILL");
    assert.match(await restart.finished(), /Restarted 8 of 8/);
    crowd.killed.clear();
  }
  const levels = async () =>
    (await Promise.all(cluster.nodes.map(reportOf))).map(
      ({ level, newest_level }) => `${level} of ${newest_level}`,
    );
  const everywhere = (/** @type {string} */ text) => cluster.nodes.map(() => text);

  await made.install("new");
  await made.run("restart edge-0 shield-1");
  assert.match(
    await made.run("upgrade --finish", 1),
    /stays at level 2. The old program still runs on origin-0/,
  );
  await restartAndKill("origin-1", /Restarting router-0/);
  assert.deepEqual(await levels(), everywhere("2 of 3"));
  journals.push(await readFile(journalOf(cluster.origins[0])));

  await made.install("old");
  await restartAndKill("shield-0", /Restarting edge-0/);
  assert.deepEqual(await levels(), everywhere("2 of 2"));
  journals.push(await readFile(journalOf(cluster.origins[0])));

  await made.install("new");
  await restartAndKill("edge-1", /Restarting origin-0/);
  assert.match(await made.run("status"), /`tidewave upgrade --finish` ends the upgrade/);
  assert.match(await made.run("upgrade --finish"), /is at level 3/);
  assert.deepEqual(await levels(), everywhere("3 of 3"));

  await player.shows("play on", () => true);
  await crowd.leave();
  await stream.finish();
  assert.deepEqual(crowd.faults.slice(0, 10), []);
  assert.ok(crowd.slowest.segment < 4000, `a segment took ${crowd.slowest.segment} ms to reach a viewer`);
  assert.doesNotMatch(player.log(), /^[45]\d\d for|REFUSED/m);
  // Pictures are 100 ms apart.
  t.diagnostic(`longest freeze: ${freezes(() => 1000)}`);
  t.diagnostic(`${crowd.requests} requests, slowest ${JSON.stringify(crowd.slowest)}`);

  await up.stop("SIGTERM");
  for (const journal of journals) {
    const [ofOld, ofNew] = await statesFrom(made, journal);
    assert.ok(ofOld.includes("card") && holdSameState(ofNew, ofOld), "the programs reach different states");
  }
});

test("a cluster with no entry keeps its level, and after the finish the old program changes nothing", async (t) => {
  const { made, cluster, up } = await Installation.start(t);
  await made.install("new");
  await made.run("restart");
  const packager = cluster.packager("match");
  await packager.putMaster({ low: 400_000 });
  await packager.publish("low", 0, "a segment");
  assert.match(await made.run("upgrade"), /is at level 2, and can still go back/);

  const [edge] = cluster.edges;
  const edgePid = pidOf(up, edge.name);
  process.kill(edgePid, "SIGSTOP");
  assert.match(await made.run("upgrade --finish", 1), /No answer came from edge-0/);
  await made.run("upgrade --finish --without edge-0");
  process.kill(edgePid, "SIGCONT");
  await until("the edge to learn it", async () => (await reportOf(edge)).level === 3);
  assert.match(await made.run("restart", 1, "old"), /nothing was restarted.*install the newer program/);

  await up.stop("SIGTERM");
  const [origin] = cluster.origins;
  const checksums = () => made.operator.run(`find ${origin.entry.data_dir} -type f -exec sha256sum {} +`);
  const before = await checksums();
  const refusing = made.operator.start(`./old origin --name ${origin.name} --config ${cluster.config}`);
  await printed(refusing, /level 3, and this program speaks level 2/);
  assert.equal(await refusing.ended, 1);
  assert.equal(await checksums(), before);

  for (const node of cluster.nodes) node.start();
  await Promise.all(cluster.nodes.map((node) => node.ready()));
  await Promise.all([origin.kill(), edge.kill()]);
  await rm(origin.entry.data_dir ?? "", { recursive: true });
  for (const node of [origin, edge]) {
    node.entry.command[0] = made.operator.path("old");
    node.start();
  }
  for (const node of [origin, edge]) {
    await until(`${node.name} to say why it waits`, async () =>
      /speaks level 2/.test(node.log + JSON.stringify(await reportOf(node))),
    );
  }
  assert.deepEqual([await origin.isReady(), await edge.isReady()], [false, false]);
  const status = await made.run("status");
  assert.match(status, /its program does not speak level 3/);
  assert.doesNotMatch(status, /another history/);
});

test("under a new leader, both programs serve the same for untidy feeds, and reach the same state", async (t) => {
  const toml = "[channels.parts]\nlow_latency = true\n";
  const cluster = await Cluster.create(await Workspace.open(t), { edges: 2, toml });
  const made = new Installation(cluster);
  for (const [name, file] of Object.entries(PROGRAMS)) await copyFile(file, made.operator.path(name));
  /** @param {keyof typeof PROGRAMS} program @param {import("./support/cluster.mjs").Node[]} nodes */
  async function restartOn(program, nodes) {
    for (const node of nodes) node.entry.command[0] = made.operator.path(program);
    await Promise.all(nodes.map((node) => node.restart()));
  }
  await restartOn("old", cluster.nodes);
  await cluster.packager("first").publish("low", 0, "a segment");
  const [newEdge, oldEdge] = cluster.edges;
  const oldOrigin = cluster.origins[2];
  for (const node of [cluster.origins[0], cluster.origins[1], cluster.shields[0], newEdge])
    await restartOn("new", [node]);
  await oldOrigin.kill();
  await cluster.packager("first").publish("low", 1, "another");
  await restartOn("old", [oldOrigin]);

  // 0.6.0 makes silence of surround sound, and stands in for a torn segment.
  const began = Math.floor(Date.now() / 1000);
  const uplink = await LossyUplink.open(t, cluster);
  const card = new TestCard(cluster, uplink, "-ac 6");
  const chunked = () =>
    cluster.workspace.start(testCardCommand("chunked", cluster.ingestUrl(newRun("parts"))));
  const encoder = chunked();
  /** @param {string} channel @param {number} more */
  async function awaitSegments(channel, more) {
    const last = async () => (await reportOf(oldOrigin)).status.channels[channel]?.last_segment ?? -1;
    const goal = (await last()) + more;
    await until(`segment ${goal} of ${channel}`, async () => (await last()) >= goal);
  }
  await awaitSegments("fmp4", 3);
  await uplink.loseSegment(SOUND, 2);
  await until("a segment's first parts", async () => {
    const { text } = await servedAt(`${newEdge.url}/live/parts/low-latency.m3u8?stay`);
    return /^#EXT-X-PART:.*\n#EXT-X-PRELOAD-HINT/m.test(text);
  });
  await Promise.all([card.stop("SIGKILL"), encoder.stop("SIGKILL")]);
  await uplink.mend();
  card.start();
  const restarted = chunked();
  await Promise.all(["ts", "fmp4", "parts"].map((channel) => awaitSegments(channel, 3)));
  await Promise.all([card.stop("SIGKILL"), restarted.stop("SIGKILL")]);

  const paths = ["ts/rewind.m3u8?stay", "parts/low-latency.m3u8?stay"];
  for (const channel of ["fmp4", "parts"]) {
    paths.push(`${channel}/rewind.m3u8?stay`, `${channel}/manifest.mpd?stay`);
    for (let start = began + 2; start < Date.now() / 1000 - 8; start++) {
      for (const file of ["master.m3u8", "manifest.mpd"])
        paths.push(`${channel}/${file}?stay&start=${start}&end=${start + 8}`);
    }
  }
  for (const channel of ["ts", "fmp4", "parts"]) await made.run(`end ${channel}`, 0, "new");
  const positions = async () =>
    (await Promise.all(cluster.nodes.map(reportOf))).map(({ status }) => status.figures.position);
  const [ended] = await positions();
  await until("every node to have the ends", async () => (await positions()).every((at) => at >= ended));
  for (const path of paths) {
    const [ofNew, ofOld] = await Promise.all(
      [newEdge, oldEdge].map(({ url }) => servedAt(`${url}/live/${path}`)),
    );
    const ownHosts = /^.*(BaseURL|ContentSteering|CONTENT-STEERING).*\n/gm;
    assert.equal(ofNew.text.replace(ownHosts, ""), ofOld.text.replace(ownHosts, ""), path);
  }
  assert.deepEqual(
    new Set((await Promise.all(cluster.nodes.map(reportOf))).map(({ level }) => level)),
    new Set([2]),
  );

  await Promise.all(cluster.nodes.map((node) => node.kill()));
  const [ofOld, ofNew] = await statesFrom(made, await readFile(journalOf(cluster.origins[0])));
  assert.ok(ofOld.includes("parts") && holdSameState(ofNew, ofOld), "the programs reach different states");
});

test("snapshots differ by anything but a new field that is empty", () => {
  /** @param {number[]} inner A message, which becomes field 1. */
  const snapshot = (...inner) => Buffer.from([10, inner.length, ...inner, ...Array(32).fill(inner.length)]);
  const earlier = snapshot(8, 7);
  assert.ok(holdSameState(snapshot(8, 7, 16, 0, 26, 0), earlier));
  for (const inner of [[], [8, 6], [8, 7, 16, 1], [8, 7, 26, 2, 8, 0], [8, 7, 8, 0]])
    assert.ok(!holdSameState(snapshot(...inner), earlier), `${inner}`);
});
