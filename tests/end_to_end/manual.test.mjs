// The manual is true: its commands work, its links lead somewhere, and its references are current.
import assert from "node:assert/strict";
import { existsSync, readFileSync, readdirSync } from "node:fs";
import { writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { test } from "node:test";

import { Operator } from "./support/operator.mjs";
import { ROOT, until } from "./support/process.mjs";

const PAGES = ["README.md", ...readdirSync(join(ROOT, "docs")).map((name) => `docs/${name}`)].filter((name) => name.endsWith(".md"));

/** @param {string} page */
function read(page) {
  return readFileSync(join(ROOT, page), "utf8");
}

/** @param {string} page @param {string} language */
function blocks(page, language) {
  return [...read(page).matchAll(new RegExp(`^\`\`\`${language}\n([^]*?)^\`\`\``, "gm"))].map((match) => match[1]);
}

/** @param {string} page */
function commands(page) {
  return blocks(page, "sh").flatMap((block) => block.replaceAll("\\\n", " ").trim().split("\n"));
}

test("the references are current; `make docs` rewrites them", async (t) => {
  const operator = await Operator.begin(t);
  for (const page of ["settings", "metrics", "commands"]) {
    assert.equal(read(`docs/reference/${page}.md`), await operator.run(`tidewave reference ${page}`));
  }
});

test("every link leads to a file", () => {
  for (const page of PAGES) {
    for (const [, target] of read(page).matchAll(/\]\((?!https?:)([^)#]+)[^)]*\)/g)) {
      assert.ok(existsSync(join(ROOT, dirname(page), target)), `${page} links to ${target}`);
    }
  }
});

test("every command, option and metric that a page names exists", async (t) => {
  const operator = await Operator.begin(t);
  const overview = await operator.run("tidewave --help");
  const metrics = read("docs/reference/metrics.md");
  for (const page of PAGES) {
    for (const [shown, words, rest] of read(page).matchAll(/(?:^|`|build\/)tidewave((?: +[a-z][a-z-]*)+)([^`#|;)\n]*)/gm)) {
      assert.match(overview, new RegExp(`^  ${words.trim().split(" ")[0]} `, "m"), `${page}: ${shown}`);
      const help = await operator.run(`tidewave ${words} --help`);
      for (const [option] of rest.matchAll(/--[a-z-]+/g)) assert.ok(help.includes(option), `${page}: ${shown}`);
    }
    for (const [name] of read(page).matchAll(/\btidewave_[a-z]+_\w+/g)) assert.ok(metrics.includes(name), `${page}: ${name}`);
  }
});

test("the deployment page's commands work", async (t) => {
  const operator = await Operator.begin(t);
  await writeFile(operator.path("hosts.toml"), blocks("docs/deployment.md", "toml")[0]);
  for (const line of commands("docs/deployment.md")) {
    if (line.startsWith("tidewave up ")) await operator.up(line.slice("tidewave up ".length));
    else await operator.run(line.replace("--base-port 9000", "--base-port 0"));
  }
});

test("the runbook's commands work on a live stream", async (t) => {
  const operator = await Operator.begin(t);
  await operator.upWithDemo();
  for (const line of commands("docs/runbook.md")) await operator.run(line);

  const { nodes } = await until("every node to be ready", async () => {
    const status = await operator.status();
    return status.nodes.every((node) => node.state === "ready") ? status : undefined;
  });
  assert.deepEqual(
    nodes.map((node) => node.name).sort(),
    ["edge-0", "edge-1", "edge-3", "edge-4", "origin-0", "origin-1", "origin-2", "shield-1", "shield-2"],
  );
});
