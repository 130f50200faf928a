// Paid channels, key rotation, admission, and edges that send their viewers to their neighbours.
import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { describe, test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, editAndReload, listed, urlsIn } from "./support/edge.mjs";
import { until } from "./support/process.mjs";
import { readPlaylist } from "./support/viewer.mjs";

/**
 * @param {string} key
 * @param {object} claims
 */
function signedToken(key, claims, alg = "HS256") {
  const signed = [{ alg }, claims]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${signed}.${createHmac("sha256", key).update(signed).digest("base64url")}`;
}

/** @param {string} url */
const isRefusingConnections = (url) =>
  ask(url).then(
    () => false,
    (error) => error.code === "ECONNREFUSED",
  );

describe("sessions", { concurrency: true }, () => {
  test("a paid channel takes standard access tokens only, and its keys rotate with nobody dropped", async (t) => {
    const cluster = await Cluster.start(t, {
      shields: 1,
      toml: "[channels.match]\nrequire_entry = true\n[channels.free]\n",
    });
    const channel = await RandomChannel.start(cluster, "match", 3, "encrypted");
    const free = await (await RandomChannel.start(cluster, "free")).join();
    const master = cluster.masterUrl("match");
    // A shared secret, as clusters made before 0.3.0 have.
    const key = "fedcba9876543210".repeat(4);
    await editAndReload(cluster, "secrets/entry.keys", () => `${key}\n`);
    const fromCommand = (await cluster.command("entry", "match", "--edge-url", cluster.edges[0].url)).trim();
    const paid = await channel.join(fromCommand);
    const exp = Date.now() / 1000 + 600;
    await listed(`${master}?entry=${signedToken(key, { channel: "match", exp })}`);

    const bad = [
      "",
      signedToken("another key", { channel: "match", exp }),
      signedToken(key, { channel: "free", exp }),
      signedToken(key, { channel: "match" }),
      signedToken(key, { channel: "match", exp: 1 }),
      signedToken(key, { channel: "match", exp: "never" }),
      signedToken(key, { channel: "match", exp, nbf: exp }),
      signedToken(key, { channel: "match", exp }, "none"),
      signedToken(key, ["match"]),
      signedToken(key, { channel: "match", exp, aud: "another service" }),
    ];
    for (const entry of bad) assert.equal((await ask(`${master}?entry=${entry}`)).status, 403, entry);
    const decryptionKey = new URL(
      `${(await readPlaylist(paid.playlist)).segments[0].key?.uri}`,
      paid.playlist,
    ).href;
    assert.match(`${(await ask(decryptionKey)).headers["cache-control"]}`, /^private/);
    for (const url of [paid.playlist, paid.segment, decryptionKey]) {
      for (const token of [free.playlist.split("/s/")[1].split("/")[0], "none"]) {
        assert.equal((await ask(url.replace(/\/s\/[^/]+/, `/s/${token}`))).status, 403, url);
      }
    }

    for (const file of ["entry", "session"]) {
      await editAndReload(
        cluster,
        `secrets/${file}.keys`,
        (keys) => `${"0123456789abcdef".repeat(4)}\n${keys}`,
      );
    }
    assert.deepEqual((await ask(paid.segment)).body, paid.bytes);
    const later = await channel.join(fromCommand);
    await editAndReload(cluster, "secrets/session.keys", (keys) => keys.split("\n")[0]);
    assert.deepEqual([(await ask(paid.segment)).status, (await ask(later.segment)).status], [403, 200]);
  });

  test("a session expires", async (t) => {
    const cluster = await Cluster.start(t, {
      shields: 1,
      toml: '[channels.match]\nsession_lifetime = "10s"\n',
    });
    const { playlist, segment } = await (await RandomChannel.start(cluster)).join();
    await until("the session to expire", async () => (await ask(playlist)).status === 403);
    assert.match((await ask(segment)).text, /the session has expired/);
  });

  test("an edge that alone reaches no shield closes its port, until it does again", async (t) => {
    const cluster = await Cluster.start(t, { shields: 1, edges: 3 });
    const [edge] = cluster.edges;
    const { playlist } = await (await RandomChannel.start(cluster)).join();
    const right = await readFile(cluster.config, "utf8");
    const reloadEdge = (/** @type {string} */ text) =>
      writeFile(cluster.config, text).then(() => edge.child?.process.kill("SIGHUP"));
    const deadEnd = createServer((connection) => connection.destroy());
    await once(deadEnd.listen(0, "127.0.0.2"), "listening");
    t.after(() => deadEnd.close());
    const { port } = /** @type {import("node:net").AddressInfo} */ (deadEnd.address());
    await reloadEdge(right.replace('name = "shield-0"', `$&\nadvertise = "127.0.0.2:${port}"`));
    await until("the port to close", () => isRefusingConnections(playlist));
    await listed(playlist.replace(edge.url, cluster.edges[1].url));
    await reloadEdge(right);
    await until("the port to open", () => listed(playlist));
  });

  test("a full edge refuses newcomers who will not go elsewhere, and takes its neighbour's viewers", async (t) => {
    const cluster = await Cluster.start(t, { shields: 1, edges: 2, init: ["--edge-max-viewers", "20"] });
    const [full, neighbour] = cluster.edges;
    const channel = await RandomChannel.start(cluster);
    const { segment, bytes } = await channel.join(cluster.masterUrl("match", neighbour));
    const play = async () => {
      const url = `${cluster.masterUrl("match")}?stay`;
      const reply = await ask(url);
      if (reply.status === 200) await ask((await listed(urlsIn(reply.text, url)[0]))[0]);
      return reply;
    };
    const replies = await Promise.all(Array.from({ length: 40 }, play));
    const refusals = replies.filter(
      (reply) => reply.status === 503 && Number(reply.headers["retry-after"]) > 0,
    );
    assert.equal(refusals.length, 40 - 17);
    assert.deepEqual((await ask(segment.replace(neighbour.url, full.url))).body, bytes);
    await until("a place to be free again", () => listed(cluster.masterUrl("match")));
  });

  test("a drain steers players to the backup, and then closes the port", async (t) => {
    const cluster = await Cluster.start(t, { shields: 1, edges: 2 });
    const [edge, backup] = cluster.edges;
    await RandomChannel.start(cluster);
    await editAndReload(cluster, "cluster.toml", (text) =>
      text.replace("[edge]", `[edge]\nbackup_url = "${backup.url}"`),
    );
    const master = await readPlaylist(cluster.masterUrl("match"));
    const [, redundant] = await listed(master.url);
    assert.ok(redundant.startsWith(backup.url));
    await listed(redundant);

    const steering = new URL(master.text.match(/SERVER-URI="(.*?)"/)?.[1] ?? "", master.url).href;
    const firstPathway = async () => JSON.parse((await ask(steering)).text)["PATHWAY-PRIORITY"][0];
    assert.equal(await firstPathway(), "main");
    const drained = cluster.command("drain", edge.name);
    await until("steering to the backup", async () => (await firstPathway()) === "backup");
    await until("the port to close", () => isRefusingConnections(steering));
    await drained;
    await cluster.command("undrain", edge.name);
    await until("newcomers to be admitted again", () => listed(master.url));
  });
});
