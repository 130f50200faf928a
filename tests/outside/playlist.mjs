// Reads the playlists that edges serve.

/**
 * @typedef {object} Entry
 * @property {number} number
 * @property {string} uri
 * @property {string} checksum The first 16 hex digits of the SHA-256, from the URI.
 * @property {number} duration In milliseconds.
 * @property {number} period The discontinuity sequence number.
 * @property {string} date
 * @property {string} map The URI of its init segment, if it has one.
 * @property {boolean} gap
 */

/** @typedef {Omit<Entry, "date"> & { index: number, independent: boolean }} Part Its checksum is its `X-CHECKSUM`. */

/** @param {string} uri */
export const checksumIn = (uri) => /-([0-9a-f]{16})\.\w+$/.exec(uri)?.[1] ?? "";

/** @param {string} text */
export function parseMedia(text) {
  /** @param {string} tag */
  const value = (tag) => Number(new RegExp(`^#EXT-X-${tag}:(\\d+)$`, "m").exec(text)?.[1] ?? 0);
  const first = value("MEDIA-SEQUENCE");
  const shown = first + Number(/^#EXT-X-SKIP:SKIPPED-SEGMENTS=(\d+)/m.exec(text)?.[1] ?? 0);
  /** @type {Entry[]} */
  const entries = [];
  /** @type {Part[]} */
  const parts = [];
  /** How many parts follow the last segment. */
  let openParts = 0;
  let period = value("DISCONTINUITY-SEQUENCE");
  let duration = NaN;
  let [date, map, gap] = ["", "", false];
  for (const line of text.split("\n")) {
    if (line === "#EXT-X-DISCONTINUITY") period++;
    else if (line.startsWith("#EXTINF:")) duration = Math.round(parseFloat(line.slice(8)) * 1000);
    else if (line.startsWith("#EXT-X-PROGRAM-DATE-TIME:")) date = line.slice(25);
    else if (line.startsWith("#EXT-X-MAP:")) map = line.split('"')[1];
    else if (line === "#EXT-X-GAP") gap = true;
    else if (line.startsWith("#EXT-X-PART:")) {
      /** @param {string} name */
      const attribute = (name) => new RegExp(`[:,]${name}="?([^",]*)`).exec(line)?.[1] ?? "";
      parts.push({
        number: shown + entries.length,
        index: openParts++,
        uri: attribute("URI"),
        checksum: attribute("X-CHECKSUM"),
        duration: Math.round(Number(attribute("DURATION")) * 1000),
        independent: attribute("INDEPENDENT") === "YES",
        gap: attribute("GAP") === "YES",
        period,
        map,
      });
    } else if (line && !line.startsWith("#")) {
      entries.push({
        number: shown + entries.length,
        uri: line,
        checksum: checksumIn(line),
        duration,
        period,
        date,
        map,
        gap,
      });
      [duration, date, gap, openParts] = [NaN, "", false, 0];
    }
  }
  const ended = /^#EXT-X-ENDLIST$/m.test(text);
  const hint = /^#EXT-X-PRELOAD-HINT:TYPE=PART,URI="(.+?)"/m.exec(text)?.[1];
  const last = shown + entries.length - 1;
  return { first, last, entries, ended, target: value("TARGETDURATION"), parts, openParts, hint };
}

/** The audio group's one playlist comes first, and has no bandwidth. @param {string} text */
export function parseMaster(text) {
  const audio = text.matchAll(/^#EXT-X-MEDIA:.*()URI="(.+?)"/gm);
  const variants = text.matchAll(/^#EXT-X-STREAM-INF:(?:.*,)?BANDWIDTH=(\d+).*\n(.+)$/gm);
  return [...audio, ...variants].map(([, bandwidth, uri]) => ({ bandwidth: Number(bandwidth), uri }));
}

/** The files that an entry names. A gap has none. @param {Entry} entry */
export const filesOf = ({ uri, map, gap }) => (gap ? [] : map ? [map, uri] : [uri]);

/** The path that `uri` names in the playlist at `path`. @param {string} path @param {string} uri */
export const follow = (path, uri) => new URL(uri, `http://edge${path}`).pathname;

export const TOKEN = /\/s\/[^/]+/;

/** @param {string} path */
export const withoutToken = (path) => path.replace(TOKEN, "");
