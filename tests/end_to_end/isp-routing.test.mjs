// Which site a viewer gets, by its network, its ISP and its place. Viewers call from addresses of 127.0.0.0/8.
import assert from "node:assert/strict";
import { appendFile, readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask } from "./support/edge.mjs";
import { Fleet, Stream, nodesIn } from "./support/fleet.mjs";
import { ipDatabase, ispRecord, manyNetworks } from "./support/ip-database.mjs";
import { Workspace, until } from "./support/process.mjs";
import { configure } from "./support/site.mjs";

test("viewers go to their ISP's site or the nearest, and strangers never to an exclusive one", async (t) => {
  const toml = `[sites.site-0]\nlocation = [38.7, -9.1]\nasns = [64500]\nexclusive = true
    [sites.site-1]\nlocation = [40.4, -3.7]\n[sites.site-2]\nlocation = [52, 13]\n`;
  const [member, neighbour, berliner] = ["127.1.0.1", "127.2.0.1", "127.3.0.1"];
  // 64500 as a uint16, an int32, a uint64 and a uint128.
  const otherTypes = [[0xa2], [2, 1], [2, 2], [2, 3]].map((type) => Buffer.of(...type, 0xfb, 0xf4));
  const cluster = await Cluster.start(t, {
    ...{ shields: 1, edges: 3, init: ["--routers", "1", "--sites", "3"], toml },
    prepare: async (made) => {
      const file = made.workspace.path("places.mmdb");
      const records = {
        "127.1.0.0/16": ispRecord(64500, "Tagus Telecom", [38.7, -9.1]),
        ...Object.fromEntries(
          otherTypes.map((number, at) => [`127.4.${at}.0/24`, { autonomous_system_number: number }]),
        ),
        "127.2.0.0/16": ispRecord(64501, "Lisbon Cable", [38.7, -9.1]),
        "127.3.0.0/16": ispRecord(64502, "Spree Net", [52.5, 13.4]),
      };
      await writeFile(file, ipDatabase(records));
      for (const node of [...made.edges, ...made.routers])
        await configure(made, node, { asn_database: file, location_database: file });
    },
  });
  await RandomChannel.start(cluster);
  const [router, cache, madrid, berlin] = [cluster.routers[0], ...cluster.edges];
  const master = (/** @type {string} */ localAddress, node = router) =>
    ask(cluster.masterUrl("match", node), { localAddress });
  const sentTo = async (/** @type {string} */ client, node = router) =>
    (await master(client, node)).headers.location?.split("/live")[0];
  const route = async (/** @type {string} */ client) =>
    JSON.parse(await cluster.command("route", client, "--json"));
  await until("all sites", async () => (await route(member)).backups.length === 2);

  const expected = [
    { client: member, edge: cache, site: "site-0", reason: "it lists AS64500" },
    { client: neighbour, edge: madrid, site: "site-1", reason: "it is the nearest site with room" },
    { client: berliner, edge: berlin, site: "site-2", reason: "it is the nearest site with room" },
  ];
  for (const { client, edge, site, reason } of expected) {
    await until("room there", async () => (await route(client)).site === site);
    for (let i = 0; i < 10; ++i) assert.equal(await sentTo(client), edge.url);
    assert.equal((await route(client)).reason, reason);
  }
  for (const at of otherTypes.keys()) assert.equal((await route(`127.4.${at}.1`)).matches[0]?.by, "AS64500");
  assert.deepEqual((await route(neighbour)).backups, ["site-2"]);
  // An edge hears of other sites by itself, and may do so after the router.
  await until("the edge to offer that site as a backup", async () =>
    (await master(member, cache)).headers["tidewave-backups"]?.includes(madrid.url),
  );
  for (let i = 0; i < 10; ++i) assert.equal(await sentTo(neighbour, cache), madrid.url);
  await until("the ISP's own backup", async () => (await master(member, madrid)).text.includes(cache.url));
  for (let i = 0; i < 20; ++i) {
    const { text, headers } = await master(neighbour, madrid);
    assert.ok(!`${text} ${headers["tidewave-backups"]}`.includes(cache.url), text);
  }

  await madrid.kill();
  await until("the next site", async () => (await sentTo(neighbour)) === berlin.url);
  await berlin.kill();
  await until("a refusal", async () => (await master(neighbour)).status === 503);
  assert.equal(await sentTo(member), cache.url);
  assert.match(await cluster.command("route", neighbour), /is refused: no site that may take this address/);

  await router.kill();
  assert.match(
    await cluster.command("route", neighbour),
    /goes to site-1: it is the nearest[^]*No router answers/,
  );
});

test("`apply` spreads a file of a million networks under a running match", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator, net } = fleet;
  await fleet.init(
    "tidewave",
    "",
    `[[hosts]]\nnames = "${net}.10"\nrouters = 1\n[sites.north]\nurl = "https://north.test"
     [sites.south]\nurl = "https://south.test"\n`,
  );
  await fleet.start();
  const stream = await Stream.start(t, fleet.config);
  const nodes = await nodesIn(fleet.config);
  const [router, north, south] = await Promise.all(
    ["router-0", "edge-0", "edge-2"].map((n) => fleet.node(n)),
  );
  /** Where the node sends that client. @param {Record<string, string>} node @param {string} localAddress */
  const answer = async ({ host, port }, localAddress) => {
    const { status, headers } = await ask(`http://${host}:${port}/live/match/master.m3u8`, { localAddress });
    const to = headers.location && new URL(headers.location).hostname;
    return to ? nodes.find((node) => node.host === to)?.site : status;
  };
  await until("the match", async () => (await answer(south, "127.0.0.1")) === 200);
  await stream.watch(nodes.filter(({ site }) => site === "south"));

  const file = operator.path("fleet/isp/routes.txt");
  await operator.run("mkdir fleet/isp");
  const many = manyNetworks(1_000_000);
  await writeFile(file, `\uFEFF# From the ISP\r\n\r\n127.0.1.0/24\r\n${many}`);
  const settings = '[sites."north"]\nnetworks_file = "isp/routes.txt"\nexclusive = true\n';
  await writeFile(
    fleet.config,
    (await readFile(fleet.config, "utf8")).replace('[sites."north"]\n', settings),
  );
  assert.match(await fleet.run("apply"), /10 of 10 nodes have these settings/);
  /** @param {string} member @param {string} stranger */
  const expectSplit = async (member, stranger) => {
    assert.equal(await answer(north, member), 200);
    assert.equal(await answer(north, stranger), "south");
    for (let i = 0; i < 10; ++i) assert.equal(await answer(router, stranger), "south");
    const { matches } = JSON.parse(await fleet.run(`route ${member} --json`));
    assert.deepEqual(matches[0].site, "north");
  };
  await expectSplit("127.0.1.1", "127.0.2.1");

  await t.test("a bad line is named, and changes nothing", async () => {
    await writeFile(file, `127.0.2.0/24\n${many}`);
    await appendFile(file, "192.0.2.1/24\n");
    for (const command of ["apply", "check"])
      assert.match(await fleet.run(command, 1), /routes.txt:1000002: "192.0.2.1\/24" has bits set/);
    await expectSplit("127.0.1.1", "127.0.2.1");
  });

  await t.test("a change of the file alone reaches a node that was stopped meanwhile", async () => {
    await writeFile(file, `127.0.2.0/24\n${many}`);
    assert.match(await fleet.run("apply --diff"), /networks files differ/);
    await fleet.running.get(north.name)?.stop();
    await fleet.run("apply");
    fleet.startNode(north);
    await fleet.ready();
    await until("the edge to hear of room", async () => (await answer(north, "127.0.1.1")) === "south");
    await expectSplit("127.0.2.1", "127.0.1.1");
  });

  await t.test("an edge that joins gets it too", async () => {
    await operator.run(
      `tidewave invite --config ${fleet.config} --site north --networks 127.0.0.0/8 > token`,
    );
    const shield = await fleet.node("shield-0");
    const joined = { host: `${net}.21`, port: north.port };
    operator.start(
      `tidewave edge --join https://${shield.host}:${shield.port} --token-file token --host ${joined.host} --base-port ${joined.port}`,
    );
    await until("it to serve", async () => (await answer(joined, "127.0.2.1")) === 200);
    await sleep(500);
    assert.equal(await answer(joined, "127.0.1.1"), "south");
  });
  t.diagnostic(`the slowest segment took ${await stream.finish()} ms`);
});
