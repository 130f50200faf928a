// What a URL of Tidewave's asks for.

/**
 * @typedef {object} Target
 * @property {"master" | "playlist" | "segment"} kind An MPD is a playlist here, and a part or a key a segment.
 * @property {string} base The site's URL.
 * @property {string} channel
 * @property {string} token Empty for a master, and for a segment at another CDN.
 * @property {string} event
 * @property {string} file
 * @property {string} path All that follows `base`, with the query.
 * @property {boolean} isBlocking The edge holds it until the encoder has made it.
 */

const MASTER_URL =
  /^(.*?)(\/live\/([^/?]+)\/((?:master|rewind|previous|low-latency)\.m3u8|manifest\.mpd)(?:\?.*)?)$/;
const EVENT_URL =
  /^(.*?)(\/(?:live\/([^/?]+)\/s\/([^/?]+)|overflow\/[^/?]+\/[^/?]+)\/(\d+)\/([^/?]+)(?:\?.*)?)$/;

/**
 * @param {string} url
 * @returns {Target | undefined} None for a URL that the library leaves to the player.
 */
export function parseTarget(url) {
  let absolute;
  try {
    absolute = new URL(url, globalThis.location?.href);
  } catch {
    return undefined;
  }
  if (!/^https?:$/.test(absolute.protocol)) return undefined;
  absolute.hash = "";
  const master = MASTER_URL.exec(absolute.href);
  if (master && !master[1].includes("?")) {
    const [, base, path, channel, file] = master;
    return { kind: "master", base, channel, token: "", event: "", file, path, isBlocking: false };
  }
  const match = EVENT_URL.exec(absolute.href);
  // Such a path may also stand in the query of a URL that is not ours.
  if (!match || match[1].includes("?")) return undefined;
  const [, base, path, channel = "", token = "", event, file] = match;
  const kind = /\.(m3u8|mpd)$/.test(file) ? "playlist" : "segment";
  const isBlocking = absolute.searchParams.has("_HLS_msn") || /^p\d+-\d+\.\d+\./.test(file);
  return { kind, base, channel, token, event, file, path, isBlocking };
}

/** @param {string} url */
export const steeringTokenOf = (url) =>
  /^[^?]*\/live\/[^/?]+\/s\/([^/?]+)\/steering\.json(\?|$)/.exec(url)?.[1];

/**
 * The same path in another session.
 * @param {{path: string, token: string}} target
 * @param {string} token
 */
export const pathWithToken = (target, token) =>
  target.path.replace(`/s/${target.token}/`, () => `/s/${token}/`);

/**
 * The sites that a master or an MPD names. None, if it lacks the header.
 * @param {Headers} headers
 */
export function backupsIn(headers) {
  return (headers.get("Tidewave-Backups") ?? "")
    .split(/[\s,]+/)
    .filter((url) => /^https?:\/\/./.test(url) && parseTarget(`${url}/live/x/master.m3u8`))
    .map((url) => new URL(url).href.replace(/\/$/, ""));
}
