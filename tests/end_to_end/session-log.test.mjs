// The session log, against what clients counted, and on disks that fail.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFile, rename, rm, writeFile } from "node:fs/promises";
import http from "node:http";
import http2 from "node:http2";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, listed, urlsIn } from "./support/edge.mjs";
import { ipDatabase, ispRecord } from "./support/ip-database.mjs";
import { until } from "./support/process.mjs";
import { configure } from "./support/site.mjs";

/** @param {string} file @returns {Promise<Record<string, any>[]>} */
async function recordsIn(file) {
  const text = await readFile(file, "utf8").catch(() => "");
  assert.ok(text === "" || text.endsWith("\n"), "half a line");
  return text
    .split("\n")
    .slice(0, -1)
    .map((line) => JSON.parse(line));
}

const sum = (/** @type {Record<string, any>[]} */ records, key = "bytes") =>
  records.reduce((total, record) => total + record[key], 0);

/** @param {import("./support/cluster.mjs").Node} edge @param {string} outcome */
async function counted(edge, outcome) {
  const { text } = await ask(`${edge.entry.admin_url}/metrics`);
  return Number(text.match(new RegExp(`^tidewave_edge_session_log_${outcome}_total (.*)`, "m"))?.[1]);
}

describe("the session log", { concurrency: true }, () => {
  test("adds up to what each account's client counted, through a rotation and a stop", async (t) => {
    const cluster = await Cluster.start(t, {
      ...{ shields: 1, edges: 2, toml: "[channels.match]\nrequire_entry = true\n" },
      prepare: async (made) => {
        const file = made.workspace.path("isps.mmdb");
        await writeFile(file, ipDatabase({ "127.1.0.0/16": ispRecord(64500, "Tagus Telecom") }));
        const settings = {
          asn_database: file,
          country_database: file,
          session_log: "sessions.jsonl",
          loops: 2,
        };
        for (const edge of made.edges) await configure(made, edge, settings);
      },
    });
    const channel = await RandomChannel.start(cluster);
    const file = cluster.workspace.path("cluster/sessions.jsonl");
    let isOver = false;
    /** It takes turns at the edges. @param {string} account */
    const watch = async (account) => {
      const token = (await cluster.command("entry", "match", "--subject", account)).trim();
      const seen = { bytes: 0, requests: 0 };
      const get = async (/** @type {string} */ url, more = {}) => {
        const headers = { "User-Agent": "Roku/DVP-9.10", "CMCD-Session": `sid="${account}"`, ...more };
        const edge = cluster.edges[seen.requests++ % 2];
        const reply = await ask(url.replace(/^http:\/\/[^/]+/, edge.url), {
          localAddress: "127.1.0.9",
          headers,
        });
        seen.bytes += reply.body.length;
        return reply;
      };
      const master = `${cluster.masterUrl("match")}?stay`;
      const [playlist] = urlsIn((await get(master, { Authorization: `Bearer ${token}` })).text, master);
      for (; !isOver; await sleep(2000)) {
        const { text, headers } = await get(playlist);
        const segment = `${urlsIn(text, playlist).at(-1)}`;
        await get(segment);
        await get(segment, { Range: "bytes=10-99" });
        await get(playlist, { "If-None-Match": headers.etag });
        await get(playlist, { "Accept-Encoding": "gzip" });
      }
      return seen;
    };
    const accounts = ["ana", "zoe", "rui", "eva"];
    const viewers = Promise.all(accounts.map(watch));
    while (!((await counted(cluster.edges[0], "written")) > 0))
      await Promise.all([channel.publish(), sleep(2000)]);
    await rename(file, `${file}.1`);
    isOver = true;
    const seen = await viewers;
    await Promise.all(cluster.edges.map((edge) => edge.child?.stop("SIGTERM")));

    const later = await recordsIn(file);
    const records = [...(await recordsIn(`${file}.1`)), ...later];
    assert.ok(later.length > 0 && later.length < records.length);
    for (const [index, account] of accounts.entries()) {
      const own = records.filter((record) => record.account === account);
      assert.deepEqual({ bytes: sum(own), requests: sum(own, "requests") }, seen[index]);
      assert.equal(new Set(own.map(({ minute, edge }) => minute + edge)).size, own.length);
      const same = {
        channel: "match",
        site: "site-0",
        asn: 64500,
        isp: "Tagus Telecom",
        country: "PT",
        device: "tv",
      };
      for (const record of own) assert.deepEqual({ ...record, ...same }, record);
      assert.equal(own[0].cmcd.sid, account);
    }
  });

  test("leaves out the rest of a reply that its client broke off", async (t) => {
    const cluster = await Cluster.start(t, {
      ...{ shields: 1, edges: 1, init: ["--tls"] },
      prepare: (made) => configure(made, made.edges[0], { session_log: "sessions.jsonl" }),
    });
    const size = 15_000_000;
    const packager = cluster.packager("match");
    await packager.putMaster({ low: 4 * size });
    for (const number of [0, 1, 2]) await packager.publish("low", number, randomBytes(size));
    const newSegment = () =>
      until("a segment", async () => (await listed((await listed(cluster.masterUrl("match")))[0]))[2]);

    const [reply] = await once(http.get(await newSegment(), { agent: false }), "response");
    reply.destroy();
    const client = http2.connect(`${cluster.edges[0].entry.tls_url}`, { rejectUnauthorized: false });
    const stream = client.request({ ":path": new URL(await newSegment()).pathname });
    await once(stream, "response");
    stream.close(http2.constants.NGHTTP2_CANCEL);
    await new Promise((resolve) => client.ping(resolve));
    client.destroy();
    await cluster.edges[0].child?.stop("SIGTERM");

    const records = await recordsIn(cluster.workspace.path("cluster/sessions.jsonl"));
    assert.equal(sum(records, "media_ms"), 4000);
    for (const { bytes } of records) assert.ok(bytes < size / 2, `${bytes} bytes`);
  });

  test("recovers the records that a crash has left, and repeats none after a restart or a stop", async (t) => {
    const cluster = await Cluster.start(t, {
      ...{ shields: 1, edges: 1 },
      prepare: (made) => configure(made, made.edges[0], { session_log: "sessions.jsonl" }),
    });
    const [edge] = cluster.edges;
    const file = cluster.workspace.path("cluster/sessions.jsonl");
    const draft = cluster.workspace.path("cluster/.sessions.jsonl.edge-0.draft");
    await RandomChannel.start(cluster);
    // Each has one record, which is held for 10 s at the least.
    const join = async (/** @type {number} */ sessions) => {
      for (let i = 0; i < sessions; ++i) await listed(cluster.masterUrl("match"));
      await until("the draft", async () => (await recordsIn(draft)).length === sessions);
    };

    await join(2);
    await cluster.command("restart", edge.name);
    await join(3);
    assert.equal(await counted(edge, "dropped"), 0);
    await edge.restart();
    await until("the records", async () => (await counted(edge, "written")) === 3);
    assert.equal(await counted(edge, "dropped"), 0);
    assert.match(await cluster.command("status"), /edge-0.* recovered 3 records of its `session_log`/);

    // As if the disk had been too full for the draft.
    await join(2);
    await edge.kill();
    await rm(draft);
    edge.start();
    await edge.ready();
    await until("the loss to be counted", async () => (await counted(edge, "dropped")) === 2);
    assert.match(await cluster.command("status"), /edge-0.* lost 2 records of its `session_log`/);

    await join(1);
    await edge.child?.stop("SIGTERM");
    await assert.rejects(readFile(draft), /ENOENT/);
    assert.equal((await recordsIn(file)).length, 6);
  });

  test("on a disk that is full or hangs delays no viewer, and holds its records back", async (t) => {
    const cluster = await Cluster.start(t, {
      ...{ shields: 1, edges: 2 },
      prepare: async (made) => {
        await made.workspace.start(["mkfifo", made.workspace.path("unread")]).finished();
        await configure(made, made.edges[0], { session_log: "/dev/full" });
        await configure(made, made.edges[1], { session_log: made.workspace.path("unread") });
      },
    });
    const [full, hung] = cluster.edges;
    const channel = await RandomChannel.start(cluster);
    const sessions = await Promise.all(
      cluster.edges.map((edge) => channel.join(cluster.masterUrl("match", edge))),
    );
    // They must not take the places of the minutes that wait for the disk.
    for (let i = 0; i < 6; ++i) await cluster.command("reload");
    await until("a record that waits", async () => {
      for (const { playlist } of sessions) await listed(playlist);
      return /holds [12] records back, and has dropped 0: No space left/.test(
        await cluster.command("status"),
      );
    });
    for (const { segment, bytes } of sessions) assert.ok((await ask(segment)).body.equals(bytes));
    assert.equal(await counted(full, "written"), 0);
    await until("both warnings", async () => {
      const status = await cluster.command("status");
      return /has dropped 0: No space left/.test(status) && /the disk does not answer/.test(status);
    });
    await cluster.command("reload");
    assert.match(await cluster.command("status"), /No space left/);
    const mended = cluster.workspace.path("mended.jsonl");
    await configure(cluster, full, { session_log: mended });
    await cluster.command("reload");
    await until("the records that waited", async () => (await counted(full, "written")) > 0);
    assert.ok(sum(await recordsIn(mended)) > 0);
    assert.equal(await counted(full, "dropped"), 0);
    assert.equal(await counted(hung, "dropped"), 0);
    await hung.child?.stop("SIGTERM");
    assert.match(hung.log, /"session records were dropped","records":"[1-3]"/);
  });
});
