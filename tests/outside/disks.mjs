// Looks into an origin's data folder, and damages it.
import { execFileSync } from "node:child_process";
import { existsSync } from "node:fs";
import fs from "node:fs/promises";
import { join } from "node:path";
import { sha256 } from "./record.mjs";

/** @import { Random } from "./random.mjs" */

/** @param {string} dir @param {string} sha */
export const hasFile = (dir, sha) => existsSync(join(dir, "objects", sha));

/** Those of `shas` that have no good copy in the folder. @param {string} dir @param {string[]} shas */
export async function lacking(dir, shas) {
  const bad = [];
  for (const sha of shas) {
    if (sha256(await fs.readFile(join(dir, "objects", sha)).catch(() => "")) !== sha) bad.push(sha);
  }
  return bad;
}

/** @param {string} dir */
export async function empty(dir) {
  await fs.mkdir(dir, { recursive: true });
  for (const name of await fs.readdir(dir)) await fs.rm(join(dir, name), { recursive: true });
}

/** Puts the folder on a file system small enough to fill. Needs a mount namespace. @param {string} dir */
export async function mountSmall(dir) {
  await empty(dir);
  execFileSync("mount", ["-t", "tmpfs", "-o", "size=64m", "small", dir]);
}

/** Takes all the free space of a small file system, and gives the function that frees it. @param {string} dir */
export async function fill(dir) {
  const ballast = await fs.open(join(dir, "ballast"), "w");
  await fs.rm(join(dir, "ballast"));
  await ballast.writeFile(Buffer.alloc(64 << 20)).catch((error) => {
    if (error.code !== "ENOSPC") throw error;
  });
  return () => ballast.close();
}

/** Copies a running origin's folder as a backup would: the journal first. @param {string} dir */
export async function backUp(dir) {
  await empty(`${dir}.old`);
  await fs.mkdir(`${dir}.old/objects`);
  const objects = await fs.readdir(join(dir, "objects")).catch(() => []);
  for (const name of ["journal", ...objects.map((sha) => `objects/${sha}`)]) {
    await fs.copyFile(join(dir, name), join(`${dir}.old`, name)).catch(ignoreIfGone);
  }
}

/** @param {string} dir */
export async function restore(dir) {
  await empty(dir);
  await fs.cp(`${dir}.old`, dir, { recursive: true });
}

/** Flips a bit in, shortens or deletes a third of the objects, and perhaps the journal. @param {string} dir @param {Random} random */
export async function corrupt(dir, random) {
  const names = random.chance(60) ? ["journal"] : [];
  for (const sha of await fs.readdir(join(dir, "objects")))
    if (random.chance(33)) names.push(`objects/${sha}`);
  for (const name of names) await damage(join(dir, name), random).catch(ignoreIfGone);
}

/** @param {string} path @param {Random} random */
async function damage(path, random) {
  const how = random.pick(["flip", "flip", "shorten", "delete"]);
  if (how === "delete") return fs.rm(path);
  const file = await fs.open(path, "r+");
  const at = random.between(0, Math.max(0, (await file.stat()).size - 1));
  const { buffer } = await file.read(Buffer.alloc(1), 0, 1, at);
  await (how === "flip" ? file.write(Buffer.of(buffer[0] ^ 4), 0, 1, at) : file.truncate(at));
  await file.close();
}

/** A running origin deletes files. @param {NodeJS.ErrnoException} error */
function ignoreIfGone(error) {
  if (error.code !== "ENOENT") throw error;
}
