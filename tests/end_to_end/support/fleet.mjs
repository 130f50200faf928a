// A fleet of several hosts under mutual TLS, on loopback addresses, with a stream and viewers that time it.
import assert from "node:assert/strict";
import { randomBytes, randomInt } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { Operator } from "./operator.mjs";
import { Packager } from "./packager.mjs";
import { freePorts, until } from "./process.mjs";
import { Rendition, Session } from "./viewer.mjs";

/**
 * The [[node]] tables of a cluster.toml, with every value as text.
 * @param {string} file
 * @returns {Promise<Record<string, string>[]>}
 */
export async function nodesIn(file) {
  const tables = (await readFile(file, "utf8")).split("[[node]]\n").slice(1);
  return tables.map((table) =>
    Object.fromEntries([...table.matchAll(/^(\w+) = "?([^"\n]*)/gm)].map(([, key, value]) => [key, value])),
  );
}

/** The operator's folder is fleet/, and each host runs from a copy of its own, named after it. */
export class Fleet {
  net = `127.${randomInt(1, 255)}.${randomInt(1, 255)}`;
  /** @type {Map<string, import("./process.mjs").Child>} */
  running = new Map();

  /** @param {import("./process.mjs").Workspace} workspace */
  constructor(workspace) {
    this.operator = new Operator(workspace);
    this.config = workspace.path("fleet/cluster.toml");
  }

  /** Three origins, two shields, and the sites north and south with two edges each. One node to a host. */
  async init(program = "tidewave", settings = "", tables = "") {
    const group = (/** @type {string} */ range, /** @type {string} */ nodes) =>
      `[[hosts]]\nnames = "${this.net}.{${range}}"\n${nodes}\n`;
    await writeFile(
      this.operator.path("hosts.toml"),
      `${settings}base_port = ${await freePorts()}\ntls = true\n[edge]\nloops = 1\n` +
        group("1..3", "origins = 1") +
        group("4..5", "shields = 1") +
        group("6..7", 'edges = 1\nsites = "north"') +
        group("8..9", 'edges = 1\nsites = "south"') +
        tables,
    );
    await this.operator.run(`${program} init --dir fleet --hosts hosts.toml`);
  }

  /** @param {string} name */
  async node(name) {
    return (await nodesIn(this.config)).find((node) => node.name === name) ?? assert.fail(`no ${name}`);
  }

  /** @param {string[]} except Hosts. */
  async copyOut(...except) {
    for (const { host } of await nodesIn(this.config)) {
      if (!except.includes(host)) await this.operator.run(`cp -r fleet/hosts/${host}/. ${host}`);
    }
  }

  /** @param {Record<string, string>} node */
  startNode({ name, role, host }, program = "tidewave") {
    this.running.set(
      name,
      this.operator.start(`${program} ${role} --config ${host}/cluster.toml --name ${name}`),
    );
  }

  async start(program = "tidewave") {
    await this.copyOut();
    for (const node of await nodesIn(this.config)) this.startNode(node, program);
    await this.ready();
  }

  async ready() {
    await until("every node to be ready", async () =>
      (await this.status()).nodes.every(({ state }) => state === "ready"),
    );
  }

  /** @param {string} command */
  run(command, expectedCode = 0) {
    return this.operator.run(`tidewave ${command} --config ${this.config}`, expectedCode);
  }

  /** Runs a command that changes the folders, copies them out, and reloads. @param {string} command */
  async apply(command) {
    const output = await this.run(command);
    await this.copyOut();
    await this.run("reload");
    return output;
  }

  status() {
    return this.operator.status(`--config ${this.config}`);
  }
}

/** Publishes a segment every half second, to whichever origin takes it. */
export class Stream {
  /** @type {{bytes: Buffer, at: number}[]} Each with the time at which its upload began. */
  segments = [];
  /** @type {Promise<void>[]} */
  #tasks = [];
  #stopping = false;
  #slowest = 0;
  #packager = new Packager((file, body) => this.#put(file, body), { duration: 0.5 });

  /** @param {string[]} origins Their URLs. @param {string} token */
  constructor(origins, token) {
    this.origins = origins;
    this.token = token;
  }

  /** @param {import("node:test").TestContext} test @param {string} config */
  static async start(test, config) {
    const origins = (await nodesIn(config)).filter(({ role }) => role === "origin");
    const token = await readFile(config.replace(/cluster.toml$/, "secrets/ingest.token"), "utf8");
    const stream = new Stream(
      origins.map(({ host, port }) => `http://${host}:${port}`),
      token.trim(),
    );
    test.after(() => void (stream.#stopping = true));
    await stream.#packager.putMaster({ low: 400_000 });
    stream.#repeat(500, () => stream.#publish());
    return stream;
  }

  /**
   * Adds a viewer, who goes on to the next of these edges only if a connection fails.
   * @param {Record<string, string>[]} edges
   */
  async watch(edges) {
    const hosts = edges.map(({ host, port }) => `${host}:${port}`);
    const { variants } = await Session.join(`http://${hosts[0]}/live/match/master.m3u8`);
    const rendition = new Rendition(variants[0].url);
    const first = this.segments.length;
    let next = first;
    this.#repeat(100, async () => {
      await rendition.reload().catch((error) => {
        if (error instanceof assert.AssertionError || hosts.length === 1) throw error;
        hosts.push(hosts.shift() ?? "");
        rendition.url = rendition.url.replace(/\/\/[^/]+/, `//${hosts[0]}`);
      });
      for (const { number, bytes } of rendition.entries.filter(({ number }) => number >= next)) {
        assert.ok(number === next && bytes.equals(this.segments[next].bytes), `segment ${next}`);
        this.#slowest = Math.max(this.#slowest, performance.now() - this.segments[next++].at);
      }
      this.#slowest = Math.max(this.#slowest, performance.now() - (this.segments[next]?.at ?? Infinity));
    });
    return rendition;
  }

  /** Fails if a viewer met an error, or got a segment later than promised. Gives the longest wait in ms. */
  async finish() {
    await sleep(1500);
    this.#stopping = true;
    await Promise.all(this.#tasks);
    assert.ok(this.#slowest < 4000, `a segment took ${this.#slowest} ms to reach a viewer`);
    return Math.round(this.#slowest);
  }

  /** @param {number} pause @param {() => Promise<void>} step */
  #repeat(pause, step) {
    const task = (async () => {
      for (; !this.#stopping; await sleep(pause)) await step();
    })();
    task.catch(() => {}); // finish() reports it.
    this.#tasks.push(task);
  }

  async #publish() {
    const number = this.segments.push({ bytes: randomBytes(20_000), at: performance.now() }) - 1;
    await this.#packager.publish("low", number, this.segments[number].bytes);
  }

  /** @param {string} file @param {string | Buffer} body */
  async #put(file, body) {
    for (; !this.#stopping; this.origins.push(this.origins.shift() ?? "")) {
      const init = {
        method: "PUT",
        body: Buffer.from(body),
        headers: { Authorization: `Bearer ${this.token}` },
      };
      const reply = await fetch(`${this.origins[0]}/ingest/match@main.1/${file}`, init).catch(
        () => undefined,
      );
      const text = await reply?.text();
      if (reply && reply.status !== 503) return assert.ok(reply.ok, text);
      await sleep(20);
    }
  }
}
