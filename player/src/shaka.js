// A networking plugin for Shaka Player. URLs that are not Tidewave's go to its own.
import { Client } from "./client.js";
import { isOk, textOf } from "./exchange.js";
import { isTimeout } from "./platform.js";

/**
 * Call it before `load()`. It holds for all Shaka players of the page.
 * @param {any} shaka Shaka Player's namespace.
 * @param {Client} [client]
 */
export function installInShaka(shaka, client = new Client()) {
  const { NetworkingEngine, HttpFetchPlugin } = shaka.net;
  const { Severity, Category, Code } = shaka.util.Error;
  const failure = (/** @type {number} */ code, /** @type {unknown[]} */ ...data) =>
    new shaka.util.Error(Severity.RECOVERABLE, Category.NETWORK, code, ...data);

  /**
   * @param {string} uri
   * @param {any} request
   * @param {number} type
   * @param {(ms: number, bytes: number, remaining: number) => void} progressUpdated
   * @param {(headers: object) => void} headersReceived
   * @param {unknown} config
   */
  function plugin(uri, request, type, progressUpdated, headersReceived, config) {
    if (request.method !== "GET" || !client.handles(uri))
      return HttpFetchPlugin.parse(
        client.currentUrl(uri),
        request,
        type,
        progressUpdated,
        headersReceived,
        config,
      );
    const control = new AbortController();
    let [reportedAt, reported, hasHead] = [Date.now(), 0, false];
    const report = (/** @type {number} */ loaded, /** @type {number} */ total) => {
      progressUpdated(Date.now() - reportedAt, loaded - reported, Math.max(0, total - loaded));
      [reportedAt, reported] = [Date.now(), loaded];
    };
    const noteHead = (/** @type {Headers} */ headers) => {
      if (!hasHead) headersReceived(Object.fromEntries(headers));
      hasHead = true;
    };
    const loading = client.load(uri, {
      headers: request.headers,
      credentials: request.allowCrossSiteCredentials ? "include" : "same-origin",
      signal: control.signal,
      timeoutMs: request.retryParameters.timeout,
      onProgress: ({ loaded, total, headers }) => {
        noteHead(headers);
        if (Date.now() - reportedAt > 100) report(loaded, total);
      },
      // Without progress, Shaka Player ends a request after its `connectionTimeout`.
      onWait: () => report(reported, 0),
    });
    const answer = loading.then(
      (reply) => {
        const { status, url, body } = reply;
        const headers = Object.fromEntries(reply.headers);
        noteHead(reply.headers);
        if (!isOk(reply)) throw failure(Code.BAD_HTTP_STATUS, uri, status, textOf(reply), headers, type, url);
        report(body.length, body.length);
        return { uri: url, originalUri: uri, data: body.buffer, status, headers, originalRequest: request };
      },
      (error) => {
        if (control.signal.aborted) throw failure(Code.OPERATION_ABORTED, uri, type);
        throw isTimeout(error)
          ? failure(Code.TIMEOUT, uri, type)
          : failure(Code.HTTP_ERROR, uri, error, type);
      },
    );
    return new shaka.util.AbortableOperation(answer, async () => control.abort());
  }

  for (const scheme of ["http", "https"])
    NetworkingEngine.registerScheme(scheme, plugin, NetworkingEngine.PluginPriority.APPLICATION, true);
  return client;
}
