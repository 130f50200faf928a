// Gives a test that plays in real time cores and a network namespace of its own. Other tests then cannot take
// its processor time or its ports.
import { readFileSync } from "node:fs";

// GStreamer resolves no name on a machine that has only 127.0.0.1.
const SET_UP_NETWORK = "ip link set lo up && ip address add 127.0.0.2/8 dev lo";
// Anyone but root needs a user namespace for that, and gives up its capabilities afterwards.
const IN_NAMESPACE =
  process.getuid?.() === 0
    ? ["unshare", "--net", "sh", "-c", `${SET_UP_NETWORK} && exec "$@"`, "-"]
    : [
        ...["unshare", "--net", "--map-current-user", "--keep-caps", "sh", "-c"],
        `${SET_UP_NETWORK} && exec setpriv --inh-caps -all "$@"`,
        "-",
      ];

function allowedCores() {
  const list = /^Cpus_allowed_list:\s*(.*)/m.exec(readFileSync("/proc/self/status", "utf8"))?.[1] ?? "";
  return list.split(",").flatMap((range) => {
    const [first, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, index) => first + index);
  });
}

export class CorePool {
  /** @type {number[][]} */
  #free = [];
  /** @type {((cores: number[]) => void)[]} */
  #waiting = [];

  /** @param {number} coresEach Or all that there are, if those are fewer. */
  constructor(coresEach) {
    const cores = allowedCores();
    do this.#free.push(cores.splice(0, coresEach));
    while (cores.length >= coresEach);
    this.size = this.#free.length;
  }

  /**
   * Waits for free cores, and keeps them until `work` has ended.
   * @template T
   * @param {(prefix: string[]) => Promise<T>} work The prefix goes before the command that is to use them.
   */
  async isolate(work) {
    const cores = this.#free.shift() ?? (await new Promise((resolve) => this.#waiting.push(resolve)));
    try {
      return await work(["taskset", "--cpu-list", cores.join(), ...IN_NAMESPACE]);
    } finally {
      const next = this.#waiting.shift();
      if (next) next(cores);
      else this.#free.push(cores);
    }
  }
}
