// Marks a test as expected to fail. Such tests live in tests/known_issues.
import assert, { AssertionError } from "node:assert";
import { test } from "node:test";
import { inspect } from "node:util";

/**
 * Pins an open bug between two bounds. The test fails once the value is as `wanted`, so that a fix also takes
 * the mark and the row away, and when it is not as `today`, so that the bug cannot grow unseen. The bug must
 * show in every run: if one try can miss it, the value is a count over enough tries.
 * @template Value
 * @param {import("node:test").TestContext} t
 * @param {string} name That of its row in docs/known-issues.md.
 * @param {Value} value
 * @param {{ wanted: (value: Value) => boolean, today: (value: Value) => boolean }} bounds
 */
export function expectKnownIssue(t, name, value, { wanted, today }) {
  const seen = `Known issue ${name}: ${inspect(value, { breakLength: Infinity })}`;
  assert.ok(!wanted(value), `${seen} is as wanted. If it is fixed, remove its mark and its row.`);
  assert.ok(today(value), `${seen} is worse than the recorded ${today}`);
  t.diagnostic(seen);
}

/**
 * Only a failed assertion shows the issue. Any other error, as from a cluster that does not start, fails the
 * test. Real processes may miss a fault now and then, so a pass is reported and fails nothing.
 * @param {string} name That of its row in docs/known-issues.md.
 * @param {(test: import("node:test").TestContext) => Promise<void>} body
 */
export function knownIssue(name, body) {
  test(`known issue: ${name}`, async (t) => {
    try {
      await body(t);
    } catch (error) {
      if (!(error instanceof AssertionError)) throw error;
      t.todo(`still open: ${error.message.split("\n")[0]}`);
      return;
    }
    t.diagnostic(`${name} has begun to pass: if it is fixed, remove its mark and its row`);
  });
}
