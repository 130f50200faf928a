// Whether a segment has the bytes that its name, and `Repr-Digest`, promise.

/** @import { Bytes, Platform } from "./platform.js" */

/** @param {Headers} headers */
export const statedDigest = (headers) =>
  /sha-256=:([A-Za-z0-9+/]{43}=):/.exec(headers.get("Repr-Digest") ?? "")?.[1];

/** @param {Iterable<number>} bytes */
const hexOf = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

/**
 * Subresource Integrity, which a browser offers also where it hides `crypto.subtle`.
 * @param {Platform} platform
 * @param {Bytes} bytes
 * @param {string} digest In base64.
 * @returns {Promise<boolean | undefined>} Nothing, if the page's Content Security Policy forbids `blob:`.
 */
async function passesIntegrity(platform, bytes, digest) {
  const url = URL.createObjectURL(new Blob([bytes]));
  const loads = (/** @type {RequestInit} */ init) =>
    platform
      .fetch(url, init)
      .then((response) => response.arrayBuffer())
      .then(Boolean, () => false);
  try {
    if (await loads({ integrity: `sha256-${digest}` })) return true;
    return (await loads({})) ? false : undefined;
  } finally {
    URL.revokeObjectURL(url);
  }
}

/**
 * @param {Platform} platform
 * @param {string} file
 * @param {Headers} headers
 * @param {Bytes} bytes The whole segment.
 * @returns {Promise<boolean | undefined>} Nothing, if there is no way to tell.
 */
export async function matchesChecksum(platform, file, headers, bytes) {
  const digest = statedDigest(headers);
  const stated = hexOf(Array.from(atob(digest ?? ""), (letter) => letter.charCodeAt(0)));
  const prefix = /-([0-9a-f]{16})\.\w+$/.exec(file)?.[1] ?? "";
  if (digest && !stated.startsWith(prefix)) return false;
  if (!digest && !prefix) return undefined;
  if (platform.sha256)
    return hexOf(new Uint8Array(await platform.sha256(bytes))).startsWith(stated || prefix);
  return digest ? passesIntegrity(platform, bytes, digest) : undefined;
}
