// Prints, as JSON, all that the library was given and all that it did, for one viewer in each of many random series of
// faults. tools/audience/library/rules_test.cc expects the same of the rehearsal's viewers.
//
// The player acts at whole milliseconds and the network between them, so that no order depends on a tie.
import { createHash } from "node:crypto";

import { MASTER, SEGMENT_MS, SITES, World, contentOf, nameOf, seeded } from "./world.mjs";

const SEEDS = 150;
const LENGTH_MS = 120_000;
const EDGES = [...SITES, "https://sibling.test"];
const CHUNK = 1000;
const FAULTS = [
  { isSilent: true },
  { isSilent: true },
  { isDead: true },
  { status: 503 },
  { status: 404 },
  { status: 503, delayMs: 2500, sparesPings: true },
  { delayMs: 600 },
  { delayMs: 1700, sparesPings: true },
  { delayMs: 3000, sparesPings: true, report: { fresh: false } },
  { isSilent: true, sparesPings: true },
  { chunkMs: 150 },
  { chunkMs: 350 },
  { chunkMs: 350, report: { room: false } },
  { chunkMs: 350, namesACeiling: true },
  { delayMs: 1000 },
  { delayMs: 3000 },
  { chunkMs: 700, lacksDigest: true },
  { chunkMs: 450, ignoresRange: true },
  { hangsAt: 2 * CHUNK },
  { breaksAt: 2 * CHUNK },
  { redirectTo: 3 },
];

class Recording {
  inputs = [];
  outputs = [];
  #attempts = 0;
  #faults;
  #world;

  constructor(seed) {
    const random = seeded(seed);
    const below = (limit) => Math.floor(random() * limit);
    this.seed = seed;
    this.lot = below(8) / 8;
    this.partMs = seed % 3 === 0 ? 500 : 0;
    this.pathMs = seed % 5 === 0 ? 300 : 20;
    this.#faults = Array.from({ length: 1 + below(24) }, () => {
      const from = 100 + this.pathMs + below(LENGTH_MS);
      const edges = below(3) === 0 ? [0, 1, 2] : [below(2) * below(4)];
      return { from, until: from + below(2 ** (9 + below(7))), edges, ...FAULTS[below(FAULTS.length)] };
    });
    const platform = { fetch: (url, init) => this.#fetch(url, init), random: () => this.lot };
    this.#world = new World(seed, { platform });
  }

  async run() {
    const world = this.#world;
    this.joinedAt = world.now;
    await world.run(this.#watch());
    this.inputs.push([world.now, "end"]);
    return this;
  }

  async #watch() {
    const world = this.#world;
    const folder = await world.join();
    const load = async (file) => {
      await world.sleep(Math.floor(world.now + 1) - world.now);
      this.#attempts = 0;
      this.inputs.push([world.now, "load", new URL(folder).pathname + file]);
      const reply = await world.client.load(folder + file, { timeoutMs: 10_000 }).catch(() => undefined);
      this.outputs.push([world.now, `answer ${reply?.status ?? 0} of ${reply?.body.length ?? 0}`]);
    };
    while (world.now < LENGTH_MS) {
      const round = world.sleep(SEGMENT_MS);
      await load(this.partMs ? "0.m3u8?_HLS_msn=1&_HLS_part=0" : "0.m3u8");
      await load(this.partMs && world.newest % 2 ? `p0-${world.newest}.0.m4s` : nameOf(world.newest));
      await round;
    }
  }

  #answer(url, how, from) {
    const text = (body, headers) => ({ status: 200, body: Buffer.from(body), headers });
    if (url.startsWith(MASTER))
      return text("s/token/1/0.m3u8\n", { "Tidewave-Backups": SITES.slice(1).join(", ") });
    if (how.status) return { ...text("refused"), status: how.status };
    if (url.endsWith("/ping")) return text(JSON.stringify({ fresh: true, room: true, ...how.report }));
    const parts = this.partMs ? `#EXT-X-PART-INF:PART-TARGET=${this.partMs / 1000}\n` : "";
    if (url.includes(".m3u8")) return text(`#EXTM3U\n${parts}#EXTINF:2.000,\n0.ts\n`);
    const whole = contentOf(/\/p?0-(\d+)/.exec(url)[1]);
    const digest = `sha-256=:${createHash("sha256").update(whole).digest("base64")}:`;
    const headers = how.lacksDigest ? {} : { "Repr-Digest": digest };
    if (how.namesACeiling) headers["CMSD-Dynamic"] = '"tidewave";tidewave-ceiling=400';
    const isPiece = from > 0 && !how.ignoresRange;
    return { status: isPiece ? 206 : 200, body: whole.subarray(isPiece ? from : 0), headers };
  }

  #fetch(url, { headers = {}, signal }) {
    const world = this.#world;
    const edge = EDGES.indexOf(new URL(url).origin);
    const isPing = url.endsWith("/ping");
    const name = isPing ? `ping ${edge}` : `try ${this.#attempts++}`;
    const from = Number(/\d+/.exec(headers.Range ?? "0"));
    const [inputs, outputs] = url.startsWith(MASTER) ? [[], []] : [this.inputs, this.outputs];
    outputs.push([world.now, `${name} to ${edge} from ${from}`]);

    const isOn = (fault) => fault.from <= world.now && world.now < fault.until && fault.edges.includes(edge);
    const fault = this.#faults.find(isOn) ?? {};
    const how = isPing && fault.sparesPings ? { report: fault.report } : fault;
    const { status, body, headers: head } = this.#answer(url, how, from);
    const answeredAt = (!isPing && how.redirectTo) || edge;

    return new Promise((resolve, reject) => {
      let [stream, cancel, isOpen] = [undefined, () => {}, true];
      const close = (error) => {
        isOpen = false;
        cancel();
        if (error) reject(error);
        if (stream) error ? stream.error(error) : stream.close();
      };
      signal.addEventListener("abort", () => {
        if (!isOpen) return;
        outputs.push([world.now, `abort ${name}`]);
        close(signal.reason);
      });
      const later = (ms, [what, ...details], action) =>
        (cancel = world.after(Math.floor(world.now) + ms + 0.5 - world.now, () => {
          inputs.push([world.now, what, name, ...details]);
          action();
        }));
      const fail = (ms) => later(ms, ["failure"], () => close(new TypeError("network error")));
      const send = (sent) => {
        if (sent >= body.length) return later(1, ["complete"], close);
        if (sent >= how.hangsAt) return;
        if (sent >= how.breaksAt) return fail(1);
        const chunk = new Uint8Array(body.subarray(sent, sent + CHUNK));
        later(how.chunkMs ?? 1, ["body", isPing ? body.toString() : chunk.length], () => {
          stream.enqueue(chunk);
          send(sent + CHUNK);
        });
      };
      if (how.isSilent) return;
      const ms = this.pathMs + 30 * edge + (how.delayMs ?? 0);
      if (how.isDead) return fail(ms);
      const stated = ["Repr-Digest", "CMSD-Dynamic"].map((header) => header in (head ?? {}));
      later(ms, ["head", status, answeredAt, body.length, ...stated], () => {
        const response = new Response(new ReadableStream({ start: (control) => (stream = control) }), {
          status,
          headers: { "Content-Length": body.length, ...head },
        });
        resolve(
          Object.defineProperty(response, "url", { value: url.replace(EDGES[edge], EDGES[answeredAt]) }),
        );
        send(0);
      });
    });
  }
}

const recordings = [];
for (let seed = 1; seed <= SEEDS; seed++) recordings.push(await new Recording(seed).run());
console.log(JSON.stringify(recordings));
