// Turns the core's answers into the `Response` that a service worker owes a page.
import { isOk } from "./exchange.js";

/** @import { Client } from "./client.js" */
/** @import { LoadOptions, Progress, Reply } from "./exchange.js" */
/** @import { Bytes } from "./platform.js" */

/**
 * @param {Headers} given
 * @param {number} length
 */
function wholeHeaders(given, length) {
  const headers = new Headers(given);
  headers.delete("Content-Encoding");
  headers.set("Content-Length", `${length}`);
  return headers;
}

/** @param {Reply} reply */
export function responseOf({ response, status, headers, body }) {
  return (
    response ??
    new Response(body.length > 0 ? body : null, { status, headers: wholeHeaders(headers, body.length) })
  );
}

/**
 * Passes a segment's bytes on as they come, so that the player measures its true speed. The last wait for the
 * checksum, and the body fails unless all that went before were right.
 * @param {Client} client
 * @param {string} url
 * @param {LoadOptions} options
 * @returns {Promise<Response>}
 */
export function streamSegment(client, url, options) {
  const control = new AbortController();
  options.signal?.addEventListener("abort", () => control.abort());
  /** @type {ReadableStreamDefaultController<Bytes> | undefined} */
  let stream;
  /** @type {Bytes[]} */
  const sent = [];
  return new Promise((resolve, reject) => {
    const onProgress = (/** @type {Progress} */ { chunk, loaded, total, headers }) => {
      if (loaded >= total || (!stream && loaded > chunk.length)) return;
      if (!stream) {
        const body = new ReadableStream({
          start: (opened) => void (stream = opened),
          cancel: () => control.abort(),
        });
        resolve(new Response(body, { headers: wholeHeaders(headers, total) }));
      }
      sent.push(chunk);
      stream?.enqueue(chunk.slice());
    };
    const finish = (/** @type {Reply} */ reply) => {
      if (!stream) return resolve(responseOf(reply));
      let at = 0;
      const wasRight = sent.every((chunk) => chunk.every((byte) => byte === reply.body[at++]));
      if (!isOk(reply) || !wasRight) throw new Error("the bytes that were passed on are not the segment's");
      if (at < reply.body.length) stream.enqueue(reply.body.subarray(at));
      stream.close();
    };
    client
      .load(url, { ...options, signal: control.signal, onProgress })
      .then(finish)
      .catch((error) => (stream ? stream.error(error) : reject(error)));
  });
}
