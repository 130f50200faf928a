// A browser ends an idle service worker, as while a replay is paused. So its sessions' backups are kept on disk.
import { SETTINGS } from "./settings.js";

const MEMORY_NAME = "tidewave-backups";

/** @param {string} token */
const memoryKey = (token) => `/${MEMORY_NAME}/${token}`;

/**
 * @param {string} token
 * @param {string[]} backups
 */
export async function storeBackups(token, backups) {
  const cache = await caches.open(MEMORY_NAME);
  await cache.put(memoryKey(token), new Response(JSON.stringify(backups)));
  for (const old of (await cache.keys()).slice(0, -SETTINGS.keptSessions)) await cache.delete(old);
}

/**
 * @param {string} token
 * @returns {Promise<string[]>}
 */
export async function recallBackups(token) {
  return (await (await caches.match(memoryKey(token), { cacheName: MEMORY_NAME }))?.json()) ?? [];
}
