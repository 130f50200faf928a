// A packager that uploads each CMAF segment while it makes it, and now and then dies in the middle of one.
import { PassThrough } from "node:stream";
import { chunk, initSegment } from "./cmaf.mjs";
import { now, sha256 } from "./record.mjs";
import { connections, request } from "./request.mjs";
import { BANDWIDTHS, CHUNKS, SEGMENT_MS } from "./stage.mjs";

/** @import { Random } from "./random.mjs" */
/** @import { Stage } from "./stage.mjs" */
/** @import { Node } from "./types.js" */

const CHUNK_MS = SEGMENT_MS / CHUNKS;
const LISTED = 5;
const TIMEOUT_MS = 1500;
const MASTER = `#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="main",DEFAULT=YES,URI="v0.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=${BANDWIDTHS[1]},AUDIO="audio"
v1.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=${BANDWIDTHS[2]},AUDIO="audio"
v2.m3u8
`;

/** @param {number} rendition @param {number} last */
function playlist(rendition, last) {
  const first = Math.max(0, last + 1 - LISTED);
  let text = `#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:${first}\n`;
  text += `#EXT-X-MAP:URI="init_${rendition}.mp4"\n`;
  for (let slot = first; slot <= last; slot++) text += `#EXTINF:2.000,\nv${rendition}_${slot}.m4s\n`;
  return text;
}

/** A segment that any number of uploads read from its start while it grows. */
class GrowingSegment {
  /** @type {Buffer[]} */
  chunks = [];
  /** @type {PassThrough[]} */
  #readers = [];

  /** @param {Buffer} bytes */
  add(bytes) {
    const whole = this.chunks.push(bytes) === CHUNKS;
    for (const reader of this.#readers) reader[whole ? "end" : "write"](bytes);
    if (whole) this.#readers = [];
  }

  read() {
    const reader = new PassThrough();
    for (const bytes of this.chunks) reader.write(bytes);
    if (this.chunks.length === CHUNKS) reader.end();
    else this.#readers.push(reader);
    return reader;
  }

  get sha() {
    return sha256(Buffer.concat(this.chunks));
  }
}

/** One process of the packager, with a numbered URL of its own. */
class Take {
  #agent = connections();
  #dead = false;
  /** @type {GrowingSegment[][]} */
  #segments = BANDWIDTHS.map(() => []);

  /** @param {Stage} stage @param {Random} random @param {string} channel @param {number} take */
  constructor(stage, random, channel, take) {
    this.stage = stage;
    this.random = random;
    this.take = take;
    this.folder = `${channel}@main.${Math.round(now())}`;
    this.inits = BANDWIDTHS.map((_, rendition) => initSegment(rendition === 0, random.bytes(16)));
  }

  /** Makes that many chunks of each rendition, and dies. @param {number} count */
  async run(count) {
    const { stage, random } = this;
    const origins = stage.all("origin");
    origins.push(...origins.splice(0, random.between(0, 2)));
    const routes = random.chance(50) ? origins.map((origin) => [origin]) : [origins];
    const lanes = routes.flatMap((route) =>
      BANDWIDTHS.map((_, rendition) => this.#upload([...route], rendition)),
    );
    const began = now();
    for (let i = 0; i < count && (await stage.rest(began + i * CHUNK_MS - now())) && stage.left > 0; i++)
      BANDWIDTHS.forEach((_, rendition) => this.#encode(rendition, i));
    await stage.rest(random.pick([2, 20, 300]));
    this.#dead = true;
    this.#agent.destroy();
    stage.moments.emit("death");
    await Promise.all(lanes);
  }

  /** @param {number} rendition @param {number} sequence */
  #encode(rendition, sequence) {
    const { random, take } = this;
    const [slot, index] = [Math.floor(sequence / CHUNKS), sequence % CHUNKS];
    const sample = random.bytes(random.between(500, random.chance(3) ? 200_000 : 5000));
    const bytes = chunk(sequence, CHUNK_MS, rendition === 0 || index === 0, sample);
    const [t, segment] = [now(), (this.#segments[rendition][slot] ??= new GrowingSegment())];
    segment.add(bytes);
    const shas = { sha: sha256(bytes), soFar: segment.sha, init: sha256(this.inits[rendition]) };
    this.stage.record.add("chunk", { t, take, rendition, slot, index, ...shas });
  }

  /** Uploads a rendition's files in order. After a failure it sends the file again, to the route's next origin. @param {Node[]} route @param {number} rendition */
  async #upload(route, rendition) {
    const { stage } = this;
    const alive = () => !this.#dead && stage.open;
    /** @param {string} name @param {GrowingSegment | Buffer | string} file */
    const put = async (name, file) => {
      while (alive()) {
        const grows = file instanceof GrowingSegment;
        const reply = await request(`${route[0].url}/ingest/${this.folder}/${name}`, {
          method: "PUT",
          headers: { authorization: `Bearer ${stage.token}` },
          agent: this.#agent,
          patience: TIMEOUT_MS,
          body: grows ? file.read() : file,
        });
        const { t, end, status } = reply;
        const newest = name === `v${rendition}.m3u8` ? this.#segments[rendition][slot].sha : undefined;
        stage.record.add("chunkedPut", {
          t,
          end,
          origin: route[0].name,
          name,
          status,
          said: `${reply.body}`,
          newest,
        });
        if (status > 0 && status < 500) return;
        route.push(...route.splice(0, 1));
        await stage.rest(route.length > 1 ? 50 : 300);
      }
    };
    let slot = 0;
    await put(`init_${rendition}.mp4`, this.inits[rendition]);
    for (; alive(); slot++) {
      if (rendition === 0 && slot % LISTED === 0) await put("master.m3u8", MASTER);
      while (alive() && !this.#segments[rendition][slot]) await stage.rest(20);
      await put(`v${rendition}_${slot}.m4s`, this.#segments[rendition][slot]);
      await put(`v${rendition}.m3u8`, playlist(rendition, slot));
    }
  }
}

/** @param {Stage} stage @param {Random} random @param {string} channel */
export async function keepSendingChunks(stage, random, channel) {
  for (let take = 1; stage.open && stage.left > 0; take++) {
    await new Take(stage, random.fork(take), channel, take).run(random.between(take === 1 ? 30 : 6, 70));
    await stage.rest(random.pick([100, 1000, 3000]));
  }
}
