// Plays the channel that the page's URL names. ?entry=<JWT> is passed on, and ?rewind asks for the long playlists.

/** @typedef {import("hls.js").default} Player */

/** @type {typeof import("hls.js").default} */
const Hls = Reflect.get(window, "Hls");

const video = /** @type {HTMLVideoElement} */ (document.getElementById("video"));
const quality = /** @type {HTMLSelectElement} */ (document.getElementById("quality"));
const channel = location.pathname.split("/").pop() ?? "";

let hasPlayed = false;

/** Why the master playlist was not given, by status. */
const REFUSALS = new Map([
  [403, "This channel needs a valid access token"],
  [404, `No channel named “${channel}” is on the air. Check the name, or wait: this page keeps trying`],
  [503, "The edge is full; trying again shortly"],
]);

/**
 * @param {string} id
 * @param {string} text
 */
function show(id, text) {
  /** @type {HTMLElement} */ (document.getElementById(id)).textContent = text;
}

function masterUrl() {
  const query = new URLSearchParams(location.search);
  const url = new URL(`../live/${channel}/${query.has("rewind") ? "rewind" : "master"}.m3u8`, location.href);
  const entry = query.get("entry");
  if (entry) url.searchParams.set("entry", entry);
  return url.href;
}

/** @param {import("hls.js").Level} level */
function describe(level) {
  const bitrate = `${(level.bitrate / 1e6).toFixed(2)} Mbit/s`;
  return level.height ? `${level.height}p, ${bitrate}` : bitrate;
}

/**
 * The rendition whose segment is playing. Under a ceiling that is not the one whose playlist lists it.
 * @param {Player} player
 * @param {import("hls.js").Fragment} fragment
 */
function describePlaying(player, fragment) {
  const asked = player.levels[fragment.level];
  const track = fragment.relurl?.split("-")[0];
  const given = player.levels.find((level) => /\/(\d+)[^/]*$/.exec(level.uri)?.[1] === track);
  if (given === asked) return describe(asked);
  return given ? `${describe(given)} (lowered)` : "Lowered";
}

/** How far the edge's clock is ahead of this machine's, in ms. A viewer's own clock may be far off. */
let clockOffset = 0;

/**
 * How many seconds ago the playlist's newest segment ended. Its `age` only counts from when this page first got it.
 * @param {import("hls.js").LevelDetails} playlist
 */
function silenceOf(playlist) {
  const end = playlist.fragments.at(-1)?.endProgramDateTime;
  const dated = end ? (Date.now() + clockOffset - end) / 1000 : 0;
  // An event ends after a day without uploads, so dates that are older than that are not the time of day.
  return Math.max(playlist.age, dated < 86_400 ? dated : 0);
}

/** @param {Player} player */
function showFigures(player) {
  show("buffer", `${(player.mainForwardBufferInfo?.len ?? 0).toFixed(1)} s`);
  // The player's own `latency` stands still whenever the video does.
  const playlist = player.latestLevelDetails;
  const delay =
    playlist?.live && video.currentTime > 0 && playlist.edge + silenceOf(playlist) - video.currentTime;
  show("delay", delay ? `${delay.toFixed(1)} s` : "–");
}

/**
 * @param {import("hls.js").ErrorData} error
 * @returns {number} How many seconds to wait before starting again.
 */
function explain(error) {
  const status = error.response?.code ?? 0;
  const isOffAir = status === 404 && hasPlayed;
  const reason = isOffAir
    ? `“${channel}” has gone off the air; this page keeps trying`
    : REFUSALS.get(status);
  show("state", reason ?? `Playback failed (${error.details}); trying again`);
  for (const figure of ["rendition", "buffer", "delay"]) show(figure, "–");
  quality.replaceChildren();
  const reply = error.networkDetails;
  return (reply instanceof XMLHttpRequest && Number(reply.getResponseHeader("Retry-After"))) || 3;
}

function play() {
  const player = new Hls();
  const meter = setInterval(() => showFigures(player), 500);
  quality.onchange = () => (player.nextLevel = Number(quality.value));
  player.on(Hls.Events.MANIFEST_PARSED, () => {
    const levels = player.levels.map((level, index) => new Option(describe(level), String(index)));
    quality.replaceChildren(new Option("Automatic", "-1"), ...levels);
  });
  player.on(Hls.Events.LEVEL_LOADED, (_, { networkDetails }) => {
    const date = networkDetails instanceof XMLHttpRequest && networkDetails.getResponseHeader("Date");
    // It is given in whole seconds.
    const offset = date ? Date.parse(date) + 500 - Date.now() : 0;
    if (Math.abs(offset - clockOffset) > 1500) clockOffset = offset;
  });
  player.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => show("rendition", describePlaying(player, frag)));
  player.on(Hls.Events.LEVEL_UPDATED, (_, { details }) => {
    // hls.js never ends a stream while its buffer has a gap that is shorter than this setting.
    if (!details.live) player.config.maxBufferHole = 0;
  });
  player.on(Hls.Events.ERROR, (_, error) => {
    if (!error.fatal) return;
    setTimeout(play, 1000 * explain(error));
    clearInterval(meter);
    // Only a picture that is there can have been paused by the viewer.
    if (video.readyState > HTMLMediaElement.HAVE_NOTHING && hasPlayed) video.autoplay = !video.paused;
    player.destroy();
  });
  player.loadSource(masterUrl());
  player.attachMedia(video);
}

document.title = `${channel} · Tidewave`;
show("channel", channel);
video.onplaying = () => {
  hasPlayed = true;
  show("state", "Playing");
};
video.onloadeddata = () => video.autoplay || show("state", "Paused");
video.onwaiting = () => show("state", "Buffering");
video.onpause = () => show("state", "Paused");
video.onplay = () => (video.autoplay = true);
video.onended = () => show("state", "The stream has ended");
if (Hls.isSupported()) play();
else video.src = masterUrl();
