// A real cluster on this machine, made by `tidewave init` and run from its nodes.json.
//
//   const cluster = await Cluster.start(test, { shields: 2, edges: 2 });
//   await cluster.node("shield-0").kill();
import assert from "node:assert/strict";
import { appendFile, readFile, rm } from "node:fs/promises";

import { Packager } from "./packager.mjs";
import { TIDEWAVE, Workspace, until } from "./process.mjs";

/**
 * @typedef {{name: string, role: string, url: string, admin_url: string, command: string[],
 *   data_dir?: string, tls_url?: string, ingest_tls_url?: string}} NodeEntry
 * @typedef {object} ClusterOptions
 * @property {number} [shields]
 * @property {number} [edges]
 * @property {string[]} [init] Further arguments for `tidewave init`.
 * @property {string} [toml] Appended to cluster.toml.
 * @property {(cluster: Cluster) => Promise<void>} [prepare] Runs before any node starts.
 */

/** @param {string} path Begins with a channel. If that names no source, it becomes the first run of "main". */
const numbered = (path) => path.replace(/^[^@/]+(?=\/|$)/, "$&@main.1");

/** What stands for the channel in the ingest URL of an encoder that starts now. @param {string} channel */
export const newRun = (channel) => `${channel}@main.${Date.now()}`;

export class Node {
  /** @type {import("./process.mjs").Child | undefined} */
  child;

  /**
   * @param {Workspace} workspace
   * @param {NodeEntry} entry
   */
  constructor(workspace, entry) {
    this.workspace = workspace;
    this.entry = entry;
    this.name = entry.name;
    this.url = entry.url;
  }

  /** That of its latest process. */
  get log() {
    return this.child?.output ?? "";
  }

  start() {
    this.child = this.workspace.start(this.entry.command);
  }

  /** @param {NodeJS.Signals} [signal] */
  async kill(signal) {
    await this.child?.stop(signal);
  }

  async restart() {
    await this.kill();
    this.start();
    await this.ready();
  }

  pause() {
    this.child?.process.kill("SIGSTOP");
  }

  resume() {
    this.child?.process.kill("SIGCONT");
  }

  async isReady() {
    const reply = await fetch(`${this.entry.admin_url}/readyz`);
    await reply.arrayBuffer();
    return reply.ok;
  }

  async ready() {
    await until(`${this.name} to be ready`, () => !this.child?.running || this.isReady());
    if (!this.child?.running) throw new Error(`${this.name} has ended:\n${this.log}`);
  }

  /**
   * The sum of a metric's series.
   * @param {string} name
   * @param {string} [label] Only those that have this, such as `reason="late"`.
   */
  async metric(name, label = "") {
    const text = await (await fetch(`${this.entry.admin_url}/metrics`)).text();
    return text
      .split("\n")
      .filter((line) => line.split(/[{ ]/)[0] === name && line.includes(label))
      .reduce((sum, line) => sum + Number(line.slice(line.lastIndexOf(" "))), 0);
  }
}

export class Cluster {
  /**
   * @param {Workspace} workspace
   * @param {{ingest_token: string, nodes: NodeEntry[]}} list
   */
  constructor(workspace, list) {
    this.workspace = workspace;
    this.config = workspace.path("cluster/cluster.toml");
    this.token = list.ingest_token;
    this.nodes = list.nodes.map((entry) => new Node(workspace, entry));
    const withRole = (/** @type {string} */ role) => this.nodes.filter((node) => node.entry.role === role);
    this.origins = withRole("origin");
    this.shields = withRole("shield");
    this.edges = withRole("edge");
    this.routers = withRole("router");
  }

  /**
   * Writes a cluster on free ports, and starts none of it.
   * @param {Workspace} workspace
   * @param {ClusterOptions} [options]
   */
  static async create(workspace, { shields = 2, edges = 1, init = [], toml = "" } = {}) {
    const dir = workspace.path("cluster");
    await rm(dir, { recursive: true, force: true });
    const sizes = ["--origins", "3", "--shields", `${shields}`, "--edges", `${edges}`];
    await workspace.start([TIDEWAVE, "init", "--dir", dir, "--base-port", "0", ...sizes, ...init]).finished();
    await appendFile(`${dir}/cluster.toml`, `\n${toml}`);
    return new Cluster(workspace, JSON.parse(await readFile(`${dir}/nodes.json`, "utf8")));
  }

  /**
   * Every node is ready on return, and is killed when the test ends.
   * @param {import("node:test").TestContext} test
   * @param {ClusterOptions} [options]
   */
  static async start(test, options) {
    const workspace = await Workspace.open(test);
    for (;;) {
      const cluster = await Cluster.create(workspace, options);
      await options?.prepare?.(cluster);
      for (const node of cluster.nodes) node.start();
      try {
        await Promise.all(cluster.nodes.map((node) => node.ready()));
        return cluster;
      } catch (error) {
        // Another test may have taken a port since `init` found it free.
        if (!/already in use/i.test(`${error}`)) throw error;
        await Promise.all(cluster.nodes.map((node) => node.kill()));
      }
    }
  }

  /** @param {string} name */
  node(name) {
    const found = this.nodes.find((node) => node.name === name);
    if (!found) throw new Error(`the cluster has no ${name}`);
    return found;
  }

  /**
   * Runs `tidewave COMMAND --config ...`, which must succeed, and gives its output.
   * @param {string[]} args
   */
  command(...args) {
    return this.workspace.start([TIDEWAVE, ...args, "--config", this.config]).finished();
  }

  /**
   * The sum of a metric over the nodes that run.
   * @param {string} name
   * @param {string} [label]
   */
  async metric(name, label) {
    const running = this.nodes.filter((node) => node.child?.running);
    const values = await Promise.all(running.map((node) => node.metric(name, label)));
    return values.reduce((sum, value) => sum + value, 0);
  }

  /**
   * The channel's folder at an origin, with the token as the URL's password.
   * @param {string} channel
   */
  ingestUrl(channel, origin = this.origins[0]) {
    return `${origin.url.replace("//", `//packager:${this.token}@`)}/ingest/${numbered(channel)}`;
  }

  /**
   * @param {string} path Begins with the channel.
   * @param {string | Uint8Array} body
   */
  async put(path, body, origin = this.origins[0], token = this.token) {
    const init = { method: "PUT", body: Buffer.from(body), headers: { Authorization: `Bearer ${token}` } };
    const reply = await fetch(`${origin.url}/ingest/${numbered(path)}`, init);
    return { status: reply.status, text: await reply.text() };
  }

  /**
   * One that pushes to the first origin, and fails unless each upload gets 200.
   * @param {string} channel
   * @param {import("./packager.mjs").Format} [format]
   */
  packager(channel, format) {
    return new Packager(async (file, body) => {
      const { status, text } = await this.put(`${channel}/${file}`, body);
      assert.equal(status, 200, text);
    }, format);
  }

  /** @param {string} channel */
  masterUrl(channel, edge = this.edges[0]) {
    return `${edge.url}/live/${channel}/master.m3u8`;
  }
}
