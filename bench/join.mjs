// How soon edges that join by themselves serve, and how soon a stored setting holds. Run `make` first.
// EDGES=1,300 says how many join at once, in turn.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../tests/end_to_end/support/cluster.mjs";
import { RandomChannel, ask, listed } from "../tests/end_to_end/support/edge.mjs";
import { TIDEWAVE, until } from "../tests/end_to_end/support/process.mjs";

/** @param {number[]} times */
function spread(times) {
  times.sort((a, b) => a - b);
  return `median ${times[times.length >> 1].toFixed(0)} ms, most ${times.at(-1)?.toFixed(0)}`;
}

test("join", async (t) => {
  const cluster = await Cluster.start(t, {
    init: ["--routers", "1"],
    prepare: async ({ config }) => {
      const line = `api_key_sha256 = "${createHash("sha256").update("key").digest("hex")}"`;
      const text = (await readFile(config, "utf8")).replace("[origin]\n", `$&${line}\n`);
      await writeFile(config, text.replace("[channels]\n", "$&require_entry = false\n"));
    },
  });
  const { workspace, origins, routers, shields } = cluster;
  const channel = await RandomChannel.start(cluster);
  /** @param {import("../tests/end_to_end/support/cluster.mjs").Node} node */
  const figures = async (node) =>
    JSON.parse((await ask(`${node.entry.admin_url}/status`)).text).status.figures;

  /** @param {string} name @param {object} settings */
  const put = async (name, settings) => {
    const request = {
      method: "PUT",
      headers: { Authorization: "Bearer key" },
      body: JSON.stringify(settings),
    };
    const reply = await fetch(`${origins[0].url}/channels/${name}`, request);
    assert.equal(reply.status, 200, await reply.text());
  };
  for (const others of [0, 1999]) {
    let began = performance.now();
    let next = 0;
    const store = async () => {
      while (next < others) await put(`other-${next++}`, { retention: "2h", sources: ["main", "backup"] });
    };
    await Promise.all(Array.from({ length: 200 }, store));
    if (others > 0) console.log(`${others} channels stored in ${(performance.now() - began).toFixed(0)} ms`);
    const times = [];
    for (let nth = 0; nth < 40; nth++) {
      const require_entry = nth % 2 === 0;
      began = performance.now();
      await put("probe", { require_entry });
      while (((await ask(cluster.masterUrl("probe"))).status === 403) !== require_entry) await sleep(1);
      times.push(performance.now() - began);
    }
    console.log(`a setting holds at the edge, beside ${others} other channels: ${spread(times)}`);
  }

  for (const count of (process.env.EDGES ?? "1,300").split(",").map(Number)) {
    const invited = await cluster.command(
      "invite",
      "--site=site-0",
      `--max-edges=${count}`,
      "--networks=127.0.0.0/8",
    );
    await writeFile(workspace.path("token"), `${/^tidewave-join.*/m.exec(invited)}`);
    const before = (await figures(origins[0])).position;
    const began = performance.now();
    const hosts = Array.from({ length: count }, (_, nth) => `127.9.${nth >> 7}.${1 + (nth & 127)}`);
    // The origins and shields would have machines of their own.
    const edges = hosts.map((host) =>
      workspace.start([
        "nice",
        "-19",
        TIDEWAVE,
        "edge",
        "--join",
        shields[0].url,
        "--token-file=token",
        `--host=${host}`,
      ]),
    );
    /** @param {string} what @param {() => Promise<unknown>} check */
    const timeOf = (what, check) => until(what, check, 60).then(() => performance.now() - began);
    const admitted = await timeOf(
      "the origins",
      async () => (await figures(origins[0])).joined_edges_max === count,
    );
    const routed = await timeOf(
      "the router",
      async () => (await figures(routers[0])).edges_heard_max > count,
    );
    /** @param {string} host */
    const serves = async (host) => {
      const [playlist] = await listed(`http://${host}:9000/live/match/master.m3u8?stay`);
      return (await ask((await listed(playlist))[0])).body.equals(channel.segments[0]);
    };
    const served = Math.max(...(await Promise.all(hosts.map((host) => timeOf(host, () => serves(host))))));
    const entries = (await figures(origins[0])).position - before;
    console.log(
      `${count} edges: all admitted after ${admitted.toFixed(0)} ms, known to the router after ${routed.toFixed(0)},`,
      `and each had served a segment after ${served.toFixed(0)}; ${entries} entries`,
    );
    const revoked = performance.now();
    await cluster.command("invite", `--revoke=${/Invitation (\w+)/.exec(invited)?.[1]}`);
    await Promise.all(edges.map((edge) => edge.ended));
    console.log(
      `${count} edges: all had ended ${(performance.now() - revoked).toFixed(0)} ms after revoking`,
    );
    await until("the router to forget them", async () => (await figures(routers[0])).edges_heard_max === 1);
  }
});
