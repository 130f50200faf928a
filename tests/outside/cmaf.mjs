// The least of ISO/IEC 14496-12 that tells a reader where chunks end and how long they play. Samples are random bytes.

const TIMESCALE = 1000;
const [SYNC_SAMPLE, DEPENDENT_SAMPLE] = [0x02000000, 0x01010000];
const MATRIX = [0x10000, 0, 0, 0, 0x10000, 0, 0, 0, 0x40000000];

/** Numbers take 32 bits. @param {string} type @param {(number | string | Buffer)[]} fields */
function box(type, ...fields) {
  const bytes = Buffer.concat(
    [0, type, ...fields].map((field) =>
      typeof field === "number"
        ? Buffer.from(field.toString(16).padStart(8, "0"), "hex")
        : Buffer.from(field),
    ),
  );
  bytes.writeUInt32BE(bytes.length);
  return bytes;
}

/** @param {boolean} audio @param {Buffer} mark Tells it from other init segments. */
export function initSegment(audio, mark) {
  const entry = audio
    ? box("mp4a", 0, 1, 0, 0, 0x20010, 0, 48_000 * 0x10000)
    : box("avc1", 0, 1, Buffer.alloc(70));
  const media = box(
    "mdia",
    box("mdhd", 0, 0, 0, TIMESCALE, 0, 0x55c40000),
    box("hdlr", 0, 0, audio ? "soun" : "vide", 0, 0, 0, "\0"),
    box("minf", box("stbl", box("stsd", 0, 1, entry))),
  );
  const track = box("trak", box("tkhd", 3, 0, 0, 1, 0, 0, 0, 0, 0, 0, ...MATRIX, 0, 0), media);
  const header = box("mvhd", 0, 0, 0, TIMESCALE, 0, 0x10000, 0x1000000, 0, 0, ...MATRIX, Buffer.alloc(24), 2);
  const movie = box("moov", header, track, box("mvex", box("trex", 0, 1, 1, 0, 0, 0)));
  return Buffer.concat([box("ftyp", "iso6", 0, "cmfc"), movie, box("free", mark)]);
}

/** A chunk of one sample. @param {number} sequence From 0. @param {number} ms @param {boolean} independent @param {Buffer} sample */
export function chunk(sequence, ms, independent, sample) {
  const flags = independent ? SYNC_SAMPLE : DEPENDENT_SAMPLE;
  /** @param {number} offset */
  const fragment = (offset) =>
    box(
      "moof",
      box("mfhd", 0, sequence + 1),
      box(
        "traf",
        box("tfhd", 0x20000, 1),
        box("tfdt", 0, sequence * ms),
        box("trun", 0x701, 1, offset, ms, sample.length, flags),
      ),
    );
  return Buffer.concat([fragment(fragment(0).length + 8), box("mdat", sample)]);
}
