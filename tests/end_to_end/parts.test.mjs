// The commands of docs/low-latency.md on a running cluster, while an origin and the encoder die in mid-segment.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { symlink } from "node:fs/promises";
import { dirname } from "node:path";
import { test } from "node:test";

import { Cluster } from "./support/cluster.mjs";
import { urlsIn } from "./support/edge.mjs";
import { documentedCommand, makeClip } from "./support/media.mjs";
import { TIDEWAVE, until } from "./support/process.mjs";

/** Follows one playlist, and checks that each segment is its parts. */
class PartWatcher {
  /** @type {{segment: string, parts: number, breaks: boolean}[]} By media sequence number. */
  closed = [];
  /** @type {string[]} The parts of the next one. */
  open = [];

  /** @param {string} url */
  constructor(url) {
    this.url = url;
  }

  /** @param {string} name */
  async download(name) {
    const reply = await fetch(new URL(name, this.url));
    assert.equal(reply.status, 200, name);
    return Buffer.from(await reply.arrayBuffer());
  }

  async reload() {
    const text = `${await this.download(this.url)}`;
    let number = Number(/MEDIA-SEQUENCE:(\d+)/.exec(text)?.[1]);
    for (const entry of text.split(/(?<=^[^#].*\n)/m).concat(text.endsWith(".m4s\n") ? [""] : [])) {
      const parts = [...entry.matchAll(/#EXT-X-PART:.*URI="([^"]+)"/g)].map(([, name]) => name);
      const segment = /^[^#\n].*/m.exec(entry)?.[0];
      if (!segment) {
        this.open = parts;
      } else if (number++ >= this.closed.length) {
        this.closed[number - 1] = { segment, parts: parts.length, breaks: entry.includes("DISCONTINUITY\n") };
        if (parts.length === 0) continue;
        const joined = Buffer.concat(await Promise.all(parts.map((name) => this.download(name))));
        assert.ok(joined.equals(await this.download(segment)), `${segment} is not its parts`);
      }
    }
  }

  /** @param {() => boolean} isReached */
  async watchUntil(isReached) {
    do await this.reload();
    while (!isReached());
  }
}

test(
  "parts outlive an origin, and become a short segment when their encoder dies",
  { timeout: 120_000 },
  async (t) => {
    const recipes = { pushed: "Through push", direct: "Straight to all three origins" };
    const toml = Object.keys(recipes).map((channel) => `[channels.${channel}]\nlow_latency = true\n`);
    const cluster = await Cluster.start(t, { toml: toml.join("") });
    const { workspace } = cluster;
    await symlink(await makeClip(workspace, 40), workspace.path("match.mp4"));
    const environment = {
      PATH: `${dirname(TIDEWAVE)}:${process.env.PATH}`,
      TIDEWAVE_CONFIG: cluster.config,
      TOKEN: cluster.token,
      ...Object.fromEntries(cluster.origins.map(({ url }, index) => [`ORIGIN${index}`, new URL(url).host])),
    };

    const watchers = await Promise.all(
      Object.entries(recipes).map(async ([channel, heading]) => {
        const [, , text] = await documentedCommand("docs/low-latency.md", heading);
        const script = text.replace("match@", `${channel}@`).replace(/^tidewave/, "exec tidewave");
        const start = () => workspace.start(["bash", "-c", script], environment);
        const sender = start();
        const master = `${cluster.edges[0].url}/live/${channel}/low-latency.m3u8`;
        await until("the channel", async () => (await fetch(master)).ok);
        const watcher = new PartWatcher(urlsIn(await (await fetch(master)).text(), master)[0]);

        await watcher.watchUntil(() => watcher.open.length === 1);
        const torn = watcher.closed.length;
        const part = await watcher.download(watcher.open[0]);
        const { pid } = sender.process;
        if (channel === "pushed") {
          process.kill(
            Number(readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8").split(" ")[0] || NaN),
            "SIGKILL",
          );
        } else {
          await sender.stop("SIGKILL");
          start();
        }
        await watcher.watchUntil(() => watcher.closed.some(({ breaks }) => breaks));
        assert.equal((await watcher.download(watcher.closed[torn].segment)).indexOf(part), 0);
        assert.ok(!watcher.closed[torn].breaks);
        await watcher.watchUntil(() => watcher.open.length > 0);
        return watcher;
      }),
    );

    await Promise.all(watchers.map((watcher) => watcher.reload()));
    const { nodes } = JSON.parse(await cluster.command("status", "--json"));
    await cluster.node(nodes.find((/** @type {any} */ node) => node.figures.leader === 1).name).kill();
    await Promise.all(
      watchers.map(async (watcher) => {
        const from = watcher.closed.length;
        await watcher.watchUntil(() => watcher.closed.length >= from + 2);
        for (const { parts, breaks } of watcher.closed.slice(from)) assert.ok(parts >= 4 && !breaks);
      }),
    );
  },
);
