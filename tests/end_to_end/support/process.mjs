// Child processes that end with their test, and waiting for things to come true.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export const ROOT = new URL("../../../", import.meta.url).pathname;
export const TIDEWAVE = process.env.TIDEWAVE ?? join(ROOT, "build/tidewave");

export class Child {
  /** Its standard output and error, as they came. */
  output = "";
  running = true;

  /**
   * It is killed if this process dies.
   * @param {string[]} command
   * @param {import("node:child_process").SpawnOptionsWithoutStdio} [options]
   */
  constructor(command, options = {}) {
    this.command = command;
    this.process = spawn("setpriv", ["--pdeathsig", "KILL", ...command], options);
    for (const stream of [this.process.stdout, this.process.stderr]) {
      stream.on("data", (text) => (this.output += text));
    }
    /** @type {Promise<number | null>} Its exit code, or null if a signal ended it. */
    this.ended = once(this.process, "close").then(([code]) => {
      this.running = false;
      return code;
    });
  }

  /** @param {NodeJS.Signals} [signal] */
  stop(signal = "SIGKILL") {
    this.process.kill(signal);
    return this.ended;
  }

  /** Waits for it to succeed, and gives its output. */
  async finished() {
    const code = await this.ended;
    if (code !== 0) throw new Error(`${this.command.join(" ")} ended with ${code}:\n${this.output}`);
    return this.output;
  }
}

/** A folder and the processes that work in it. All are gone when the test ends. */
export class Workspace {
  /** @type {Child[]} */
  #children = [];

  /** @param {string} folder */
  constructor(folder) {
    this.folder = folder;
  }

  /** @param {import("node:test").TestContext} test */
  static async open(test) {
    const workspace = new Workspace(await mkdtemp(join(tmpdir(), "tidewave-test-")));
    test.after(async () => {
      await Promise.all(workspace.#children.map((child) => child.stop()));
      await rm(workspace.folder, { recursive: true, force: true });
    });
    return workspace;
  }

  /** @param {string} name */
  path(name) {
    return join(this.folder, name);
  }

  /**
   * @param {string[]} command
   * @param {Record<string, string>} [env] Added to this process's.
   */
  start(command, env = {}) {
    const child = new Child(command, {
      cwd: this.folder,
      env: { ...process.env, XDG_STATE_HOME: this.path("state"), ...env },
    });
    this.#children.push(child);
    return child;
  }
}

/**
 * Asks until the answer is truthy, and gives it. An exception counts as no. The limit is only there to end a
 * test that has failed: it is far above what a busy machine needs.
 * @template T
 * @param {string} what
 * @param {() => T | Promise<T>} ask
 * @returns {Promise<Exclude<T, false | null | undefined>>}
 */
export async function until(what, ask, seconds = 90) {
  const deadline = performance.now() + seconds * 1000;
  let cause;
  while (performance.now() < deadline) {
    try {
      const answer = await ask();
      if (answer) return /** @type {any} */ (answer);
    } catch (error) {
      cause = error;
    }
    await sleep(100);
  }
  throw new Error(`waited ${seconds} s for ${what}`, { cause });
}

/** One below the ephemeral range, where no other socket can take it before its user does. */
export const freePort = () => freePorts();

/** The first of 100 ports in a row, which `tidewave init` then gives to no other test. */
export async function freePorts() {
  const folder = await mkdtemp(join(tmpdir(), "tidewave-ports-"));
  execFileSync(TIDEWAVE, ["init", "--dir", folder, "--edges", "24", "--base-port", "0"]);
  const config = await readFile(join(folder, "cluster.toml"), "utf8");
  await rm(folder, { recursive: true });
  return Number(/^port = (\d+)/m.exec(config)?.[1]);
}
