/** For the worker to take the page over, which it cannot while another with a narrower scope has it. */
const LONGEST_WAIT_MS = 10_000;

/**
 * Puts the service worker under every player of this page. Await it before a player loads its master.
 * @param {string} url Of tidewave-worker.js, on the page's own origin.
 * @param {RegistrationOptions} [options]
 * @returns {Promise<boolean>} False where a page can have no service worker, as without HTTPS or with cookies
 *   blocked. Its player then plays without the library.
 */
export async function registerWorker(url, options) {
  let workers, registration;
  try {
    // In a sandboxed frame even this throws.
    workers = globalThis.navigator?.serviceWorker;
    if (!workers) return false;
    registration = await workers.register(url, options);
  } catch (error) {
    console.warn("Tidewave's service worker was not registered:", error);
    return false;
  }
  if (!location.href.startsWith(registration.scope))
    throw new Error(`the worker's scope, ${registration.scope}, does not cover this page`);
  const script = new URL(url, location.href).href;
  while (workers.controller?.scriptURL !== script) {
    const changed = new Promise((resolve) => {
      workers.addEventListener("controllerchange", () => resolve(true), { once: true });
      setTimeout(resolve, LONGEST_WAIT_MS, false);
    });
    // A page that was loaded with Shift held down has no controller until the worker claims it.
    registration.active?.postMessage("claim");
    if (!(await changed)) return false;
  }
  return true;
}
