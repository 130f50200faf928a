// A packager that pushes random bytes as HLS, and records each upload.
import { now, sha256 } from "./record.mjs";
import { connections, request } from "./request.mjs";
import { BANDWIDTHS, SEGMENT_MS } from "./stage.mjs";

/** @import { Node, Put } from "./types.js" */
/** @typedef {Pick<Put, "what" | "shas" | "ends" | "echo"> & { name: string, body: Buffer | string }} File */
/**
 * @typedef {object} Habits
 * @property {string} channel
 * @property {"one" | "any" | "all"} sendsTo One origin until it fails, any for each file, or all three.
 * @property {boolean} dates
 * @property {boolean} rough Whether it restarts, loses segments and ends.
 * @property {boolean} fmp4 Whether segments have init segments, and rendition 0 is an audio group.
 * @property {boolean} loops Whether it crashes every few segments, from its first one on.
 */

const PATIENCE = 1500;
const LONGEST_BACKLOG = 24;
const LISTED = 5;
const SLOTS_BETWEEN_ENDS = 200;

export class Packager {
  #agent = connections();
  /** Each lane uploads one file at a time. @type {Map<string, { tail: Promise<void>, length: number }>} */
  #lanes = new Map();
  /** When each origin last failed. @type {Map<Node, number>} */
  #failed = new Map();
  /** What each rendition has cut since the last restart. @type {{ sha: string, t: number, lost: boolean, echo?: boolean }[][]} */
  #cuts = [];
  #take = 0;
  /** Each rendition's init segment. @type {Buffer[]} */
  #inits = [];
  /** The segments whose upload has begun. */
  #sent = new Set();
  /** The text of each playlist so far. */
  #texts = new Set();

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
    const slots = Math.floor(stage.duration / SEGMENT_MS);
    const endAt = Math.round((Math.min(slots, SLOTS_BETWEEN_ENDS) * random.between(35, 55)) / 100);
    const phase = random.between(0, SEGMENT_MS);
    this.#start();
    for (let slot = 0; slot < slots; slot++) {
      if (!(await stage.rest(stage.began + phase + slot * SEGMENT_MS - now()))) break;
      const { rough, loops } = this.habits;
      const mayStumble = rough && this.#cuts[0].length > (loops ? 0 : LISTED);
      if (mayStumble && random.chance(loops ? 30 : 8)) {
        this.#mishap("restart");
        if (random.chance(50)) await this.#sendEnds();
        this.#start();
      }
      const lost = mayStumble && random.chance(4) ? random.between(0, BANDWIDTHS.length - 1) : -1;
      if (lost >= 0) this.#mishap("loss");
      if (this.#cuts[0].length % 5 === 0) this.#send(0, [this.#master()]);
      BANDWIDTHS.forEach((_, rendition) => this.#cut(slot, rendition, rendition === lost));
      if (rough && slot % SLOTS_BETWEEN_ENDS === endAt) {
        this.#mishap("end");
        await this.#sendEnds();
        this.#start();
        slot += 4;
      }
    }
    await Promise.all([...this.#lanes.values()].map((lane) => lane.tail));
    this.#agent.destroy();
  }

  /** File names and numbers begin again, as ffmpeg's do. The init segments may change. */
  #start() {
    this.#take++;
    this.#cuts = BANDWIDTHS.map(() => []);
    if (this.habits.fmp4 && (this.#take === 1 || this.random.chance(50)))
      this.#inits = BANDWIDTHS.map(() => this.random.bytes(800));
  }

  /** @param {number} rendition @param {number} number */
  #name(rendition, number) {
    return `v${rendition}_${number}.${this.habits.fmp4 ? "m4s" : "ts"}`;
  }

  /** @param {"restart" | "end" | "loss"} kind */
  #mishap(kind) {
    this.stage.record.add("mishap", { t: now(), end: now(), channel: this.habits.channel, kind });
  }

  #sendEnds() {
    const sent = BANDWIDTHS.map((_, rendition) => this.#send(rendition, [this.#playlist(rendition, true)]));
    return Promise.race([Promise.all(sent), this.stage.rest(500)]);
  }

  /** @param {number} slot @param {number} rendition @param {boolean} lost */
  #cut(slot, rendition, lost) {
    const { random, habits } = this;
    const usual = BANDWIDTHS[rendition] / 200;
    const body = random.bytes(random.between(usual / 2, usual * (random.chance(3) ? 40 : 2)));
    const cut = { sha: sha256(body), t: now() };
    const number = this.#cuts[rendition].push({ ...cut, lost }) - 1;
    const [name, init] = [this.#name(rendition, number), this.#inits[rendition]];
    const place = { channel: habits.channel, rendition, slot, take: this.#take };
    this.stage.record.add("made", { ...cut, ...place, init: init && sha256(init) });
    if (init && number === 0) {
      this.#send(rendition, [
        { what: "init", name: `init_${rendition}.mp4`, body: init, shas: [sha256(init)], ends: false },
      ]);
    }
    /** @type {File} */
    const segment = { what: "segment", name, body, shas: [cut.sha], ends: false };
    const overtakes = random.chance(15);
    const playlist = this.#playlist(rendition, false, overtakes);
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
  #playlist(rendition, ends = false, overtakes = false) {
    const listed = this.#cuts[rendition].slice(-LISTED);
    const first = this.#cuts[rendition].length - listed.length;
    const lines = [
      "#EXTM3U",
      "#EXT-X-VERSION:6",
      "#EXT-X-TARGETDURATION:2",
      `#EXT-X-MEDIA-SEQUENCE:${first}`,
    ];
    if (this.habits.fmp4) lines.push(`#EXT-X-MAP:URI="init_${rendition}.mp4"`);
    listed.forEach((_, i) => {
      const date = new Date(this.#cuts[0][0].t + (first + i) * SEGMENT_MS).toISOString();
      if (this.habits.dates) lines.push(`#EXT-X-PROGRAM-DATE-TIME:${date}`);
      lines.push("#EXTINF:2.000,", this.#name(rendition, first + i));
    });
    if (ends) lines.push("#EXT-X-ENDLIST");
    const shas = listed.map((cut) => cut.sha);
    const body = lines.join("\n") + "\n";
    const newest = listed[listed.length - 1];
    const again = this.#texts.has(body) || (ends && newest.echo);
    const echo = ((overtakes || newest.lost) && again) || undefined;
    newest.echo = echo;
    this.#texts.add(body);
    return { what: "playlist", name: `v${rendition}.m3u8`, body, shas, ends, echo };
  }

  /** Queues files behind the rendition's earlier ones. @param {number} rendition @param {File[]} files */
  #send(rendition, files) {
    const copies = this.habits.sendsTo === "all" ? this.stage.all("origin") : [undefined];
    const sent = copies.map((origin) => {
      const name = `${origin?.name}/${rendition}`;
      const lane = this.#lanes.get(name) ?? { tail: Promise.resolve(), length: 0 };
      this.#lanes.set(name, lane);
      for (const file of files) {
        lane.length++;
        lane.tail = lane.tail.then(async () => {
          while (this.stage.open && (lane.length <= LONGEST_BACKLOG || file.what === "init")) {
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
    if (file.what === "segment") this.#sent.add(file.shas[0]);
    const reply = await request(`${origin.url}/ingest/${channel}/${name}`, {
      method: "PUT",
      headers: { authorization: `Bearer ${stage.token}` },
      agent: this.#agent,
      patience: PATIENCE,
      body,
    });
    const { t, end, status } = reply;
    stage.record.add("put", { t, end, channel, origin: origin.name, ...file, status, said: `${reply.body}` });
    const newest = file.shas.at(-1) ?? "";
    const published = status === 200 && file.what === "playlist" && !file.echo && this.#sent.has(newest);
    if (published && !stage.published.has(newest)) {
      stage.published.set(newest, t);
      stage.onPublished(newest);
    }
    const answered = status > 0 && status < 500;
    if (!answered) this.#failed.set(origin, end);
    return answered;
  }
}
