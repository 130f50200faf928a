// One server's try at a request. It can go on from the byte that another has reached.

/** @import { LoadOptions, Reply } from "./exchange.js" */
/** @import { Site } from "./health-check.js" */
/** @import { Bytes, Platform } from "./platform.js" */

export class Attempt {
  /** @type {Bytes[]} */
  chunks = [];
  /** With the bytes that it took over. */
  received = 0;
  /** Zero while it is unknown, and for a compressed body. */
  total = 0;
  /** @type {number | undefined} */
  headAt;
  /** @type {Headers | undefined} */
  headers;
  isResumed = false;
  /** Its bytes have all come, and are being checked. */
  isComplete = false;
  isRunning = true;
  hasFailed = false;
  #control = new AbortController();
  #platform;
  #cache;

  /**
   * @param {Platform} platform
   * @param {Site} site
   * @param {RequestCache} [cache]
   */
  constructor(platform, site, cache) {
    this.#cache = cache;
    this.#platform = platform;
    this.site = site;
    this.beganAt = this.heardAt = platform.now();
  }

  stop() {
    // An abort would also break a `Response` that is kept for the player.
    if (this.isRunning && !this.isComplete) this.#control.abort();
    this.isRunning = false;
  }

  /**
   * @param {string} path
   * @param {LoadOptions} options
   * @param {Attempt | undefined} forerunner Whose bytes need not come again.
   * @param {(chunk: Bytes) => void} onChunk Only for a body that is no error's.
   * @returns {Promise<Reply>}
   */
  async run(path, { headers, credentials, asSent }, forerunner, onChunk) {
    const [taken, from] = [[...(forerunner?.chunks ?? [])], forerunner?.received ?? 0];
    const response = await this.#platform.fetch(this.site.base + path, {
      headers: from > 0 ? { ...headers, Range: `bytes=${from}-` } : headers,
      credentials,
      ...(this.#cache && { cache: this.#cache }),
      signal: this.#control.signal,
    });
    this.headAt = this.#hear();
    this.isResumed = from > 0 && response.status === 206;
    // The first server's describe the whole, and have its digest.
    this.headers = (this.isResumed && forerunner?.headers) || response.headers;
    if (this.isResumed) [this.chunks, this.received] = [taken, from];
    const length = response.headers.has("Content-Encoding")
      ? 0
      : Number(response.headers.get("Content-Length"));
    if (response.ok && length > 0) this.total = this.received + length;

    const reader = (asSent ? response.clone() : response).body?.getReader();
    for (let chunk; (chunk = (await reader?.read())?.value);) {
      this.#hear();
      this.chunks.push(chunk);
      if (!response.ok) continue;
      this.received += chunk.length;
      if (this.isRunning) onChunk(chunk);
    }
    this.isComplete = true;
    const status = this.isResumed ? 200 : response.status;
    return {
      status,
      headers: this.headers,
      url: response.url,
      body: this.#body(),
      ...(asSent && { response }),
    };
  }

  #hear() {
    this.site.hear();
    return (this.heardAt = this.#platform.now());
  }

  #body() {
    const body = new Uint8Array(this.chunks.reduce((size, chunk) => size + chunk.length, 0));
    let at = 0;
    for (const chunk of this.chunks) {
      body.set(chunk, at);
      at += chunk.length;
    }
    return body;
  }
}
