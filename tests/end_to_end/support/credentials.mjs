// Speaks to a node as another node does.
import { createHash, createPrivateKey, sign } from "node:crypto";
import { readFile } from "node:fs/promises";

import { nodesIn } from "./fleet.mjs";

// Calls are signed for the older of the program's two levels.
const LEVEL = "1";

/**
 * The header with which one node of a one-machine cluster calls another.
 * @param {import("./cluster.mjs").Cluster} cluster @param {string} from @param {string} to
 */
export async function credential(cluster, from, to, claimed = from) {
  const nodes = await nodesIn(cluster.config);
  const keyOf = (/** @type {string} */ wanted) => nodes.find(({ name }) => name === wanted)?.public_key;
  const keys = await readFile(cluster.workspace.path("cluster/secrets/node.keys"), "utf8");
  const seed = createHash("sha256")
    .update(keys.split(` ${keyOf(from)}`)[0].slice(-64))
    .digest("hex");
  const der = Buffer.from(`302e020100300506032b657004220420${seed}`, "hex");
  const key = createPrivateKey({ key: der, format: "der", type: "pkcs8" });
  const token = sign(null, Buffer.from(`tidewave level ${LEVEL} call to ${keyOf(to)}`), key).toString("hex");
  return { "Tidewave-Caller": `${claimed} ${token}`, "Tidewave-Level": LEVEL };
}

/** A length-delimited field of base/codec.h, under 16 KiB. @param {number} number @param {string | Buffer} value */
export const field = (number, value) =>
  Buffer.concat([
    Buffer.from([number * 8 + 2, (value.length % 128) + 128, value.length >> 7]),
    Buffer.from(value),
  ]);
/** @param {number} number @param {number} value Under 128. */
export const small = (number, value) => Buffer.from([number * 8, value]);
