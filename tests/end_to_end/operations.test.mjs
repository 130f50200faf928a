// Starting, seeing and changing a cluster of real processes. The scenarios change-*.toml do it under load.
import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { appendFile, copyFile, readFile, readdir, rename, writeFile } from "node:fs/promises";
import { createServer as createHttpServer } from "node:http";
import { createServer } from "node:net";
import { test } from "node:test";
import { promisify } from "node:util";

import { Cluster } from "./support/cluster.mjs";
import { Operator, printed } from "./support/operator.mjs";
import { TIDEWAVE, Workspace, freePorts, until } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

/** @param {Cluster} cluster */
function withOperator(cluster) {
  return { cluster, operator: new Operator(cluster.workspace, "cluster") };
}

/** @param {import("node:test").TestContext} t */
async function stoppedCluster(t) {
  return withOperator(await Cluster.create(await Workspace.open(t), { edges: 2 }));
}

/** @param {import("node:test").TestContext} t */
async function runningCluster(t) {
  return withOperator(await Cluster.start(t, { edges: 2 }));
}

/** @param {Cluster} cluster @param {string} line */
async function setForEdges({ config }, line) {
  await writeFile(config, (await readFile(config, "utf8")).replace("[edge]\n", `[edge]\n${line}\n`));
}

for (const signal of /** @type {const} */ (["SIGINT", "SIGTERM", "SIGKILL"])) {
  test(`up leaves no node running after ${signal}`, async (t) => {
    const { cluster, operator } = await stoppedCluster(t);
    const up = await operator.up();
    if (signal === "SIGKILL") await operator.run("tidewave restart");
    assert.equal(await up.stop(signal), signal === "SIGKILL" ? null : 0);
    for (const node of cluster.nodes)
      await until("a closed port", () =>
        node.isReady().then(
          () => false,
          () => true,
        ),
      );
  });
}

test("up says why a node cannot start", async (t) => {
  const { cluster, operator } = await stoppedCluster(t);
  const squatter = createServer().listen(Number(new URL(cluster.node("shield-1").url).port), "127.0.0.1");
  t.after(() => squatter.close());
  assert.match(await operator.run("tidewave up", 1), /`port` of shield-1: .*in use/);
});

test("the logs of up can be rotated by renaming, also after a restart", async (t) => {
  const operator = await Operator.begin(t);
  await operator.run("tidewave init --dir . --base-port 0");
  const up = await operator.up();
  await operator.run("tidewave restart edge-0");
  await operator.run("mv logs/edge-0.log logs/origin-0.log .");
  up.process.kill("SIGHUP");
  for (const name of ["edge-0", "origin-0"])
    await until(`a new log of ${name}`, async () =>
      /reload/.test(await operator.run(`cat logs/${name}.log`)),
    );
});

test("a bad file leaves the old configuration in force, and a good one replaces it", async (t) => {
  const { cluster, operator } = await runningCluster(t);
  const [edge] = cluster.edges;
  const good = await readFile(cluster.config);
  await setForEdges(cluster, "max_viewer = 500");
  for (const command of ["check", "reload", "restart"]) {
    assert.match(
      await operator.run(`tidewave ${command}`, 1),
      /cluster.toml:\d+: `max_viewer` .* did you mean `max_viewers`/,
    );
  }
  edge.child?.process.kill("SIGHUP");
  await printed(edge.child, /reload failed/);
  assert.equal(await edge.metric("tidewave_reload_failed"), 1);
  await edge.ready();

  await writeFile(cluster.config, good);
  await setForEdges(cluster, "max_viewers = 500");
  assert.match(await operator.run("tidewave status"), /cluster.toml that differs/);
  await operator.run("tidewave reload");
  assert.equal((await operator.status()).nodes.at(-1)?.figures.capacity, 500);
  assert.doesNotMatch(await operator.run("tidewave status"), /differs|older/);

  await setForEdges(cluster, 'listen = "127.0.0.2"');
  assert.match(await operator.run("tidewave reload", 1), /edge-0, edge-1: .*use `tidewave restart`/);
  for (const node of cluster.nodes) assert.equal(await node.child?.stop("SIGTERM"), 0, node.log);
});

test("orders need the admin credential, and logs hold no secret", async (t) => {
  const { cluster, operator } = await runningCluster(t);
  const files = await readdir(operator.path("secrets"));
  const texts = await Promise.all(files.map((name) => readFile(operator.path(`secrets/${name}`), "utf8")));
  const secrets = texts.flatMap((text) => text.trim().split(/\s+/));
  for (const node of cluster.nodes) {
    for (const token of ["", ...secrets]) {
      const order = {
        method: "POST",
        headers: { Authorization: `Bearer ${token}` },
        body: '{"name":"stop","arguments":{}}',
      };
      assert.equal((await fetch(`${node.entry.admin_url}/command`, order)).status, 401);
    }
  }
  await writeFile(operator.path("secrets/admin.token"), "0".repeat(64));
  assert.match(
    await operator.run("tidewave drain edge-0", 1),
    /admin token is missing or is not this cluster's/,
  );
  await rename(operator.path("secrets/admin.token"), operator.path("elsewhere"));
  for (const order of [
    "reload",
    "restart",
    "add edge",
    "remove edge-0",
    "replace-origin origin-0",
    "end match",
  ]) {
    assert.match(await operator.run(`tidewave ${order}`, 1), /needs the admin credential/);
  }

  for (const { log } of cluster.nodes) {
    for (const line of log.trim().split("\n")) assert.ok(JSON.parse(line).message);
    for (const secret of secrets) assert.ok(!log.includes(secret));
  }
});

test("the token that one edge is shown commands no other, and is good for one order, once", async (t) => {
  const { cluster, operator } = await runningCluster(t);
  const [hostile, other] = cluster.edges;
  const shown = { token: "", body: "" };
  const listener = createHttpServer(async (request, response) => {
    if (request.method === "GET")
      return void response.end(await (await fetch(`${hostile.entry.admin_url}/status`)).text());
    shown.token = request.headers.authorization ?? "";
    for await (const chunk of request) shown.body += chunk;
    response.end();
  });
  await once(listener.listen(0, "127.0.0.1"), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (listener.address());
  const text = await readFile(cluster.config, "utf8");
  await writeFile(
    operator.path("overheard.toml"),
    text.replace(`admin_port = ${new URL(hostile.entry.admin_url).port}\n`, `admin_port = ${port}\n`),
  );
  await operator.run("tidewave undrain edge-0 --config overheard.toml");
  await promisify(listener.close).call(listener);

  /** @param {import("./support/cluster.mjs").Node} node */
  const replay = async (node, body = shown.body) =>
    (
      await fetch(`${node.entry.admin_url}/command`, {
        method: "POST",
        headers: { Authorization: shown.token },
        body,
      })
    ).status;
  assert.equal(await replay(other), 401);
  assert.equal(await replay(hostile, shown.body.replace("undrain", "stop")), 401);
  assert.equal(await replay(hostile), 200);
  assert.equal(await replay(hostile), 412);
  await hostile.restart();
  assert.equal(await replay(hostile), 412);
});

test("an order names a channel that is not there, and takes a rate with a fraction", async (t) => {
  const { operator } = await runningCluster(t);
  assert.match(await operator.run("tidewave take-down mtach"), /no origin lists a channel "mtach"/);
  await operator.run("tidewave ceiling site-0 2.5M");
  await operator.run("tidewave ceiling site-0 nan", 2);
});

test("the ceiling of a site that was removed can be lifted", async (t) => {
  const cluster = await Cluster.start(t, { edges: 2, init: ["--sites", "2"] });
  await cluster.command("ceiling", "site-1", "600k");
  await cluster.command("remove", "site-1", "--wait", "0");
  await cluster.command("ceiling", "site-1", "0");
  for (const rate of ["0", "600k"])
    await assert.rejects(cluster.command("ceiling", "site-1", rate), /no edge has site = "site-1"/);
});

test("removing the last edges is refused before any is drained", async (t) => {
  const { cluster, operator } = await runningCluster(t);
  assert.match(await operator.run("tidewave remove edge-0 edge-1", 1), /nothing was changed/);
  assert.match(await operator.run("tidewave remove origin-0", 1), /replace-origin/);
  assert.equal(await cluster.metric("tidewave_edge_draining"), 0);
});

test("status and the metrics show a packager that has stopped, until its event is ended", async (t) => {
  const { cluster, operator } = await runningCluster(t);
  const packager = cluster.packager("match", { duration: 1, target: 1 });
  await packager.putMaster({ v: 1000 });
  await packager.publish("v", 0, "segment");
  const stalled = () => cluster.metric("tidewave_origin_channels_stalled");
  await until("all origins to notice", async () => (await stalled()) === 3);
  assert.match(await operator.run("tidewave status"), /new segments have stopped in match/);
  await operator.run("tidewave end match");
  await until("the alarm to end", async () => (await stalled()) === 0);
});

test("status names a node that hangs", async (t) => {
  const { cluster, operator } = await runningCluster(t);
  cluster.node("shield-1").pause();
  await until("just that node to be down", async () =>
    / {2}shield-1: shield down: no answer /.test(await operator.run("tidewave status")),
  );
});

test("a restart runs the program that is installed now, in the same process", async (t) => {
  const { cluster, operator } = await runningCluster(t);
  const [edge] = cluster.edges;
  edge.entry.command[0] = operator.path("tidewave");
  await copyFile(TIDEWAVE, operator.path("tidewave"));
  await edge.restart();
  await writeFile(operator.path("new"), `#!/bin/sh\necho upgraded\nexec ${TIDEWAVE} "$@"\n`, { mode: 0o755 });
  await rename(operator.path("new"), operator.path("tidewave"));

  const report = await operator.run("tidewave restart");
  assert.match(report, /Restarted 7 of 7/);
  assert.doesNotMatch(report, /Restarting origin.*Restarting (shield|edge)/s, "origins go last");
  await printed(edge.child, /upgraded/);
  for (const node of cluster.nodes) assert.ok(node.child?.running, node.log);
});

test("listed durations are rounded so that they add up", async (t) => {
  const { cluster } = await runningCluster(t);
  /** Sends segments that do not last whole milliseconds, and gives the durations that are then listed. */
  const listedDurations = async (
    /** @type {string} */ channel,
    /** @type {number} */ from,
    /** @type {number} */ to,
  ) => {
    const packager = cluster.packager(channel, {
      duration: 2.005333,
      tags: (_rendition, _number, isFirst) =>
        isFirst ? ["#EXT-X-PROGRAM-DATE-TIME:2027-01-01T20:00:00Z"] : [],
    });
    await packager.putMaster({ v: 1000 });
    for (let number = from; number < to; number++)
      await packager.publish("v", number, `${channel} ${number}`);
    const session = await Session.join(cluster.masterUrl(channel));
    await session.watchUntil("every segment", ({ entries }) => entries.length >= to);
    return new Set(session.all[0].entries.map(({ duration }) => duration));
  };
  assert.deepEqual(await listedDurations("match", 0, 4), new Set([2.005, 2.006]));
});

test("a blocked log holds up neither requests nor the exit", async (t) => {
  const { cluster, operator } = await runningCluster(t);
  const [edge] = cluster.edges;
  await setForEdges(cluster, "access_log = true");
  await edge.restart();
  edge.child?.process.stderr.pause();
  await until("dropped lines", async () => {
    await operator.run(`curl --silent '${edge.url}/nothing/[1-2000]'`);
    return edge.metric("tidewave_log_lines_dropped_total");
  });
  edge.child?.process.kill("SIGTERM");
  await until("the exit", () => edge.child?.process.exitCode === 0);
});

test("hosts run from their own folders, and speak only mutual TLS to each other", async (t) => {
  const operator = await Operator.begin(t);
  const net = `127.${randomInt(1, 255)}.${randomInt(1, 255)}`;
  const hosts = `[[hosts]]\nnames = "${net}.{1..3}"\norigins = 1\n[[hosts]]\nnames = "${net}.{3..4}"\nshields = 1\nedges = 4\n`;
  await writeFile(operator.path("hosts.toml"), `base_port = ${await freePorts()}\n${hosts}`);
  await operator.run("tidewave init --dir fleet --hosts hosts.toml");
  const fleet = "--config fleet/cluster.toml";
  const numbers = [1, 2, 3, 4];
  const copyOut = () =>
    Promise.all(numbers.map((n) => operator.run(`cp -r fleet/hosts/${net}.${n}/. host${n}`)));
  await copyOut();
  await Promise.all(numbers.map((n) => operator.up(`--config host${n}/cluster.toml`)));
  await until("a healthy fleet", async () => (await operator.status(fleet)).problems.length === 0);

  const [control] = JSON.parse(await operator.run(`tidewave targets ${fleet}`)).at(-1).targets;
  const curl = `curl --silent --fail --cacert fleet/secrets/authority.pem https://${control}/machine-status`;
  assert.notEqual(await operator.start(curl).ended, 0);
  const reports = await operator.run(
    `${curl} --cert fleet/secrets/machine.pem --key fleet/secrets/machine.key`,
  );
  assert.ok(
    JSON.parse(reports).every((/** @type {{name: string}} */ { name }) =>
      /^(shield-1|edge-[4-7])$/.test(name),
    ),
  );

  await appendFile(operator.path("fleet/cluster.toml"), "max_viewers = 9\n");
  await operator.run(`tidewave export ${fleet}`);
  assert.match(await operator.run(`tidewave reload ${fleet}`, 1), /differs from this one/);
  await copyOut();
  await operator.run(`tidewave reload ${fleet}`);
  assert.equal((await operator.status(fleet)).nodes.at(-1)?.figures.capacity, 9);
});
