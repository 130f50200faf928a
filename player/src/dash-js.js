// Takes the place of dash.js's XHRLoader. URLs that are not Tidewave's go to the original.
import { Client } from "./client.js";
import { textOf } from "./exchange.js";
import { isTimeout } from "./platform.js";

/**
 * Call it before `initialize()`.
 * @param {{extend(name: string, extension: object, override: boolean): void}} player
 * @param {Client} [client]
 */
export function installInDashJs(player, client = new Client()) {
  /** @this {any} */
  function extension() {
    const stock = { ...this.parent };
    /** @type {Set<AbortController>} */
    const underWay = new Set();

    /**
     * @param {any} request
     * @param {any} response
     */
    function load(request, response) {
      request.url = client.currentUrl(request.url);
      if (request.method !== "GET" || !client.handles(request.url)) return stock.load(request, response);
      const { onloadend, onprogress, onabort, ontimeout } = request.customData;
      const control = new AbortController();
      underWay.add(control);
      request.customData.abort = () => {
        if (!underWay.delete(control)) return;
        control.abort();
        onabort?.();
      };
      const headers = Object.fromEntries(Object.entries(request.headers ?? {}).filter(([, value]) => value));
      client
        .load(request.url, {
          headers,
          credentials: request.credentials === "include" ? "include" : "same-origin",
          signal: control.signal,
          timeoutMs: request.timeout,
          onProgress: ({ loaded, total }) => onprogress?.({ loaded, total, lengthComputable: total > 0 }),
        })
        .then(
          (reply) =>
            Object.assign(response, {
              url: reply.url,
              status: reply.status,
              statusText: "",
              headers: Object.fromEntries(reply.headers),
              data: request.responseType === "arraybuffer" ? reply.body.buffer : textOf(reply),
            }),
          (error) => isTimeout(error) && ontimeout?.({ lengthComputable: false }),
        )
        .then(() => underWay.delete(control) && onloadend?.());
      return true;
    }

    /** @param {string} name A method that ends all requests. */
    const ending = (name) => () => {
      for (const control of underWay) control.abort();
      underWay.clear();
      stock[name]();
    };
    return {
      load,
      abort: ending("abort"),
      reset: ending("reset"),
      resetInitialSettings: ending("resetInitialSettings"),
    };
  }

  player.extend("XHRLoader", extension, true);
  return client;
}
