// Debian hosts that share no folder: each has its own network, and its own writable layer over this machine's system.
// Their `ssh`, `sudo` and `systemctl` are stand-ins, which a host has in /usr/local/bin.
import { spawnSync } from "node:child_process";
import { writeFile } from "node:fs/promises";

import { BRIDGE_ADDRESS, Machine } from "./lan.mjs";
import { ROOT } from "./process.mjs";

const SET_UP = `mount -t sysfs sys /sys; mount -t tmpfs -o mode=755 run /run
  for folder in etc usr var root; do
    mkdir -p /run/layers/$folder /run/work/$folder
    mount -t overlay $folder -o lowerdir=/$folder,upperdir=/run/layers/$folder,workdir=/run/work/$folder /$folder
  done
  install -D ${ROOT}tests/end_to_end/support/systemctl.mjs /usr/local/lib/systemctl.mjs
  printf '#!/bin/sh\\nexec ${process.execPath} /usr/local/lib/systemctl.mjs "$@"\\n' >/usr/local/bin/systemctl
  printf '#!/bin/sh\\nexec "$@"\\n' >/usr/local/bin/sudo
  printf '#!/bin/sh\\nhost=\${1#root@}; shift; exec $(cat /run/hosts/$host) "$*"\\n' >/usr/local/bin/ssh
  chmod +x /usr/local/bin/systemctl /usr/local/bin/sudo /usr/local/bin/ssh
  rm -f /etc/resolv.conf; echo nameserver ${BRIDGE_ADDRESS} >/etc/resolv.conf
  for folder in "$PWD" /tmp /home /var/lib/apt/lists; do mount -t tmpfs empty "$folder"; done`;
const LOGIN = ["env", "-i", "-C", "/home", "HOME=/home", "PATH=/usr/local/bin:/usr/sbin:/usr/bin"];

export function canLayerFolders() {
  const probe = `mount -t tmpfs run /run; mkdir /run/layer /run/work
    mount -t overlay etc -o lowerdir=/etc,upperdir=/run/layer,workdir=/run/work /etc`;
  return spawnSync("unshare", ["--mount", "sh", "-ec", probe]).status === 0;
}

export class Host {
  /** @param {Machine} machine */
  constructor(machine) {
    this.workspace = machine.workspace;
    this.address = machine.address;
    /** Goes before a line for the shell. */
    this.login = ["nsenter", `--target=${machine.pid}`, "--net", "--mount", ...LOGIN, "bash", "-c"];
  }

  /**
   * Call it only in network and PID namespaces of the test's own, as a host's services outlive their commands.
   * @param {import("./process.mjs").Workspace} workspace
   * @param {number} number Of its address.
   */
  static async boot(workspace, number) {
    const machine = await Machine.plugIn(workspace, number, ["--mount"]);
    const enter = ["nsenter", `--target=${machine.pid}`, "--net", "--mount", "env", "-C", workspace.folder];
    await workspace.start([...enter, "sh", "-ec", SET_UP]).finished();
    return new Host(machine);
  }

  /** @param {string} line */
  start(line) {
    return this.workspace.start([...this.login, line]);
  }

  /** Gives its output. @param {string} line @param {string | Buffer} [input] */
  run(line, input) {
    const child = this.start(line);
    if (input) child.process.stdin.end(input);
    else child.process.stdin.destroy();
    return child.finished();
  }

  /** Lets this host's `ssh` reach another. @param {string} name @param {Host} other */
  mayLogIn(name, other) {
    return this.run(`mkdir -p /run/hosts; cat > /run/hosts/${name}`, other.login.join(" "));
  }
}

/** Makes this process ask the bridge for names. It needs a mount namespace of its own. @param {import("./process.mjs").Workspace} workspace */
export async function resolveAtBridge(workspace) {
  await writeFile(workspace.path("resolv.conf"), `nameserver ${BRIDGE_ADDRESS}\n`);
  await workspace.start(["mount", "--bind", "resolv.conf", "/etc/resolv.conf"]).finished();
}
