// A certificate authority with a root and an intermediate, made with the openssl command.
import { writeFile } from "node:fs/promises";
import { isIP } from "node:net";

const KEYS = {
  ecdsa: "ec -pkeyopt ec_paramgen_curve:P-256",
  rsa: "rsa:2048",
  weak: "rsa:1024",
  ed25519: "ed25519",
};

export class Authority {
  /** @param {import("./operator.mjs").Operator} operator */
  constructor(operator) {
    this.operator = operator;
  }

  /** Writes root.pem and middle.pem. @param {import("./operator.mjs").Operator} operator */
  static async make(operator) {
    const authority = new Authority(operator);
    await operator.run(
      `openssl req -x509 -newkey ${KEYS.ecdsa} -nodes -subj /CN=root -keyout root.key -out root.pem`,
    );
    await authority.intermediate("middle");
    return authority;
  }

  /** @param {string} name */
  intermediate(name, days = 60) {
    return this.#sign(name, "root", KEYS.ecdsa, days, "basicConstraints=critical,CA:TRUE");
  }

  /**
   * Writes NAME.pem, NAME.key and NAME.chain.
   * @param {string} name
   * @param {string[]} hosts
   * @param {{key?: keyof typeof KEYS, days?: number, issuer?: string, usage?: string}} [options]
   */
  async issue(name, hosts, { key = "ecdsa", days = 30, issuer = "middle", usage = "serverAuth" } = {}) {
    const names = hosts.map((host) => `${isIP(host) ? "IP" : "DNS"}:${host}`).join();
    await this.#sign(name, issuer, KEYS[key], days, `extendedKeyUsage=${usage}\nsubjectAltName=${names}`);
    await this.operator.run(`cat ${name}.pem ${issuer}.pem > ${name}.chain`);
    return `${name}.chain ${name}.key`;
  }

  /** @param {string} name @param {string} issuer @param {string} key @param {number} days @param {string} more */
  async #sign(name, issuer, key, days, more) {
    await writeFile(this.operator.path("extensions"), more);
    await this.operator.run(
      `openssl req -newkey ${key} -nodes -subj /CN=${name} -keyout ${name}.key -out csr`,
    );
    await this.operator.run(
      `openssl x509 -req -in csr -CA ${issuer}.pem -CAkey ${issuer}.key -days ${days} -extfile extensions -out ${name}.pem`,
    );
  }
}
