// Redirects as an HTTP client sees them, from routers and from full edges.
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect as connectTls } from "node:tls";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, editAndReload, listed } from "./support/edge.mjs";
import { until } from "./support/process.mjs";
import { configure } from "./support/site.mjs";

/**
 * Asks until it is redirected, as free places take a moment to be known.
 * @param {string} url
 * @param {import("node:https").RequestOptions} [options]
 */
async function redirect(url, options) {
  const { status, headers } = await until(`a redirect of ${url}`, async () => {
    const reply = await ask(url, options);
    return reply.headers.location !== undefined && reply;
  });
  assert.equal(headers["cache-control"], "no-store");
  return { status, headers, to: new URL(`${headers.location}`) };
}

describe("redirects", { concurrency: true }, () => {
  test("a router keeps an idle connection", async (t) => {
    const cluster = await Cluster.start(t, { shields: 1, edges: 1, init: ["--routers", "1"] });
    const agent = new http.Agent({ keepAlive: true });
    t.after(() => agent.destroy());
    await ask(cluster.routers[0].url, { agent });
    await sleep(7000);
    assert.equal(Object.values(agent.freeSockets).flat().length, 1);
  });

  test("a redirect admits to a paid channel no longer than its token does", async (t) => {
    const toml = "[channels.match]\nrequire_entry = true\n";
    const cluster = await Cluster.start(t, { shields: 1, edges: 2, init: ["--routers", "1"], toml });
    await RandomChannel.start(cluster);
    const master = `${cluster.routers[0].url}/live/match/master.m3u8`;
    /** @param {string} seconds */
    const bearer = async (seconds) => ({
      headers: {
        Authorization: `Bearer ${(await cluster.command("entry", "match", "--seconds", seconds)).trim()}`,
      },
    });
    await redirect(master, await bearer("600"));
    const brief = await bearer("8");
    const { to } = await redirect(master, brief);
    const renewed = (await redirect(master + to.search)).to;
    for (const url of [to, renewed]) assert.equal((await ask(url.href)).status, 200);
    await until("the token's end", async () => (await ask(master, brief)).status === 403, 15);
    for (const url of [to, renewed]) assert.equal((await ask(url.href)).status, 403);
  });

  test("an edge gives a TLS ticket, and a router none", async (t) => {
    const cluster = await Cluster.start(t, { shields: 1, edges: 1, init: ["--routers", "1", "--tls"] });
    const tickets = [];
    for (const node of [cluster.edges[0], cluster.routers[0]]) {
      const { hostname: host, port } = new URL(`${node.entry.tls_url}`);
      const socket = connectTls({ host, port: Number(port), rejectUnauthorized: false });
      let count = 0;
      socket.on("session", () => ++count).write("GET / HTTP/1.0\r\n\r\n");
      await once(socket.resume(), "end");
      tickets.push(count);
    }
    assert.deepEqual(tickets, [1, 0]);
  });

  test("a paid channel and rewind.m3u8 work through a router and through an edge", async (t) => {
    const toml = '[channels.match]\nrequire_entry = true\nweb_origins = "https://tv.example"\n';
    const init = ["--routers", "1", "--tls"];
    const cluster = await Cluster.start(t, { shields: 1, edges: 2, init, toml });
    const [router, leaving, staying] = [cluster.routers[0], ...cluster.edges];
    await RandomChannel.start(cluster);
    const entry = await cluster.command("entry", "match", "--edge-url", staying.url);
    const headers = { Authorization: `Bearer ${new URL(entry).searchParams.get("entry")}` };
    // With a backup, a drained edge keeps its port open for a while.
    await configure(cluster, leaving, { backup_url: staying.url });
    await cluster.command("reload");
    await cluster.command("drain", leaving.name);

    for (const door of [leaving, router]) {
      const url = `${door.url}/live/match/rewind.m3u8?CMCD=su`;
      assert.equal((await ask(url)).status, 403);
      const { status, to } = await until("the other edge", async () => {
        const reply = await redirect(url, { headers });
        return reply.to.origin === staying.url && reply;
      });
      assert.equal(status, 302);
      assert.equal(to.searchParams.get("CMCD"), "su");
      const [playlist] = await listed(to.href);
      assert.match(playlist, /-rewind\.m3u8$/);
      assert.equal((await ask((await listed(playlist))[0])).status, 200);
      assert.equal((await ask(to.href.replace(/\.1(?=\w+$)/, ".10"))).status, 403);

      const allowed = async (/** @type {string} */ href) =>
        (await ask(href, { headers: { Origin: "null" } })).headers["access-control-allow-origin"];
      assert.equal(await allowed(to.href), "null");
      assert.equal(await allowed(`${to.href}0`), "*");
    }

    await until("the router to hear of the drain", async () => {
      const ten = Array.from({ length: 10 }, () => redirect(cluster.masterUrl("match", router), { headers }));
      return (await Promise.all(ten)).every(({ to }) => to.origin === staying.url);
    });
    const secure = `${router.entry.tls_url}/live/match/master.m3u8`.replace("127.0.0.1", "localhost");
    const { to } = await redirect(secure, { headers, rejectUnauthorized: false });
    assert.equal(to.origin, staying.entry.tls_url?.replace("127.0.0.1", "localhost"));
  });

  test("a router goes by network and health, also when it is cut off", async (t) => {
    const toml = `[sites.site-0]\nnetworks = ["192.0.2.0/24"]
      [sites.site-1]\nnetworks = ["192.0.2.128/25", "2001:db8::/32"]\n`;
    const cluster = await Cluster.start(t, {
      ...{ shields: 1, edges: 2, init: ["--routers", "1", "--sites", "2"], toml },
      prepare: (made) => configure(made, made.routers[0], { trusted_proxies: "127.0.0.1" }),
    });
    const [router, west, east] = [cluster.routers[0], ...cluster.edges];
    const master = cluster.masterUrl("match", router);
    const edgeFor = async (/** @type {string} */ client) =>
      (await redirect(master, { headers: { "X-Forwarded-For": client } })).to.origin;
    await until("both sites", async () => (await edgeFor("192.0.2.1")) !== (await edgeFor("192.0.2.200")));
    assert.deepEqual(await Promise.all(["192.0.2.1", "192.0.2.200", "2001:db8::1"].map(edgeFor)), [
      west.url,
      east.url,
      east.url,
    ]);
    assert.match(await cluster.command("status"), /^routers +1 of 1 +redirected \d+, refused \d+$/m);
    assert.equal((await ask(`${router.url}/watch/match`)).status, 200);

    await east.kill();
    await until("the dead site to be passed over", async () => (await edgeFor("2001:db8::1")) === west.url);
    await cluster.shields[0].kill();
    await until("the router to say that it is cut off", async () => !(await router.isReady()));
    assert.equal(await edgeFor("192.0.2.1"), west.url);
    await router.kill();
    router.start();
    assert.equal(await edgeFor("192.0.2.1"), west.url);
    await until("the dead site to be found out", async () => (await edgeFor("2001:db8::1")) === west.url);
    east.start();
    await until("its return to be noticed", async () => (await edgeFor("2001:db8::1")) === east.url);
    await west.kill();
    await until("the other's death too", async () => (await edgeFor("192.0.2.1")) === east.url);
  });

  test("a router that reaches no live edge still sends nobody to one that has died", async (t) => {
    const cluster = await Cluster.start(t, { shields: 1, edges: 2, init: ["--routers", "1"] });
    const [dead, other] = cluster.edges;
    await RandomChannel.start(cluster);
    const sendsToDead = async () => {
      const { headers } = await ask(cluster.masterUrl("match", cluster.routers[0]));
      return `${headers.location}`.startsWith(dead.url);
    };
    await until("a redirect to the first edge", sendsToDead);
    await until("one to the other", async () => !(await sendsToDead()));

    // To the router, a paused node is like one behind a cut link.
    const unreachable = [cluster.shields[0], other];
    unreachable.forEach((node) => node.pause());
    await dead.kill();
    await sleep(3000);
    const misled = await Promise.all(Array.from({ length: 10 }, sendsToDead));
    unreachable.forEach((node) => node.resume());
    assert.ok(!misled.includes(true), "a newcomer is sent to an edge that died 3 s ago");
  });

  test("a router refuses when the fleet is full, but not on figures that it can no longer renew", async (t) => {
    const init = ["--routers", "1", "--edge-max-viewers", "1"];
    const cluster = await Cluster.start(t, { shields: 1, edges: 1, init });
    const { segment } = await (await RandomChannel.start(cluster)).join();
    const master = cluster.masterUrl("match", cluster.routers[0]);
    await until("a refusal", async () => {
      await ask(segment);
      const { status, headers } = await ask(master);
      return status === 503 && Number(headers["retry-after"]) > 0;
    });
    assert.equal((await ask(cluster.masterUrl("match"))).status, 503);
    await cluster.shields[0].kill();
    assert.equal((await redirect(master)).to.origin, cluster.edges[0].url);
  });

  test("a viewer is moved once and for all, but not behind a proxy, and never round in a circle", async (t) => {
    const cluster = await Cluster.start(t, { shields: 1, edges: 2, init: ["--edge-max-viewers", "50"] });
    const [crowded, other] = cluster.edges;
    const channel = await RandomChannel.start(cluster);
    const viewers = await Promise.all([1, 2, 3, 4].map(() => channel.join()));
    await editAndReload(cluster, "cluster.toml", (text) =>
      text.replace('name = "edge-0"', "$&\nmax_viewers = 1"),
    );

    const moved = await until("a move", async () => {
      for (const { playlist, segment } of viewers) {
        assert.equal((await ask(segment)).status, 200);
        if ((await ask(playlist)).status === 307) return playlist;
      }
    });
    const { to, headers } = await redirect(`${moved}?_HLS_skip=YES`);
    assert.equal(headers["access-control-allow-origin"], "*");
    assert.equal(to.origin + to.pathname, moved.replace(crowded.url, other.url));
    assert.equal(to.searchParams.get("_HLS_skip"), "YES");
    await listed(to.href);
    assert.equal((await ask(`${moved}?stay`)).status, 200);
    assert.equal((await ask(to.href.replace(other.url, crowded.url))).status, 200);

    for (const proxied of [{ Host: "cdn.example" }, { "X-Forwarded-For": "192.0.2.1" }]) {
      for (const url of [...viewers.map(({ playlist }) => playlist), cluster.masterUrl("match")]) {
        assert.equal((await ask(url, { headers: proxied })).headers.location, undefined);
      }
    }
  });
});
