// The scripted packager of the end-to-end tests and of bench/: it uploads a segment, and then its playlist.

/**
 * Uploads one file of the channel. It decides which origin is asked, and whether a failure is tried again.
 * @typedef {(file: string, body: string | Buffer) => Promise<unknown>} Put
 */

/**
 * @typedef {object} Format
 * @property {number} [duration] Of each segment, in seconds.
 * @property {number} [target] The target duration.
 * @property {number} [listed] How many segments a playlist lists at most.
 * @property {number} [firstNumber]
 * @property {(rendition: string, number: number) => string} [file] A segment's name.
 * @property {(rendition: string, number: number, isFirst: boolean) => string[]} [tags] Before a segment's EXTINF.
 */

export class Packager {
  /**
   * @param {Put} put
   * @param {Format} [format]
   */
  constructor(put, format = {}) {
    this.put = put;
    /** @type {Required<Format>} */
    this.format = {
      duration: 2,
      target: 2,
      listed: Infinity,
      firstNumber: 0,
      file: (_, number) => `${number}.ts`,
      tags: () => [],
      ...format,
    };
  }

  /** @param {Record<string, number>} bandwidths By rendition. */
  putMaster(bandwidths) {
    const variants = Object.entries(bandwidths).map(
      ([rendition, bandwidth]) => `#EXT-X-STREAM-INF:BANDWIDTH=${bandwidth}\n${rendition}.m3u8\n`,
    );
    return this.put("master.m3u8", `#EXTM3U\n${variants.join("")}`);
  }

  /**
   * @param {string} rendition
   * @param {number} number
   * @param {string | Buffer} bytes
   */
  putSegment(rendition, number, bytes) {
    return this.put(this.format.file(rendition, number), bytes);
  }

  /**
   * @param {string} rendition
   * @param {number} newest
   */
  putPlaylist(rendition, newest, text = this.#playlist(rendition, newest)) {
    return this.put(`${rendition}.m3u8`, text);
  }

  /**
   * Gives the milliseconds that the two uploads took.
   * @param {string} rendition
   * @param {number} number
   * @param {string | Buffer} bytes
   */
  async publish(rendition, number, bytes) {
    const text = this.#playlist(rendition, number);
    const began = performance.now();
    await this.putSegment(rendition, number, bytes);
    await this.putPlaylist(rendition, number, text);
    return performance.now() - began;
  }

  /**
   * @param {string} rendition
   * @param {number} newest
   */
  #playlist(rendition, newest) {
    const { duration, target, listed, firstNumber, file, tags } = this.format;
    const first = Math.max(firstNumber, newest + 1 - listed);
    let text = `#EXTM3U\n#EXT-X-TARGETDURATION:${target}\n#EXT-X-MEDIA-SEQUENCE:${first}\n`;
    for (let number = first; number <= newest; number++) {
      for (const tag of tags(rendition, number, number === first)) text += `${tag}\n`;
      text += `#EXTINF:${duration},\n${file(rendition, number)}\n`;
    }
    return text;
  }
}
