// Runs files of tests side by side, each in isolation, and prints each one's output once it has ended.
//   node tests/end_to_end/run.mjs CORES_EACH FILE...
import { statSync } from "node:fs";

import { CorePool } from "./support/isolation.mjs";
import { Child } from "./support/process.mjs";

const [coresEach, ...files] = process.argv.slice(2);
const pool = new CorePool(Number(coresEach));
/** @type {string[]} */
const failed = [];

/** @param {string} file @param {string[]} prefix */
async function runFile(file, prefix) {
  const began = performance.now();
  const child = new Child([...prefix, process.execPath, "--test", "--test-reporter=spec", file]);
  const hasPassed = (await child.ended) === 0;
  if (!hasPassed) failed.push(file);
  const seconds = Math.round((performance.now() - began) / 1000);
  console.log(`${child.output}--- ${file} ${hasPassed ? "passed" : "FAILED"} in ${seconds} s`);
}

// Large files tend to take longest.
files.sort((a, b) => statSync(b).size - statSync(a).size);
await Promise.all(files.map((file) => pool.isolate((prefix) => runFile(file, prefix))));
console.log(
  [`${files.length - failed.length} of ${files.length} files passed.`, ...failed].join("\nFailed: "),
);
process.exitCode = failed.length > 0 || files.length === 0 ? 1 : 0;
