// Origins and shields move large bodies on other threads. Here senders leave, and nodes end, in the middle of that.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { connect } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Fleet, nodesIn } from "./support/fleet.mjs";
import { Packager } from "./support/packager.mjs";
import { Workspace, until } from "./support/process.mjs";
import { Session } from "./support/viewer.mjs";

const SIZE = 2_000_000;

test("every edge gets every segment whole, while nodes are killed and stopped under load", async (t) => {
  const fleet = new Fleet(await Workspace.open(t));
  await fleet.init("tidewave", "origin.loops = 3\nshield.loops = 3\n");
  await fleet.start();
  const nodes = await nodesIn(fleet.config);
  const withRole = (/** @type {string} */ role) => nodes.filter((node) => node.role === role);
  const origins = withRole("origin");
  const token = (await readFile(fleet.operator.path("fleet/secrets/ingest.token"), "utf8")).trim();

  let turn = 0;
  const packager = new Packager((file, body) =>
    until(`an origin to take ${file}`, async () => {
      const { host, port } = origins[turn++ % origins.length];
      const init = { method: "PUT", body: Buffer.from(body), headers: { Authorization: `Bearer ${token}` } };
      const reply = await fetch(`http://${host}:${port}/ingest/match@main.1/${file}`, init);
      await reply.arrayBuffer();
      return reply.status === 200;
    }),
  );
  /** Sends half of other bytes under the segment's name, and leaves. @param {number} number */
  const sendHalves = (number) =>
    origins.map(async ({ host, port }) => {
      const socket = connect(Number(port), host).on("error", () => {});
      socket.write(
        `PUT /ingest/match@main.1/${number}.ts HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer ${token}\r\n` +
          `Content-Length: ${SIZE}\r\n\r\n`,
      );
      socket.write(randomBytes(SIZE / 2), () => socket.destroy());
      await once(socket, "close").catch(() => {});
    });
  /** @type {Buffer[]} */
  const segments = [];
  const publish = () => {
    const number = segments.push(randomBytes(SIZE)) - 1;
    return Promise.all([packager.publish("only", number, segments[number]), ...sendHalves(number)]);
  };

  await packager.putMaster({ only: 4 * SIZE });
  while (segments.length < 3) await publish();
  const join = (/** @type {Record<string, string>} */ { host, port }) =>
    Session.join(`http://${host}:${port}/live/match/master.m3u8?stay`);
  const renditions = (await Promise.all(withRole("edge").map(join))).map(({ variants }) => variants[0]);
  const fetchAll = () =>
    Promise.all(
      renditions.map((rendition) =>
        until("an edge to serve the segment", async () => {
          await rendition.reload();
          return rendition.entries.length === segments.length;
        }),
      ),
    );

  // The delays spread the faults over the upload, the copies and the fills.
  const victims = [...origins, ...withRole("shield")];
  for (const signal of /** @type {const} */ (["SIGKILL", "SIGTERM"])) {
    for (const [index, node] of victims.entries()) {
      const served = publish().then(fetchAll);
      await sleep(5 * 2 ** index);
      const child = fleet.running.get(node.name) ?? assert.fail();
      assert.ok(child.running, child.output);
      await child.stop(signal);
      if (signal === "SIGTERM") await child.finished();
      fleet.startNode(node);
      await Promise.all([served, fleet.ready()]);
    }
  }
  for (const { entries } of renditions) {
    for (const { number, bytes } of entries) assert.ok(bytes.equals(segments[number]), `segment ${number}`);
  }
  for (const child of fleet.running.values()) assert.ok(child.running, child.output);
});
