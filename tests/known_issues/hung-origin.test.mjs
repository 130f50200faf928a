// An origin is told to stop while a write to its journal hangs.
import { rename } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { expectKnownIssue } from "../end_to_end/support/known_issue.mjs";
import { until } from "../end_to_end/support/process.mjs";

test("an origin whose data folder hangs exits at SIGTERM", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const origin = cluster.origins[2];
  const folder = resolve(dirname(cluster.config), `${origin.entry.data_dir}`);
  let uploads = 0;
  // A checkpoint would take the pipe's place again.
  await until("its journal to hang", async () => {
    await cluster.workspace.start(["mkfifo", join(folder, "pipe")]).finished();
    await rename(join(folder, "pipe"), join(folder, "journal"));
    await cluster.put(`match/${uploads++}.ts`, `segment ${uploads}`);
    const reply = await fetch(`${origin.entry.admin_url}/readyz`);
    return (await reply.text()).includes("a write to the journal has taken over");
  });

  origin.child?.process.kill("SIGTERM");
  await until("it to stop", () => origin.log.includes('"stopped"'));
  await sleep(3000);
  expectKnownIssue(t, "hung-origin-does-not-exit", origin.child?.running, {
    wanted: (runs) => !runs,
    today: (runs) => runs === true,
  });
});
