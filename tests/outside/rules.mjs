// A backend and an operator each change a channel's keys and settings, while edges join and restart.
// Every node is tried with old and new keys.
import { execFile } from "node:child_process";
import { createPrivateKey, generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { AFTER_FIRST_FAULT_MS, withChannel } from "./asides.mjs";
import { CALM_START_MS } from "./faults.mjs";
import { now, sha256 } from "./record.mjs";
import { request } from "./request.mjs";

/** @import { LocalCluster, LocalNode } from "./cluster.mjs" */
/** @import { Random } from "./random.mjs" */
/** @import { Stage } from "./stage.mjs" */
/** @import { Node, Span } from "./types.js" */
/**
 * Puts settings and a new access key in force, and says whether that was confirmed.
 * @typedef {(rules: Rules, settings: object, random: Random, signWith: (key: import("node:crypto").KeyObject) => void) => Promise<boolean>} Enact
 */

const API_KEY = "the-key-of-the-outside-check";
/** Stands for no key at all. */
const STRANGER = -1;
/** Longer than most faults, so that a node answers what it was asked while it lagged. */
const PATIENCE_MS = 8000;

/** @param {number} version */
const ingestKey = (version) => `ingest-key-${version}`;

/** @param {string} channel @param {import("node:crypto").KeyObject} key */
function accessToken(channel, key) {
  const signed = [{ alg: key.asymmetricKeyType === "ec" ? "ES256" : "EdDSA" }, { channel, exp: 4e9 }]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${signed}.${sign(null, Buffer.from(signed), { key, dsaEncoding: "ieee-p1363" }).toString("base64url")}`;
}

/** Before the start. @param {LocalCluster} cluster */
export function enableApi(cluster) {
  const config = join(cluster.dir, "cluster.toml");
  const text = fs.readFileSync(config, "utf8").replace(/^\[channels\]$/m, "$&\nrequire_entry = false");
  fs.writeFileSync(config, text.replace(/^\[origin\]$/m, `$&\napi_key_sha256 = "${sha256(API_KEY)}"`));
}

/** Each version of a channel's rules has keys of its own, which no later one takes. */
class Rules {
  /** An access token for each version. @type {string[]} */
  tokens = [];
  /** A playlist, by the key with which its session began. @type {Map<number, { path: string, began: Span }>} */
  sessions = new Map();

  /** @param {Stage} stage @param {string} channel @param {Enact} enact */
  constructor(stage, channel, enact) {
    this.stage = stage;
    this.channel = channel;
    this.enact = enact;
  }

  /** @param {Random} random */
  async change(random) {
    const { stage, channel } = this;
    const [t, version, paid] = [now(), this.tokens.length, random.chance(75)];
    const settings = {
      require_entry: paid,
      ingest_key_sha256: `${sha256(stage.token)} ${sha256(ingestKey(version))}`,
    };
    const done = await this.enact(this, settings, random, (key) =>
      this.tokens.push(accessToken(channel, key)),
    );
    stage.record.add("rule", { t, end: now(), channel, version, paid, done });
  }

  /** Tries a node with the newest key, one of the two before it, or none. @param {Node} node @param {Random} random */
  async attempt(node, random) {
    const { channel } = this;
    const newest = this.tokens.length - 1;
    const key = Math.max(STRANGER, random.pick([newest, newest, newest - 1, newest - 2, STRANGER]));
    const session = random.chance(50) ? this.sessions.get(key) : undefined;
    const what = node.role === "origin" ? "upload" : session ? "playlist" : "master";
    const entry = key === STRANGER ? "" : `entry=${this.tokens[key]}&`;
    const url = node.url + (session ? `${session.path}?stay` : `/live/${channel}/master.m3u8?${entry}stay`);
    const { t, end, status, body } =
      what === "upload"
        ? await request(`${node.url}/ingest/${channel}@trial.1/${random.between(0, 1e9)}.ts`, {
            method: "PUT",
            headers: { authorization: `Bearer ${ingestKey(key)}` },
            body: "no playlist lists this",
            patience: PATIENCE_MS,
          })
        : await request(url, { patience: PATIENCE_MS });
    const variant = what === "master" && status === 200 && /^[^#\n].*/m.exec(`${body}`);
    if (variant) this.sessions.set(key, { path: new URL(variant[0], url).pathname, began: { t, end } });
    const began = what === "playlist" ? session?.began : undefined;
    this.stage.record.add("attempt", { t, end, node: node.name, channel, what, key, status, began });
  }
}

/** `If-Match` keeps an attempt that was held up from taking effect after a later one. @type {Enact} */
async function byApi({ stage, channel }, settings, random, signWith) {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  signWith(privateKey);
  const body = JSON.stringify({
    ...settings,
    entry_public_keys: publicKey.export({ type: "spki", format: "pem" }),
  });
  do {
    const url = `${random.pick(stage.all("origin")).url}/channels/${channel}`;
    const authorization = `Bearer ${API_KEY}`;
    const { etag } = (await request(url, { headers: { authorization }, patience: 500 })).headers;
    if (!etag) continue;
    const headers = { authorization, "if-match": etag };
    if ((await request(url, { method: "PUT", headers, body, patience: 1000 })).status === 200) return true;
  } while (await stage.rest(50));
  return false;
}

/** Edits cluster.toml, and rotates the cluster's own keys. @param {LocalCluster} cluster @returns {Enact} */
const byCommands =
  (cluster) =>
  async ({ stage, channel }, settings, random, signWith) => {
    const [config, head] = [join(cluster.dir, "cluster.toml"), `\n[channels.${channel}]\n`];
    const lines = Object.entries(settings).map(([name, value]) => `${name} = ${JSON.stringify(value)}\n`);
    // These edit the file too.
    while ([...cluster.orders].some(([word]) => word.endsWith("drain"))) await sleep(50);
    fs.writeFileSync(
      `${config}.next`,
      fs.readFileSync(config, "utf8").split(head)[0] + head + lines.join(""),
    );
    fs.renameSync(`${config}.next`, config);
    /** After a failure, the nodes must first take what it has changed. @param {string[]} words */
    const insist = async (...words) => {
      do {
        if ((await cluster.order("reload")) && (await cluster.order(...words))) return true;
      } while ((await stage.rest(200)) && stage.left > 0);
      return false;
    };
    if (random.chance(30) && !(await insist("rotate", "session"))) return false;
    if (!(await insist("rotate", "entry"))) return false;
    signWith(createPrivateKey(fs.readFileSync(join(cluster.dir, "secrets/entry.pem"))));
    return insist("rotate", "entry", "--retire", "--end-sessions");
  };

/** Gives an edge that joins the last site, at an address of its own. @param {LocalCluster} cluster @returns {Promise<LocalNode>} */
export async function invite(cluster) {
  const [[program], site] = [cluster.nodes[0].command, `${cluster.all("edge").at(-1)?.site}`];
  const [config, token, dir] = ["cluster.toml", "join.token", "joined"].map((name) =>
    join(cluster.dir, name),
  );
  const { stdout } = await promisify(execFile)(program, ["invite", "--config", config, "--site", site]);
  fs.writeFileSync(token, stdout);
  const port = await freePorts(5);
  const shields = cluster.all("shield").map(({ url }) => url);
  return {
    name: `${site}-127-0-0-1-${port}`,
    role: "edge",
    site,
    url: `http://127.0.0.1:${port}`,
    admin_url: `http://127.0.0.1:${port + 1}`,
    tls_url: `https://127.0.0.1:${port + 4}`,
    data_dir: dir,
    command: [
      program,
      "edge",
      "--join",
      `${shields}`,
      "--token-file",
      token,
      "--dir",
      dir,
      "--base-port",
      `${port}`,
    ],
  };
}

/** The first of so many in a row, below those that the kernel gives out. @param {number} count */
async function freePorts(count) {
  let first = 10_000 + (process.pid % 500) * count;
  for (let port = first; port < first + count; port++) {
    const server = createServer().listen(port);
    await once(server, "listening").catch(() => (first = port + 1));
    server.close();
  }
  return first;
}

/** The edge joins in mid-run, and is killed and started again, at times with an empty folder. @param {Stage} stage @param {LocalCluster} cluster @param {LocalNode} edge @param {Random} random */
async function keepJoining(stage, cluster, edge, random) {
  let t = stage.began;
  await stage.rest(AFTER_FIRST_FAULT_MS);
  for (;;) {
    const down = { t, end: now() };
    cluster.start(edge);
    await cluster.ready([edge]);
    stage.record.add("fault", { t, end: now(), kind: "kill", nodes: [edge.name], down });
    if (!(await stage.rest(random.between(3000, 9000))) || stage.left < 0) return;
    t = now();
    await cluster.stop(edge);
    if (random.chance(30)) fs.rmSync(edge.data_dir, { recursive: true, force: true });
    await stage.rest(random.between(0, 4000));
  }
}

/** @param {Rules} rules @param {Random} random */
async function keepChangingAndTrying(rules, random) {
  const [{ stage }, changes] = [rules, random.fork("changes")];
  const keepChanging = async () => {
    while ((await stage.rest(changes.between(500, 6000))) && stage.left > 0) await rules.change(changes);
  };
  /** @param {Node} node */
  const keepTrying = async (node) => {
    const [own, attempts] = [random.fork(node.name), []];
    while ((await stage.rest(own.between(20, 300))) && stage.left > 0)
      attempts.push(rules.attempt(node, own));
    await Promise.all(attempts);
  };
  await rules.change(changes);
  await withChannel(stage, random, rules.channel, async () => {
    await stage.rest(CALM_START_MS / 2);
    await Promise.all([
      keepChanging(),
      ...stage.setup.nodes.filter(({ role }) => role !== "shield").map(keepTrying),
    ]);
  });
}

/** @param {Stage} stage @param {LocalCluster} cluster @param {LocalNode} joining @param {Random} random */
export async function keepChangingRules(stage, cluster, joining, random) {
  await Promise.all([
    keepChangingAndTrying(new Rules(stage, "paid", byApi), random),
    keepChangingAndTrying(new Rules(stage, "filed", byCommands(cluster)), random.fork("file")),
    stage.rest(CALM_START_MS / 2).then(() => keepJoining(stage, cluster, joining, random.fork("joins"))),
  ]);
}
