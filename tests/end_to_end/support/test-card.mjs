// A live stream whose pictures say what they are, so that a test can read any player's screen.
//
// A picture is a row of black and white bars: the bits of its frame number, and then those of its rendition.
import { newRun } from "./cluster.mjs";
import { FFMPEG, words } from "./media.mjs";

export const BARS = 16;
export const FRAME_RATE = 10;
const MONO = "-ac 1";
/** Origins can make no silence for this profile of AAC, so lost sound is a gap. */
export const WITHOUT_SILENCE = "-ac 6 -profile:a aac_main";
export const [LOWEST, MIDDLE, TOP, SOUND] = [0, 1, 2, 3];
export const FRAME_NUMBERS = 2 ** (BARS - 2);
const LADDER = [
  { size: "64x36", rate: "100k" },
  { size: "128x72", rate: "300k" },
  { size: "256x144", rate: "900k" },
];

/** @param {string} folder @param {string[]} options */
const hls = (folder, ...options) => [
  ...words("-f hls -hls_time 2 -hls_flags program_date_time -master_pl_name master.m3u8"),
  ...options,
  `${folder}/r%v_.m3u8`,
];

/** ffmpeg's output, by format. @satisfies {Record<string, (folder: string) => string[]>} */
export const FORMATS = {
  ts: (folder) => hls(folder, "-map", "0:a", "-map", "0:a", "-var_stream_map", "v:0,a:0 v:1,a:1 v:2,a:2"),
  fmp4: (folder) =>
    hls(
      folder,
      // With a separate sound track at 48 kHz, Chromium may jump back to its start on any server: see docs/reference/playback.md.
      ...words("-ar 44100"),
      ...words("-hls_segment_type fmp4 -hls_segment_options movflags=+frag_discont -var_stream_map"),
      "v:0,agroup:a v:1,agroup:a v:2,agroup:a a:0,agroup:a,default:yes",
    ),
  chunked: (folder) =>
    words(`-f dash -streaming 1 -ldash 1 -seg_duration 2 -frag_type duration -frag_duration 0.5 -use_timeline 0
        -window_size 6 -hls_playlist 1 ${folder}/live.mpd`),
};

/** @typedef {{frame: number, rendition: number}} Picture */

/**
 * @param {Iterable<number>} bars The brightness of each, from 0 to 255.
 * @returns {Picture}
 */
export function readPicture(bars) {
  const code = [...bars].reduce((sum, brightness, bit) => sum + (brightness > 127 ? 2 ** bit : 0), 0);
  return { frame: code % FRAME_NUMBERS, rendition: Math.floor(code / FRAME_NUMBERS) };
}

/**
 * ffmpeg's input and mapping for one rendition. It is padded to its rate, so that players can measure their link.
 * @param {number} rendition
 * @param {number} firstFrame
 */
function video(rendition, firstFrame) {
  const { size, rate } = LADDER[rendition];
  const bars = `geq=lum='255*mod(floor((${rendition * FRAME_NUMBERS + firstFrame}+N)/2^X),2)':cb=128:cr=128`;
  const source = `color=size=${BARS}x2:rate=${FRAME_RATE},${bars},scale=${size}:flags=neighbor,setsar=1`;
  return {
    input: ["-re", "-f", "lavfi", "-i", source],
    output: words(
      `-map ${rendition + 1} ${["b", "maxrate", "bufsize"].map((key) => `-${key}:v:${rendition} ${rate}`).join(" ")}`,
    ),
  };
}

/**
 * @param {keyof typeof FORMATS} format
 * @param {string} folder A URL.
 * @param {number} [offset] The first timestamp, in seconds.
 */
export function testCardCommand(format, folder, firstFrame = 0, offset = 0, sound = MONO) {
  const videos = LADDER.map((_, rendition) => video(rendition, firstFrame));
  return [
    ...FFMPEG,
    ...words("-re -f lavfi -i sine=sample_rate=48000"),
    ...videos.flatMap(({ input }) => input),
    ...videos.flatMap(({ output }) => output),
    ...words(`-map 0:a -c:v libx264 -pix_fmt yuv420p -preset ultrafast -tune zerolatency -threads 1
        -x264-params nal-hrd=cbr -g ${2 * FRAME_RATE} -sc_threshold 0 -flags +global_header
        -c:a aac -aac_coder fast -b:a 32k ${sound} -output_ts_offset ${offset} -method PUT -http_persistent 1`),
    ...FORMATS[format](folder),
  ];
}

/** ffmpeg pushes it twice: as MPEG-TS to the channel "ts", and as fMP4 with an audio group to "fmp4". */
export class TestCard {
  #began = performance.now();
  /** @type {import("./process.mjs").Child[]} */
  #packagers = [];

  /**
   * @param {import("./cluster.mjs").Cluster} cluster
   * @param {import("./lossy-uplink.mjs").LossyUplink} uplink Carries the fMP4.
   * @param {string} [sound] ffmpeg's options for it.
   */
  constructor(cluster, uplink, sound = MONO) {
    this.sound = sound;
    this.cluster = cluster;
    this.uplink = uplink;
    this.start();
  }

  /** No frame that has been encoded so far has a higher number. */
  get liveFrame() {
    return Math.ceil(((performance.now() - this.#began) / 1000) * FRAME_RATE);
  }

  /**
   * Frame numbers follow the clock. Segment names and sequence numbers begin again.
   * @param {"from zero" | "by the clock"} [timestamps]
   */
  start(timestamps = "from zero") {
    const offset = timestamps === "from zero" ? 0 : this.liveFrame / FRAME_RATE;
    const { liveFrame } = this;
    const folders = {
      ts: this.cluster.ingestUrl(newRun("ts")),
      fmp4: `${this.uplink.url}/${newRun("fmp4")}`,
    };
    this.#packagers = /** @type {const} */ (["ts", "fmp4"]).map((format) =>
      this.cluster.workspace.start(testCardCommand(format, folders[format], liveFrame, offset, this.sound)),
    );
  }

  /** @param {NodeJS.Signals} signal On SIGTERM ffmpeg ends its playlists. */
  async stop(signal) {
    await Promise.all(this.#packagers.map((packager) => packager.stop(signal)));
  }
}
