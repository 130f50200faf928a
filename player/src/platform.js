// All that the rules need of the world, so that tests can run them in virtual time.

/**
 * @typedef {object} Platform
 * @property {(url: string, init: RequestInit) => Promise<Response>} fetch
 * @property {() => number} now Milliseconds, on a clock that never steps.
 * @property {(ms: number, action: () => void) => () => void} after Returns what cancels it.
 * @property {() => number} random
 * @property {(bytes: Bytes) => Promise<ArrayBuffer>} [sha256] Missing in a page that is no secure context.
 */

/** @typedef {Uint8Array<ArrayBuffer>} Bytes */

/** @returns {Platform} */
export function browserPlatform() {
  const subtle = globalThis.crypto?.subtle;
  return {
    fetch: (url, init) => fetch(url, init),
    now: () => performance.now(),
    after: (ms, action) => {
      const timer = setTimeout(action, ms);
      return () => clearTimeout(timer);
    },
    random: Math.random,
    sha256: subtle && ((bytes) => subtle.digest("SHA-256", bytes)),
  };
}

/** @param {string} message */
export const timeoutError = (message) => new DOMException(message, "TimeoutError");
export const abortError = () => new DOMException("the request was cancelled", "AbortError");

/** @param {unknown} error */
export const isTimeout = (error) => error instanceof DOMException && error.name === "TimeoutError";

/**
 * @param {Platform} platform
 * @param {number} ms
 * @param {AbortSignal} [signal]
 * @returns {Promise<void>}
 */
export function sleep(platform, ms, signal) {
  return new Promise((resolve, reject) => {
    if (signal?.aborted) return reject(abortError());
    const onAbort = () => (cancel(), reject(abortError()));
    const cancel = platform.after(ms, () => (signal?.removeEventListener("abort", onAbort), resolve()));
    signal?.addEventListener("abort", onAbort, { once: true });
  });
}

/**
 * Waits for what cannot itself be cancelled, such as a page's own code.
 * @template Value
 * @param {Platform} platform
 * @param {Value | Promise<Value>} work
 * @param {{signal?: AbortSignal, timeoutMs?: number}} limits
 * @returns {Promise<Value>}
 */
export async function within(platform, work, { signal, timeoutMs }) {
  let release = () => {};
  const givenUp = new Promise((_, reject) => {
    const onAbort = () => reject(abortError());
    const onTimeout = () => reject(timeoutError(`no result within ${timeoutMs} ms`));
    const cancel = timeoutMs ? platform.after(timeoutMs, onTimeout) : undefined;
    if (signal?.aborted) onAbort();
    signal?.addEventListener("abort", onAbort);
    release = () => (cancel?.(), signal?.removeEventListener("abort", onAbort));
  });
  return Promise.race([givenUp, work]).finally(release);
}
