// A loader for hls.js. URLs that are not Tidewave's go to the loader that hls.js came with.
import { Client } from "./client.js";
import { isOk, textOf } from "./exchange.js";
import { isTimeout } from "./platform.js";
import { parseTarget } from "./urls.js";

/** @import { LoadOptions, Reply } from "./exchange.js" */

/**
 * Pages set their headers and cookies in `xhrSetup`, so that is shown a request that notes them, and is never sent.
 * @param {any} xhrSetup
 * @param {any} context
 * @returns {Promise<LoadOptions & {url: string}>}
 */
async function hlsRequestOf(xhrSetup, context) {
  const headers = { ...context.headers };
  let { url } = context;
  const xhr = Object.assign(new XMLHttpRequest(), {
    open: (/** @type {string} */ _, /** @type {string} */ opened) => (url = opened),
    setRequestHeader: (/** @type {string} */ name, /** @type {string} */ value) => (headers[name] = value),
  });
  await xhrSetup?.(xhr, url, context);
  if (context.rangeEnd) headers.Range = `bytes=${context.rangeStart}-${context.rangeEnd - 1}`;
  return { url, headers, credentials: xhr.withCredentials ? "include" : "same-origin" };
}

/**
 * With parts, hls.js can freeze for seconds when steering changes its pathway. The library needs no steering to move it.
 * @param {Reply} reply
 */
function textForHlsJs(reply) {
  const text = textOf(reply);
  const hasParts =
    parseTarget(reply.url)?.file === "low-latency.m3u8" && !text.includes("# Without low latency");
  return hasParts ? text.replace(/^#EXT-X-CONTENT-STEERING:.*\n/m, "") : text;
}

/**
 * Use it as `new Hls({ loader: hlsLoader(Hls) })`. In events, `networkDetails` is then a `Reply`.
 * @template {new (config: any) => object} Loader
 * @param {{DefaultConfig: {loader: Loader}}} Hls
 * @param {Client} [client]
 * @returns {Loader}
 */
export function hlsLoader(Hls, client = new Client()) {
  const Stock = /** @type {any} */ (Hls.DefaultConfig.loader);
  class TidewaveLoader extends Stock {
    /** While a request of the library's is under way. @type {AbortController | undefined} */
    #control;
    /** @type {Reply | undefined} */
    #reply;
    /** @type {any} */
    #callbacks;
    #xhrSetup;

    /** @param {any} config */
    constructor(config) {
      super(config);
      this.#xhrSetup = config.xhrSetup?.bind(this);
    }

    /**
     * @param {any} context
     * @param {any} config
     * @param {any} callbacks
     */
    load(context, config, callbacks) {
      if (!client.handles(context.url)) return this.#leaveToStock(context, config, callbacks);
      this.context = context;
      this.#callbacks = callbacks;
      this.stats.loading.start = performance.now();
      this.#control = new AbortController();
      this.#run(context, config, this.#control.signal);
    }

    abort() {
      if (!this.#callbacks) return super.abort();
      this.#stop();
      this.#callbacks.onAbort?.(this.stats, this.context, this.#reply);
    }

    destroy() {
      this.#stop();
      this.#callbacks = undefined;
      super.destroy();
    }

    /** @param {string} name */
    getResponseHeader(name) {
      return this.#reply ? this.#reply.headers.get(name) : super.getResponseHeader(name);
    }

    /**
     * @param {any} context
     * @param {any} config
     * @param {any} callbacks
     */
    #leaveToStock(context, config, callbacks) {
      this.#control = this.#callbacks = undefined;
      this.stats.loading.start = 0;
      context.url = client.currentUrl(context.url);
      super.load(context, config, callbacks);
    }

    #stop() {
      if (this.#control) this.stats.aborted = true;
      this.#control?.abort();
      this.#control = undefined;
    }

    /**
     * @param {any} context
     * @param {any} config
     * @param {AbortSignal} signal
     */
    async #run(context, config, signal) {
      const { stats } = this;
      const policy = config.loadPolicy;
      /** @type {unknown} */
      let error;
      try {
        const { url, ...request } = await hlsRequestOf(this.#xhrSetup, context);
        if (signal.aborted) return;
        if (!client.handles(url)) return this.#leaveToStock(context, config, this.#callbacks);
        this.#reply = await client.load(url, {
          ...request,
          signal,
          timeoutMs: policy.maxLoadTimeMs,
          firstByteTimeoutMs: policy.maxTimeToFirstByteMs,
          onProgress: ({ loaded, total }) => {
            stats.loading.first ||= performance.now();
            Object.assign(stats, { loaded, total });
          },
        });
      } catch (caught) {
        [error, this.#reply] = [caught, undefined];
      }
      if (signal.aborted) return;
      const reply = this.#reply;
      const code = reply?.status ?? 0;
      // hls.js leaves a master's retries to its loader, and makes all others itself.
      const retry = isTimeout(error) ? policy.timeoutRetry : policy.errorRetry;
      if ((code === 0 || code >= 500) && stats.retry < (retry?.maxNumRetry ?? 0)) {
        stats.retry++;
        setTimeout(() => this.#run(context, config, signal), retry.retryDelayMs);
        return;
      }
      this.#control = undefined;
      if (isTimeout(error)) return this.#callbacks.onTimeout(stats, context, reply);
      if (reply && isOk(reply)) return this.#succeed(context, reply);
      this.#callbacks.onError({ code, text: reply ? textOf(reply) : String(error) }, context, reply, stats);
    }

    /**
     * @param {any} context
     * @param {Reply} reply
     */
    #succeed(context, reply) {
      const { stats } = this;
      const data = context.responseType === "arraybuffer" ? reply.body.buffer : textForHlsJs(reply);
      stats.loading.end = performance.now();
      stats.loading.first ||= stats.loading.end;
      stats.loaded = stats.total = reply.body.length;
      this.#callbacks.onProgress?.(stats, context, data, reply);
      this.#callbacks?.onSuccess({ url: reply.url, data, code: reply.status }, stats, context, reply);
    }
  }
  return /** @type {Loader} */ (/** @type {unknown} */ (TidewaveLoader));
}
