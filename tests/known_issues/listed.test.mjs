// The manual's known issues and limits are those that some test is expected to fail on.
import assert from "node:assert/strict";
import { readdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const ROOT = fileURLToPath(new URL("../..", import.meta.url));

async function* testFiles(folder) {
  for (const entry of await readdir(join(ROOT, folder), { withFileTypes: true })) {
    const path = join(folder, entry.name);
    if (entry.isDirectory()) yield* testFiles(path);
    else if (/(_test\.cc|\.test\.mjs)$/.test(path)) yield path;
  }
}

test("each known issue has a line in the manual that links a test of it", async () => {
  const marked = new Map();
  for (const folder of ["player/test", "src", "tests", "tools"]) {
    for await (const path of testFiles(folder)) {
      const text = await readFile(join(ROOT, path), "utf8");
      for (const [, name] of text.matchAll(
        /(?:KNOWN_ISSUE|[kK]nownIssue|expect_open)\(\s*(?:t,\s*)?"([^"]+)"/g,
      ))
        marked.set(name, [...(marked.get(name) ?? []), path]);
    }
  }
  const pages = ["docs/known-issues.md", "docs/limits.md"].map((page) => readFile(join(ROOT, page), "utf8"));
  const listed = [
    ...(await Promise.all(pages)).join("").matchAll(/\[`([a-z0-9-]+)`\]\((?:\.\.\/)?([^)]+)\):/g),
  ];
  assert.deepEqual(listed.map(([, name]) => name).sort(), [...marked.keys()].sort());
  for (const [, name, path] of listed) assert.ok(marked.get(name).includes(path), `${name} in ${path}`);
});

test("the README picks at most fifteen known issues, and links each to its group", async () => {
  const read = (page) => readFile(join(ROOT, page), "utf8");
  const groups = new Map();
  for (const group of (await read("docs/known-issues.md")).split(/^#+ /m)) {
    const heading = group.split("\n")[0].toLowerCase();
    const anchor = heading.replace(/[^\w -]/g, "").replaceAll(" ", "-");
    for (const [, name] of group.matchAll(/^- \[`([a-z0-9-]+)`\]/gm)) groups.set(name, anchor);
  }
  const picked = [...(await read("README.md")).matchAll(/\[`([^`]+)`\]\(docs\/known-issues\.md#([^)]+)\)/g)];
  assert.ok(picked.length > 0 && picked.length <= 15, `${picked.length} are picked`);
  for (const [, name, anchor] of picked) assert.equal(groups.get(name), anchor, name);
});
