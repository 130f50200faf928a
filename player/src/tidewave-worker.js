// The service worker, which puts the core under any player of a page, and under Chromium's own.
import { Client } from "./client.js";
import { firstTargetOf } from "./session.js";
import { SETTINGS } from "./settings.js";
import { parseTarget } from "./urls.js";
import { recallBackups, storeBackups } from "./worker-memory.js";
import { responseOf, streamSegment } from "./worker-responses.js";

/** @import { LoadOptions } from "./exchange.js" */
/** @import { Session } from "./session.js" */
/** @import { Target } from "./urls.js" */

/** @typedef {{request: Request, clientId: string, waitUntil(work: Promise<unknown>): void}} WorkerEvent */

const scope = /** @type {any} */ (globalThis);
const workerClient = new Client();
/** Sessions whose backups are known, or have been looked for. @type {WeakMap<Session, Promise<unknown>>} */
const recalled = new WeakMap();
/** By page and URL: the request for a master that may be waiting for a place. */
const joining = /** @type {Map<string, AbortController>} */ (new Map());

/**
 * A worker is not told when a player gives up. So a page's next try ends its last, and no wait lasts for ever.
 * @param {WorkerEvent} event
 * @param {LoadOptions} options
 */
async function answerMaster(event, options) {
  const key = `${event.clientId} ${event.request.url}`;
  const control = new AbortController();
  const stop = () => control.abort();
  const timer = setTimeout(stop, SETTINGS.requestTimeoutMs);
  options.signal?.addEventListener("abort", stop);
  const onWait = async () => {
    if (joining.get(key) !== control || !(await scope.clients.get(event.clientId))) stop();
  };
  joining.set(key, control);
  try {
    // Only the server's own `Response` tells the player where a redirect has led.
    const asked = { ...options, signal: control.signal, asSent: true, onWait };
    const reply = await workerClient.load(event.request.url, asked);
    const token = firstTargetOf(reply)?.token;
    if (token) {
      const session = workerClient.session(token);
      recalled.set(session, Promise.resolve());
      event.waitUntil(storeBackups(token, session.backups).catch(() => {}));
    }
    return responseOf(reply);
  } finally {
    clearTimeout(timer);
    if (joining.get(key) === control) joining.delete(key);
  }
}

/**
 * @param {WorkerEvent} event
 * @param {Target} target
 */
async function answer(event, target) {
  const { url, headers, signal, credentials, destination, mode } = event.request;
  /** @type {LoadOptions} */
  const options = {
    headers: Object.fromEntries(headers),
    // A video without `crossorigin` would send cookies, and could then read no answer.
    credentials: mode === "no-cors" ? "same-origin" : credentials,
    signal,
    // Chromium's own player refuses a `Response` that a worker has made.
    asSent: destination === "video" || destination === "audio",
  };
  if (target.kind === "master") return answerMaster(event, options);

  const session = workerClient.session(target.token);
  const recall = async () => (session.backups = await recallBackups(target.token));
  if (!recalled.has(session))
    recalled.set(
      session,
      recall().catch(() => {}),
    );
  await recalled.get(session);
  if (target.kind === "segment" && !options.asSent && !headers.has("Range"))
    return streamSegment(workerClient, url, options);
  return responseOf(await workerClient.load(url, options));
}

scope.addEventListener("install", () => scope.skipWaiting());
scope.addEventListener("activate", (/** @type {WorkerEvent} */ event) =>
  event.waitUntil(scope.clients.claim()),
);
scope.addEventListener("message", (/** @type {any} */ event) => {
  if (event.data === "claim") event.waitUntil(scope.clients.claim());
  if (event.data === "counts") event.source.postMessage(workerClient.counts);
});
scope.addEventListener("fetch", (/** @type {any} */ event) => {
  const { method, mode, url } = event.request;
  if (method !== "GET" || mode === "navigate") return;
  const target = parseTarget(url);
  if (target) return event.respondWith(answer(event, target));
  const current = workerClient.currentUrl(url);
  if (current !== url) event.respondWith(fetch(new Request(current, event.request)));
});
