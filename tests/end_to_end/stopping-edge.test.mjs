// An edge that is told to stop closes its port at once, and exits when its replies are done.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { connect } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, listed } from "./support/edge.mjs";
import { until } from "./support/process.mjs";

/**
 * How long after SIGTERM a router last sent a newcomer to the edge, in ms.
 * @param {import("node:test").TestContext} t
 */
async function lastRedirect(t) {
  const cluster = await Cluster.start(t, { shields: 1, edges: 2, init: ["--routers", "1"] });
  await RandomChannel.start(cluster);
  const edge = cluster.edges[1];
  const leadsThere = async () =>
    (await ask(`${cluster.routers[0].url}/live/match/master.m3u8`)).headers.location?.startsWith(edge.url);
  await until("a redirect to that edge", leadsThere);

  const [playlist] = await listed(`${edge.url}/live/match/master.m3u8?stay`);
  const { text } = await ask(playlist);
  const next = Number(/MEDIA-SEQUENCE:(\d+)/.exec(text)?.[1]) + text.split("#EXTINF").length;
  const held = ask(`${playlist}?_HLS_msn=${next}`).catch(() => {});
  await sleep(1000);

  const began = performance.now();
  const stopped = edge.kill("SIGTERM");
  let last = 0;
  for (let asked = 0; asked < 6000; await sleep(20)) {
    asked = performance.now() - began;
    if (await leadsThere()) last = asked;
  }
  await Promise.all([held, stopped]);
  return Math.round(last);
}

/** @param {import("node:test").TestContext} t */
async function startEdgeOfManyLoops(t) {
  const cluster = await Cluster.start(t, {
    shields: 1,
    prepare: async ({ config }) =>
      writeFile(config, (await readFile(config, "utf8")).replace(/^loops = \d+/m, "loops = 16")),
  });
  return cluster.edges[0];
}

/** The other end has an inode once a process has accepted it. @param {import("node:net").Socket} socket */
async function isAccepted(socket) {
  const hex = (port = 0) => port.toString(16).toUpperCase().padStart(4, "0");
  const otherEnd = new RegExp(
    `:${hex(socket.remotePort)} \\w+:${hex(socket.localPort)} 01(?: +\\S+){5} +[1-9]`,
  );
  return otherEnd.test(await readFile("/proc/net/tcp", "utf8"));
}

test("newcomers are not sent to the closed port of a stopping edge", async (t) => {
  const ms = await lastRedirect(t);
  assert.ok(ms < 1000, `the last came after ${ms} ms`);
});

test("no loop of a stopping edge accepts once another has closed a connection", async (t) => {
  const edge = await startEdgeOfManyLoops(t);
  const { hostname, port } = new URL(edge.url);
  const open = () => connect(Number(port), hostname).on("error", () => {});
  for (let round = 0; round < 5; ++round) {
    const sockets = Array.from({ length: 64 }, open);
    for (const socket of sockets) socket.write("HEAD / HTTP/1.1\r\nHost: edge\r\n\r\n");
    await Promise.all(sockets.map((socket) => once(socket, "data")));
    const retries = sockets.map(async (socket) => {
      await new Promise((resolve) => socket.resume().on("end", resolve).on("close", resolve));
      const again = open();
      const outcome = await once(again, "connect").then(
        () => "accepted",
        ({ code }) => code,
      );
      again.destroy();
      return outcome;
    });
    await edge.kill("SIGTERM");
    assert.deepEqual(new Set(await Promise.all(retries)), new Set(["ECONNREFUSED"]));
    await edge.restart();
  }
});

test("a stopping edge waits for a connection that any loop has only just accepted", async (t) => {
  const edge = await startEdgeOfManyLoops(t);
  const { hostname, port } = new URL(edge.url);
  for (let round = 0; round < 5; ++round) {
    const socket = connect(Number(port), hostname).on("error", () => {});
    await once(socket, "connect");
    socket.write("GET /");
    await until("the edge to accept", () => isAccepted(socket));
    const began = performance.now();
    const closed = new Promise((resolve) => socket.resume().on("close", resolve));
    const [ms] = await Promise.all([closed.then(() => performance.now() - began), edge.kill("SIGTERM")]);
    assert.ok(ms >= 500, `it had only ${ms} ms for its request`);
    await edge.restart();
  }
});
