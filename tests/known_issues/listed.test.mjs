// The README's known issues and the manual's limits are those that some test is expected to fail on.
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
  const pages = ["README.md", "docs/limits.md"].map((page) => readFile(join(ROOT, page), "utf8"));
  const listed = [
    ...(await Promise.all(pages)).join("").matchAll(/\[`([a-z0-9-]+)`\]\((?:\.\.\/)?([^)]+)\):/g),
  ];
  assert.deepEqual(listed.map(([, name]) => name).sort(), [...marked.keys()].sort());
  for (const [, name, path] of listed) assert.ok(marked.get(name).includes(path), `${name} in ${path}`);
});
