// What must hold for viewers, whatever has happened to a feed. Each function gives the faults that it finds.
import { FRAME_RATE } from "./feed.mjs";

/** @typedef {import("./viewer.mjs").Entry} Entry */

/** A step in the timestamps up to this long is no discontinuity. Later lengths must make up for it. */
const LONGEST_STEP = 1.05;
const IN_STEP = 0.15;
/** The time of day is corrected only once it is 2 s out, and a packager takes a moment to upload. */
const CLIP_TOLERANCE = 3;

/** Begins the fault of a clip that lacks pictures of a segment which has some from each side of a hole. */
export const BESIDE_A_HOLE = "clip beside a hole:";

/** @param {number[]} pictures In order. */
function outlineOf(pictures) {
  const time = (/** @type {number} */ picture) => (picture / FRAME_RATE).toFixed(2);
  return `${pictures.length} pictures from ${time(pictures[0])} to ${time(pictures[pictures.length - 1])} s`;
}

/** For a failure's message: timestamp, length and the film's own time. @param {Iterable<Entry>} entries */
export const outline = (entries) =>
  [...entries]
    .map(({ breaks, start, length, pictures }) => {
      const own = pictures.length > 0 ? `(${pictures[0] / FRAME_RATE})` : "";
      return `${breaks ? "| " : ""}${start?.toFixed(2) ?? "gap"}+${length.toFixed(2)}${own}`;
    })
    .join(" ");

/** @param {Map<number, Entry>} entries @param {number} playlist */
export function* lengthsFollowTimestamps(entries, playlist) {
  /** @type {number | undefined} */
  let due;
  let outOfStep = 0;
  const [first] = entries.keys();
  for (const [number, { breaks, start, length }] of entries) {
    const isUnseen = number > first && !entries.has(number - 1);
    if (isUnseen) yield `window: entry ${number - 1} of playlist ${playlist} was never listed`;
    if (breaks || isUnseen) [due, outOfStep] = [undefined, 0];
    due ??= start;
    if (due === undefined) continue;
    if (start !== undefined) {
      const off = start - due;
      outOfStep = Math.abs(off) > IN_STEP ? outOfStep + 1 : 0;
      if (Math.abs(off) > LONGEST_STEP || outOfStep > 2) {
        yield `lengths: entry ${number} of playlist ${playlist} begins ${off.toFixed(2)} s from where they put it`;
        [due, outOfStep] = [start, 0];
      }
    }
    due += length;
  }
}

/** @param {import("./viewer.mjs").Viewer} viewer */
export function* periodsAreWhole({ timelines, dashFiles }) {
  for (const timeline of timelines.values()) {
    for (const [index, { url, start }] of timeline.entries()) {
      const before = timeline[index - 1];
      const step = before ? start - before.start - before.length : 0;
      if (Math.abs(step) > 0.001)
        yield `period: ${step > 0 ? "a hole" : "an overlap"} of ${Math.abs(step).toFixed(3)} s before ${start.toFixed(2)}`;
      const off = (dashFiles.get(url)?.start ?? start) - start;
      if (Math.abs(off) > LONGEST_STEP)
        yield `period: the media at ${start.toFixed(2)} begins ${off.toFixed(2)} s from there`;
    }
  }
}

/** @param {Entry[]} entries @param {Set<number>} inDash @param {number} until A picture. */
export function* dashHasThePictures(entries, inDash, until) {
  const lacking = entries
    .flatMap(({ pictures }) => pictures)
    .filter((each) => each < until && !inDash.has(each));
  if (lacking.length > 0) yield `DASH: it lacks ${outlineOf(lacking)}`;
}

/**
 * A picture's time is when it was sent. If its packager has dated it otherwise, either time will do.
 * @param {Entry[]} live
 * @param {Entry[]} clip
 * @param {number[]} aired
 * @param {{start: number, end: number}} range
 */
export function* clipHasWhatWasOnAir(live, clip, aired, { start, end }) {
  const name = `that from ${(start - aired[0]).toFixed(1)} to ${(end - aired[0]).toFixed(1)} s`;
  /** @type {Map<number, number[]>} */
  const times = new Map();
  for (const { pictures, date } of [...clip, ...live]) {
    for (const [index, each] of pictures.entries()) {
      // The packager may have closed a hole within the segment.
      const dates = date ? [each - pictures[0], index].map((frames) => date + frames / FRAME_RATE) : [];
      times.set(each, [aired[each], ...dates]);
    }
  }
  const has = new Set(clip.flatMap(({ pictures }) => pictures));
  const isWithin = (/** @type {number} */ time) =>
    time > start + CLIP_TOLERANCE && time < end - CLIP_TOLERANCE;
  const lacking = [...times.keys()].filter((each) => times.get(each)?.every(isWithin) && !has.has(each));
  const straddling = live
    .filter(({ pictures }) => pictures.some((each, index) => each !== pictures[0] + index))
    .flatMap(({ pictures }) => pictures);
  const beside = lacking.filter((each) => straddling.includes(each));
  const others = lacking.filter((each) => !straddling.includes(each));
  if (beside.length > 0) yield `${BESIDE_A_HOLE} ${name} lacks ${outlineOf(beside)}`;
  if (others.length > 0) yield `clip: ${name} lacks ${outlineOf(others)}`;
  // It has whole segments.
  const strays = clip.filter(({ pictures }) => {
    const all = pictures.flatMap((each) => times.get(each) ?? aired[each]);
    // Dates count a leap. Past one, a segment's last picture is dated just before the next segment's first.
    const next = live.find((each) => each.pictures[0] === pictures[pictures.length - 1] + 1);
    const hasHole = pictures.some((each, index) => each !== pictures[0] + index);
    if (next?.date && hasHole) all.push(next.date);
    return Math.max(...all) < start - CLIP_TOLERANCE || Math.min(...all) > end + CLIP_TOLERANCE;
  });
  const extra = strays.flatMap(({ pictures }) => pictures);
  if (extra.length > 0) yield `clip: ${name} has ${outlineOf(extra)}`;
}
