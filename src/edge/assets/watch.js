// Plays the channel that the page's URL names. ?entry, ?start and ?end are passed on. ?rewind asks for the long
// playlists, and ?low-latency for parts.

import { Client, hlsLoader } from "./tidewave.js";

/** @typedef {import("hls.js").default} Player */

/** @type {typeof import("hls.js").default} */
const Hls = Reflect.get(window, "Hls");

const video = /** @type {HTMLVideoElement} */ (document.getElementById("video"));
const quality = /** @type {HTMLSelectElement} */ (document.getElementById("quality"));
const goLive = /** @type {HTMLButtonElement} */ (document.getElementById("live"));
const encodedChannel = location.pathname.split("/").pop() ?? "";
const channel = decoded(encodedChannel);
const query = new URLSearchParams(location.search);
const isClip = Boolean(query.get("end"));
const client = new Client({ onRefusal: (reply) => show("state", explain(asReply(reply))) });

/**
 * Where a viewer was: so many seconds into a rendition's segment, or with the browser's own player into the range.
 * @typedef {{event?: string, seconds: number, level?: number, number?: number}} Place
 */

/** Where to go on after a failure. @type {Place | undefined} */
let place;
/** @type {() => Place | undefined} */
let findPlace = () => undefined;
let hasPlayed = false;
/** The event that is being played. @type {string | undefined} */
let event;
let hasEventEnded = false;
/** Whether the page has seen that event live. */
let wasLive = false;
let isNextEventOn = false;
/** Stops the player. */
let stop = () => {};
/** Leads to the live edge of the event that is being played. */
let catchUp = () => {};
/** @type {ReturnType<typeof setTimeout> | undefined} */
let nextLook;
/** One of the session's media playlists, while a player runs. @type {() => string | undefined} */
let ownPlaylist = () => undefined;

/** @param {string} name */
function decoded(name) {
  try {
    return decodeURIComponent(name);
  } catch {
    return name;
  }
}

/**
 * @param {string} id
 * @param {string} text
 */
function show(id, text) {
  /** @type {HTMLElement} */ (document.getElementById(id)).textContent = text;
}

function masterUrl(passedOn = ["entry", "start", "end"]) {
  const kind = ["rewind", "low-latency"].find((name) => query.has(name)) ?? "master";
  const url = new URL(`../live/${encodedChannel}/${kind}.m3u8`, location.href);
  for (const name of passedOn) {
    // In a time zone, a plus is no space.
    const value = query.get(name)?.replace(" ", "+");
    if (value) url.searchParams.set(name, value);
  }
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
  // A segment has no name until its last part has come.
  if (given === asked || !track) return describe(asked);
  return given ? `${describe(given)} (lowered)` : "Lowered";
}

/** How far the edge's clock is ahead of this machine's, in ms. A viewer's own clock may be far off. */
let clockOffset = 0;

/**
 * How many seconds ago the playlist's newest segment or part ended. Its `age` only counts from when this page first got it.
 * @param {import("hls.js").LevelDetails} playlist
 */
function silenceOf(playlist) {
  const last = playlist.fragments.at(-1);
  const end = last?.endProgramDateTime;
  const dated = end ? (Date.now() + clockOffset - end) / 1000 - (playlist.edge - last.end) : 0;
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
  show("delay", delay ? `${delay.toFixed(1)} s${playlist.partTarget ? ", low latency" : ""}` : "–");
}

/** @param {string} text A master playlist, or one of its URLs. */
const eventIn = (text) => /\bs\/[^/]+\/(\d+)\//.exec(text)?.[1];

/** @param {boolean} hasEnded */
function noteEnd(hasEnded) {
  const isNews = hasEnded !== hasEventEnded;
  hasEventEnded = hasEnded;
  wasLive ||= !hasEnded;
  goLive.hidden = hasEnded && !isNextEventOn;
  if (isNews && hasPlayed) showPlayback();
  if (isNews && hasEnded && wasLive) awaitNextEvent();
}

function showPlayback() {
  const recording = `${isNextEventOn ? "The next stream has begun" : "The stream has ended"}; this is a recording`;
  if (video.paused) show("state", hasEventEnded ? `Paused. ${recording}` : "Paused");
  else show("state", hasEventEnded ? recording : "Playing");
}

/** @typedef {{status: number, text: string, retryAfter?: string | null, ticket?: string | null, url?: string}} Reply */

/** The statuses of a reply that never came. */
const [UNREACHABLE, TIMED_OUT] = [0, 504];

/**
 * @param {import("./tidewave.js").Reply} reply
 * @returns {Reply}
 */
function asReply({ status, body, headers }) {
  return { status, text: new TextDecoder().decode(body), retryAfter: headers.get("Retry-After") };
}

/**
 * @param {string} url
 * @returns {Promise<Reply>}
 */
async function askFor(url) {
  try {
    const reply = await fetch(url, { signal: AbortSignal.timeout(10_000) });
    return {
      status: reply.status,
      text: await reply.text(),
      retryAfter: reply.headers.get("Retry-After"),
      ticket: reply.headers.get("Tidewave-Queue"),
      url: reply.url,
    };
  } catch (error) {
    return { status: error instanceof TypeError ? UNREACHABLE : TIMED_OUT, text: "" };
  }
}

/** @param {Reply} reply */
function explain({ status, text }) {
  // Such as a blackout. What follows a colon is advice for engineers.
  const cause = text.trim().split(":")[0];
  const sentence = cause.replace(/^./, (letter) => letter.toUpperCase());
  switch (status) {
    case UNREACHABLE:
      return "Playback failed: the edge cannot be reached. Trying again";
    case TIMED_OUT:
      return "Playback failed: the edge, or a server behind it, does not answer. Trying again";
    case 400:
      return `This link is wrong: ${text}`;
    case 403:
      if (text.includes("needs an access token")) return "This channel needs a valid access token";
      return sentence || "This session has ended";
    case 404:
      if (/low.latency/.test(text))
        return "This stream has no low latency; open the page without ?low-latency";
      if (text.includes("from that time")) return `${sentence}; this page keeps trying`;
      if (hasPlayed) return `“${channel}” has gone off the air; this page keeps trying`;
      return `No channel named “${channel}” is on the air: it has not begun, was taken down, or has another name. This page keeps trying`;
    case 503:
      if (text.includes("new viewer")) return "The edge is full; trying again shortly";
      return `Playback failed: ${cause || "the stream is not reaching the edge"}. Trying again`;
    default:
      return "Playback failed: the stream could not be played. Trying again";
  }
}

/**
 * @param {Reply} reply
 * @param {number} seconds Until the next try.
 */
function failAndRetry(reply, seconds = Number(reply.retryAfter) || 3) {
  // Only a picture that is there can have been paused by the viewer. One that has ended counts as paused too.
  if (video.readyState > HTMLMediaElement.HAVE_NOTHING && hasPlayed && !video.error)
    video.autoplay = !video.paused || video.ended;
  if (video.readyState > HTMLMediaElement.HAVE_NOTHING) place = findPlace() ?? place;
  leaveEvent();
  show("state", explain(reply));
  for (const figure of ["rendition", "buffer", "delay"]) show(figure, "–");
  quality.replaceChildren();
  // A new session would undo what the operator has ordered.
  if (!reply.text.includes("this session has been revoked")) setTimeout(play, 1000 * seconds);
}

function leaveEvent() {
  stop();
  client.leave();
  ownPlaylist = () => undefined;
  clearTimeout(nextLook);
  nextLook = undefined;
  hasEventEnded = wasLive = isNextEventOn = false;
  goLive.hidden = true;
}

function playNextEvent() {
  query.delete("start");
  leaveEvent();
  video.autoplay = true;
  show("state", "Connecting");
  play();
}

/** A whole audience reaches the end together, so each page asks at its own times. */
function awaitNextEvent() {
  if (isClip) return;
  const look = async () => {
    const offered = eventIn((await askFor(masterUrl(["entry"]))).text);
    if (nextLook !== thisLook) return;
    if (!offered || offered === event) return awaitNextEvent();
    if (video.ended) return playNextEvent();
    isNextEventOn = true;
    goLive.hidden = false;
    showPlayback();
  };
  clearTimeout(nextLook);
  const thisLook = (nextLook = setTimeout(look, 5000 * (1 + Math.random())));
}

const isStarved = () => !video.paused && !video.ended && video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA;

/**
 * Reads the session's playlist whenever the player would tell nothing of the channel: no player reloads one that has
 * ended, a browser's own reloads none while it is paused, and none says why it is buffering.
 */
async function watchChannel() {
  let [text, since] = ["", 0];
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, (isStarved() ? 1000 : 3000) * (1 + Math.random())));
    const asked = ownPlaylist;
    const url = asked();
    if (!url || !(hasEventEnded || isStarved() || (video.paused && play === playNatively))) continue;
    const reply = await client.load(url, { timeoutMs: 10_000 }).then(asReply, () => undefined);
    if (asked !== ownPlaylist || !reply) continue;
    if (reply.status === 403 || reply.status === 404) failAndRetry(reply);
    if (reply.status !== 200) continue;
    if (reply.text.includes("#EXT-X-ENDLIST")) {
      if (!hasEventEnded) noteEnd(true);
      continue;
    }
    // An edge answers only with what is current, so a playlist that stands still is the encoder's doing.
    if (reply.text !== text) [text, since] = [reply.text, performance.now()];
    const targetMs = 1000 * Number(/TARGETDURATION:(\d+)/.exec(text)?.[1]);
    if (isStarved() && performance.now() - since > 1.5 * targetMs)
      show("state", "The stream has paused; it will go on by itself");
  }
}

/** @param {Reply} master */
const firstPlaylistOf = (master) => new URL(/^[^#\s].*/m.exec(master.text)?.[0] ?? "", master.url).href;

/**
 * Chromium's own player fails on a live playlist of under three segments, as at an event's start.
 * @param {Reply} master
 */
async function awaitThreeSegments(master) {
  for (;;) {
    const { status, text } = await askFor(firstPlaylistOf(master));
    if (status !== 200 || text.includes("#EXT-X-ENDLIST") || text.split("#EXTINF").length > 3) return;
    show("state", "Buffering");
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
}

/** The page's place in the queue, while it asks for a browser's own player. The library keeps its own. */
let ticket = "new";

/** A browser's own player tells no status, so the page asks for itself. */
async function playNatively() {
  const url = new URL(masterUrl());
  url.searchParams.set("queue", ticket);
  const reply = await askFor(url.href);
  ticket = reply.ticket ?? ticket;
  if (reply.status !== 200) return failAndRetry(reply);
  // The player must get the place that the page has waited for, and not queue for another.
  const source = ticket === "new" ? masterUrl() : `${reply.url}&again`;
  ticket = "new";
  await awaitThreeSegments(reply);
  event = eventIn(reply.text);
  ownPlaylist = () => firstPlaylistOf(reply);
  stop = () => {
    video.removeAttribute("src");
    video.load();
  };
  video.onerror = async () => failAndRetry(await askFor(masterUrl()));
  video.ondurationchange = () => video.src && noteEnd(hasEventEnded || Number.isFinite(video.duration));
  catchUp = () => (video.src = masterUrl());
  findPlace = () => (query.get("start") ? { event, seconds: video.currentTime } : undefined);
  video.src = source;
  if (place && place.event === event) video.currentTime = place.seconds;
  // With autoplay alone, Chromium often fails to start a live stream.
  if (video.autoplay) resume();
}

/** A failure shows as an error event, or as a picture that stays paused. */
function resume() {
  video.play().catch(() => {});
}

/**
 * A place that has expired gives the playlist's beginning.
 * @param {Place} place
 * @param {import("hls.js").LevelDetails} playlist
 */
function timeOf({ number = 0, seconds }, { fragments }) {
  const segment = fragments.filter(({ sn }) => sn <= number).at(-1);
  return segment ? Math.max(segment.start + seconds, 0) : 0;
}

/**
 * Whether it has run dry in the last segment of a stream that has ended, and is fetching nothing. hls.js then waits
 * for ever if it takes that segment for a gap, as it does one of a frame or two, or if the tracks end in different parts.
 * @param {Player} player
 */
function isStuckAtEnd(player) {
  const playlist = player.latestLevelDetails;
  if (!playlist || playlist.live || playlist.edge - video.currentTime > playlist.targetduration) return false;
  const hasRunDry = video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA && !video.ended;
  const { main, audio } = player.inFlightFragments;
  return hasRunDry && [main, audio].every((track) => !/LOADING|WAITING|PARSING/.test(track?.state ?? ""));
}

/**
 * Takes a seek to before a live playlist's beginning to the earliest point that can be played. hls.js would go to the
 * live edge, or wait for ever.
 * @param {Player} player
 */
function keepInWindow(player) {
  const playlist = player.latestLevelDetails;
  const { buffered, currentTime } = video;
  if (!playlist?.live || currentTime >= playlist.fragmentStart) return;
  for (let at = 0; at < buffered.length; at++)
    if (buffered.start(at) <= currentTime && currentTime < buffered.end(at)) return;
  // Once the window moves, its first segment is about to leave.
  const isMoving = playlist.fragmentStart > playlist.targetduration / 2;
  video.currentTime = playlist.fragmentStart + (isMoving ? 1.5 * playlist.targetduration : 0.5);
}

/** @param {unknown} networkDetails Of an event of hls.js. */
const answerIn = (networkDetails) =>
  networkDetails instanceof XMLHttpRequest
    ? undefined
    : /** @type {import("./tidewave.js").Reply | undefined} */ (networkDetails);

function playWithHlsJs() {
  const player = new Hls({ cmcd: {}, loader: hlsLoader(Hls, client) });
  let stuckLooks = 0;
  const meter = setInterval(() => {
    showFigures(player);
    // Where the first segment begins is known only once it has been loaded.
    if (video.seeking) keepInWindow(player);
    // One look may fall between two requests.
    stuckLooks = isStuckAtEnd(player) ? stuckLooks + 1 : 0;
    if (stuckLooks >= 2) player.trigger(Hls.Events.BUFFER_EOS, { type: null });
  }, 500);
  const stopped = new AbortController();
  stop = () => {
    clearInterval(meter);
    stopped.abort();
    player.destroy();
  };
  video.addEventListener("seeking", () => keepInWindow(player), { signal: stopped.signal });
  catchUp = () => (video.currentTime = player.liveSyncPosition ?? video.currentTime);
  /** @type {import("hls.js").Fragment | undefined} */
  let playing;
  findPlace = () =>
    playing && (query.has("rewind") || query.get("start"))
      ? {
          event,
          level: playing.level,
          number: Number(playing.sn),
          seconds: video.currentTime - playing.start,
        }
      : undefined;
  quality.onchange = () => {
    // `nextLevel` empties the buffer, and hls.js can then load parts out of order, which leaves a hole.
    player[player.latestLevelDetails?.partList ? "loadLevel" : "nextLevel"] = Number(quality.value);
  };
  player.on(Hls.Events.MANIFEST_PARSED, () => {
    event = eventIn(player.levels[0].uri);
    ownPlaylist = () => player.levels[Math.max(0, player.loadLevel)]?.uri;
    if (place?.event !== event) place = undefined;
    // Renditions may number their segments differently.
    if (place?.level !== undefined) player.startLevel = place.level;
    const levels = player.levels.map((level, index) => new Option(describe(level), String(index)));
    quality.replaceChildren(new Option("Automatic", "-1"), ...levels);
  });
  player.on(Hls.Events.LEVEL_LOADED, (_, { networkDetails }) => {
    const date = answerIn(networkDetails)?.headers.get("Date");
    // It is given in whole seconds.
    const offset = date ? Date.parse(date) + 500 - Date.now() : 0;
    if (Math.abs(offset - clockOffset) > 1500) clockOffset = offset;
  });
  player.on(Hls.Events.FRAG_CHANGED, (_, { frag }) => {
    playing = frag;
    show("rendition", describePlaying(player, frag));
  });
  player.on(Hls.Events.LEVEL_UPDATED, (_, { details }) => {
    // hls.js never ends a stream while its buffer has a gap that is shorter than this setting.
    if (!details.live) player.config.maxBufferHole = 0;
    noteEnd(!details.live);
  });
  player.on(Hls.Events.ERROR, (_, error) => {
    if (!error.fatal) return;
    const answer = answerIn(error.networkDetails);
    const unanswered = /TimeOut/.test(error.details) ? TIMED_OUT : UNREACHABLE;
    const reply = {
      ...(answer ? asReply(answer) : { text: "" }),
      status: error.type === Hls.ErrorTypes.NETWORK_ERROR ? error.response?.code || unanswered : 200,
    };
    // The buffer plays on through an outage, but not through a refusal.
    const isOutage = reply.status === UNREACHABLE || reply.status >= 500;
    if (!isOutage || video.paused || video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA)
      return failAndRetry(reply);
    video.addEventListener("waiting", () => failAndRetry(reply, 0), { signal: stopped.signal });
  });
  // An event that has just begun is too short to fill the buffer, and a player never gains what it starts without.
  player.once(Hls.Events.LEVEL_UPDATED, (_, { details }) => {
    const lacking = details.live ? (player.targetLatency ?? 0) - details.totalduration : 0;
    setTimeout(() => {
      if (stopped.signal.aborted) return;
      if (place) player.startLoad((player.config.startPosition = timeOf(place, details)));
      player.attachMedia(video);
    }, 1000 * lacking);
  });
  player.loadSource(masterUrl());
}

const play = Hls.isSupported() ? playWithHlsJs : playNatively;

document.title = `${channel} · Tidewave`;
show("channel", channel);
video.onplaying = () => {
  hasPlayed = true;
  showPlayback();
};
goLive.onclick = () => {
  if (isNextEventOn) return playNextEvent();
  catchUp();
  resume();
};
video.onloadeddata = () => video.autoplay || showPlayback();
video.onwaiting = () => show("state", "Buffering");
video.onpause = showPlayback;
video.onplay = () => (video.autoplay = true);
video.onended = () => {
  if (isNextEventOn) return playNextEvent();
  goLive.hidden = true;
  show("state", isClip ? "The clip has ended" : "The stream has ended. This page will play the next one");
  awaitNextEvent();
};
play();
watchChannel();
