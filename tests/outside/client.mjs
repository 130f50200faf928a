// One player's connections to the edges. It records every request, and each hop of a redirect.
import { follow, parseMaster, parseMedia, withoutToken } from "./playlist.mjs";
import { sha256 } from "./record.mjs";
import { connections, request } from "./request.mjs";
import { BANDWIDTHS } from "./stage.mjs";

/** @import { Get, Node, Protocol } from "./types.js" */
/** @typedef {{ path: string, rendition: number }} Variant */

/** ffmpeg follows no more redirects than this. */
export const MOST_HOPS = 8;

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
  #agent;
  patience = 2000;
  /** Monitors ask each edge for its own answer, and players follow redirects. */
  stays = true;

  /**
   * @param {import("./stage.mjs").Stage} stage @param {Get["who"]} who @param {string} channel
   * @param {Protocol} protocol
   */
  constructor(stage, who, channel, protocol = "plain") {
    this.stage = stage;
    this.who = who;
    this.channel = channel;
    this.protocol = protocol;
    this.session = ++stage.sessions;
    this.#agent = connections(protocol, stage.trust);
  }

  /** Starts a session. No variants means none. @param {Node} node An edge or a router. */
  async join(node, master = "master") {
    const asked = { path: `/live/${this.channel}/${master}.m3u8`, rendition: -1 };
    const { status, body, edge, path } = await this.#follow(node, "master", asked);
    const variants = parseMaster(status === 200 ? `${body}` : "").map(({ bandwidth, uri }) => ({
      path: follow(path, uri),
      rendition: bandwidth ? BANDWIDTHS.indexOf(bandwidth) : 0,
    }));
    return { status, edge, variants };
  }

  /** @param {Node} node @param {Variant} variant @param {number} [awaited] Makes it a blocking reload. @param {number} [awaitedPart] */
  async playlist(node, variant, awaited, awaitedPart) {
    const { status, body, edge, path } = await this.#follow(node, "playlist", variant, awaited, awaitedPart);
    return status === 200 ? { ...parseOnce(`${body}`), edge, path } : undefined;
  }

  /** Says whether it came. @param {Node} edge @param {string} path */
  async segment(edge, path) {
    return (await this.#follow(edge, "segment", { path, rendition: -1 })).status === 200;
  }

  /** @param {Node} node */
  urlOf(node) {
    return this.protocol === "plain" ? node.url : `${node.tls_url}`;
  }

  close() {
    this.#agent.destroy();
  }

  /** @param {Node} edge @param {Get["what"]} what @param {Variant} target @param {number} [awaited] @param {number} [awaitedPart] */
  async #follow(edge, what, { path, rendition }, awaited, awaitedPart) {
    const { stage, who, session, channel, patience, stays, protocol } = this;
    let query = !stays ? "" : awaited === undefined ? "?stay" : `?stay&_HLS_msn=${awaited}`;
    if (awaitedPart !== undefined) query += `&_HLS_part=${awaitedPart}`;
    for (let hop = 0; ; hop++) {
      const url = this.urlOf(edge) + path + query;
      const reply = await request(url, { agent: this.#agent, patience });
      const { t, end, status, headers } = reply;
      const sha = sha256(reply.body);
      let body = status === 200 ? sha : `${reply.body}`.trim();
      if (status === 200 && what === "playlist") body = stage.record.intern(sha, reply.body);
      const digest = `sha-256=:${Buffer.from(sha, "hex").toString("base64")}:`;
      const location = headers.location ? new URL(headers.location, url) : undefined;
      const next = location && stage.setup.nodes.find((node) => this.urlOf(node) === location.origin);
      stage.record.add("get", {
        ...{ t, end, who, session, edge: edge.name, channel, rendition, what, status, body, awaited },
        awaitedPart,
        path: withoutToken(path),
        protocol: protocol === "plain" ? undefined : protocol,
        follows: !stays || undefined,
        hop: hop || undefined,
        to: location && { edge: next?.name ?? location.origin, path: withoutToken(location.pathname) },
        cut: reply.cut || undefined,
        badDigest: (status === 200 && what !== "master" && headers["repr-digest"] !== digest) || undefined,
        retryAfter: Number(headers["retry-after"]) || undefined,
        lowered:
          Number(/;(?:mb|tidewave-ceiling)=(\d+)/.exec(`${headers["cmsd-dynamic"]}`)?.[1]) * 1000 ||
          undefined,
      });
      if (!next || hop === MOST_HOPS) return { ...reply, edge, path };
      [edge, path, query] = [next, location.pathname, location.search];
    }
  }
}
