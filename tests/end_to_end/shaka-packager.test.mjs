// Shaka Packager uploads one file at a time, stops at the first error, and writes no end marker.
import assert from "node:assert/strict";
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { Cluster, newRun } from "./support/cluster.mjs";
import { FfmpegPlayer, SHAKA_PACKAGER, makeClip, words } from "./support/media.mjs";
import { Session, download } from "./support/viewer.mjs";

const SECONDS = 12;
const NAMES = ["lo", "hi", "en", "fr", "text"];
const KEY = "0123456789abcdef0123456789abcdef";
const ROTATING_KEYS = `--enable_raw_key_encryption --keys key_id=${KEY}:key=${KEY} --iv ${KEY} --protection_scheme cbcs
  --clear_lead 0 --crypto_period_duration 4`;

/**
 * @param {string} clip
 * @param {string} folder
 * @param {"ts" | "m4s"} extension
 */
function packagerCommand(clip, folder, extension) {
  const files = (/** @type {string} */ name, /** @type {string} */ type = extension) =>
    `playlist_name=${name}/index.m3u8,segment_template=${folder}/${name}/$Number$.${type}` +
    (type === "m4s" ? `,init_segment=${folder}/${name}/init.mp4` : "");
  return words(`${SHAKA_PACKAGER} in=${clip},stream=0,${files("lo")} in=${clip},stream=1,${files("hi")}
    in=${clip},stream=2,hls_group_id=sound,hls_name=English,${files("en")}
    in=${clip},stream=3,hls_group_id=sound,hls_name=French,${files("fr")}
    in=subtitles.vtt,stream=text,language=en,hls_group_id=text,hls_name=English,${files("text", "vtt")}
    --segment_duration 2 --hls_playlist_type LIVE --hls_master_playlist_output ${folder}/master.m3u8`);
}

test("Shaka Packager", { concurrency: true }, async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const { workspace } = cluster;
  const [clip, otherClip] = await Promise.all([
    makeClip(workspace, SECONDS),
    makeClip(workspace, 4, "testsrc"),
  ]);
  await writeFile(workspace.path("subtitles.vtt"), `WEBVTT\n\n00:00.000 --> 00:${SECONDS}.000\nKick-off\n`);

  /**
   * @param {string} channel
   * @param {"ts" | "m4s"} extension
   * @param {string[]} clips Each is a run of the packager.
   * @param {string[]} [options]
   */
  async function broadcast(channel, extension, clips, options = []) {
    for (const each of clips) {
      await workspace
        .start([...packagerCommand(each, cluster.ingestUrl(newRun(channel)), extension), ...options])
        .finished();
    }
    await cluster.command("end", channel);
    const session = await Session.join(cluster.masterUrl(channel));
    await session.watchToEnd();
    assert.deepEqual([session.variants.length, session.audio.length, session.subtitles.length], [2, 2, 1]);
    return session;
  }

  /**
   * The packager's threads race to make their folders, and the loser gives up.
   * @param {string} folder
   */
  async function foldersIn(folder) {
    for (const name of NAMES) await mkdir(workspace.path(`${folder}/${name}`), { recursive: true });
    return workspace.path(folder);
  }

  const formats = /** @type {const} */ (["ts", "m4s"]).map((extension) =>
    t.test(`two languages and subtitles arrive byte for byte, and play: ${extension}`, async () => {
      await workspace.start(packagerCommand(clip, await foldersIn(extension), extension)).finished();
      const session = await broadcast(extension, extension, [clip]);
      for (const [index, { entries }] of session.all.entries()) {
        assert.ok(entries.length >= SECONDS / 2);
        for (const { number, bytes } of entries) {
          const file = `${extension}/${NAMES[index]}/${number + 1}.${NAMES[index] === "text" ? "vtt" : extension}`;
          assert.deepEqual(bytes, await readFile(workspace.path(file)), file);
        }
      }
      const player = new FfmpegPlayer(workspace, cluster.masterUrl(extension));
      await player.child.finished();
      player.assertMissedNothing();
      assert.equal(player.pictures.length, 25 * SECONDS);
    }),
  );

  await Promise.all([
    ...formats,
    .../** @type {const} */ (["ts", "m4s"]).map((extension) =>
      t.test(
        `an I-frame playlist has each segment's first frame, as the packager's does: ${extension}`,
        async () => {
          const name = `frames-${extension}`;
          const command = packagerCommand(clip, await foldersIn(name), extension);
          await workspace
            .start(command.map((word) => word.replace("stream=0,", "$&iframe_playlist_name=lo/i.m3u8,")))
            .finished();
          await broadcast(name, extension, [clip]);
          const master = new URL("rewind.m3u8", cluster.masterUrl(name));
          const uri = /^#EXT-X-I-FRAME-STREAM-INF:.*RESOLUTION=64x36,CODECS="avc1[^,]*".*URI="(.*)"/m.exec(
            `${await download(master)}`,
          );
          /** Where the first range of each file ends. @param {Buffer} playlist */
          const ends = (playlist) =>
            [...`${playlist}`.matchAll(/BYTERANGE:(\d+)@(\d+)\n(?:#.*\n)*(.*)/g)]
              .filter((entry, nth, all) => entry[3] !== all[nth - 1]?.[3])
              .map(([, size, offset]) => Number(size) + Number(offset));
          const listed = ends(await download(new URL(`${uri?.[1]}`, master)));
          assert.equal(listed.length, SECONDS / 2);
          assert.deepEqual(listed, ends(await readFile(workspace.path(`${name}/lo/i.m3u8`))));
        },
      ),
    ),
    t.test("a restart brings one discontinuity and the new init segment", async () => {
      const session = await broadcast("restart", "m4s", [clip, otherClip]);
      const [{ entries, discontinuities, url }] = session.variants;
      for (const rendition of session.all) assert.deepEqual(rendition.discontinuities, discontinuities);
      assert.equal(discontinuities.length, 1);
      assert.equal(entries.length - discontinuities[0], 2);
      await download(new URL(`${entries.at(-1)?.map?.uri}`, url));
    }),

    t.test("rotating keys and ad cues reach viewers as the packager wrote them", async () => {
      const options = words(`${ROTATING_KEYS} --ad_cues 4`);
      await workspace
        .start([...packagerCommand(clip, await foldersIn("keys"), "m4s"), ...options])
        .finished();
      const tags = (/** @type {string} */ text) =>
        text.match(/^#EXT-X-(KEY|PLACEMENT-OPPORTUNITY|DISCONTINUITY$).*|^#EXTINF/gm)?.join("\n");
      const session = await broadcast("keys", "m4s", [clip], options);
      const written = tags(await readFile(workspace.path("keys/lo/index.m3u8"), "utf8"));
      assert.match(`${written}`, /KEY[^]*PLACEMENT[^]*KEY/);
      assert.deepEqual(
        tags(`${session.variants[0].playlist?.text}`)
          ?.split("#EXTINF")
          .map((part) => part.split("\n").sort()),
        written?.split("#EXTINF").map((part) => part.split("\n").sort()),
      );
    }),
  ]);
});
