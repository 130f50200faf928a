// A contribution feed that is damaged before its packager gets it, and an uplink that can be cut.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

import { Random } from "../../outside/random.mjs";
import { FFMPEG, SHAKA_PACKAGER, words } from "../support/media.mjs";
import { PACKET, postponed, unitsOf } from "./containers.mjs";

export const FRAME_RATE = 25;
/** Seconds of the film. All damage lies between the first two. */
export const [DAMAGE_FROM, DAMAGE_UNTIL, FILM_SECONDS] = [10, 38, 52];

/**
 * @typedef {{kind: "hole" | "leap" | "silence" | "cut", at: number, seconds: number}} Damage
 * @typedef {ReturnType<typeof planOf>} Plan
 * @typedef {Awaited<ReturnType<typeof makeFilm>>} Film
 */

/** Any six seeds in a row have each packager, and ffmpeg with dates and without. Shaka Packager writes none. @param {number} seed */
export function planOf(seed) {
  const random = new Random(`${seed}`);
  /** Short and long ones are equally likely. @param {number} least @param {number} most */
  const span = (least, most) =>
    Number((least * (most / least) ** (random.between(0, 1000) / 1000)).toFixed(2));
  /** @param {Damage["kind"]} kind @param {number} seconds @returns {Damage} */
  const place = (kind, seconds) => {
    const latest = DAMAGE_UNTIL - (kind === "leap" ? 0 : seconds);
    return { kind, at: random.between(100 * DAMAGE_FROM, Math.floor(100 * latest)) / 100, seconds };
  };
  const kinds = [
    () => place("hole", span(0.1, 16)),
    () => place("hole", span(0.1, 16)),
    () => place("leap", span(0.3, 3600)),
    () => place("silence", span(0.3, 20)),
  ];
  const damage = Array.from({ length: random.between(1, 3) }, () => random.pick(kinds)());
  if (random.chance(40)) damage.push(place("cut", span(2, 20)));
  return {
    seed,
    packager: /** @type {const} */ (["Shaka Packager", "ffmpeg fMP4", "ffmpeg MPEG-TS"])[seed % 3],
    isDated: seed % 3 !== 0 && seed % 2 === 1,
    damage: damage.sort((a, b) => a.at - b.at),
  };
}

/** @param {Plan} plan */
export const describe = ({ seed, packager, isDated, damage }) =>
  `seed ${seed}, ${packager}, ${isDated ? "dated" : "undated"}: ` +
  damage.map(({ kind, at, seconds }) => `${kind} of ${seconds} s at ${at}`).join(", ");

/** The manual's recipes, on a UDP port. @param {Plan} plan @param {number} port */
export function packagerCommand({ packager, isDated }, port) {
  const input = `udp://127.0.0.1:${port}`;
  if (packager === "Shaka Packager") {
    const streams = ["video", "audio"].map(
      (kind) =>
        `in=${input},stream=${kind},init_segment={url}/${kind}/init.mp4,segment_template={url}/${kind}/$Number$.m4s`,
    );
    const options = `--quiet --segment_duration 2 --hls_playlist_type LIVE --hls_master_playlist_output {url}/master.m3u8`;
    return [SHAKA_PACKAGER, ...streams, ...words(options)];
  }
  const options = `-analyzeduration 500000 -dts_delta_threshold 60 -i ${input} -map 0:v -map 0:a -c copy -max_interleave_delta 500000
    -b:v 100k -b:a 32k -f hls -master_pl_name master.m3u8 ${isDated ? "-hls_flags program_date_time" : ""}`;
  const fmp4 = words(
    "-bsf:a aac_adtstoasc -hls_segment_type fmp4 -hls_segment_options movflags=+frag_discont",
  );
  const output =
    packager === "ffmpeg fMP4"
      ? [...fmp4, "-var_stream_map", "v:0,agroup:a a:0,agroup:a", "{url}/v%v.m3u8"]
      : ["{url}/video.m3u8"];
  return [...FFMPEG, ...words(options), ...output];
}

/** Noise makes each picture unlike any other. @param {import("../support/process.mjs").Workspace} workspace */
export async function makeFilm(workspace) {
  const encode =
    words(`-f lavfi -i testsrc2=size=32x18:rate=${FRAME_RATE},noise=alls=30:allf=t -f lavfi -i sine=r=48000
    -t ${FILM_SECONDS} -c:v libx264 -pix_fmt yuv420p -preset ultrafast -threads 1 -qp 28 -g ${2 * FRAME_RATE}
    -sc_threshold 0 -c:a aac -b:a 32k -pes_payload_size 0 film.ts`);
  await workspace.start([...FFMPEG, ...encode]).finished();
  const units = unitsOf(await readFile(workspace.path("film.ts")));
  const pictures = units.filter(({ kind }) => kind === "video");
  const numbers = new Map(pictures.map(({ mark }, number) => [mark, number]));
  assert.equal(numbers.size, FILM_SECONDS * FRAME_RATE);
  let now = 0;
  const timed = units.map((unit) => ({
    ...unit,
    time: (now = unit.kind === "table" ? now : unit.time - pictures[0].time),
  }));
  return { units: timed, numbers };
}

/**
 * Sends the film in real time, and notes in `aired` when each picture left, in seconds since 1970.
 * @param {Film} film
 * @param {Plan} plan
 * @param {(datagram: Buffer) => void} send
 * @param {number[]} aired
 */
export async function broadcast(film, { damage }, send, aired) {
  const began = performance.now();
  /** @type {Buffer[]} */
  const due = [];
  const flush = () => {
    while (due.length > 0) send(Buffer.concat(due.splice(0, Math.floor(1316 / PACKET))));
  };
  for (const { packets, kind, time, mark } of film.units) {
    if (began + 1000 * time > performance.now() + 100) {
      flush();
      await sleep(began + 1000 * time - performance.now());
    }
    const begun = damage.filter(({ at }) => at <= time);
    const lasting = begun.filter(({ at, seconds }) => time < at + seconds).map((each) => each.kind);
    if (lasting.includes("hole") || (lasting.includes("silence") && kind === "audio")) continue;
    const leap = begun.reduce((sum, each) => sum + (each.kind === "leap" ? each.seconds : 0), 0);
    due.push(...(leap > 0 && kind !== "table" ? postponed(packets, leap) : packets));
    if (kind === "video") aired[Number(film.numbers.get(mark))] = Date.now() / 1000;
  }
  flush();
}

export class Uplink {
  /** @type {string[]} One for each origin. */
  urls = [];
  #isCut = false;
  /** @type {Set<import("node:net").Socket>} */
  #sockets = new Set();

  /** @param {import("node:test").TestContext} test @param {import("../support/cluster.mjs").Cluster} cluster */
  static async open(test, cluster) {
    const uplink = new Uplink();
    for (const origin of cluster.origins) {
      const server = createServer({ noDelay: true }, (near) =>
        uplink.#relay(near, Number(new URL(origin.url).port)),
      );
      await once(server.listen(0, "127.0.0.1"), "listening");
      test.after(() => void server.close());
      uplink.urls.push(
        `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`,
      );
    }
    return uplink;
  }

  /** @param {import("node:net").Socket} near @param {number} port */
  #relay(near, port) {
    if (this.#isCut) return void near.destroy();
    const far = connect({ port, host: "127.0.0.1", noDelay: true });
    for (const [from, to] of [
      [near, far],
      [far, near],
    ]) {
      this.#sockets.add(from);
      from.on("error", () => to.destroy()).on("close", () => this.#sockets.delete(from));
      from.pipe(to);
    }
  }

  /** @param {Damage} cut Its time counts from now. */
  async cut({ at, seconds }) {
    await sleep(1000 * at);
    this.#isCut = true;
    for (const socket of this.#sockets) socket.destroy();
    await sleep(1000 * seconds);
    this.#isCut = false;
  }
}
