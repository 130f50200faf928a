/**
 * Puts the service worker under every player of this page. Await it before a player loads its master.
 * @param {string} url Of tidewave-worker.js, on the page's own origin.
 * @param {RegistrationOptions} [options]
 * @returns {Promise<boolean>} False where a page can have no service worker, as without HTTPS.
 */
export async function registerWorker(url, options) {
  const workers = globalThis.navigator?.serviceWorker;
  if (!workers) return false;
  const registration = await workers.register(url, options);
  if (!location.href.startsWith(registration.scope))
    throw new Error(`the worker's scope, ${registration.scope}, does not cover this page`);
  const script = new URL(url, location.href).href;
  while (workers.controller?.scriptURL !== script) {
    const changed = new Promise((resolve) =>
      workers.addEventListener("controllerchange", resolve, { once: true }),
    );
    // A page that was loaded with Shift held down has no controller until the worker claims it.
    registration.active?.postMessage("claim");
    await changed;
  }
  return true;
}
