// Clients with a session that take far more than a player does, or stop reading. The others must not notice.
import net from "node:net";
import tls from "node:tls";
import { Client } from "./client.mjs";
import { follow, withoutToken } from "./playlist.mjs";
import { now } from "./record.mjs";
import { Http2Connections } from "./request.mjs";

/** @import { Stage } from "./stage.mjs" */
/** @import { Random } from "./random.mjs" */
/** @typedef {{ client: Client, edge: import("./types.js").Node, variant: import("./client.mjs").Variant }} Session */

/** An HTTP/2 connection may have 100. */
const UNREAD_REQUESTS = 90;

/** Eight segments at once, four times a second: 64 times a player's share. @param {Stage} stage @param {Random} random @param {Session} session */
async function gorge(stage, random, { client, edge, variant }) {
  client.patience = 20_000;
  for (const until = now() + random.between(5000, 20_000); now() < until && stage.left > 0;) {
    const list = await client.playlist(edge, variant);
    if (!list?.entries.length) return;
    const paths = Array.from({ length: 8 }, () => follow(variant.path, random.pick(list.entries).uri));
    await Promise.all([...paths.map((path) => client.segment(edge, path)), stage.rest(250)]);
  }
}

/** Asks for one segment many times on one connection, and reads none. @param {Stage} stage @param {Random} random @param {Session} session */
async function stopReading(stage, random, { client, edge, variant }) {
  const entry = (await client.playlist(edge, variant))?.entries.at(-1);
  if (!entry) return;
  const [t, url] = [now(), new URL(follow(variant.path, entry.uri), client.urlOf(edge))];
  const address = { host: url.hostname, port: Number(url.port), secureContext: stage.trust };
  let connection;
  if (client.protocol === "http2") {
    connection = new Http2Connections(stage.trust);
    for (let i = 0; i < UNREAD_REQUESTS; i++) connection.get(url.href).on("error", () => {});
  } else {
    connection = (client.protocol === "tls" ? tls.connect(address) : net.connect(address)).on(
      "error",
      () => {},
    );
    connection.write(`GET ${url.pathname} HTTP/1.1\r\nHost: ${url.host}\r\n\r\n`.repeat(UNREAD_REQUESTS));
  }
  await stage.rest(random.between(10_000, 70_000));
  connection.destroy();
  const { who, session, channel } = client;
  stage.record.add("get", {
    ...{ t, end: now(), who, session, edge: edge.name, channel, path: withoutToken(url.pathname) },
    ...{ rendition: -1, what: "segment", status: 0, body: "not read" },
  });
}

/** @param {Stage} stage @param {Random} random @param {"greedy" | "stopper"} who @param {string} channel */
export async function keepBeingRude(stage, random, who, channel) {
  while ((await stage.rest(random.between(2000, 6000))) && stage.left > 0) {
    const client = new Client(stage, who, channel, random.pick(stage.protocols));
    const { edge, variants } = await client.join(random.pick(stage.all("edge")));
    const variant = variants.at(-1);
    if (variant) await (who === "greedy" ? gorge : stopReading)(stage, random, { client, edge, variant });
    client.close();
  }
}
