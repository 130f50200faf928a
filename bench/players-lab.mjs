// Real players on a plain server with hand-made playlists. Usage: node players-lab.mjs 'PLAYER key=value ...' ...
import { execFileSync } from "node:child_process";
import { existsSync, mkdirSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { openPlayers } from "../tests/end_to_end/support/players.mjs";
import { Workspace } from "../tests/end_to_end/support/process.mjs";

const DEFAULTS = { format: "fmp4", rate: "48000", stamps: "zero", runs: "8,5,4", joined: "4", outages: "2.5,2.5",
  dates: "packager", delta: "yes", short: "none", filler: "gap", restart: "yes", map: "same", tag: "yes", fixed: "no", lose: "0" };

function encode({ format, rate, stamps }, run, clock) {
  const offset = stamps === "zero" ? 0 : clock, dir = `media/${format}-${rate}-${run}-${offset}`;
  if (!existsSync(dir)) {
    mkdirSync(dir, { recursive: true });
    const source = `color=size=16x2:rate=10,geq=lum='255*mod(floor((${1000 * run}+N)/2^X),2)':cb=128:cr=128,scale=64x36:flags=neighbor,setsar=1`;
    const layout = { ts: ["v:0,a:0"], muxed: ["v:0,a:0"], fmp4: ["v:0,agroup:a a:0,agroup:a"] }[format];
    execFileSync("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", `sine=sample_rate=${rate}`, "-f", "lavfi", "-i", source,
      ...`-t 90 -map 1 -map 0 -c:v libx264 -pix_fmt yuv420p -preset ultrafast -tune zerolatency -g 20 -sc_threshold 0 -flags +global_header -c:a aac -b:a 32k -f hls -hls_time 2 -hls_list_size 0 -output_ts_offset ${offset}`.split(" "),
      ...(format === "ts" ? [] : "-hls_segment_type fmp4 -hls_segment_options movflags=+frag_discont".split(" ")), "-var_stream_map", ...layout, `${dir}/r%v_.m3u8`]);
  }
  return (format === "fmp4" ? [0, 1] : [0]).map((track) => {
    const text = readFileSync(`${dir}/r${track}_.m3u8`, "utf8"), init = text.match(/MAP:URI="(.*)"/)?.[1];
    return [...text.matchAll(/EXTINF:(.*),\n(.*)/g)].map(([, d, uri]) => ({ duration: +d, uri: `/${dir}/${uri}`, init: init && `/${dir}/${init}` }));
  });
}

function timeline(c) {
  const tracks = [[], []], runs = c.runs.split(",").map(Number), outages = c.outages.split(",").map(Number);
  let clock = 0;
  runs.forEach((count, run) => {
    const isRestart = c.restart === "yes", done = tracks[0].length;
    encode(c, isRestart ? run : 0, isRestart ? clock : 0).forEach((segments, track) => {
      let date = isRestart ? clock : 2 * done;
      segments.slice(isRestart ? 0 : done).slice(0, count).forEach((segment, index) => {
        const entry = { ...segment, date, at: clock + 2 * index + 2, breaks: isRestart && run > 0 && index === 0, run };
        date += segment.duration;
        const isShort = c.short === ["video", "audio"][track] && run < runs.length - 1 && index === count - 1;
        const isLost = track === 1 && run === 0 && index >= 6 && index < 6 + +c.lose;
        if (isShort || isLost) {
          const last = tracks[track].at(-1), next = entry.at + 2 + (isLost ? 0 : outages[run]);
          entry.at = isLost ? Math.min(entry.at + 2.5, clock + 2 * (6 + +c.lose) + 2) : c.filler.includes("held") ? next : Math.min(next, entry.at + 2.5);
          entry.gap = c.filler.includes("gap") && !(c.filler.includes("later") && !last.uri.includes("again"));
          entry.uri = c.filler.includes("repeat") ? last.uri.split("?")[0] + "?again" + index : c.filler.includes("empty") ? `/empty/${index}.m4s` : "/missing.m4s";
          if (c.filler === "omit") return;
        }
        tracks[track].push(entry);
      });
    });
    clock += 2 * count + (outages[run] ?? 0);
  });
  if (c.dates === "slew") for (const track of tracks) track.forEach((e, i) => {
    const end = e.date + e.duration, from = i && track[i - 1].date + track[i - 1].duration;
    if (Math.abs(e.date - from) <= 1) e.date = from;
    e.date = Math.round(e.date * 1000) / 1000;
    e.duration = Math.round(Math.min(end - e.date, e.duration + 0.25) * 1000) / 1000;
  });
  return tracks;
}

function media(c, entries, now, wantsDelta) {
  const listed = entries.filter(({ at }) => at <= now), ended = now > entries.at(-1).at + 3;
  const first = Math.max(0, listed.length - 15), shown = wantsDelta && !ended ? Math.max(first, listed.length - 6) : first;
  const lines = ["#EXTM3U", `#EXT-X-VERSION:${shown > first ? 9 : 6}`, "#EXT-X-TARGETDURATION:2",
    `#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,${c.delta === "yes" ? "CAN-SKIP-UNTIL=12.0," : ""}HOLD-BACK=6.0`, `#EXT-X-MEDIA-SEQUENCE:${first}`,
    `#EXT-X-DISCONTINUITY-SEQUENCE:${c.tag === "yes" ? listed.slice(0, first).filter((e) => e.breaks).length : 0}`];
  if (shown > first) lines.push(`#EXT-X-SKIP:SKIPPED-SEGMENTS=${shown - first}`);
  let init;
  const ms = (seconds) => Math.floor(seconds * 1000 + 1e-3);
  for (const [index, e] of listed.entries()) {
    if (index < shown) continue;
    if (e.breaks && c.tag === "yes") lines.push("#EXT-X-DISCONTINUITY");
    const wanted = c.map === "new" ? e.init : entries[0].init;
    if (wanted !== init || (e.breaks && c.map === "again")) lines.push(`#EXT-X-MAP:URI="${(init = wanted)}"`);
    const date = c.dates === "late" && e.breaks ? listed[index - 1].date + listed[index - 1].duration : c.dates === "unbroken" ? listed.slice(0, index).reduce((s, x) => s + x.duration, 0) : e.date;
    if (c.dates !== "none" && !(c.dates === "skip" && e.breaks)) lines.push(`#EXT-X-PROGRAM-DATE-TIME:${new Date(c.epoch + ms(date)).toISOString()}`);
    if (e.gap) lines.push("#EXT-X-GAP");
    const duration = c.dates === "exact" ? (ms(e.date + e.duration) - ms(e.date)) / 1000 : e.duration;
    lines.push(`#EXTINF:${duration.toFixed(c.dates === "micro" ? 6 : 3)},`, e.uri);
  }
  return { text: [...lines, ...(ended ? ["#EXT-X-ENDLIST"] : []), ""].join("\n"), next: listed.length, ended };
}

const cases = process.argv.slice(2).map((name) => {
  const [player, ...pairs] = name.split(" "), c = { ...DEFAULTS, ...Object.fromEntries(pairs.map((p) => p.split("="))), name, player };
  return { ...c, tracks: timeline(c), missing: 0 };
});
const server = createServer(async (request, reply) => {
  const url = new URL(request.url, "http://x"), [, head, file] = url.pathname.split("/"), c = cases[head];
  reply.setHeader("Access-Control-Allow-Origin", "*").setHeader("Cache-Control", "no-cache");
  if (head === "media") return reply.end(readFileSync("." + url.pathname));
  if (head === "empty") return reply.end();
  if (!c) return reply.writeHead(404).end();
  reply.setHeader("Content-Type", "application/vnd.apple.mpegurl");
  const group = c.format === "fmp4";
  if (file === "master.m3u8") return reply.end(`#EXTM3U\n#EXT-X-VERSION:6\n${group ? '#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",DEFAULT=YES,URI="1.m3u8"\n' : ""}` +
    (c.player === "ffmpeg" || c.switch ? [1, 2, 3] : [1]).map((n) => `#EXT-X-STREAM-INF:BANDWIDTH=${n}00000,RESOLUTION=64x36,CODECS="avc1.42c00a,mp4a.40.2"${group ? ',AUDIO="a"' : ""}\n0.m3u8${n > 1 ? "?" + n : ""}\n`).join(""));
  for (const arrived = Date.now(); ; await sleep(50)) {
    const { text, next, ended } = media(c, c.tracks[file[0]], (Date.now() - c.epoch) / 1000, url.searchParams.has("_HLS_skip"));
    if (ended || next > (url.searchParams.get("_HLS_msn") ?? -1) || Date.now() > arrived + 6000) return reply.end(text);
  }
}).listen(+process.env.PORT || 18000, "127.0.0.1");

const cleanups = [], test = { after: (f) => cleanups.push(f) };
const players = await openPlayers(test, await Workspace.open(test), []);
const results = [];
for (const [index, c] of cases.entries()) {
  const url = `http://127.0.0.1:${server.address().port}/${index}/master.m3u8`;
  c.epoch = Date.now() - 2000 * c.joined;
  const p = c.player === "ffmpeg" ? players.ffmpeg(url) : c.player.startsWith("playbin") ? players.gstreamer(c.player, url) : await players.browser(c.player, url);
  const push = p.pictures.push.bind(p.pictures);
  p.pictures.push = (picture) => push({ ...picture, at: Date.now() });
  if (c.switch) [[3, 0], [c.switch - 2 * c.joined, 1]].map(([s, r]) => sleep(1000 * s).then(() => p.choose(r)).catch(() => {}));
  results.push((async () => {
    while (!p.ended && !p.failure && Date.now() < c.epoch + 1000 * (c.tracks[0].at(-1).at + 20)) await sleep(200);
    const startedAfter = ((p.pictures[2]?.at - c.epoch) / 1000 - 2 * c.joined).toFixed(1);
    const events = p.pictures.flatMap((b, i) => {
      const a = p.pictures[i - 1];
      if (!a || i < 2) return [];
      const wait = b.at - a.at > (c.player === "ffmpeg" ? 6000 : 900) ? `(${((b.at - a.at) / 1000).toFixed(1)}s)` : "";
      return wait || b.frame < a.frame || b.frame > a.frame + 5 ? `${a.frame}>${b.frame}${wait}` : [];
    });
    const runs = c.runs.split(","), last = c.restart === "yes" ? 1000 * (runs.length - 1) + 20 * runs.at(-1) - 1 : 20 * c.tracks[0].length - 1;
    const state = p.failure ? "FAILED " + p.failure.replace(/\s+/g, " ").slice(-120) : p.ended ? "ended" : "STUCK";
    if (c.player === "Shaka") events.unshift("skew=" + await p.page.evaluate(() => {
      const ends = (type) => player.getManifest().variants.map((v) => v[type]?.segmentIndex && [...v[type].segmentIndex].at(-1)?.getEndTime()).filter(Boolean)[0];
      return (ends("video") - ends("audio")).toFixed(1);
    }));
    await p.close();
    return `${c.name}: began after ${startedAfter}s, ${state} ${p.pictures.at(-1)?.frame}/${last} | ${events.slice(0, 14).join(" ")}`;
  })());
}
console.log((await Promise.all(results)).join("\n"));
for (const cleanup of cleanups.reverse()) await cleanup();
process.exit(0);
