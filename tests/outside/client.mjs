// One player's connections to the edges. It records every request.
import { follow, parseMaster, parseMedia, withoutToken } from "./playlist.mjs";
import { sha256 } from "./record.mjs";
import { connections, request } from "./request.mjs";
import { BANDWIDTHS } from "./stage.mjs";

/** @import { Get, Node } from "./types.js" */
/** @typedef {{ path: string, rendition: number }} Variant */

/** Thousands of players get the same text. @type {Map<string, ReturnType<typeof parseMedia>>} */
const parsed = new Map();

/** @param {string} text */
function parseOnce(text) {
  if (parsed.size > 500) parsed.clear();
  const list = parsed.get(text) ?? parseMedia(text);
  parsed.set(text, list);
  return list;
}

export class Client {
  #agent = connections();
  patience = 2000;

  /** @param {import("./stage.mjs").Stage} stage @param {Get["who"]} who @param {string} channel */
  constructor(stage, who, channel) {
    this.stage = stage;
    this.who = who;
    this.channel = channel;
    this.session = ++stage.sessions;
  }

  /** Starts a session. No variants means none. @param {Node} edge @returns {Promise<Variant[]>} */
  async join(edge, master = "master") {
    const path = `/live/${this.channel}/${master}.m3u8`;
    const reply = await this.#get(edge, "master", { path, rendition: -1 });
    return parseMaster(reply.status === 200 ? `${reply.body}` : "").map(({ bandwidth, uri }) => ({
      path: follow(path, uri),
      rendition: bandwidth ? BANDWIDTHS.indexOf(bandwidth) : 0,
    }));
  }

  /** @param {Node} edge @param {Variant} variant @param {number} [awaited] Makes it a blocking reload. */
  async playlist(edge, variant, awaited) {
    const reply = await this.#get(edge, "playlist", variant, awaited);
    return reply.status === 200 ? parseOnce(`${reply.body}`) : undefined;
  }

  /** Says whether it came. @param {Node} edge @param {string} path */
  async segment(edge, path) {
    return (await this.#get(edge, "segment", { path, rendition: -1 })).status === 200;
  }

  close() {
    this.#agent.destroy();
  }

  /** @param {Node} edge @param {Get["what"]} what @param {Variant} target @param {number} [awaited] */
  async #get(edge, what, { path, rendition }, awaited) {
    const { stage, who, session, channel, patience } = this;
    // Each edge is judged by its own answers, so it is asked not to redirect.
    const query = awaited === undefined ? "?stay" : `?stay&_HLS_msn=${awaited}`;
    const reply = await request(edge.url + path + query, { agent: this.#agent, patience });
    const { t, end, status, headers } = reply;
    const sha = sha256(reply.body);
    let body = status === 200 ? sha : `${reply.body}`.trim();
    if (status === 200 && what === "playlist") body = stage.record.intern(sha, reply.body);
    const digest = `sha-256=:${Buffer.from(sha, "hex").toString("base64")}:`;
    stage.record.add("get", {
      ...{ t, end, who, session, edge: edge.name, channel, rendition, what, status, body, awaited },
      path: withoutToken(path),
      cut: reply.cut || undefined,
      badDigest: (status === 200 && what !== "master" && headers["repr-digest"] !== digest) || undefined,
      retryAfter: Number(headers["retry-after"]) || undefined,
      lowered: Number(/\bmb=(\d+)/.exec(`${headers["cmsd-dynamic"]}`)?.[1]) * 1000 || undefined,
    });
    return reply;
  }
}
