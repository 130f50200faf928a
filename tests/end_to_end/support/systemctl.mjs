// Stands in for systemctl on a test's host. It runs the installed units' own command lines, with their user,
// capabilities and environment. It restarts nothing by itself, and has none of systemd's sandbox.
import { execFileSync, spawn } from "node:child_process";
import { existsSync, mkdirSync, openSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const UNITS = "/usr/lib/systemd/system";
// Node.js has no Unix datagram sockets.
const NOTE_READY = `use IO::Socket::UNIX; umask 0; $socket = IO::Socket::UNIX->new(Type => SOCK_DGRAM, Local => $ARGV[0]);
  while (defined $socket->recv($text, 4096)) { open my $file, ">", $ARGV[1] if $text =~ /READY=1/ }`;

const [verb, unit] = process.argv.slice(2).filter((word) => !word.startsWith("--"));
const [, template, instance] = /^([^@]+@)(.*)$/.exec(unit) ?? [];
const state = `/run/units/${unit}`;

/** The last value of each key. @param {string} text @returns {Record<string, string>} */
const valuesIn = (text) =>
  Object.fromEntries([...text.matchAll(/^(\w+)=(.*)$/gm)].map((line) => line.slice(1)));
const dropIns = `${UNITS}/${unit}.service.d`;
const files = [
  `${UNITS}/${template}.service`,
  ...(existsSync(dropIns) ? readdirSync(dropIns).map((name) => `${dropIns}/${name}`) : []),
];
const service = valuesIn(
  files.map((file) => readFileSync(file, "utf8").replaceAll("%i", instance)).join("\n"),
);
const env = { PATH: "/usr/sbin:/usr/bin" };
if (service.EnvironmentFile) Object.assign(env, valuesIn(readFileSync(service.EnvironmentFile, "utf8")));

/** @param {string} line @param {Record<string, string>} values */
function wordsOf(line, values) {
  return line.split(" ").flatMap((word) => {
    const [, whole, split] = /^\$(?:\{(\w+)\}|(\w+))$/.exec(word) ?? [];
    if (whole) return [values[whole] ?? ""];
    return split ? (values[split] ?? "").split(" ").filter(Boolean) : [word];
  });
}

const mainPid = () => readFileSync(`${state}/pid`, "utf8");

function isActive() {
  try {
    return !/^State:\s+Z/m.test(readFileSync(`/proc/${mainPid()}/status`, "utf8"));
  } catch {
    return false;
  }
}

async function start() {
  rmSync(state, { recursive: true, force: true });
  mkdirSync(state, { recursive: true });
  spawn("perl", ["-e", NOTE_READY, `${state}/notify`, `${state}/ready`], { stdio: "ignore" }).unref();
  while (!existsSync(`${state}/notify`)) await sleep(10);
  if (service.StateDirectory)
    execFileSync("install", ["-d", "-o", service.User, `/var/lib/${service.StateDirectory}`]);
  const granted = (service.AmbientCapabilities ?? "")
    .toLowerCase()
    .replaceAll("cap_", ",+")
    .replaceAll(" ", "");
  const user = [`--reuid=${service.User}`, `--regid=${service.User}`, "--init-groups", "--no-new-privs"];
  const capabilities = [`--inh-caps=-all${granted}`, `--ambient-caps=-all${granted}`];
  const log = openSync(`${state}/log`, "a");
  const main = spawn("setpriv", [...user, ...capabilities, ...wordsOf(service.ExecStart, env)], {
    cwd: service.WorkingDirectory ?? "/",
    env: { ...env, NOTIFY_SOCKET: `${state}/notify` },
    stdio: ["ignore", log, log],
  });
  main.unref();
  writeFileSync(`${state}/pid`, `${main.pid}`);
  while (service.Type === "notify" && !existsSync(`${state}/ready`)) {
    if (!isActive()) throw new Error(`${unit} has failed:\n${readFileSync(`${state}/log`, "utf8")}`);
    await sleep(20);
  }
}

if (verb === "reload") {
  const [program, ...words] = wordsOf(service.ExecReload, { ...env, MAINPID: mainPid() });
  execFileSync(program, words, { stdio: "inherit" });
}
if ((verb === "stop" || verb === "restart") && isActive()) {
  process.kill(Number(mainPid()), "SIGTERM");
  while (isActive()) await sleep(20);
}
if (verb === "start" || verb === "restart" || process.argv.includes("--now")) await start();
