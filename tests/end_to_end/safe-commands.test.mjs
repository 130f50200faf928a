// Commands check before they stop anything, and succeed only if their change is in force.
import assert from "node:assert/strict";
import { once } from "node:events";
import { chmod, readFile, rename, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.mjs";
import { RandomChannel, ask, editAndReload } from "./support/edge.mjs";
import { nodesIn } from "./support/fleet.mjs";
import { Operator, pidOf, printed } from "./support/operator.mjs";
import { TIDEWAVE, Workspace, until } from "./support/process.mjs";

/** @param {import("node:test").TestContext} t @param {import("./support/cluster.mjs").ClusterOptions} [options] */
async function running(t, options = { edges: 2 }) {
  const cluster = await Cluster.start(t, options);
  return { cluster, operator: new Operator(cluster.workspace, "cluster") };
}

/** @param {import("node:test").TestContext} t */
async function stopped(t) {
  const cluster = await Cluster.create(await Workspace.open(t), { edges: 2 });
  return { cluster, operator: new Operator(cluster.workspace, "cluster") };
}

/** @param {Cluster} cluster */
const allReady = (cluster) =>
  until(
    "every node",
    async () => (await Promise.all(cluster.nodes.map((n) => n.isReady()))).every(Boolean),
    30,
  );

/** @param {import("node:test").TestContext} t */
async function takenPort(t) {
  const server = createServer().listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  return /** @type {import("node:net").AddressInfo} */ (server.address()).port;
}

describe("commands", { concurrency: 3 }, () => {
  test("that run at the same time lose no node and no key", async (t) => {
    const { cluster, operator } = await stopped(t);
    await Promise.all(
      ["edge", "shield", "edge", "shield", "edge", "router"].map((role) => cluster.command("add", role)),
    );
    assert.equal((await nodesIn(cluster.config)).length, 13);
    await operator.run("tidewave check");
  });

  test("an origin that could not join again is not restarted", async (t) => {
    const { cluster, operator } = await running(t);
    const [cutOff] = cluster.origins;
    const text = await readFile(cluster.config, "utf8");
    const copy = operator.path("cut.toml");
    await writeFile(copy, text);
    cutOff.entry.command = cutOff.entry.command.map((word) => (word === cluster.config ? copy : word));
    await cutOff.restart();
    await allReady(cluster);
    // It now calls origin-1 at a port that only refuses its messages.
    const [, second] = await nodesIn(cluster.config);
    const swapped = text
      .replace(`\nport = ${second.port}\n`, `\nport = ${second.peer_port}\n`)
      .replace(`peer_port = ${second.peer_port}\n`, `peer_port = ${second.port}\n`);
    await writeFile(copy, swapped);
    cutOff.child?.process.kill("SIGHUP");
    await until("the cut to show", async () =>
      /origin-0: has no contact with origin-1/.test(await operator.run("tidewave status")),
    );
    assert.match(await operator.run("tidewave restart origin-0", 1), /could not join again/);
    assert.ok(await cutOff.isReady());
  });

  test("a replace-origin that cannot succeed stops nothing", async (t) => {
    const { cluster, operator } = await running(t);
    const port = await takenPort(t);
    for (const taken of [new URL(cluster.edges[0].url).port, port]) {
      assert.match(
        await operator.run(`tidewave replace-origin origin-2 --base-port ${taken}`, 1),
        /nothing was changed/,
      );
      assert.ok(await cluster.origins[2].isReady());
    }
  });

  test("replace-origin can take the ports of a node that has just been removed", async (t) => {
    const { operator } = await stopped(t);
    await operator.up();
    await operator.run("tidewave remove edge-1");
    assert.match(await operator.run("tidewave replace-origin origin-2"), /Ready: origin-2/);
  });

  test("the last shield or edge that works is not taken away", async (t) => {
    const { cluster, operator } = await running(t);
    await Promise.all([cluster.shields[1].kill(), cluster.edges[1].kill()]);
    for (const line of ["drain shield-0", "remove shield-0", "remove edge-0"])
      assert.match(await operator.run(`tidewave ${line}`, 1), /no other (shield|edge) is ready/);
    await operator.run("tidewave drain shield-1");
  });

  test("a hung node fails a reload and a restart, and a stopped one does not", async (t) => {
    const { cluster, operator } = await running(t);
    cluster.edges[1].pause();
    for (const line of ["reload", "restart edge"])
      assert.match(await operator.run(`tidewave ${line}`, 1), /edge-1 may still be running/);
    await cluster.edges[1].kill();
    await operator.run("tidewave reload");
  });

  test("restart renews a drained edge and a drained router, which stay drained", async (t) => {
    const { cluster, operator } = await running(t, { edges: 2, init: ["--routers", "1"] });
    await operator.run("tidewave drain edge-0 router-0");
    assert.match(await operator.run("tidewave restart edge-0 router-0"), /Restarted 2 of 2/);
    for (const node of [cluster.edges[0], cluster.routers[0]]) {
      await printed(node.child, /"restarting"/);
      assert.equal(await node.isReady(), false);
    }
    await operator.run("tidewave undrain router-0");
    await cluster.routers[0].ready();
  });

  test("on one machine a drained edge moves its viewers, and answers while they call", async (t) => {
    const { cluster, operator } = await running(t);
    const [leaving, staying] = cluster.edges;
    const { playlist, segment } = await (await RandomChannel.start(cluster)).join();
    await operator.run("tidewave drain edge-0");
    // As ffmpeg does, it keeps asking the URL that it began with.
    const reload = async () => {
      assert.equal((await ask(segment)).status, 200);
      const reply = await fetch(playlist);
      assert.match(await reply.text(), /#EXTINF/);
      return new URL(reply.url).origin;
    };
    await until("the move", async () => (await reload()) === staying.url, 20);
    for (let turn = 0; turn < 15; turn++, await sleep(200)) await reload();
    assert.equal(await leaving.metric("tidewave_edge_port_closed"), 0);
  });

  test("on one machine remove leaves an edge that players still call, unless given --wait", async (t) => {
    const { cluster, operator } = await running(t);
    const { playlist } = await (await RandomChannel.start(cluster)).join();
    const removal = operator.run("tidewave remove edge-0", 1);
    let isOver = false;
    removal.finally(() => (isOver = true)).catch(() => {});
    for (; !isOver; await sleep(500)) assert.match(await (await fetch(playlist)).text(), /#EXTINF/);
    assert.match(await removal, /nothing was removed, as players .* edge-0/);
    assert.match(await (await fetch(playlist)).text(), /#EXTINF/);
    const forced = await operator.run("tidewave remove edge-0 --wait 1");
    assert.match(forced, /will lose the stream[^]*Removed edge-0/);
  });

  test("that end in a reload change nothing while an edit waits for a restart", async (t) => {
    const { cluster, operator } = await running(t);
    const edited = (await readFile(cluster.config, "utf8"))
      .replace("[edge]\n", "[edge]\naccess_log = true\n")
      .replace("[origin]\n", '[origin]\nlog_history = "32 MiB"\n');
    await writeFile(cluster.config, edited);
    for (const line of [
      "rekey edge",
      "replace-origin origin-2",
      "add edge",
      "drain shield-0",
      "remove edge-1",
    ]) {
      assert.match(await operator.run(`timeout 20 tidewave ${line}`, 1), /nothing was changed.*restart/);
      assert.equal(await readFile(cluster.config, "utf8"), edited);
    }
    await allReady(cluster);
  });

  test("restart stops neither the last ready shield nor a node that could not listen again", async (t) => {
    const { cluster, operator } = await running(t);
    await cluster.shields[1].kill();
    assert.match(await operator.run("tidewave restart shield-0", 1), /no other shield is ready/);
    const text = await readFile(cluster.config, "utf8");
    const port = `port = ${new URL(cluster.edges[0].url).port}\n`;
    for (const edited of [
      text.replace("[edge]\n", '[edge]\nlisten = "192.0.2.1"\n'),
      text.replace(`\n${port}`, `\nport = ${await takenPort(t)}\n`),
    ]) {
      await writeFile(cluster.config, edited);
      assert.match(await operator.run("timeout 20 tidewave restart edge-0", 1), /cannot listen on/);
      assert.ok(await cluster.edges[0].isReady());
    }
  });

  test("up leaves a node stopped whose table was edited while it ran, until the next edit", async (t) => {
    const { cluster, operator } = await stopped(t);
    const up = await operator.up();
    const edit = async (/** @type {string} */ line) => {
      const text = await readFile(cluster.config, "utf8");
      await writeFile(operator.path("draft"), text.replace('name = "edge-1"\n', `$&${line}\n`));
      await rename(operator.path("draft"), cluster.config);
    };
    await edit("max_viewers = 500");
    // It has read the edit once it starts a node again that died later.
    const dead = pidOf(up, "edge-0");
    process.kill(dead, "SIGKILL");
    await until("edge-0 to start", () => ![dead, NaN].includes(pidOf(up, "edge-0")));
    process.kill(pidOf(up, "edge-1"), "SIGTERM");
    await until("edge-1 to stop", () => Number.isNaN(pidOf(up, "edge-1")));
    await sleep(1000);
    assert.equal(pidOf(up, "edge-1"), NaN);
    await edit('admin_listen = "127.0.0.1"');
    await until("edge-1 to start", () => cluster.edges[1].isReady());
  });

  test("restart begins with an origin whose port has changed, and refuses two such nodes", async (t) => {
    const { cluster, operator } = await running(t);
    // The ports of a stopped node are this test's own.
    await cluster.edges[1].kill();
    const [text, last] = (await readFile(cluster.config, "utf8")).split('[[node]]\nname = "edge-1"');
    const spare = Number(/^port = (\d+)/m.exec(last)?.[1]);
    const moved = text.replace(/(name = "origin-2"[^]*?peer_port = )\d+/, `$1${spare}`);
    await writeFile(cluster.config, moved.replace(/(name = "shield-0"[^]*?\nport = )\d+/, `$1${spare + 1}`));
    assert.match(await operator.run("timeout 20 tidewave restart", 1), /origin-2.*shield-0 have new ports/);
    await writeFile(cluster.config, moved);
    assert.match(await operator.run("timeout 20 tidewave restart origin-0", 1), /restart origin-2` first/);
    assert.match(
      await operator.run("timeout 30 tidewave restart origin-0 origin-2"),
      /^Restarting origin-2.\nRestarting origin-0/,
    );
    assert.match(await operator.run("tidewave status"), /origins +3 of 3.*\nshields +2 of 2/);
  });

  test("restart tells its callers of a shield's new port", async (t) => {
    const { cluster, operator } = await running(t);
    await cluster.edges[1].kill();
    const [text, last] = (await readFile(cluster.config, "utf8")).split('[[node]]\nname = "edge-1"');
    const spare = Number(/^port = (\d+)/m.exec(last)?.[1]);
    await writeFile(cluster.config, text.replace(/(name = "shield-0"[^]*?\nport = )\d+/, `$1${spare}`));
    await operator.run("timeout 30 tidewave restart shield-0");
    assert.doesNotMatch(await operator.run("tidewave status"), /(shield|edge)-\d.*cluster\.toml/);
  });

  test("no node is reloaded while a port waits for a restart, or passed over for its admin port", async (t) => {
    const { cluster, operator } = await running(t);
    await cluster.edges[1].kill();
    const text = await readFile(cluster.config, "utf8");
    const [others, last] = text.split('[[node]]\nname = "edge-1"');
    const spare = Number(/^port = (\d+)/m.exec(last)?.[1]);
    await writeFile(cluster.config, others.replace(/(name = "shield-0"[^]*?\nport = )\d+/, `$1${spare}`));
    for (const line of ["reload", "drain shield-1"])
      assert.match(await operator.run(`tidewave ${line}`, 1), /cannot change the port of shield-0/);
    await writeFile(cluster.config, text);
    assert.doesNotMatch(await operator.run("tidewave status"), /cluster\.toml/);

    await writeFile(cluster.config, others.replace(/(name = "edge-0"[^]*?admin_port = )\d+/, `$1${spare}`));
    assert.match(await operator.run("tidewave rotate session", 1), /nothing was changed, as edge-0/);
  });

  test("drain does the rest when one node hangs", async (t) => {
    const { cluster, operator } = await running(t);
    cluster.edges[0].pause();
    assert.match(await operator.run("tidewave drain edge-0 shield-1", 1), /edge-0/);
    assert.match(await readFile(cluster.config, "utf8"), /drained = true/);
  });

  test("add refuses a port that is taken, and up outlives a new node that cannot start", async (t) => {
    const { cluster, operator } = await stopped(t);
    const up = await operator.up();
    const port = await takenPort(t);
    assert.match(await operator.run(`timeout 20 tidewave add edge --base-port ${port}`, 1), /is in use/);
    const text = await readFile(cluster.config, "utf8");
    const table = `[[node]]\nname = "late"\nrole = "shield"\nport = ${port}\nadmin_port = ${await takenPort(t)}\n`;
    await writeFile(cluster.config, `${text}\n${table}`);
    await operator.run("tidewave export");
    await until("its failure", () => /late failed[^]*Starting it again/.test(up.output), 20);
    await allReady(cluster);
  });

  test("up keeps its nodes when their machine gets another name", async (t) => {
    const { cluster, operator } = await stopped(t);
    const up = await operator.up();
    const before = pidOf(up, "origin-0");
    const text = await readFile(cluster.config, "utf8");
    const renamed = text.replaceAll('host = "127.0.0.1"', 'host = "localhost"');
    assert.notEqual(renamed, text);
    await writeFile(cluster.config, renamed);
    await operator.run("tidewave reload");
    process.kill(pidOf(up, "edge-0"), "SIGKILL");
    await sleep(1000);
    await allReady(cluster);
    assert.equal(pidOf(up, "origin-0"), before);
  });

  test("restart refuses origins in another order, as reload does", async (t) => {
    const { cluster, operator } = await running(t);
    const [top, first, ...rest] = (await readFile(cluster.config, "utf8")).split("\n[[node]]\n");
    await writeFile(cluster.config, [top, ...rest, first].join("\n[[node]]\n"));
    assert.match(await operator.run("timeout 20 tidewave restart origin", 1), /order cannot change/);
    await allReady(cluster);
  });

  test("reload and status name the settings that wait for the next event", async (t) => {
    const { cluster, operator } = await running(t);
    await RandomChannel.start(cluster);
    // The segments last 2 s, so the next event would not take that target duration either.
    const settings = 'live_window = "1min"\nhold_back = "9s"\ntarget_duration = "1s"\n';
    await editAndReload(cluster, "cluster.toml", (text) =>
      text.replace("[channels]\n", `[channels]\n${settings}`),
    );
    const notice = /match: only its next event takes the new `live_window`, `hold_back`(?!, `target)/;
    for (const command of ["reload", "status"])
      assert.match(await operator.run(`tidewave ${command}`), notice);
    await operator.run("tidewave end match");
    await until("the notice to go", async () => !notice.test(await operator.run("tidewave status")));
  });

  test("a node outlives reloads that come while it restarts", async (t) => {
    const { cluster, operator } = await running(t);
    const [shield] = cluster.shields;
    const reloads = setInterval(() => shield.child?.process.kill("SIGHUP"), 2);
    t.after(() => clearInterval(reloads));
    await Promise.race([operator.run("tidewave restart shield-0"), shield.child?.ended]);
    assert.ok(shield.child?.running);
  });

  test("up outlives a closed output, and passes SIGHUP on", async (t) => {
    const { cluster, operator } = await stopped(t);
    const up = await operator.up();
    up.process.stdout.destroy();
    up.process.stderr.destroy();
    const edge = pidOf(up, "edge-0");
    process.kill(edge, "SIGKILL");
    await until("its successor", () => pidOf(up, "edge-0") > 0 && pidOf(up, "edge-0") !== edge, 20);
    await allReady(cluster);
    up.process.kill("SIGHUP");
    await until(
      "a reload",
      async () => /"reloaded"/.test(await readFile(operator.path("logs/origin-0.log"), "utf8")),
      20,
    );
    await allReady(cluster);
  });

  test("replace-origin names the folder and the address that are not inherited", async (t) => {
    const { cluster, operator } = await stopped(t);
    const text = await readFile(cluster.config, "utf8");
    const own = /(name = "origin-2"[^]*?peer_port = (\d+))/;
    await writeFile(cluster.config, text.replace(own, '$1\nadvertise = "127.0.0.1:$2"'));
    await operator.up();
    assert.match(
      await operator.run("tidewave replace-origin origin-2"),
      /`data_dir` is now data\/origin-2-\w+\.\nIts `advertise`, 127\.0\.0\.1:\d+, .* is dropped/,
    );
  });

  test("up replaces a hung origin", async (t) => {
    const { operator } = await stopped(t);
    const up = await operator.up();
    process.kill(pidOf(up, "origin-2"), "SIGSTOP");
    assert.match(await operator.run("timeout 60 tidewave replace-origin origin-2"), /Ready: origin-2/);
  });

  test("remove waits for a hung edge, which up ends", async (t) => {
    const { operator } = await stopped(t);
    const up = await operator.up();
    process.kill(pidOf(up, "edge-1"), "SIGSTOP");
    assert.match(await operator.run("tidewave remove edge-1"), /Waiting for .* edge-1[^]*Removed edge-1/);
    await until("its end", () => Number.isNaN(pidOf(up, "edge-1")), 10);
    assert.match(await operator.run("tidewave add edge"), /Ready: edge-1/);
  });

  test("remove fails for a hung edge that nothing ends", async (t) => {
    const { cluster, operator } = await running(t);
    cluster.edges[1].pause();
    assert.match(await operator.run("tidewave remove edge-1", 1), /edge-1 has left cluster.toml, but/);
  });

  test("up goes on without an origin whose folder is unusable, and replace-origin ends the others' wait", async (t) => {
    const { operator } = await stopped(t);
    await (await operator.up()).stop("SIGTERM");
    await operator.run("rm -r data/origin-1");
    await writeFile(operator.path("data/origin-1"), "");
    const up = operator.start("tidewave up");
    await printed(up, /origin-1 failed[^]*Starting it again/);
    await operator.run("tidewave replace-origin origin-1");
    // The successor needs one partner, and the other may join a heartbeat later.
    const ready = (await operator.status()).nodes.filter(({ state }) => state === "ready");
    assert.match(ready.map(({ name }) => name).join(), /origin-0,origin-1|origin-1,origin-2/);
    await until("every node", async () =>
      (await operator.status()).nodes.every(({ state }) => state === "ready"),
    );
  });

  test("the only origin with data is not replaced, and nothing advises it", async (t) => {
    const { cluster, operator } = await running(t);
    await RandomChannel.start(cluster);
    await Promise.all(cluster.nodes.map((node) => node.kill()));
    await operator.run("rm -r data/origin-0 data/origin-1");
    for (const origin of cluster.origins.slice(0, 2)) origin.start();
    const status = await until("both to wait", async () => {
      const text = await operator.run("tidewave status");
      return [0, 1].every((n) => RegExp(`origin-${n}.*waits for origin-2`).test(text)) && text;
    });
    assert.doesNotMatch(status, /replace-origin/);
    assert.match(
      await operator.run("timeout 60 tidewave replace-origin origin-2", 1),
      /may hold the only copy/,
    );
  });

  test(
    "root leaves the folder's files to their owner",
    { skip: process.getuid?.() !== 0 && "needs root" },
    async (t) => {
      const { operator } = await stopped(t);
      await operator.run("mv secrets/node.keys linked.keys");
      await operator.run("ln -s ../linked.keys secrets/node.keys");
      await chmod(operator.path("linked.keys"), 0o640);
      await operator.run("chown -hR 65534:65534 .");
      for (const line of ["export", "add edge", "rotate ingest", "rekey edge-0"])
        await operator.run(`tidewave ${line}`);
      assert.equal(await operator.run("find . ! -user 65534"), "");
      assert.equal(
        await operator.run("stat -c '%F %a' secrets/node.keys linked.keys"),
        "symbolic link 777\nregular file 640\n",
      );
      await operator.run("tidewave check");

      await operator.run("chown 0:0 linked.keys");
      assert.match(await operator.run("tidewave add edge", 1), /another owner than the link/);

      await operator.run("tidewave init --dir roots-own --base-port 0");
      assert.equal(await operator.run("find roots-own ! -user 0"), "");
    },
  );

  test("keepalived's script is found under the program's own prefix", async (t) => {
    const operator = await Operator.begin(t);
    await writeFile(
      operator.path("hosts.toml"),
      '[[hosts]]\nnames = "10.0.0.{1..3}"\norigins = 1\nshields = 1\nedges = 1\nfloating_addresses = "10.0.1.{1..3}"\n',
    );
    await operator.run("tidewave init --dir fleet --hosts hosts.toml");
    await operator.run(`install -D ${TIDEWAVE} opt/bin/tidewave`);
    const text = await operator.run(
      "opt/bin/tidewave keepalived --config fleet/cluster.toml --name edge-0 --interface eth0",
    );
    assert.match(text, /\/opt\/share\/tidewave\/prepare-floating-addresses/);
  });
});
