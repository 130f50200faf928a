// What paid sessions cost an edge, and how fast revocations reach edges. Run `make` first.
import assert from "node:assert/strict";
import { createHash, createPrivateKey, sign } from "node:crypto";
import { readFile } from "node:fs/promises";
import http from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../tests/end_to_end/support/cluster.mjs";
import { RandomChannel, ask, urlsIn } from "../tests/end_to_end/support/edge.mjs";

const agent = new http.Agent({ keepAlive: true, maxFreeSockets: 2000 });

/** @param {number[]} times */
function spread(times) {
  times.sort((a, b) => a - b);
  const at = (/** @type {number} */ share) => times[Math.floor(share * (times.length - 1))].toFixed(0);
  return `median ${at(0.5)} ms, p99 ${at(0.99)}, most ${at(1)}, of ${times.length}`;
}

/** @param {() => Promise<unknown>} work */
async function timed(work) {
  const began = performance.now();
  await work();
  return performance.now() - began;
}

test("access", async (t) => {
  const toml = `[channels.free]\n[channels.paid]\nrequire_entry = true
    revoke_key_sha256 = "${createHash("sha256").update("key").digest("hex")}"\n`;
  const cluster = await Cluster.start(t, { edges: 2, toml });
  const [paid] = await Promise.all(["paid", "free"].map((name) => RandomChannel.start(cluster, name)));
  const [first, second] = cluster.edges;
  const key = createPrivateKey(await readFile(cluster.workspace.path("cluster/secrets/entry.pem")));

  /** @param {string} sub */
  const masterOf = (sub) => {
    const parts = [{ alg: "ES256" }, { channel: "paid", sub, exp: Math.floor(Date.now() / 1000) + 600 }];
    const text = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
    const signature = sign("sha256", Buffer.from(text), { key, dsaEncoding: "ieee-p1363" });
    return `${cluster.masterUrl("paid")}?entry=${text}.${signature.toString("base64url")}`;
  };

  /** Asks each origin in turn. @param {string[]} subjects */
  const revoke = async (subjects, at = 0) => {
    const options = { agent, method: "POST", headers: { Authorization: "Bearer key" } };
    for (; ; at++) {
      const status = await new Promise((resolve) =>
        http
          .request(`${cluster.origins[at % 3].url}/revocations/paid`, options, (reply) =>
            resolve(reply.resume().statusCode),
          )
          .on("error", resolve)
          .end(JSON.stringify({ subjects })),
      );
      assert.notEqual(status, 409);
      if (status === 200) return;
    }
  };

  /** @param {string} what @param {typeof first} edge @param {string[]} urls */
  const cost = async (what, edge, urls, method = "GET") => {
    const used = async () => parseInt(await readFile(`/proc/${edge.child?.process.pid}/schedstat`, "utf8"));
    const before = await used();
    for (const url of urls)
      assert.equal((await ask(url.replace(first.url, edge.url), { agent, method })).status, 200);
    console.log(
      `${what}: ${(((await used()) - before) / 1000 / urls.length).toFixed(0)} µs of the edge's time`,
    );
  };

  for (const kind of ["free", "paid"]) {
    const masters = Array.from({ length: 2000 }, (_, i) =>
      kind === "paid" ? masterOf(`account-${i}`) : `${cluster.masterUrl("free")}?`,
    );
    await cost(`${kind}, checking a newcomer`, first, masters, "HEAD");
    const playlists = [];
    for (const url of masters.slice(0, 300)) playlists.push(urlsIn((await ask(`${url}&stay`)).text, url)[0]);
    await cost(`${kind}, a session's first playlist at another edge`, second, playlists);
    await cost(
      `${kind}, later playlists, ${playlists[0].length} characters`,
      second,
      Array(20).fill(playlists).flat(),
    );
  }

  /** A thousand requests a second, and the leading origin dies halfway. @param {string} round */
  const measure = async (round) => {
    const leaders = JSON.parse(await cluster.command("status", "--json")).nodes;
    const leader = cluster.node(leaders.find((/** @type {any} */ node) => node.figures.leader).name);
    const sessions = [];
    for (let i = 0; i < 40; i++) sessions.push(await paid.join(`${masterOf(`${round}-${250 * i}`)}&stay`));
    /** @type {Record<string, Promise<number>[]>} */
    const times = { confirmed: [], "refused by both edges": [] };
    const began = performance.now();
    for (let i = 0; i < 10_000; i++) {
      if (performance.now() < began + i) await sleep(5);
      if (i === 5000) leader.kill();
      times.confirmed.push(timed(() => revoke([`${round}-${i}`], i)));
      if (i % 250 !== 0) continue;
      const { segment } = sessions[i / 250];
      const isRefused = async (/** @type {typeof first} */ edge) => {
        while ((await ask(segment.replace(first.url, edge.url), { agent, method: "HEAD" })).status !== 403)
          await sleep(10);
      };
      times["refused by both edges"].push(timed(() => Promise.all(cluster.edges.map(isRefused))));
    }
    console.log(`${round}: 10,000 requests sent in ${(performance.now() - began).toFixed(0)} ms`);
    for (const [what, all] of Object.entries(times))
      console.log(`  ${what}: ${spread(await Promise.all(all))}`);
    for (const node of [leader, second])
      console.log(`  ${node.name} restarted in ${(await timed(() => node.restart())).toFixed(0)} ms`);
  };

  await measure("empty list");
  const fill = async (/** @type {number} */ lane) => {
    for (let batch = lane; batch < 1980; batch += 6)
      await revoke(
        Array.from({ length: 1000 }, (_, i) => `${batch}.${i}`),
        lane,
      );
  };
  console.log(
    `1,980,000 more in ${(await timed(() => Promise.all([0, 1, 2, 3, 4, 5].map(fill)))).toFixed(0)} ms`,
  );
  await measure("full list");
});
