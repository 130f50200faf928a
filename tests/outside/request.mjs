// One HTTP exchange that never throws.
import http from "node:http";
import { now } from "./record.mjs";

/**
 * @typedef {object} Reply
 * @property {number} t When the request began.
 * @property {number} end
 * @property {number} status 0 if no whole reply came, and then the body names the cause.
 * @property {http.IncomingHttpHeaders} headers
 * @property {Buffer} body
 * @property {boolean} cut Whether the server ended the connection inside a body.
 */

/**
 * Gives up after `patience` milliseconds without progress.
 * @param {string} url
 * @param {http.RequestOptions & { patience: number, body?: Buffer | string }} options
 * @returns {Promise<Reply>}
 */
export function request(url, { patience, body, ...options }) {
  const t = now();
  return new Promise((resolve) => {
    /** @param {string} why */
    const fail = (why, cut = false) => {
      clearTimeout(timer);
      resolve({ t, end: now(), status: 0, headers: {}, body: Buffer.from(why), cut });
      call.destroy();
    };
    const timer = setTimeout(() => fail("no progress"), patience);
    const call = http.request(url, { agent: false, ...options }, (reply) => {
      /** @type {Buffer[]} */
      const parts = [];
      reply.on("data", (part) => {
        parts.push(part);
        timer.refresh();
      });
      reply.on("error", (error) => fail(error.message, true));
      reply.on("end", () => {
        clearTimeout(timer);
        const { statusCode: status = 0, headers } = reply;
        resolve({ t, end: now(), status, headers, body: Buffer.concat(parts), cut: false });
      });
    });
    call.on("error", (error) => fail(error.message));
    call.end(body);
  });
}

/** Connections of one client. Idle ones are closed before a server would close them. */
export const connections = () => new http.Agent({ keepAlive: true, timeout: 20_000 });
