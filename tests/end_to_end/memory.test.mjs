// Clients that make a node hold memory, against nodes that die if they take more than a cap.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import http2 from "node:http2";
import net from "node:net";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel } from "./support/edge.mjs";
import { until } from "./support/process.mjs";

const MIB = 1 << 20;
// A sanitizer maps terabytes.
const skip =
  process.env.ASAN_OPTIONS || process.env.TSAN_OPTIONS ? "a sanitizer cannot run under a cap" : false;

/**
 * @param {import("node:test").TestContext} t
 * @param {string} name
 * @param {number} cap
 */
function startCapped(t, name, cap) {
  // The cap counts the whole of each thread's stack.
  const limits = [`--data=${cap}`, `--stack=${MIB}`];
  return Cluster.start(t, {
    init: ["--tls"],
    prepare: async (cluster) => void cluster.node(name).entry.command.unshift("prlimit", ...limits),
  });
}

/**
 * @param {import("node:test").TestContext} t
 * @param {Cluster["edges"][number]} edge
 * @param {http2.Settings} settings
 */
function connectHttp2(t, edge, settings = {}) {
  const client = http2.connect(`${edge.entry.tls_url}`, { rejectUnauthorized: false, settings });
  t.after(() => client.destroy());
  return client.on("error", () => {});
}

/**
 * Gives a check that the node's real memory has grown by little more than its connections may hold.
 * @param {Cluster["edges"][number]} node
 */
function watchMemory(node) {
  const status = () => readFileSync(`/proc/${node.child?.process.pid}/status`, "utf8");
  const peak = () => 1024 * Number(/VmHWM:\s*(\d+)/.exec(status())?.[1]);
  const before = peak();
  return async () => {
    const limit = await node.metric("tidewave_connection_memory_limit_bytes");
    const grown = peak() - before;
    assert.ok(grown < 1.25 * limit + 4 * MIB, `grew by ${grown} bytes under a limit of ${limit}`);
  };
}

test("HTTP/2 clients that take no replies are shed, and a viewer plays on", { skip }, async (t) => {
  const cluster = await startCapped(t, "edge-0", 96 * MIB);
  const [edge] = cluster.edges;
  const { segment, bytes } = await (await RandomChannel.start(cluster)).join();

  const viewer = connectHttp2(t, edge);
  const play = async () =>
    assert.deepEqual(await buffer(viewer.request({ ":path": new URL(segment).pathname })), bytes);
  await play();
  const assertWithinLimit = watchMemory(edge);

  const cookie = "a".repeat(15_000);
  const kinds = [
    { path: "/watch/match", streams: 100, endStream: true },
    { path: "/watch/match", streams: 100, endStream: false },
    { path: "/watch/match", streams: 25, endStream: false },
    { path: new URL(segment).pathname, streams: 25, endStream: false },
  ];
  for (let count = 0; count < 320; ++count) {
    const { path, streams, endStream } = kinds[count % kinds.length];
    const client = connectHttp2(t, edge, { initialWindowSize: 0 });
    await once(client, "remoteSettings");
    for (let i = 0; i < streams; ++i)
      client.request({ ":path": path, cookie }, { endStream }).on("error", () => {});
    await new Promise((resolve) => client.on("close", resolve).ping(resolve));
    if (count % 10 === 0) await play();
  }
  await play();
  assert.ok((await edge.metric("tidewave_connections_shed_total")) > 160);
  const limit = await edge.metric("tidewave_connection_memory_limit_bytes");
  assert.equal(limit, 24 * MIB);
  assert.ok((await edge.metric("tidewave_connection_memory_bytes")) < 1.1 * limit);
  await assertWithinLimit();
});

test("a session does not let its holder fill the memory, and viewers play on", { skip }, async (t) => {
  const cluster = await startCapped(t, "edge-0", 112 * MIB);
  const [edge] = cluster.edges;
  const { playlist } = await (await RandomChannel.start(cluster)).join();
  const head = `HEAD ${new URL(playlist).pathname} HTTP/1.1\r\nHost: a\r\n`;

  /** @param {net.Socket} socket */
  const reload = (socket) =>
    new Promise((resolve) => {
      if (socket.closed) resolve("closed");
      socket.once("data", resolve).once("close", resolve).write(`${head}\r\n`);
    });
  const connect = () => {
    const socket = net.connect(Number(new URL(edge.url).port), "127.0.0.1").on("error", () => {});
    t.after(() => socket.destroy());
    return socket.setMaxListeners(0);
  };
  const assertWithinLimit = watchMemory(edge);
  const viewers = [connect(), connect(), connect()];
  for (let round = 0; round < 40; ++round) {
    for (const viewer of viewers) assert.match(String(await reload(viewer)), /^HTTP\/1.1 200/);
    const crowd = Array.from({ length: 100 }, connect);
    await Promise.all(crowd.map(reload));
    for (const socket of crowd) socket.write(`${head}Cookie: ${"a".repeat(15_000)}`);
  }
  const limit = await edge.metric("tidewave_connection_memory_limit_bytes");
  assert.ok((await edge.metric("tidewave_connection_memory_bytes")) < 1.2 * limit);
  await assertWithinLimit();
});

/**
 * Sends requests that must wait, on more connections than the limit allows, beside a viewer.
 * @param {import("node:test").TestContext} t
 * @param {{connections: number, streams: number}} load
 * @param {(cluster: Cluster, playlist: string) => Promise<string>} pathToHold
 */
async function holdRequests(t, { connections, streams }, pathToHold) {
  const cluster = await startCapped(t, "edge-0", 32 * MIB);
  const [edge] = cluster.edges;
  const { playlist, segment, bytes } = await (await RandomChannel.start(cluster)).join();

  const viewer = connectHttp2(t, edge);
  const play = async () =>
    assert.deepEqual(await buffer(viewer.request({ ":path": new URL(segment).pathname })), bytes);
  await play();
  const request = { ":path": await pathToHold(cluster, playlist) };
  const assertWithinLimit = watchMemory(edge);
  for (let count = 0; count < connections; ++count) {
    const client = connectHttp2(t, edge);
    await once(client, "remoteSettings");
    for (let i = 0; i < streams; ++i) client.request(request).on("error", () => {});
    await new Promise((resolve) => client.on("close", resolve).ping(resolve));
  }
  await play();
  assert.ok((await edge.metric("tidewave_connections_shed_total")) > 0);
  await assertWithinLimit();
}

test("blocking reloads that are held cannot fill the memory", { skip }, (t) =>
  holdRequests(t, { connections: 90, streams: 100 }, async (_cluster, playlist) => {
    const text = await (await fetch(playlist)).text();
    const next = Number(/MEDIA-SEQUENCE:(\d+)/.exec(text)?.[1]) + text.split("#EXTINF").length - 1;
    return `${new URL(playlist).pathname}?_HLS_msn=${next}`;
  }),
);

test("newcomers with long URLs that are held cannot fill the memory", { skip }, (t) =>
  holdRequests(t, { connections: 90, streams: 25 }, async (cluster) => {
    // Without a shield, the edge cannot say that a channel does not exist.
    for (const shield of cluster.shields) shield.pause();
    return `/live/other/master.m3u8?x=${"a".repeat(15_000)}`;
  }),
);

test("unfinished uploads are shed, and a packager publishes on", { skip }, async (t) => {
  const cluster = await startCapped(t, "origin-0", 512 * MIB);
  const [origin] = cluster.origins;
  const channel = await RandomChannel.start(cluster);
  const body = Buffer.alloc(30 * MIB);
  for (let count = 0; count < 24; ++count) {
    const socket = net.connect(Number(new URL(origin.url).port), "127.0.0.1").on("error", () => {});
    t.after(() => socket.destroy());
    socket.write(
      `PUT /ingest/other@main.1/${count}.ts HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer ${cluster.token}\r\n` +
        `Content-Length: ${body.length + 1}\r\n\r\n`,
    );
    await new Promise((resolve) => socket.write(body, resolve));
    if (count % 4 === 0) await channel.publish();
  }
  await until("most to be shed", async () => (await origin.metric("tidewave_connections_shed_total")) >= 20);
  await channel.publish();
  await channel.join();
});
