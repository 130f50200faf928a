// Feeds lose packets, leap and lose their sound before real packagers, and push's uplink is cut.
// tests/long runs the same check on many more seeds.
import { test } from "node:test";

import { checkDamagedFeeds } from "./damage/check.mjs";

test("viewers of damaged feeds get right answers", { concurrency: true }, (t) => checkDamagedFeeds(t, 1, 12));
