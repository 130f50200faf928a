// Machines on one Ethernet, each a network namespace. The test itself runs in another, on the bridge between them.
import { readlink } from "node:fs/promises";

import { until } from "./process.mjs";

export const BRIDGE_ADDRESS = "10.78.0.1";

export class Machine {
  /**
   * @param {import("./process.mjs").Workspace} workspace
   * @param {number} number Of its address.
   * @param {number | undefined} pid Of a process in its namespace.
   */
  constructor(workspace, number, pid) {
    this.workspace = workspace;
    this.address = `10.78.0.${number}`;
    this.pid = pid;
    this.port = `port${number}`;
    /** Goes before a command that is to run on it. */
    this.prefix = ["nsenter", `--net=/proc/${pid}/ns/net`];
  }

  /**
   * Call it once, and only in a network namespace of the test's own.
   * @param {import("./process.mjs").Workspace} workspace
   */
  static async makeBridge(workspace) {
    // A bridge with no MAC of its own takes a port's, and would still hear that machine once it is silent.
    const script = `ip link set lo up; ip link add lan address 02:00:00:00:00:01 type bridge; ip link set lan up
      ip address add ${BRIDGE_ADDRESS}/24 dev lan`;
    await workspace.start(["sh", "-ec", script]).finished();
  }

  /**
   * @param {import("./process.mjs").Workspace} workspace
   * @param {number} number
   * @param {string[]} [more] Options of `unshare`, for other namespaces.
   */
  static async plugIn(workspace, number, more = []) {
    const { pid } = workspace.start(["unshare", "--net", ...more, "sleep", "infinity"]).process;
    await until("a namespace", async () => (await readlink(`/proc/${pid}/exe`)).endsWith("/sleep"));
    const machine = new Machine(workspace, number, pid);
    const { port, address, prefix } = machine;
    const outside = `ip link add ${port} type veth peer name eth0 netns ${pid}; ip link set ${port} master lan up`;
    const inside = `ip link set lo up; ip link set eth0 up; ip address add ${address}/24 dev eth0`;
    await workspace.start(["sh", "-ec", outside]).finished();
    await workspace.start([...prefix, "sh", "-ec", inside]).finished();
    return machine;
  }

  /** @param {string} address */
  async holds(address) {
    const listed = this.workspace.start([...this.prefix, "ip", "address", "show", "dev", "eth0"]);
    return (await listed.finished()).includes(` ${address}/`);
  }

  /** As when it loses power: nothing answers, and nothing is closed. */
  async goSilent() {
    await this.workspace.start(["ip", "link", "set", this.port, "nomaster"]).finished();
  }
}
