// Does what an operator does: types commands in a cluster's folder.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { dirname } from "node:path";

import { TIDEWAVE, Workspace, until } from "./process.mjs";

/**
 * Waits for it to print something, and gives the match.
 * @param {import("./process.mjs").Child | undefined} child
 * @param {RegExp} pattern
 */
export async function printed(child, pattern) {
  await until(`${pattern}`, () => !child?.running || pattern.test(child.output));
  return child?.output.match(pattern) ?? assert.fail(`ended without printing ${pattern}:\n${child?.output}`);
}

/** Of a node under `tidewave up`, or NaN. @param {import("./process.mjs").Child} up @param {string} name */
export function pidOf({ process: { pid } }, name) {
  const children = readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8").split(" ").filter(Boolean);
  const isIt = (/** @type {string} */ child) =>
    readFileSync(`/proc/${child}/cmdline`, "utf8").endsWith(`\0${name}\0`);
  return Number(children.find(isIt) ?? NaN);
}

export class Operator {
  /** @param {Workspace} workspace */
  constructor(workspace, folder = ".") {
    this.workspace = workspace;
    this.folder = folder;
  }

  /** In an empty folder. @param {import("node:test").TestContext} test */
  static async begin(test) {
    return new Operator(await Workspace.open(test));
  }

  /** @param {string} name */
  path(name) {
    return this.workspace.path(`${this.folder}/${name}`);
  }

  /** @param {string} line For the shell, which has `tidewave` on its PATH. */
  start(line) {
    const env = { PATH: `${dirname(TIDEWAVE)}:${process.env.PATH}`, TMPDIR: this.workspace.folder };
    return this.workspace.start(["sh", "-c", `cd ${this.folder} && exec ${line}`], env);
  }

  /** Gives its output. @param {string} line */
  async run(line, expectedCode = 0) {
    const child = this.start(line);
    assert.equal(await child.ended, expectedCode, `${line}\n${child.output}`);
    return child.output;
  }

  /** Starts `tidewave up`, and waits until its nodes are ready and any demo plays. */
  async up(options = "") {
    const up = this.start(`tidewave up ${options}`);
    await printed(up, options.includes("--demo") ? /Status page/ : /nodes are ready/);
    return up;
  }

  /** A cluster in this folder, with a stream on the channel "demo". */
  async upWithDemo() {
    await this.run("tidewave init --dir . --edges 3 --base-port 0");
    return this.up("--config cluster.toml --demo");
  }

  /**
   * @returns {Promise<{problems: {severity: string, text: string, nodes: string[]}[],
   *   nodes: {name: string, state: string, figures: Record<string, number>}[]}>}
   */
  async status(options = "") {
    return JSON.parse(await this.run(`tidewave status --json ${options}`));
  }
}
