// What a new viewer gets from an edge, as text that is the same in every session.
import assert from "node:assert/strict";

/** @param {string | URL} url */
async function get(url) {
  const reply = await fetch(url);
  assert.equal(reply.status, 200, `${url}`);
  return { url: reply.url, text: await reply.text() };
}

/** @param {string} text */
const withoutSessions = (text) => text.replace(/\bs\/[\w.~-]{20,}\//g, "s/TOKEN/");

/**
 * The MPD at this URL, or else the master and all playlists that it names.
 * @param {string} url
 * @returns {Promise<{text: string, files: URL[]}>} With the files that those playlists list.
 */
export async function servedAt(url) {
  const first = await get(url);
  let text = first.text;
  const files = [];
  for (const playlist of text.startsWith("#EXTM3U") ? urlsOf(first) : []) {
    const media = await get(playlist);
    text += `\n${media.text}`;
    files.push(...urlsOf(media));
  }
  return { text: withoutSessions(text), files };
}

/** Leaves out gaps, and parts that are only hinted. @param {{url: string, text: string}} playlist */
function urlsOf({ url, text }) {
  const listed = text.replace(/^#EXT-X-GAP\n(#.*\n)*.*\n|^#EXT-X-(PRELOAD-HINT|RENDITION-REPORT).*\n/gm, "");
  return [...listed.matchAll(/^[^#\n].*|(?<=[:,]URI=")[^"]+/gm)].map(([name]) => new URL(name, url));
}
