// Reads as much of MPEG-TS and fMP4 as tells which pictures a file has, and when it begins.

export const PACKET = 188;
export const TICKS = 90_000;
const WRAP = 2 ** 33;

/** A picture is known by its last bytes, which no container changes. @param {Buffer} picture */
export const markOf = (picture) => picture.toString("hex", Math.max(0, picture.length - 16));

/** @param {Buffer} bytes @param {number} at */
const readStamp = (bytes, at) =>
  ((bytes[at] >> 1) & 7) * 2 ** 30 +
  (bytes.readUInt16BE(at + 1) >> 1) * 2 ** 15 +
  (bytes.readUInt16BE(at + 3) >> 1);

/** @param {Buffer} packet */
const payloadOf = (packet) => packet.subarray(packet[3] & 0x20 ? 5 + packet[4] : 4);

/**
 * Each table, picture or run of sound, with the packets that carry it.
 * @param {Buffer} file
 */
export function unitsOf(file) {
  /** @type {Buffer[][]} */
  const units = [];
  /** @type {Map<number, Buffer[]>} */
  const open = new Map();
  for (let at = 0; at + PACKET <= file.length; at += PACKET) {
    const packet = file.subarray(at, at + PACKET);
    const pid = packet.readUInt16BE(1) & 0x1fff;
    if (packet[1] & 0x40) open.set(pid, units[units.push([]) - 1]);
    open.get(pid)?.push(packet);
  }
  return units.map((packets) => {
    const data = Buffer.concat(packets.map(payloadOf));
    if (data.readUIntBE(0, 3) !== 1) return { packets, kind: "table", time: NaN, mark: "" };
    return {
      packets,
      kind: data[3] >= 0xe0 ? "video" : "audio",
      time: readStamp(data, 9) / TICKS,
      mark: markOf(data),
    };
  });
}

/**
 * A copy of a picture or a run of sound, whose timestamps and clock references are later.
 * @param {Buffer[]} packets
 * @param {number} seconds
 */
export function postponed(packets, seconds) {
  const ticks = Math.round(seconds * TICKS);
  const copies = packets.map((packet) => Buffer.from(packet));
  for (const packet of copies) {
    if (packet[3] & 0x20 && packet[4] > 0 && packet[5] & 0x10)
      packet.writeUIntBE((packet.readUIntBE(6, 6) + ticks * 2 ** 15) % 2 ** 48, 6, 6);
  }
  const head = payloadOf(copies[0]);
  for (const at of head[7] & 0x40 ? [9, 14] : [9]) {
    const stamp = (readStamp(head, at) + ticks) % WRAP;
    head[at] = (head[at] & 0xf1) | (Math.floor(stamp / 2 ** 30) << 1);
    head.writeUInt16BE((Math.floor(stamp / 2 ** 15) % 2 ** 15) * 2 + 1, at + 1);
    head.writeUInt16BE((stamp % 2 ** 15) * 2 + 1, at + 3);
  }
  return copies;
}

/**
 * The bodies of the boxes at that path.
 * @param {Buffer} bytes
 * @param {string[]} path
 * @returns {Buffer[]}
 */
function boxesAt(bytes, ...path) {
  if (path.length === 0) return [bytes];
  const found = [];
  for (let at = 0, size; at + 8 <= bytes.length; at += size) {
    size = Math.max(8, bytes.readUInt32BE(at));
    if (bytes.toString("latin1", at + 4, at + 8) === path[0])
      found.push(...boxesAt(bytes.subarray(at + 8, at + size), ...path.slice(1)));
  }
  return found;
}

/** @param {number} flags @param {number[]} fields Each takes four bytes if its flag is set. */
const widthOf = (flags, ...fields) => 4 * fields.filter((flag) => flags & flag).length;

/** @param {Buffer} fragment A `traf`. */
function sampleSizes(fragment) {
  const [header] = boxesAt(fragment, "tfhd");
  const given = header.readUInt32BE(0);
  const usual = given & 0x10 ? header.readUInt32BE(8 + widthOf(given, 1, 1, 2, 8)) : 0;
  return boxesAt(fragment, "trun").flatMap((run) => {
    const flags = run.readUInt32BE(0);
    const first = 8 + widthOf(flags, 1, 4, 0x100);
    const step = widthOf(flags, 0x100, 0x200, 0x400, 0x800);
    return Array.from({ length: run.readUInt32BE(4) }, (_, index) =>
      flags & 0x200 ? run.readUInt32BE(first + index * step) : usual,
    );
  });
}

/**
 * A segment's first timestamp in seconds, and its samples' marks. Of MPEG-TS, those of its video.
 * @param {Buffer} file
 * @param {Buffer} [init] For fMP4, with one track.
 * @returns {{start?: number, marks: string[]}}
 */
export function readSegment(file, init) {
  if (!init) {
    const pictures = unitsOf(file).filter(({ kind }) => kind === "video");
    return { start: pictures[0]?.time, marks: pictures.map(({ mark }) => mark) };
  }
  const [media] = boxesAt(init, "moov", "trak", "mdia", "mdhd");
  const [time] = boxesAt(file, "moof", "traf", "tfdt");
  if (!time) return { marks: [] };
  const data = Buffer.concat(boxesAt(file, "mdat"));
  let end = 0;
  return {
    start:
      (time[0] ? Number(time.readBigInt64BE(4)) : time.readUInt32BE(4)) /
      media.readUInt32BE(media[0] ? 20 : 12),
    marks: boxesAt(file, "moof", "traf")
      .flatMap(sampleSizes)
      .map((size) => markOf(data.subarray(end, (end += size)))),
  };
}
