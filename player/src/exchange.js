// One request to one server, and the forms in which players ask and are answered.
import { abortError, timeoutError } from "./platform.js";

/** @import { Bytes, Platform } from "./platform.js" */

/**
 * @typedef {object} LoadOptions
 * @property {Record<string, string>} [headers]
 * @property {RequestCredentials} [credentials]
 * @property {AbortSignal} [signal]
 * @property {number} [timeoutMs] For the whole answer. Waiting for a place does not count.
 * @property {number} [firstByteTimeoutMs]
 * @property {boolean} [asSent] Keeps one server's own `Response`, and so joins no bytes of several.
 * @property {(progress: Progress) => void} [onProgress] For a segment. Its bytes are not verified yet.
 * @property {() => void} [onWait] Called each second while the viewer waits for a place.
 */

/** @typedef {{chunk: Bytes, loaded: number, total: number, headers: Headers}} Progress */

/**
 * A whole answer, of any status.
 * @typedef {object} Reply
 * @property {number} status
 * @property {Headers} headers
 * @property {string} url What its relative URLs resolve against.
 * @property {Bytes} body
 * @property {Response} [response] Unread, with `asSent`.
 */

/** @param {{body: Bytes}} reply */
export const textOf = ({ body }) => new TextDecoder().decode(body);

/** @param {{status: number}} reply */
export const isOk = ({ status }) => status >= 200 && status < 300;

/**
 * @param {LoadOptions["headers"]} headers
 * @returns {Record<string, string>}
 */
export const withoutAuthorization = (headers = {}) =>
  Object.fromEntries(Object.entries(headers).filter(([name]) => name.toLowerCase() !== "authorization"));

/**
 * For what is never hedged.
 * @param {Platform} platform
 * @param {string} url
 * @param {LoadOptions} options
 * @returns {Promise<Reply>}
 */
export async function fetchWhole(platform, url, { headers, credentials, signal, timeoutMs, asSent }) {
  if (signal?.aborted) throw abortError();
  const control = new AbortController();
  const stop = () => control.abort();
  const cancelTimer = timeoutMs ? platform.after(timeoutMs, stop) : undefined;
  signal?.addEventListener("abort", stop);
  try {
    const response = await platform.fetch(url, { headers, credentials, signal: control.signal });
    const body = new Uint8Array(await (asSent ? response.clone() : response).arrayBuffer());
    const { status } = response;
    return { status, headers: response.headers, url: response.url, body, ...(asSent && { response }) };
  } catch (error) {
    if (signal?.aborted) throw abortError();
    throw control.signal.aborted ? timeoutError(`no answer within ${timeoutMs} ms`) : error;
  } finally {
    cancelTimer?.();
    signal?.removeEventListener("abort", stop);
  }
}
