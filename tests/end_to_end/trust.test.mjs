// What a node's credential is good for, and how credentials are revoked and replaced under a stream.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readFile, readdir, writeFile } from "node:fs/promises";
import { Agent } from "node:https";
import { test } from "node:test";
import { connect } from "node:tls";

import { Cluster } from "./support/cluster.mjs";
import { credential, field, small } from "./support/credentials.mjs";
import { RandomChannel, ask, editAndReload, listed } from "./support/edge.mjs";
import { Fleet, Stream, nodesIn } from "./support/fleet.mjs";
import { Operator } from "./support/operator.mjs";
import { Workspace, until } from "./support/process.mjs";

/** @param {import("node:test").TestContext} t */
async function runningFleet(t) {
  const fleet = new Fleet(await Workspace.open(t));
  await fleet.init();
  await fleet.start();
  return fleet;
}

test("a node's token is good under its own name, at one receiver, while it is listed", async (t) => {
  const cluster = await Cluster.start(t, { edges: 4, init: ["--sites", "2"] });
  const status = async (/** @type {Record<string, string>} */ headers, url = cluster.shields[0].url) =>
    (await ask(`${url}/snapshot`, { headers })).status;
  const genuine = await credential(cluster, "edge-2", "shield-0");
  assert.equal(await status(genuine), 200);
  assert.equal(await status({}), 401);
  assert.equal(await status(genuine, cluster.shields[1].url), 401);
  assert.equal(await status(await credential(cluster, "edge-2", "edge-0")), 401);
  assert.equal(await status(await credential(cluster, "edge-2", "shield-0", "edge-1")), 401);
  const nodes = await nodesIn(cluster.config);
  const [origin, neighbour] = ["origin-0", "edge-3"].map(
    (wanted) => `http://127.0.0.1:${nodes.find(({ name }) => name === wanted)?.peer_port}`,
  );
  assert.equal(await status(await credential(cluster, "edge-2", "edge-3"), neighbour), 200);
  assert.equal(await status(await credential(cluster, "edge-0", "edge-3"), neighbour), 401);
  assert.equal(await status(await credential(cluster, "shield-0", "origin-0"), origin), 200);
  assert.equal(await status(await credential(cluster, "edge-2", "origin-0"), origin), 401);

  await cluster.command("rekey", "edge-2");
  assert.equal(await status(genuine), 401);
  const renewed = await credential(cluster, "edge-2", "shield-0");
  assert.equal(await status(renewed), 200);
  const toNeighbour = await credential(cluster, "edge-2", "edge-3");
  await cluster.command("remove", "edge-2", "--wait", "0");
  assert.equal(await status(toNeighbour, neighbour), 401);
  assert.equal(await status(renewed), 401);
});

test("an edge's reports lower its own site and no other", async (t) => {
  const cluster = await Cluster.start(t, { edges: 2, init: ["--sites", "2"] });
  const headers = await credential(cluster, "edge-0", "shield-0");
  const [, id] = (await readFile(cluster.config, "utf8")).match(/^id = "(\w+)"/m) ?? [];
  const ladder = [1, 100].map((bandwidth) => field(1, Buffer.concat([small(1, bandwidth), small(2, 9)])));
  const reports = [
    ["edge-0", "site-1"],
    ["edge-1", "site-1"],
    ["edge-9", "moon"],
    ["edge-0", "site-0"],
  ].map(([edge, site]) =>
    field(1, Buffer.concat([field(1, edge), field(2, site), small(3, 1), field(4, Buffer.concat(ladder))])),
  );
  const body = Buffer.concat([field(1, id), field(2, "edge-1"), field(5, Buffer.concat(reports))]);
  const lowered = () => [
    ...cluster.origins
      .map(({ log }) => log)
      .join("")
      .matchAll(/"site": ?"([\w-]+)"/g),
  ];
  await until("a ceiling", async () => {
    const reply = await fetch(`${cluster.shields[0].url}/refresh`, { method: "POST", headers, body });
    await reply.arrayBuffer();
    return lowered().length > 0;
  });
  assert.deepEqual([...new Set(lowered().map(([, site]) => site))], ["site-0"]);
});

test("a removed host is cut off, on open connections too, and the others play on", async (t) => {
  const fleet = await runningFleet(t);
  const [stolen, ...others] = await Promise.all([0, 1, 2, 3].map((n) => fleet.node(`edge-${n}`)));
  const stream = await Stream.start(t, fleet.config);
  for (const edge of others) await stream.watch([edge]);

  const secret = (/** @type {string} */ name) =>
    readFile(fleet.operator.path(`${stolen.host}/secrets/${name}`));
  const agents = await Promise.all(
    ["machine", "https"].map(async (name) => {
      const [ca, cert, key] = await Promise.all(["authority.pem", `${name}.pem`, `${name}.key`].map(secret));
      return new Agent({ keepAlive: true, ca, cert, key });
    }),
  );
  const shield = await fleet.node("shield-0");
  const readStatus = (/** @type {Agent} */ agent) =>
    ask(`https://${shield.host}:${shield.control_port}/status`, { agent });
  for (const agent of agents) assert.equal((await readStatus(agent)).status, 200);

  // By hand, so that the edge is neither drained nor stopped.
  const tables = (await readFile(fleet.config, "utf8")).split("[[node]]");
  await writeFile(fleet.config, tables.filter((table) => !table.includes('"edge-0"')).join("[[node]]"));
  await fleet.apply("export");
  const reloaded = performance.now();
  const admin = `http://${stolen.host}:${stolen.admin_port}`;
  const position = async () => JSON.parse((await ask(`${admin}/status`)).text).status.figures.position;
  await until(
    "the removed edge to lose the stream",
    async () => (await ask(`${admin}/readyz`)).status === 503,
    10,
  );
  t.diagnostic(`not ready ${Math.round(performance.now() - reloaded)} ms after the reload`);
  const last = await position();
  for (const agent of agents) await assert.rejects(readStatus(agent));
  assert.match(await fleet.run("status"), /refuses .*edge-0/);

  t.diagnostic(`slowest segment: ${await stream.finish()} ms`);
  assert.ok(last > 0 && (await position()) === last);
});

test("a cell's relay and a member, once removed, stop serving a paid channel", async (t) => {
  const cluster = await Cluster.start(t, { edges: 5, toml: "[channels.match]\nrequire_entry = true\n" });
  const channel = await RandomChannel.start(cluster);
  const entry = (await cluster.command("entry", "match")).trim();
  const join = (/** @type {import("./support/cluster.mjs").Node} */ edge) =>
    channel.join(`${cluster.masterUrl("match", edge)}?stay&entry=${entry}`);
  const removed = await until("two relays", async () => {
    const relays = await Promise.all(cluster.edges.map((edge) => edge.metric("tidewave_edge_relay")));
    return relays.filter(Boolean).length === 2 && [1, 0].map((is) => cluster.edges[relays.indexOf(is)]);
  });
  const sessions = await Promise.all(removed.map(join));

  // By hand, so that they are neither drained nor stopped.
  await editAndReload(cluster, "cluster.toml", (text) =>
    text.replace(/\[\[node\]\]\n(?:.+\n)+/g, (table) =>
      removed.some(({ name }) => table.includes(`"${name}"`)) ? "" : table,
    ),
  );
  const reloaded = performance.now();
  const serves = (/** @type {string} */ url) =>
    ask(url).then(
      ({ status }) => status === 200,
      () => false,
    );
  await Promise.all(
    sessions.map(({ playlist }) =>
      until("the removed edge to stop", async () => !(await serves(playlist)), 10),
    ),
  );
  t.diagnostic(`stopped ${Math.round(performance.now() - reloaded)} ms after the reload`);

  await channel.publish();
  for (const edge of cluster.edges.filter((edge) => !removed.includes(edge))) {
    const { segment, bytes } = await join(edge);
    assert.ok((await ask(segment)).body.equals(bytes));
    for (const { url } of removed) assert.ok(!(await serves(segment.replace(edge.url, url))));
  }
  assert.match(await cluster.command("status").catch(String), new RegExp(`refuses .*${removed[1].name}`));
});

test("a rekeyed shield serves again only from its new folder", async (t) => {
  const fleet = await runningFleet(t);
  const stream = await Stream.start(t, fleet.config);
  await stream.watch([await fleet.node("edge-0")]);
  const shield = await fleet.node("shield-1");
  await fleet.run(`rekey ${shield.host}`);
  await fleet.copyOut(shield.host);
  await fleet.run("reload");
  await until("status to show it", async () => {
    const text = await fleet.run("status");
    return /shield down: .*certificate revoked/.test(text) && /refuses .*shield-1/.test(text);
  });

  await fleet.running.get(shield.name)?.stop();
  await fleet.copyOut();
  fleet.startNode(shield);
  await fleet.ready();
  t.diagnostic(`slowest segment: ${await stream.finish()} ms`);
});

test("shared secrets rotate under a stream, one step at a time", async (t) => {
  const fleet = await runningFleet(t);
  const stream = await Stream.start(t, fleet.config);
  const edges = await Promise.all([0, 3].map((n) => fleet.node(`edge-${n}`)));
  const earlier = await stream.watch([edges[0]]);
  const oldToken = stream.token;

  for (const secret of ["session", "entry", "ingest"]) {
    assert.match(await fleet.run(`rotate ${secret}`), /step 1 of 2/);
    assert.match(await fleet.run(`rotate ${secret}`, 1), /must take the last change first/);
    await fleet.apply("export");
    assert.match(await fleet.run(`rotate ${secret} --retire`, 1), /not in use yet/);
    await fleet.apply(`rotate ${secret}`);
  }
  [stream.token] = (await readFile(fleet.operator.path("fleet/secrets/ingest.token"), "utf8")).split("\n");
  const later = await stream.watch([edges[1]]);
  await fleet.apply("rotate ingest --retire");
  t.diagnostic(`slowest segment: ${await stream.finish()} ms`);

  const headers = { Authorization: `Bearer ${oldToken}` };
  assert.equal(
    (await fetch(`${stream.origins[0]}/ingest/match@main.1/x.ts`, { method: "PUT", headers, body: "x" }))
      .status,
    401,
  );
  await fleet.apply("rotate session --retire");
  assert.equal((await ask(earlier.url)).status, 403);
  assert.equal((await ask(later.url)).status, 200);
});

test("a channel takes both of its ingest keys while one replaces the other", async (t) => {
  const checksums = (/** @type {string[]} */ keys) =>
    `ingest_key_sha256 = "${keys.map((key) => createHash("sha256").update(key).digest("hex")).join(" ")}"`;
  const cluster = await Cluster.start(t, { toml: `[channels.match]\n${checksums(["old"])}\n` });
  for (const keys of [["old"], ["old", "new"], ["new"]]) {
    await editAndReload(cluster, "cluster.toml", (text) =>
      text.replace(/^ingest_key_sha256.*/m, checksums(keys)),
    );
    for (const key of ["old", "new", "old new", cluster.token]) {
      const { status } = await cluster.put("match/0.ts", "x", cluster.origins[0], key);
      assert.ok(keys.includes(key) ? status < 300 : status === 401, `${status} for ${key} among ${keys}`);
    }
  }
  await assert.rejects(
    editAndReload(cluster, "cluster.toml", (text) => text.replace(/^(ingest_key_sha256 = "\w+)/m, "$1,abc")),
    /ingest_key_sha256/,
  );
});

test("after `rotate everything` a copy of the operator's folder is worthless, and the data is whole", async (t) => {
  const fleet = await runningFleet(t);
  const stream = await Stream.start(t, fleet.config);
  const edge = await fleet.node("edge-0");
  const earlier = await stream.watch([edge]);
  await stream.finish();
  await fleet.operator.run("cp -r fleet copy");
  assert.match(await fleet.run("rotate everything", 1), /stop .* first/);

  await Promise.all([...fleet.running.values()].map((node) => node.stop()));
  await fleet.run("rotate everything");
  await fleet.start();
  for (const file of await readdir(fleet.operator.path("copy"), { recursive: true })) {
    if (!file.includes("secrets/")) continue;
    const [before, after] = await Promise.all(
      ["copy", "fleet"].map((at) => readFile(fleet.operator.path(`${at}/${file}`))),
    );
    assert.ok(!before.equals(after), file);
  }
  await fleet.run("reload");
  await fleet.operator.run("tidewave reload --config copy/cluster.toml", 1);
  const headers = { Authorization: `Bearer ${stream.token}` };
  assert.equal(
    (await ask(`${stream.origins[0]}/ingest/match@main.1/x.ts`, { method: "PUT", headers })).status,
    401,
  );
  assert.equal((await ask(earlier.url)).status, 403);
  const [playlist] = await listed(`http://${edge.host}:${edge.port}/live/match/master.m3u8`);
  const [first] = await listed(playlist);
  assert.ok((await ask(first)).body.equals(stream.segments[0].bytes));
});

test("a TLS session resumes on the edges of its own site only", async (t) => {
  const fleet = await runningFleet(t);
  const [first, neighbour, far] = await Promise.all([0, 1, 2].map((n) => fleet.node(`edge-${n}`)));
  const ca = await readFile(fleet.operator.path("fleet/secrets/authority.pem"));
  for (const maxVersion of /** @type {const} */ (["TLSv1.2", "TLSv1.3"])) {
    /** @param {Record<string, string>} edge @param {Buffer} [session] */
    const visit = async ({ host, tls_port }, session) => {
      const socket = connect({
        host,
        port: Number(tls_port),
        servername: "localhost",
        ca,
        maxVersion,
        session,
      });
      const ticket = once(socket, "session").then(([given]) => given);
      await once(socket, "secureConnect");
      const resumed = socket.isSessionReused();
      const visited = { resumed, ticket: resumed ? session : await ticket };
      socket.destroy();
      return visited;
    };
    await until(
      "a resumed session",
      async () => (await visit(neighbour, (await visit(first)).ticket)).resumed,
    );
    assert.equal((await visit(far, (await visit(first)).ticket)).resumed, false);
  }
});

test("on one machine a rotation is one command", async (t) => {
  const cluster = await Cluster.start(t);
  const { playlist } = await (await RandomChannel.start(cluster)).join();
  assert.match(await cluster.command("rotate", "session"), /The new key is the first line/);
  assert.equal((await ask(playlist)).status, 200);
  await cluster.command("rotate", "session", "--retire");
  assert.equal((await ask(playlist)).status, 403);
});

test("a reload refuses each setting that needs a restart", async (t) => {
  const cluster = await Cluster.start(t);
  const good = await readFile(cluster.config, "utf8");
  const operator = new Operator(cluster.workspace, "cluster");
  for (const [name, from, to] of [
    ["loops", "loops = 1", "loops = 2"],
    ["access_log", "[edge]", "[edge]\naccess_log = true"],
    ["log_history", "[origin]", '[origin]\nlog_history = "1 MiB"'],
  ]) {
    await writeFile(cluster.config, good.replace(from, to));
    assert.match(await operator.run("tidewave reload", 1), new RegExp(`cannot change \`${name}\``));
  }
  await editAndReload(cluster, "cluster.toml", () =>
    good.replace("[origin]", '[origin]\nlog_history = "16384 KiB"'),
  );
});
