// The command line. README.md describes it.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import { join, resolve } from "node:path";
import { parseArgs } from "node:util";
import { judge, report } from "./judge.mjs";
import { readRecord } from "./record.mjs";
import { recordLocal, recordRemote } from "./recorder.mjs";

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    seed: { type: "string", default: "1" },
    seconds: { type: "string", default: "90" },
    viewers: { type: "string", default: "16" },
    crowd: { type: "string" },
    retention: { type: "string", default: "600" },
    // Each boolean adds faults, load or checks that a plain run lacks; README.md says which. Their gains were
    // not measured one by one. They are off, as they need root, libfaketime, more cores or more time, or make
    // the run too harsh to tell one fault's effect. Turn them on before a release, and after changing what
    // they aim at. See journal/outside-check.md.
    soak: { type: "boolean", default: false },
    program: { type: "string", default: process.env.TIDEWAVE ?? "build/tidewave" },
    beyond: { type: "string", default: "15" },
    cuts: { type: "boolean", default: false },
    rough: { type: "string", default: "0" },
    orders: { type: "boolean", default: false },
    rules: { type: "boolean", default: false },
    parts: { type: "boolean", default: false },
    harsh: { type: "boolean", default: false },
    relentless: { type: "boolean", default: false },
    clocks: { type: "boolean", default: false },
    "full-disks": { type: "boolean", default: false },
    "full-size": { type: "boolean", default: false },
    "upgrade-from": { type: "string" },
    cluster: { type: "string" },
    "sweep-after": { type: "string", default: "0" },
    faults: { type: "string" },
  },
});
const [verb, folder] = positionals;
if (!["local", "remote", "judge"].includes(verb) || !folder || (verb === "remote" && !values.cluster)) {
  console.error("Usage: run.mjs local FOLDER | remote FOLDER --cluster FILE | judge FOLDER [--faults FILE]");
  process.exit(2);
}
const options = {
  out: resolve(folder),
  seed: `${values.seed}`,
  duration: Number(values.seconds) * 1000,
  viewers: Number(values.viewers),
  crowd: values.crowd === undefined ? undefined : Number(values.crowd),
  rough: Number(values.rough),
  retention: Number(values.retention) * 1000,
  soak: Boolean(values.soak),
  fullSize: values["full-size"],
};
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(2));
process.on("uncaughtException", (error) => {
  console.error(error);
  process.exit(2);
});

if ((values.cuts || values["full-disks"]) && !process.env.OUTSIDE_IN_NAMESPACE) {
  const inside = ["--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", ...process.argv];
  const env = { ...process.env, OUTSIDE_IN_NAMESPACE: "1" };
  process.exit(spawnSync("unshare", inside, { stdio: "inherit", env }).status ?? 2);
}
if (verb === "remote") {
  const sweepAfter = Number(values["sweep-after"]) * 1000;
  await recordRemote({ ...options, description: `${values.cluster}`, sweepAfter });
  process.exit(0);
}
if (verb === "local") {
  const program = resolve(`${values.program}`);
  await recordLocal({
    ...options,
    program,
    cuts: values.cuts,
    harsh: values.harsh || values.relentless,
    relentless: values.relentless,
    clocks: values.clocks,
    orders: values.orders,
    rules: values.rules,
    parts: values.parts,
    fullDisks: values["full-disks"],
    upgradeFrom: values["upgrade-from"],
    beyond: Number(values.beyond),
  });
}

const run = await readRecord(options.out);
for (const { from, to, kind, nodes } of values.faults
  ? JSON.parse(fs.readFileSync(values.faults, "utf8"))
  : []) {
  run.fault.push({ t: from * 1000, end: to * 1000, kind, nodes });
}
const verdict = judge(run);
const text = report(run, verdict);
fs.writeFileSync(join(options.out, "verdict.txt"), text);
process.stdout.write(text);
process.exitCode = verdict.exitCode;
