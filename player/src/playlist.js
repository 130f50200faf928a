// The little that the library reads of a playlist or an MPD: how far it goes, and how often it grows.

/**
 * @typedef {object} Outline
 * @property {number} first The first segment's number.
 * @property {number} end The number after the last whole segment's, or an MPD's `publishTime`.
 * @property {number} parts Those that follow that segment.
 * @property {boolean} hasEnded
 * @property {number} segmentMs Zero if it does not tell.
 * @property {number} partMs Zero without low latency.
 */

/**
 * @param {string} text
 * @returns {Outline | undefined} None for any other text, such as a captive portal's page.
 */
export function outlineOf(text) {
  const number = (/** @type {RegExp} */ pattern) => Number(pattern.exec(text)?.[1]) || 0;
  if (text.startsWith("#EXTM3U")) {
    const first = number(/^#EXT-X-MEDIA-SEQUENCE:(\d+)/m);
    const entries = text.split("\n#EXTINF:");
    return {
      first,
      end: first + number(/^#EXT-X-SKIP:.*SKIPPED-SEGMENTS=(\d+)/m) + entries.length - 1,
      parts: entries[entries.length - 1].split("\n#EXT-X-PART:").length - 1,
      hasEnded: /^#EXT-X-ENDLIST/m.test(text),
      segmentMs:
        1000 *
        Math.max(
          0,
          ...entries
            .slice(1)
            .slice(-5)
            .map((entry) => parseFloat(entry) || 0),
        ),
      partMs: 1000 * number(/^#EXT-X-PART-INF:PART-TARGET=([\d.]+)/m),
    };
  }
  const root = /<MPD\b[^>]*>/.exec(text)?.[0];
  if (!root) return undefined;
  return {
    first: 0,
    // A static MPD has none, and follows all others.
    end: Date.parse(/ publishTime="(.*?)"/.exec(root)?.[1] ?? "") || Infinity,
    parts: 0,
    hasEnded: root.includes(" mediaPresentationDuration="),
    segmentMs:
      (1000 * number(/<S [^>]*?\bd="(\d+)"/)) / (number(/<SegmentTemplate [^>]*?timescale="(\d+)"/) || 1),
    partMs: 0,
  };
}

/**
 * @param {Outline} next
 * @param {Outline | undefined} shown
 */
export function isOlder(next, shown) {
  if (!shown) return false;
  if (next.first < shown.first || next.end < shown.end || (shown.hasEnded && !next.hasEnded)) return true;
  return next.end === shown.end && next.parts < shown.parts && !next.hasEnded;
}
