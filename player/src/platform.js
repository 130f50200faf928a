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
