// A fleet that grows, and whose channels change, with no file copied: joined edges and the origins' API.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { cp, readFile, readdir, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { Agent } from "node:https";
import { test } from "node:test";

import { HlsJs, openPage } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { ask, listed } from "./support/edge.mjs";
import { Fleet, nodesIn } from "./support/fleet.mjs";
import { expectKnownIssue } from "./support/known_issue.mjs";
import { Operator, printed } from "./support/operator.mjs";
import { Workspace, freePorts, until } from "./support/process.mjs";
import { testCardCommand } from "./support/test-card.mjs";

const KEY_CHECKSUM = createHash("sha256").update("backend").digest("hex");

test("edges join a fleet under mutual TLS", async (t) => {
  const workspace = await Workspace.open(t);
  const fleet = new Fleet(workspace);
  const { operator, net } = fleet;
  await fleet.init();
  await fleet.run(`add router --host ${net}.10`);
  const edit = async (/** @type {string} */ from, /** @type {string} */ to) =>
    writeFile(fleet.config, (await readFile(fleet.config, "utf8")).replace(from, `${from}${to}\n`));
  await edit("[origin]\n", `api_key_sha256 = "${KEY_CHECKSUM}"`);
  await edit("[channels]\n", "require_entry = false");
  await fleet.run("export");
  const [page] = await Promise.all([openPage(t), fleet.start()]);

  const urls = Object.fromEntries(
    (await nodesIn(fleet.config)).map(({ name, host, port }) => [name, `http://${host}:${port}`]),
  );
  const { port } = await fleet.node("edge-0");
  const ingestToken = (await readFile(operator.path("fleet/secrets/ingest.token"), "utf8")).trim();
  workspace.start(
    testCardCommand("ts", `${urls["origin-0"].replace("//", `//a:${ingestToken}@`)}/ingest/final@main.1`),
  );

  const shield = urls["shield-0"].replace("http", "https");
  const joinLine = (/** @type {number} */ host, token = "north.token") =>
    `tidewave edge --join ${shield} --token-file ${token} --host ${net}.${host} --base-port ${port}`;
  const nameOf = (/** @type {number} */ host) => `north-${net}.${host}-${port}`.replaceAll(".", "-");
  const masterAt = (/** @type {number} */ host) => `http://${net}.${host}:${port}/live/final/master.m3u8`;
  const joined = async () =>
    (await fleet.status()).nodes
      .filter(({ figures }) => figures.joined)
      .map(({ name, state }) => `${name} ${state}`)
      .sort()
      .join();
  const areReady = (/** @type {number[]} */ ...hosts) =>
    until(
      `edges ${hosts} alone`,
      async () => (await joined()) === hosts.map((host) => `${nameOf(host)} ready`).join(),
    );

  const invited = await operator.run(
    `tidewave invite --config ${fleet.config} --site north --max-edges 3 --networks 127.0.0.0/8 --lease 5s > north.token`,
  );
  const edges = [21, 22, 23].map((host) => operator.start(joinLine(host)));
  await areReady(21, 22, 23);

  await t.test("form a cell, show in status, and keep to the token's limit", async () => {
    await until("two relays of three", async () => {
      const metrics = await Promise.all(
        [21, 22, 23].map((host) => ask(`http://${net}.${host}:${Number(port) + 1}/metrics`)),
      );
      return metrics.filter(({ text }) => /^tidewave_edge_relay 1/m.test(text)).length === 2;
    });
    assert.match(await fleet.run("status"), /JOINED\n[^]*^north +5 of 5 .* 3$/m);
    assert.deepEqual(
      (await fleet.status()).problems.filter(({ severity }) => severity === "critical"),
      [],
    );
    assert.match(await fleet.run("invite --site north --networks ,", 1), /names no network/);
    assert.match(await fleet.run("invite --list"), /site north, 3 of 3 edges/);
    assert.equal(JSON.parse(await fleet.run("targets --joined north")).length, 3);
    assert.match(await operator.run(joinLine(21), 1), /already in use/);
    assert.match(await operator.run(`${joinLine(24)} --dir fleet`, 1), /would be overwritten/);
    assert.match(await operator.run(joinLine(24, "hosts.toml"), 1), /this is no join token/);
    assert.match(await operator.run(joinLine(24), 1), /limit of edges, 3,/);
  });

  await t.test("have a certificate that opens no control port", async () => {
    const { host, control_port } = await fleet.node("origin-0");
    const files = await readdir(operator.path("."), { recursive: true });
    const [own] = files.filter((file) => /^(?!fleet\/).*secrets\/machine\.pem$/.test(file));
    const read = async (/** @type {string} */ path) => {
      const [cert, key] = await Promise.all(
        [path, path.replace(/pem$/, "key")].map((one) => readFile(operator.path(one))),
      );
      const agent = new Agent({ cert, key, rejectUnauthorized: false });
      return ask(`https://${host}:${control_port}/status`, { agent }).then(
        ({ status }) => status,
        () => 0,
      );
    };
    assert.equal(await read(`fleet/hosts/${host}/secrets/machine.pem`), 200);
    assert.equal(await read(own), 0);
  });

  await t.test("get a player from the router, and keep it while origins fail", async () => {
    await fleet.run("drain edge-0 edge-1 south");
    const entrance = `${urls["router-0"]}/live/final/master.m3u8`;
    await until("the channel", async () => (await ask(masterAt(21))).status === 200);
    await until("a redirect", async () => /\.2[123]:/.test(`${(await ask(entrance)).headers.location}`));
    await fleet.running.get("origin-2")?.stop();
    const firstSegment = page.waitForRequest(/\.ts/);
    const player = await HlsJs.play(page, entrance);
    const serving = Number(/\.(2[123]):/.exec((await firstSegment).url())?.[1] ?? assert.fail());

    // The others leave by their leases. One wakes and one is started again, with only two origins.
    const [paused, killed] = [21, 22, 23].filter((host) => host !== serving);
    edges[paused - 21].process.kill("SIGSTOP");
    await edges[killed - 21].stop();
    await areReady(serving);
    edges[paused - 21].process.kill("SIGCONT");
    edges[killed - 21] = operator.start(joinLine(killed));
    await areReady(21, 22, 23);
    fleet.startNode(await fleet.node("origin-2"));
    await fleet.run("undrain edge");
    await fleet.ready();
    await fleet.running.get("origin-1")?.stop();
    await player.playFor(3);
    await page.close();
  });

  await t.test(
    "take new keys and a new cluster.toml, and get the newcomers of a full neighbour",
    async () => {
      await edit('name = "edge-0"\n', "max_viewers = 2");
      await fleet.apply("export");
      for (const step of ["", "", " --retire"]) await fleet.apply(`rotate session${step}`);
      const [playlist] = await listed(`${urls["edge-1"]}/live/final/master.m3u8?stay`);
      await listed(playlist.replace(`${net}.7`, `${net}.22`));
      await until("a redirect", async () =>
        /\.2[123]:/.test(`${(await ask(`${urls["edge-0"]}/live/final/master.m3u8`)).headers.location}`),
      );
    },
  );

  await t.test("obey settings that a backend stores at an origin, also after a restart", async () => {
    const reply = await fetch(`${urls["origin-2"]}/channels/final`, {
      method: "PATCH",
      headers: { Authorization: "Bearer backend" },
      body: JSON.stringify({ require_entry: true, entry_audience: "tv", revoke_key_sha256: KEY_CHECKSUM }),
    });
    assert.equal(reply.status, 200, await reply.text());
    await fleet.run(`restart ${nameOf(21)}`);
    const masters = [masterAt(21), `${urls["edge-2"]}/live/final/master.m3u8`];
    for (const url of [...masters, `${urls["router-0"]}/live/final/master.m3u8`])
      assert.equal((await ask(url)).status, 403);
    const entry = (await fleet.run("entry final --subject fan")).trim();
    for (const url of masters) await listed(`${url}?stay&entry=${entry}`);
    const revocation = {
      method: "POST",
      headers: { Authorization: "Bearer backend" },
      body: '{"subjects": ["fan"]}',
    };
    assert.equal((await fetch(`${urls["origin-0"]}/revocations/final`, revocation)).status, 200);
  });

  await t.test(
    "are drained and reloaded with their site, and restart without their first shield",
    async () => {
      assert.match(await fleet.run("reload north"), /Reloaded 5 of 5/);
      assert.match(
        await fleet.apply(`drain shield-0 ${nameOf(21)}`),
        new RegExp(`Draining: .*${nameOf(21)}`),
      );
      await fleet.run(`undrain ${nameOf(21)}`);
      await fleet.running.get("shield-0")?.stop();
      await fleet.run(`restart ${nameOf(21)}`);
      fleet.startNode(await fleet.node("shield-0"));
      await until("shield-0", async () =>
        (await fleet.status()).nodes.some(({ name, state }) => name === "shield-0" && state !== "down"),
      );
      await fleet.apply("undrain shield-0");
    },
  );

  await t.test("are named by an order that they miss, also once their lease has run out", async () => {
    edges[2].process.kill("SIGSTOP");
    await areReady(21, 22);
    assert.match(
      await fleet.run("revoke final --subject late"),
      new RegExp(`Not confirmed by .*${nameOf(23)}`),
    );
    edges[2].process.kill("SIGCONT");
    await areReady(21, 22, 23);
  });

  await t.test("are evicted when their token is revoked, even one that misses the news", async () => {
    edges[2].process.kill("SIGSTOP");
    await fleet.run(`invite --revoke ${/Invitation (\w+)/.exec(invited)?.[1]}`);
    await areReady();
    await edges[0].ended;
    assert.match(await operator.run(joinLine(21), 1), /has been revoked/);
    edges[2].process.kill("SIGCONT");
    for (const edge of edges) {
      assert.equal(await edge.ended, 1);
      assert.match(edge.output, /no longer a member: .*token has been revoked/);
    }
  });

  await t.test("are not taken to be running when another server has their ports", async (subtest) => {
    await Promise.all([...fleet.running.values()].map((node) => node.stop()));
    for (const offset of [1, 3]) {
      const stranger = createServer((_, reply) => reply.writeHead(404).end());
      await once(stranger.listen(Number(port) + offset, `${net}.21`), "listening");
      subtest.after(() => stranger.close());
    }
    const { host, data_dir } = await fleet.node("origin-0");
    await cp(operator.path(`${host}/${data_dir}`), operator.path(`fleet/${data_dir}`), {
      recursive: true,
    });
    await fleet.run("rotate everything");
  });
});

test("an edit that is undone in a stopped fleet reaches its joined edge, and old disks do not", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator, net } = fleet;
  await fleet.init();
  const text = await readFile(fleet.config, "utf8");
  const exported = async () => {
    await fleet.run("export");
    return parseInt(await readFile(operator.path("fleet/edition"), "utf8"));
  };
  assert.ok(
    (await exported()) < (await exported()),
    "the same text may undo an edit that was never exported",
  );
  const setPaid = (/** @type {boolean} */ paid) =>
    writeFile(fleet.config, `${text}[channels.final]\nrequire_entry = ${paid}\n`);
  await setPaid(true);
  await fleet.run("export");
  await fleet.start();
  await operator.run(`tidewave invite --config ${fleet.config} --site north --networks 127.0.0.0/8 > token`);
  const shields = [await fleet.node("shield-0"), await fleet.node("shield-1")];
  const port = Number((await fleet.node("edge-0")).port);
  const join = async () => {
    const edge = operator.start(
      `tidewave edge --join https://${shields[0].host}:${shields[0].port} --token-file token --host ${net}.21 --base-port ${port}`,
    );
    await until("it to join", async () => (await ask(`http://${net}.21:${port + 1}/readyz`)).status === 200);
    return edge;
  };
  const isPaid = async () =>
    (await ask(`http://${net}.21:${port}/live/final/master.m3u8?stay`)).status === 403;
  let edge = await join();
  await setPaid(false);
  await fleet.run("export");
  await fleet.copyOut();
  await fleet.run("reload shield");
  await until("the edge to catch up on a reload that it missed", async () => !(await isPaid()), 20);
  await operator.run("cp -r fleet/hosts old");

  for (const child of [edge, ...fleet.running.values()]) await child.stop();
  await setPaid(true);
  await fleet.run("export");
  await fleet.copyOut();
  for (const node of await nodesIn(fleet.config)) fleet.startNode(node);
  edge = await join();
  await until("the channel to be paid", isPaid, 10);

  await edge.stop();
  for (const shield of shields) {
    await fleet.running.get(shield.name)?.stop();
    await operator.run(`cp -r old/${shield.host}/. ${shield.host}`);
    fleet.startNode(shield);
  }
  await join();
  await until("the channel to be paid still", isPaid, 10);
});

test("an edge joins though the only shield that ran a copied-out file is dead", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator, net } = fleet;
  await fleet.init();
  await fleet.run("export");
  await fleet.start();
  await operator.run(`tidewave invite --config ${fleet.config} --site north --networks 127.0.0.0/8 > token`);
  const [first, second] = [await fleet.node("shield-0"), await fleet.node("shield-1")];
  const port = Number((await fleet.node("edge-0")).port);
  const joinsAsPaid = (/** @type {number} */ host) => {
    operator.start(
      `tidewave edge --join https://${first.host}:${first.port},https://${second.host}:${second.port} --token-file token --host ${net}.${host} --base-port ${port}`,
    );
    const master = `http://${net}.${host}:${port}/live/final/master.m3u8?stay`;
    return until(`edge ${host} to ask for a token`, async () => (await ask(master)).status === 403);
  };
  await writeFile(fleet.config, "[channels.final]\nrequire_entry = true\n", { flag: "a" });
  await fleet.run("export");
  await fleet.copyOut();
  await fleet.running.get(first.name)?.stop();
  fleet.startNode(first);
  await joinsAsPaid(21);
  await fleet.running.get(first.name)?.stop();
  await joinsAsPaid(22);
});

test("on one machine, a rotation waits for a joined edge whose shield hears of the keys late", async (t) => {
  const cluster = await Cluster.start(t);
  const operator = new Operator(cluster.workspace, "cluster");
  await operator.run("tidewave invite --site site-0 > token");
  const port = await freePorts();
  operator.start(`tidewave edge --join ${cluster.shields[0].url} --token-file token --base-port ${port}`);
  await until("it to join", async () => (await ask(`http://127.0.0.1:${port + 1}/readyz`)).status === 200);
  for (let round = 0; round < 8; ++round) {
    for (const step of ["", " --retire"]) await operator.run(`tidewave rotate session${step}`);
  }
});

test("a restart goes on when a joined edge leaves before its turn", async (t) => {
  const cluster = await Cluster.start(t);
  const operator = new Operator(cluster.workspace, "cluster");
  await operator.run("tidewave invite --site site-0 > token");
  const port = await freePorts();
  const edge = operator.start(
    `tidewave edge --join ${cluster.shields[0].url} --token-file token --base-port ${port}`,
  );
  await until("it to join", async () => (await ask(`http://127.0.0.1:${port + 1}/readyz`)).status === 200);
  const restart = operator.start("tidewave restart edge shield-1 origin-0");
  await printed(restart, /Restarting shield-1/);
  await edge.stop();
  assert.match(await restart.finished(), /Restarting origin-0\.\nRestarted 3 of 4 nodes/);
});

test("a joined edge that restarts does not hold viewers up for shields that hang", async (t) => {
  const cluster = await Cluster.start(t, { shields: 4 });
  const operator = new Operator(cluster.workspace, "cluster");
  await operator.run("tidewave invite --site site-0 > token");
  const port = await freePorts();
  const edge = operator.start(
    `tidewave edge --join ${cluster.shields[0].url} --token-file token --base-port ${port}`,
  );
  await until("it to join", async () => (await ask(`http://127.0.0.1:${port + 1}/readyz`)).status === 200);
  for (const shield of cluster.shields.slice(1)) shield.child?.process.kill("SIGSTOP");
  const restart = operator.start(`tidewave restart site-0-127-0-0-1-${port}`);
  await printed(edge, /"restarting"/);
  const began = performance.now();
  await ask(`http://127.0.0.1:${port}/ping`);
  assert.ok(performance.now() - began < 4000, "a segment must be fetchable within 4 s");
  await restart.finished();
});

test("a paused edge of cluster.toml keeps a restore from running", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  await fleet.init();
  await fleet.start();
  const edge = fleet.running.get("edge-0") ?? assert.fail();
  await Promise.all([...fleet.running.values()].filter((node) => node !== edge).map((node) => node.stop()));
  const origin = await fleet.node("origin-0");
  edge.process.kill("SIGSTOP");
  assert.match(await fleet.run(`restore ${origin.host}/data/origin-0`, 1), /still running: edge-0$/m);
  edge.process.kill("SIGCONT");
});

test("a joined edge keeps a restore from running", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  await fleet.init();
  await fleet.start();
  await fleet.operator.run(
    `tidewave invite --config ${fleet.config} --site north --networks 127.0.0.0/8 > north.token`,
  );
  const { host, port } = await fleet.node("shield-0");
  const edge = fleet.operator.start(
    `tidewave edge --join https://${host}:${port} --token-file north.token --host ${fleet.net}.21 --base-port ${port}`,
  );
  await until(
    "the edge",
    async () =>
      !edge.running ||
      (await fleet.status()).nodes.some(({ figures, state }) => figures.joined && state === "ready"),
  );
  assert.ok(edge.running, edge.output);
  await Promise.all([...fleet.running.values()].map((node) => node.stop()));
  const origin = await fleet.node("origin-0");
  assert.match(await fleet.run(`restore ${origin.host}/data/origin-0`, 1), /still running: north-/);
  edge.process.kill("SIGSTOP");
  assert.match(await fleet.run(`restore ${origin.host}/data/origin-0`, 1), /still running: north-/);
  edge.process.kill("SIGCONT");
});

test("a joined edge of which only the viewers' port answers keeps a restore from running", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  const { operator } = fleet;
  await fleet.init();
  await fleet.start();
  await operator.run(
    `tidewave invite --config ${fleet.config} --site north --networks 127.0.0.0/8 > north.token`,
  );
  const { host, port } = await fleet.node("shield-0");
  const join = async (/** @type {number} */ basePort) => {
    const edge = operator.start(
      `tidewave edge --join https://${host}:${port} --token-file north.token --dir edge --host ${fleet.net}.21 ` +
        `--viewer-port ${port} --base-port ${basePort}`,
    );
    const isReady = () =>
      ask(`http://${fleet.net}.21:${basePort + 1}/readyz`).then(
        ({ status }) => status === 200,
        () => false,
      );
    await until("the edge", async () => !edge.running || (await isReady()));
    assert.ok(edge.running, edge.output);
    return edge;
  };
  const first = await join(Number(port));
  const origin = await fleet.node("origin-0");
  await fleet.running.get("origin-0")?.stop();
  await operator.run(`cp -r ${origin.host}/${origin.data_dir} backup`);
  // Its other ports in the backup then refuse connections, as they would behind a firewall.
  await first.stop();
  await join(Number(port) + 5);
  await Promise.all([...fleet.running.values()].map((node) => node.stop()));
  const restore = operator.start(`tidewave restore backup --undo-rules --config ${origin.host}/cluster.toml`);
  await until("the restore", () => !restore.running);
  expectKnownIssue(t, "restore-beside-a-hidden-edge", restore.output, {
    wanted: (output) => /still running: north-/.test(output),
    today: (output) => /has the backup/.test(output),
  });
});
