// A node whose folder fails, fills or hangs serves on, whatever the operator then changes.
import assert from "node:assert/strict";
import { constants } from "node:fs";
import { open, readFile, readdir, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { ask, listed } from "./support/edge.mjs";
import { Fleet, Stream, nodesIn } from "./support/fleet.mjs";
import { ipDatabase, ispRecord } from "./support/ip-database.mjs";
import { printed } from "./support/operator.mjs";
import { Workspace, until } from "./support/process.mjs";

/** With a router, and a stream. @param {import("node:test").TestContext} t */
async function runningFleet(t) {
  const fleet = new Fleet(await Workspace.open(t));
  await fleet.init();
  await fleet.run(`add router --host ${fleet.net}.10`);
  await fleet.start();
  await fleet.run("apply");
  await Stream.start(t, fleet.config);
  return fleet;
}

/** @param {Fleet} fleet @param {string} table @param {string} line */
async function set(fleet, table, line) {
  const text = await readFile(fleet.config, "utf8");
  const head = `[${table}]\n`;
  await writeFile(
    fleet.config,
    text.includes(head) ? text.replace(head, `${head}${line}\n`) : `${text}\n${head}${line}\n`,
  );
}

/** @param {string} admin */
const isReady = async (admin) =>
  (await ask(`http://${admin}/readyz`, { signal: AbortSignal.timeout(30_000) })).status === 200;

/**
 * Puts a pipe in a file's place. The result waits until a node reads it, which then hangs until the test ends.
 * @param {import("node:test").TestContext} t @param {Fleet} fleet @param {string} file
 */
async function hang(t, { operator }, file) {
  await operator.run("mkfifo pipe");
  await operator.run(`mv pipe ${file}`);
  return async () => {
    const writer = await until(`a read of ${file}`, () =>
      open(operator.path(file), constants.O_WRONLY | constants.O_NONBLOCK),
    );
    t.after(() => writer.close());
  };
}

/** Starts an edge that joins by itself. @param {Fleet} fleet */
async function joinedEdge(fleet) {
  const [shield, { port }] = [await fleet.node("shield-0"), await fleet.node("edge-0")];
  const host = `${fleet.net}.21`;
  await fleet.run("invite --site south --networks 127.0.0.0/8 > token");
  const line = `tidewave edge --join https://${shield.host}:${shield.port} --token-file token --dir joined --host ${host} --base-port ${port}`;
  const child = fleet.operator.start(line);
  const admin = `${host}:${Number(port) + 1}`;
  await until("it to join", () => isReady(admin));
  return { child, line, admin, base: `${host}:${port}` };
}

/** The segments that a new viewer who starts over is offered. @param {string} base */
async function startOver(base) {
  const options = { signal: AbortSignal.timeout(30_000) };
  const [variant] = await until("a master", () =>
    listed(`http://${base}/live/match/master.m3u8?stay&start=0`),
  );
  const { status, text } = await ask(variant, options);
  assert.equal(status, 200, text);
  return text;
}

test("on sound disks, no change makes a loop read a file or a node start a thread", async (t) => {
  const fleet = await runningFleet(t);
  const joined = await joinedEdge(fleet);
  const threads = async () =>
    (await readdir(`/proc/${fleet.running.get("edge-0")?.process.pid}/task`)).length;
  const before = await threads();
  const database = fleet.operator.path("ip.mmdb");
  await writeFile(database, ipDatabase({ "127.0.0.0/8": ispRecord(64500, "Example Net") }));
  for (const setting of ["country_database", "asn_database"])
    await set(fleet, "edge", `${setting} = "${database}"`);
  await set(fleet, "router", `location_database = "${database}"`);
  await set(fleet, "edge", 'session_log = "sessions.jsonl"');
  await fleet.run("apply");
  assert.equal(await threads(), before);
  await fleet.run("rotate session");
  await fleet.run("apply");
  await fleet.run("reload");
  for (const name of ["origin-0", "shield-0", "edge-0", "router-0"]) await fleet.run(`restart ${name}`);
  for (const child of [...fleet.running.values(), joined.child])
    assert.doesNotMatch(child.output, /waited for the disk/);
});

test("a reload with a folder that gives errors ends no node", async (t) => {
  const fleet = await runningFleet(t);
  for (const { name, host, admin_port } of await nodesIn(fleet.config)) {
    if (!name.endsWith("-0")) continue;
    // Even root cannot tell whether a link to itself leads anywhere.
    await fleet.operator.run(`rm ${host}/secrets/node.keys`);
    await fleet.operator.run(`ln -s node.keys ${host}/secrets/node.keys`);
    fleet.running.get(name)?.process.kill("SIGHUP");
    await printed(fleet.running.get(name), /reload failed.*cannot be read/);
    await until(`${name} to be ready`, () => isReady(`${host}:${admin_port}`));
  }
});

test("nodes whose folders hang during `apply` serve on, and can be stopped", async (t) => {
  const fleet = await runningFleet(t);
  const nodes = await Promise.all(["shield-0", "router-0", "edge-0"].map((name) => fleet.node(name)));
  const reads = [];
  for (const { host } of nodes) reads.push(await hang(t, fleet, `${host}/secrets/node.keys`));
  await set(fleet, "channels", 'session_lifetime = "12h"');
  fleet.operator.start(`tidewave apply --config ${fleet.config}`);
  for (const read of reads) await read();

  for (const { host, admin_port } of nodes)
    await until("it to be ready", () => isReady(`${host}:${admin_port}`));
  assert.match(await startOver(`${nodes[2].host}:${nodes[2].port}`), /#EXTINF/);
  for (const { name } of nodes) fleet.running.get(name)?.process.kill("SIGTERM");
  await until("them to end", () => nodes.every(({ name }) => !fleet.running.get(name)?.running));
});

test("a joined edge whose folder hangs serves on through a rotation", async (t) => {
  const fleet = await runningFleet(t);
  const { admin, base } = await joinedEdge(fleet);
  const read = await hang(t, fleet, "joined/secrets/session.keys");
  fleet.operator.start(`tidewave rotate session --config ${fleet.config}`);
  await read();
  await until("it to be ready", () => isReady(admin));
  assert.match(await startOver(base), /#EXTINF/);
});

test("a joined edge whose disk is full starts again, with the keys that have come since", async (t) => {
  const fleet = await runningFleet(t);
  const { child, line, admin, base } = await joinedEdge(fleet);
  await child.stop();
  for (const command of ["rotate session", "rotate session"]) {
    await fleet.run(command);
    await fleet.run("apply --partly");
  }
  const again = fleet.operator.start(`prlimit --fsize=0 ${line}`);
  await until("it to be ready or end", () => !again.running || isReady(admin));
  assert.ok(again.running, again.output);

  const other = await fleet.node("edge-0");
  const [variant] = await until("a master", () =>
    listed(`http://${other.host}:${other.port}/live/match/master.m3u8?stay`),
  );
  assert.notEqual((await listed(variant.replace(/\/\/[^/]+/, `//${base}`))).length, 0);
});
