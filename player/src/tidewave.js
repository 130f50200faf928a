export { Client } from "./client.js";
export { installInDashJs } from "./dash-js.js";
export { hlsLoader } from "./hls-js.js";
export { registerWorker } from "./register-worker.js";
export { installInShaka } from "./shaka.js";

/** @typedef {import("./client.js").ClientOptions} ClientOptions */
/** @typedef {import("./exchange.js").LoadOptions} LoadOptions */
/** @typedef {import("./exchange.js").Reply} Reply */
