// An origin stays within its memory, and the past does not use up its metrics.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { TIDEWAVE, Workspace, until } from "./support/process.mjs";
import { configure } from "./support/site.mjs";

// A sanitizer maps terabytes.
const skip =
  process.env.ASAN_OPTIONS || process.env.TSAN_OPTIONS ? "a sanitizer cannot run under a cap" : false;
const CAP = ["prlimit", `--data=${600 << 20}`];

test("an origin under a cap whose peers are down refuses what it cannot hold", { skip }, async (t) => {
  const cluster = await Cluster.create(await Workspace.open(t));
  const [origin] = cluster.origins;
  origin.entry.command.unshift(...CAP);
  for (const node of cluster.origins) node.start();
  await Promise.all(cluster.origins.map((node) => node.ready()));
  await Promise.all(cluster.origins.slice(1).map((node) => node.kill()));
  const bytes = randomBytes(4 << 20);
  const replies = [];
  for (let number = 0; number < 160; number++) {
    const reply = cluster.put(`match${number % 8}@main.1/${number}.ts`, bytes).catch((error) => error);
    replies.push(reply);
    await Promise.race([reply, new Promise((resolve) => setTimeout(resolve, 20))]);
  }
  const answered = await Promise.all(replies);
  assert.ok(origin.child.running, origin.log);
  assert.ok(answered.some(({ status, text }) => status === 503 && text.includes("max_buffered")));
});

test("a `max_buffered` that cannot fit is refused by `check` and at the start", { skip }, async (t) => {
  const workspace = await Workspace.open(t);
  const cluster = await Cluster.create(workspace);
  const check = () => workspace.start([...CAP, TIDEWAVE, "check", "--config", cluster.config]).finished();
  await check();
  await configure(cluster, cluster.origins[0], { max_buffered: "500 MiB" });
  await assert.rejects(check(), /max_buffered/);
  const child = workspace.start([...CAP, ...cluster.origins[0].entry.command]);
  await until("the origin to end", () => !child.running, 20);
  assert.match(child.output, /max_buffered/);
});

test("an encoder's series leaves the metrics with its event", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const hasSeries = async () => {
    const text = await (await fetch(`${cluster.origins[0].entry.admin_url}/metrics`)).text();
    return text.includes('tidewave_origin_source_state{channel="match"');
  };
  await cluster.packager("match@main.1").publish("v", 0, "segment");
  await until("the series", hasSeries);
  await cluster.command("take-down", "match");
  await until("the series to go", async () => !(await hasSeries()), 10);
});
