// A process that plays a part of a large audience, with a record file of its own.
import { fork } from "node:child_process";
import { once } from "node:events";
import { availableParallelism } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { watchForLag } from "./observe.mjs";
import { Random } from "./random.mjs";
import { RecordWriter } from "./record.mjs";
import { Stage } from "./stage.mjs";
import { playShare } from "./viewers.mjs";

/** With their share of a crowd and its handshakes, this many viewers keep a core about half busy. */
const VIEWERS_EACH = 100;
const FULL_SIZE_VIEWERS_EACH = 8;
const SESSIONS_EACH = 100_000_000;
const self = fileURLToPath(import.meta.url);

/** @param {Stage} stage @param {Random} random @param {string} out @param {Omit<import("./viewers.mjs").Share, "part" | "parts">} audience */
export async function playAudience(stage, random, out, audience) {
  const { viewers } = audience;
  const { fullSize } = stage.setup;
  const parts = Math.min(
    availableParallelism(),
    Math.ceil(viewers / (fullSize ? FULL_SIZE_VIEWERS_EACH : VIEWERS_EACH)),
  );
  if (!fullSize && viewers <= VIEWERS_EACH / 2)
    return playShare(stage, random, { ...audience, part: 0, parts: 1 });
  const { setup, duration, began } = stage;
  const stands = Array.from({ length: parts }, async (_, part) => {
    const share = { ...audience, part, parts };
    const stand = fork(self, [JSON.stringify({ out, seed: random.seed, setup, duration, began, share })]);
    const [code] = await once(stand, "exit");
    if (code !== 0) throw new Error(`Part ${part} of the audience failed`);
  });
  await Promise.all(stands);
}

if (process.argv[1] === self) {
  process.on("disconnect", () => process.exit(2));
  const { out, seed, setup, duration, began, share } = JSON.parse(process.argv[2]);
  const record = new RecordWriter(join(out, `record-${share.part}.jsonl`));
  const stage = new Stage(record, setup, "", duration);
  Object.assign(stage, { began, sessions: (share.part + 1) * SESSIONS_EACH });
  const closing = stage.rest(stage.left).then(() => stage.close());
  await Promise.all([playShare(stage, new Random(seed), share), watchForLag(stage), closing]);
  await record.close();
  process.exit(0);
}
