// One HTTP exchange that never throws, over plain HTTP/1.1, TLS or HTTP/2.
import http from "node:http";
import http2 from "node:http2";
import https from "node:https";
import { Readable } from "node:stream";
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
/** @typedef {import("node:tls").SecureContext} Trust */

/** One client's HTTP/2 connections, one for each server. */
export class Http2Connections {
  /** @type {Map<string, http2.ClientHttp2Session>} */
  #current = new Map();
  /** @type {Set<http2.ClientHttp2Session>} */
  #open = new Set();

  /** @param {Trust} [secureContext] */
  constructor(secureContext) {
    this.secureContext = secureContext;
  }

  /** @param {string} url */
  get(url) {
    const { origin, pathname, search } = new URL(url);
    let session = this.#current.get(origin);
    if (!session || session.closed || session.destroyed) {
      const settings = { initialWindowSize: 4 << 20 };
      const fresh = http2.connect(origin, { secureContext: this.secureContext, settings });
      fresh.on("connect", () => fresh.destroyed || fresh.setLocalWindowSize(16 << 20));
      fresh.on("error", () => {}).on("close", () => this.#open.delete(fresh));
      fresh.setTimeout(20_000, () => fresh.close());
      this.#open.add(fresh);
      this.#current.set(origin, (session = fresh));
    }
    return session.request({ ":path": pathname + search });
  }

  /** The next request to this server makes a new connection. @param {string} url */
  forget(url) {
    this.#current.delete(new URL(url).origin);
  }

  destroy() {
    this.#open.forEach((session) => session.destroy());
  }
}

/**
 * Gives up after `patience` milliseconds without progress.
 * @param {string} url
 * @param {Pick<http.RequestOptions, "method" | "headers"> & { patience: number, agent?: http.Agent | Http2Connections, body?: Buffer | string | Readable }} options
 * @returns {Promise<Reply>}
 */
export function request(url, { patience, body, agent, ...options }) {
  const t = now();
  return new Promise((resolve) => {
    let done = false;
    /** @param {Omit<Reply, "t" | "end">} reply */
    const finish = (reply) => {
      done = true;
      clearTimeout(timer);
      resolve({ t, end: now(), ...reply });
    };
    /** @param {string} why */
    const fail = (why, cut = false) => {
      if (done) return;
      finish({ status: 0, headers: {}, body: Buffer.from(why), cut });
      if (agent instanceof Http2Connections) agent.forget(url);
      call.destroy();
    };
    /** @param {Readable} stream @param {http.IncomingHttpHeaders} headers */
    const read = (stream, headers, status = 0) => {
      /** @type {Buffer[]} */
      const parts = [];
      stream.on("data", (part) => {
        parts.push(part);
        timer.refresh();
      });
      stream.prependListener("error", (error) => fail(error.message, true));
      stream.on("end", () => {
        const whole = Buffer.concat(parts);
        if (whole.length < Number(headers["content-length"])) fail("a short body", true);
        else finish({ status, headers, body: whole, cut: false });
      });
    };
    const timer = setTimeout(() => fail("no progress"), patience);
    const call =
      agent instanceof Http2Connections
        ? agent
            .get(url)
            .on("response", (headers) =>
              read(/** @type {http2.ClientHttp2Stream} */ (call), headers, headers[":status"]),
            )
            .on("close", () => fail("the stream was closed"))
        : (url.startsWith("https") ? https : http).request(
            url,
            { agent: agent ?? false, ...options },
            (reply) => read(reply, reply.headers, reply.statusCode),
          );
    if (body instanceof Readable) body.on("data", () => done || timer.refresh()).pipe(call);
    else if (call instanceof http.ClientRequest) call.end(body);
    call.on("error", (/** @type {Error} */ error) => fail(error.message));
  });
}

/**
 * Connections of one client. Idle ones are closed before a server would close them.
 * @param {import("./types.js").Protocol} protocol @param {Trust} [secureContext]
 */
export function connections(protocol = "plain", secureContext) {
  if (protocol === "http2") return new Http2Connections(secureContext);
  const options = { keepAlive: true, timeout: 20_000, secureContext };
  return protocol === "tls" ? new https.Agent(options) : new http.Agent(options);
}
