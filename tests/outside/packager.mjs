// A packager that pushes random bytes as HLS, and records each upload.
import { now, sha256 } from "./record.mjs";
import { connections, request } from "./request.mjs";
import { BANDWIDTHS, SEGMENT_MS } from "./stage.mjs";

/** @import { Node, Put } from "./types.js" */
/** @typedef {Pick<Put, "what" | "shas" | "ends"> & { name: string, body: Buffer | string }} File */
/**
 * @typedef {object} Habits
 * @property {string} channel
 * @property {"one" | "any" | "all"} sendsTo One origin until it fails, any for each file, or all three.
 * @property {boolean} dates
 * @property {boolean} rough Whether it restarts, loses segments and ends.
 * @property {boolean} fmp4 Whether segments have init segments, and rendition 0 is an audio group.
 * @property {boolean} loops Whether it crashes every few segments, from its first one on.
 * @property {boolean} named Whether its URL numbers each run. If not, it has dates, and the time in its names.
 * @property {number} phase When it cuts its first segment.
 * @property {"main" | "backup"} [source] If the channel has two encoders. They die in turn.
 * @property {boolean} [fullSize]
 * @property {boolean} [dawdles] Whether it often needs a segment's time to restart, as an encoder does.
 */

/** What stands for the reply to an upload whose own process died. */
export const DIED = "the packager died";
const PATIENCE = 1500;
const LONGEST_BACKLOG = 24;
const LISTED = 5;
const SLOTS_BETWEEN_ENDS = 200;
/** Of every 24 segments of a channel with two encoders, each encoder may die after one. It is back within 10 s. */
const DEATHS = { every: 24, main: 7, backup: 19 };

/**
 * The operator puts a source on air, at times when both are up.
 * @param {import("./stage.mjs").Stage} stage @param {import("./cluster.mjs").LocalCluster} cluster
 * @param {import("./random.mjs").Random} random @param {string} channel
 */
export async function keepSwitching(stage, cluster, random, channel) {
  for (let slot = 15; await stage.rest(stage.began + slot * SEGMENT_MS - now()); slot += DEATHS.every / 2) {
    if (stage.left < 8000 || random.chance(30)) continue;
    const [t, source] = [now(), random.pick(["main", "main", "backup"])];
    const done = await cluster.order("switch", channel, source);
    stage.record.add("switch", { t, end: now(), channel, source, done });
  }
}

export class Packager {
  /** What dies with the packager's process. Each lane uploads one file at a time. */
  #process = {
    agent: connections(),
    /** @type {Map<string, { tail: Promise<void>, length: number }>} */
    lanes: new Map(),
    folder: "",
  };
  /** When each origin last failed. @type {Map<Node, number>} */
  #failed = new Map();
  /** What each rendition has cut since the last restart. @type {{ sha: string, t: number, }[][]} */
  #cuts = [];
  /** What a run with no number has in its names. */
  #stamp = "";
  #take = 0;
  /** Each rendition's init segment. @type {Buffer[]} */
  #inits = [];
  /** The segments whose upload has begun. */
  #sent = new Set();

  /**
   * @param {import("./stage.mjs").Stage} stage
   * @param {import("./random.mjs").Random} random
   * @param {Habits} habits
   */
  constructor(stage, random, habits) {
    this.stage = stage;
    this.random = random;
    this.routes = random.fork("routes");
    this.habits = habits;
    this.origin = random.pick(stage.all("origin"));
  }

  async run() {
    const { stage, random } = this;
    const { rough, loops, source, phase, dawdles } = this.habits;
    const slots = Math.floor(stage.duration / SEGMENT_MS);
    const endAt = Math.round((Math.min(slots, SLOTS_BETWEEN_ENDS) * random.between(35, 55)) / 100);
    let zero = stage.began + phase;
    const after = (/** @type {number} */ t) => Math.max(0, Math.ceil((t - zero) / SEGMENT_MS));
    this.#start();
    for (let slot = after(now()); zero + slot * SEGMENT_MS < stage.began + stage.duration; slot++) {
      if (!(await stage.rest(zero + slot * SEGMENT_MS - now()))) break;
      const mayStumble = rough && this.#cuts[0].length >= (loops ? 0 : LISTED);
      const lost = mayStumble && this.#cuts[0].length && random.chance(4) ? random.between(0, 2) : -1;
      if (this.#cuts[0].length % 5 === 0) this.#send(0, [this.#master()]);
      const place = source === "backup" ? slot + 0.5 : slot;
      BANDWIDTHS.forEach((_, rendition) => this.#cut(place, rendition, rendition === lost));
      if (source && slot % DEATHS.every === DEATHS[source] && stage.left > 8000 && random.chance(80)) {
        await this.#die("restart", false, random.pick([100, random.between(100, 6000)]));
        slot = after(now() + SEGMENT_MS) - 1;
      } else if (rough && slot % SLOTS_BETWEEN_ENDS === endAt) {
        await this.#die("end", true, 8000);
        zero = now() - slot * SEGMENT_MS;
      } else if (mayStumble && stage.left > 8000 && random.chance(loops ? 30 : 8)) {
        const [ends, downFor] = [random.chance(50), random.between(100, 300)];
        await this.#die("restart", ends, dawdles && !ends && random.chance(70) ? SEGMENT_MS : downFor);
        zero = now() - slot * SEGMENT_MS;
      }
    }
    await Promise.all([...this.#process.lanes.values()].map((lane) => lane.tail));
    this.#process.agent.destroy();
  }

  /** A new process has no connections and no backlog. Names and numbers begin again, as ffmpeg's do. */
  #start() {
    const { channel, named, source = "main", fmp4 } = this.habits;
    const folder = named ? `${channel}@${source}.${Math.round(now())}` : `${channel}@${source}`;
    this.#stamp = named ? "" : `${Date.now()}_`;
    this.#process.agent.destroy();
    this.#process = { agent: connections(), lanes: new Map(), folder };
    this.#take += this.#take || source === "main" ? 1 : 1_000_000;
    this.#cuts = BANDWIDTHS.map(() => []);
    if (fmp4 && (!this.#inits.length || this.random.chance(50)))
      this.#inits = BANDWIDTHS.map(() => this.random.bytes(800));
  }

  /** It may die in the middle of its uploads. @param {"restart" | "end"} kind @param {boolean} ends @param {number} downFor */
  async #die(kind, ends, downFor) {
    const { stage, random, habits } = this;
    const t = now();
    await stage.rest(random.pick([5, 20, 300, 300]));
    if (ends) await this.#sendEnds();
    this.#process.agent.destroy();
    this.#process = { ...this.#process };
    stage.moments.emit("death");
    await stage.rest(downFor);
    this.#start();
    stage.record.add("downtime", { t, end: now(), channel: habits.channel, source: habits.source, kind });
  }

  /** @param {number} rendition @param {number} number */
  #name(rendition, number) {
    return `v${rendition}_${this.#stamp}${number}.${this.habits.fmp4 ? "m4s" : "ts"}`;
  }

  #sendEnds() {
    const sent = BANDWIDTHS.map((_, rendition) => this.#send(rendition, [this.#playlist(rendition, true)]));
    return Promise.race([Promise.all(sent), this.stage.rest(500)]);
  }

  /** @param {number} slot @param {number} rendition @param {boolean} lost */
  #cut(slot, rendition, lost) {
    const { random, habits } = this;
    const size = (BANDWIDTHS[rendition] * SEGMENT_MS) / 8000;
    const [least, most] = habits.fullSize ? [0.9, 1.1] : [0.01, random.chance(3) ? 0.8 : 0.04];
    const body = random.bytes(random.between(Math.round(size * least), Math.round(size * most)));
    if (habits.source !== "backup") this.stage.bytes += body.length;
    const cut = { sha: sha256(body), t: now() };
    const number = this.#cuts[rendition].push(cut) - 1;
    const [name, init] = [this.#name(rendition, number), this.#inits[rendition]];
    const place = { channel: habits.channel, rendition, slot, take: this.#take, name };
    this.stage.record.add("made", {
      ...cut,
      ...place,
      named: habits.named,
      source: habits.source,
      init: init && sha256(init),
    });
    if (init && number === 0) {
      this.#send(rendition, [
        {
          what: "init",
          name: `init_${this.#stamp}${rendition}.mp4`,
          body: init,
          shas: [sha256(init)],
          ends: false,
        },
      ]);
    }
    /** @type {File} */
    const segment = { what: "segment", name, body, shas: [cut.sha], ends: false };
    const overtakes = random.chance(15);
    const playlist = this.#playlist(rendition);
    this.#send(rendition, lost ? [playlist] : overtakes ? [playlist, segment] : [segment, playlist]);
  }

  /** @returns {File} */
  #master() {
    const audio = this.habits.fmp4 ? ',AUDIO="sound"' : "";
    const variants = BANDWIDTHS.map((bandwidth, i) =>
      audio && i === 0
        ? '#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="main",DEFAULT=YES,URI="v0.m3u8"\n'
        : `#EXT-X-STREAM-INF:BANDWIDTH=${bandwidth}${audio}\nv${i}.m3u8\n`,
    );
    return {
      what: "master",
      name: "master.m3u8",
      body: `#EXTM3U\n${variants.join("")}`,
      shas: [],
      ends: false,
    };
  }

  /** @param {number} rendition @returns {File} */
  #playlist(rendition, ends = false) {
    const listed = this.#cuts[rendition].slice(-LISTED);
    const first = this.#cuts[rendition].length - listed.length;
    const lines = [
      "#EXTM3U",
      "#EXT-X-VERSION:6",
      "#EXT-X-TARGETDURATION:2",
      `#EXT-X-MEDIA-SEQUENCE:${first}`,
    ];
    if (this.habits.fmp4) lines.push(`#EXT-X-MAP:URI="init_${this.#stamp}${rendition}.mp4"`);
    listed.forEach((_, i) => {
      const date = new Date(this.#cuts[0][0].t + (first + i) * SEGMENT_MS).toISOString();
      if (this.habits.dates || !this.habits.named) lines.push(`#EXT-X-PROGRAM-DATE-TIME:${date}`);
      lines.push("#EXTINF:2.000,", this.#name(rendition, first + i));
    });
    if (ends) lines.push("#EXT-X-ENDLIST");
    const shas = listed.map((cut) => cut.sha);
    const body = lines.join("\n") + "\n";
    return { what: "playlist", name: `v${rendition}.m3u8`, body, shas, ends };
  }

  /** Queues files behind the rendition's earlier ones. @param {number} rendition @param {File[]} files */
  #send(rendition, files) {
    const copies = this.habits.sendsTo === "all" ? this.stage.all("origin") : [undefined];
    const process = this.#process;
    const alive = () => this.stage.open && process === this.#process;
    const sent = copies.map((origin) => {
      const name = `${origin?.name}/${rendition}`;
      const lane = process.lanes.get(name) ?? { tail: Promise.resolve(), length: 0 };
      process.lanes.set(name, lane);
      for (const file of files) {
        lane.length++;
        lane.tail = lane.tail.then(async () => {
          while (alive() && (lane.length <= LONGEST_BACKLOG || file.what === "init")) {
            if (await this.#put(origin ?? this.#choose(), file)) break;
            await this.stage.rest(origin ? 500 : 50);
          }
          lane.length--;
        });
      }
      return lane.tail;
    });
    return Promise.all(sent);
  }

  #choose() {
    const origins = this.stage.all("origin");
    const good = origins.filter((origin) => now() - (this.#failed.get(origin) ?? 0) > 10_000);
    if (this.habits.sendsTo === "any" || !good.includes(this.origin)) {
      this.origin = this.routes.pick(good.length ? good : origins);
    }
    return this.origin;
  }

  /** Says whether the origin gave a final answer. @param {Node} origin @param {File} file */
  async #put(origin, { name, body, ...file }) {
    const { stage } = this;
    const { channel } = this.habits;
    const process = this.#process;
    if (file.what === "segment") {
      this.#sent.add(file.shas[0]);
      stage.moments.emit("upload", file.shas[0]);
    }
    const reply = await request(`${origin.url}/ingest/${process.folder}/${name}`, {
      method: "PUT",
      headers: { authorization: `Bearer ${stage.token}` },
      agent: process.agent,
      patience: PATIENCE,
      body,
    });
    const { t, end, status } = reply;
    const died = !status && process !== this.#process;
    const said = died ? DIED : `${reply.body}`;
    stage.record.add("put", { t, end, channel, origin: origin.name, ...file, status, said });
    const newest = file.shas.at(-1) ?? "";
    const published = status === 200 && file.what === "playlist" && this.#sent.has(newest);
    if (published && !stage.published.has(newest)) {
      stage.published.set(newest, t);
      stage.onPublished(newest, Number(name[1]));
    }
    const answered = status > 0 && status < 500;
    if (!answered && !died) this.#failed.set(origin, end);
    return answered;
  }
}
