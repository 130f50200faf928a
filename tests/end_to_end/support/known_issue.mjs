// Marks a test as expected to fail. Such tests live in tests/known_issues.
import { AssertionError } from "node:assert";
import { test } from "node:test";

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
