// A cluster on this machine: its processes, started from nodes.json, and its origins' folders.
import { execFile, execFileSync, spawn } from "node:child_process";
import { createPrivateKey, sign } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { now, sha256 } from "./record.mjs";
import { request } from "./request.mjs";

/** @typedef {import("./types.js").Node & { command: string[], data_dir: string, group?: number, env?: NodeJS.ProcessEnv, small?: boolean, syncMs?: number }} LocalNode */

/** All faked clocks run ahead by this, because libfaketime delays timers when a clock is set behind the real one. */
const CLOCKS_AHEAD_S = 4000 * 86_400;

/** What stands before an Ed25519 seed in PKCS #8. */
const ED25519_HEAD = "302e020100300506032b657004220420";

/**
 * Reads the `cluster.toml` that `tidewave init` wrote, or a file in the form of `nodes.json`.
 * @param {string} path
 * @returns {{ nodes: import("./types.js").Node[], ingest_token: string, edge_max_viewers?: number, authority?: string, pooled?: boolean }}
 */
export function describe(path) {
  const text = fs.readFileSync(path, "utf8");
  if (!path.endsWith(".toml")) return JSON.parse(text);
  /** @param {string} table @param {string} key */
  const value = (table, key) => new RegExp(`^${key} = "?([^"\n]*)`, "m").exec(table)?.[1] ?? "";
  const [head, ...tables] = text.split("\n[[node]]");
  const nodes = tables.map((table) => ({
    name: value(table, "name"),
    role: /** @type {LocalNode["role"]} */ (value(table, "role")),
    url: `http://${value(table, "host")}:${value(table, "port")}`,
    tls_url: value(table, "tls_port") && `https://${value(table, "host")}:${value(table, "tls_port")}`,
    site: value(table, "site"),
    admin_url: `http://${value(table, "host")}:${value(table, "admin_port")}`,
  }));
  const token = fs.readFileSync(join(dirname(path), "secrets/ingest.token"), "utf8").trim();
  const edges = nodes.filter(({ role }) => role === "edge");
  return {
    nodes,
    ingest_token: token,
    edge_max_viewers: Number(value(head, "max_viewers")),
    authority: edges.every((edge) => edge.tls_url) ? authorityIn(dirname(path)) : undefined,
    pooled: /^(floating_address|public_url) =/m.test(text),
  };
}

/** @param {string} dir */
export const authorityIn = (dir) => fs.readFileSync(join(dir, "secrets/authority.pem"), "utf8");

/** @param {LocalNode} node @param {string} library @param {NodeJS.ProcessEnv} settings */
function preload(node, library, settings) {
  node.env = { ...node.env, ...settings, LD_PRELOAD: `${node.env?.LD_PRELOAD ?? ""} ${library}` };
}

export class LocalCluster {
  /** @type {Map<string, import("node:child_process").ChildProcess>} */
  #running = new Map();
  /** @type {Map<string, number>} */
  #fetches = new Map();
  /** The orders that are under way. @type {Set<string[]>} */
  orders = new Set();

  /** @param {string} dir @param {import("./record.mjs").RecordWriter} record */
  constructor(dir, record) {
    const described = JSON.parse(fs.readFileSync(join(dir, "nodes.json"), "utf8"));
    this.dir = dir;
    this.record = record;
    /** @type {string} */
    this.token = described.ingest_token;
    /** @type {LocalNode[]} */
    this.nodes = described.nodes;
    process.on("exit", () => this.#running.forEach((child) => child.kill("SIGKILL")));
  }

  /**
   * @param {string} program @param {string} dir @param {import("./record.mjs").RecordWriter} record
   * @param {{ shields: number, edges: number, routers?: number, sites: number, maxViewers: number, retention: number }} shape
   */
  static create(program, dir, record, { maxViewers, retention, ...counts }) {
    const options = { dir, origins: 3, ...counts, "base-port": 0, "edge-max-viewers": maxViewers };
    execFileSync(program, [
      "init",
      "--tls",
      ...Object.entries(options).flatMap(([name, value]) => [`--${name}`, `${value}`]),
    ]);
    const config = join(dir, "cluster.toml");
    const window = `$&\nretention = "${retention / 1000}s"\nrewind_window = "${retention / 1000}s"`;
    fs.writeFileSync(config, fs.readFileSync(config, "utf8").replace(/^\[channels\]$/m, window));
    return new LocalCluster(dir, record);
  }

  /** Before the start: gives edges several loops and perhaps a tiny cache, and origins perhaps a tiny log. @param {import("./random.mjs").Random} random */
  vary(random) {
    const config = join(this.dir, "cluster.toml");
    const edge = `[edge]\nloops = ${random.between(1, 3)}\ncache_memory = "${random.pick([8, 512])} MiB"`;
    const origin = `[origin]\nlog_history = "${random.pick(["1 KiB", "16 MiB"])}"`;
    fs.writeFileSync(
      config,
      fs.readFileSync(config, "utf8").replace("[edge]\nloops = 1", edge).replace("[origin]", origin),
    );
  }

  /** @param {LocalNode["role"]} role */
  all(role) {
    return this.nodes.filter((node) => node.role === role);
  }

  /** @param {{ name: string }} node */
  pid(node) {
    return this.#running.get(node.name)?.pid;
  }

  /** @param {LocalNode} node */
  start(node) {
    const log = fs.openSync(join(this.dir, `${node.name}.log`), "a");
    const child = spawn(node.command[0], node.command.slice(1), {
      stdio: ["ignore", log, log],
      gid: node.group,
      env: node.env,
    });
    fs.closeSync(log);
    this.#running.set(node.name, child);
    child.on("exit", (code, signal) => {
      if (this.#running.get(node.name) !== child) return;
      this.#running.delete(node.name);
      this.record.add("exit", { t: now(), node: node.name, how: `${signal ?? code}` });
    });
  }

  /** @param {LocalNode} node @param {NodeJS.Signals} signal */
  async stop(node, signal = "SIGKILL") {
    const child = this.#running.get(node.name);
    this.#running.delete(node.name);
    if (child?.kill(signal)) await once(child, "exit");
  }

  /** @param {LocalNode} node @param {"SIGSTOP" | "SIGCONT" | "SIGHUP"} signal */
  signal(node, signal) {
    this.#running.get(node.name)?.kill(signal);
  }

  /** Gives an operator's order, and says whether it was done. @param {string[]} words @returns {Promise<boolean>} */
  order(...words) {
    const config = ["--config", join(this.dir, "cluster.toml")];
    this.orders.add(words);
    return new Promise((resolve) =>
      execFile(this.nodes[0].command[0], [...words, ...config], (error, said, complaint) => {
        fs.appendFileSync(join(this.dir, "orders.log"), `${now()} ${words.join(" ")}\n${said}${complaint}`);
        this.orders.delete(words);
        resolve(!error);
      }),
    );
  }

  /** A node's own report, if it answers. @param {LocalNode} node */
  async reportOf(node) {
    const { status, body } = await request(`${node.admin_url}/status`, { patience: 500 });
    return status === 200 ? JSON.parse(`${body}`) : undefined;
  }

  /**
   * Records how often an origin has been asked for each segment. No command prints that, so this signs the order as they do.
   * @param {LocalNode} origin
   */
  async countFetches(origin) {
    const life = Number(this.pid(origin));
    const { incarnation, ticket } = (await this.reportOf(origin)) ?? {};
    if (!ticket) return;
    const secret = sha256(fs.readFileSync(join(this.dir, "secrets/admin.token"), "utf8").trim());
    const key = createPrivateKey({
      key: Buffer.from(ED25519_HEAD + secret, "hex"),
      format: "der",
      type: "pkcs8",
    });
    const body = JSON.stringify({ name: "fetch-counts", arguments: {}, incarnation, ticket, waits_ms: 1000 });
    const signature = sign(null, Buffer.from(`tidewave order to ${origin.name}: ${body}`), key);
    const headers = { authorization: `Bearer ${signature.toString("hex")}` };
    const reply = await request(`${origin.admin_url}/command`, {
      method: "POST",
      headers,
      body,
      patience: 500,
    });
    if (life !== this.pid(origin)) return;
    for (const [, sha, count] of `${reply.body}`.matchAll(/^(\w{64}) (\d+)$/gm)) {
      if (Number(count) <= (this.#fetches.get(life + sha) ?? 0)) continue;
      this.#fetches.set(life + sha, Number(count));
      this.record.add("fetches", { t: now(), node: origin.name, life, sha, count: Number(count) });
    }
  }

  /** Sets a node's wall clock off, by libfaketime, from its next start on. @param {LocalNode} node @param {number} seconds */
  shiftClock(node, seconds) {
    const file = this.#set(`${node.name}.clock`, `+${CLOCKS_AHEAD_S + seconds}`);
    if (node.env?.FAKETIME_TIMESTAMP_FILE) return;
    preload(node, "/usr/$LIB/faketime/libfaketimeMT.so.1", {
      FAKETIME_TIMESTAMP_FILE: file,
      FAKETIME_CACHE_DURATION: "1",
      FAKETIME_DONT_FAKE_MONOTONIC: "1",
    });
    if (Number(execFileSync("/bin/date", ["+%s"], { env: node.env })) < now() / 1000 + CLOCKS_AHEAD_S / 2)
      throw new Error("Wrong clocks need libfaketime");
  }

  /** Before the start: gives the origins disks that take `ms` over a sync, and that `slowDisk` can change. @param {number} ms */
  fitSlowDisks(ms) {
    const library = join(this.dir, "slow-disk.so");
    execFileSync("cc", [
      "-shared",
      "-fPIC",
      "-o",
      library,
      fileURLToPath(new URL("slow-disk.c", import.meta.url)),
    ]);
    for (const node of this.all("origin")) {
      node.syncMs = ms;
      preload(node, library, { SLOW_DISK: this.slowDisk(node, ms) });
    }
  }

  /** Each sync takes `ms` from now on, or fails with -1. Gives the file that says so. @param {LocalNode} node @param {number} ms */
  slowDisk(node, ms) {
    return this.#set(`${node.name}.sync`, `${ms}`);
  }

  /** Replaces a file that a running node reads, and gives its path. @param {string} name @param {string} line */
  #set(name, line) {
    const file = join(this.dir, name);
    fs.writeFileSync(`${file}.new`, `${line}\n`);
    fs.renameSync(`${file}.new`, file);
    return file;
  }

  /** @param {LocalNode} node */
  async isReady(node) {
    return (await request(`${node.admin_url}/readyz`, { patience: 1000 })).status === 200;
  }

  /** Waits up to 30 s, and says whether all are ready. @param {LocalNode[]} nodes */
  async ready(nodes) {
    const limit = now() + 30_000;
    for (const node of nodes) {
      while (!(await this.isReady(node))) {
        if (now() > limit) return false;
        await sleep(100);
      }
    }
    return true;
  }
}
