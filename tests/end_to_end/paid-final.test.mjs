// What a rights holder does during a paid event, with real players, and while nodes fail.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { HlsJs, openPage } from "./support/browser.mjs";
import { Cluster } from "./support/cluster.mjs";
import { ask, editAndReload, urlsIn } from "./support/edge.mjs";
import { ipDatabase } from "./support/ip-database.mjs";
import { FFMPEG } from "./support/media.mjs";
import { until } from "./support/process.mjs";
import { testCardCommand } from "./support/test-card.mjs";

const [PORTUGAL, SPAIN, FRANCE, NOWHERE] = [0, 1, 2, 3].map((number) => `127.${number}.0.1`);
const COUNTRIES = ipDatabase(
  Object.fromEntries(
    ["PT", "ES", "FR"].map((iso_code, at) => [`127.${at}.0.0/16`, { country: { iso_code } }]),
  ),
);

test("a paid final", async (t) => {
  const [cluster, page] = await Promise.all([
    Cluster.start(t, {
      edges: 2,
      toml: `[channels.final]\nrequire_entry = true\nbind_session = "network"\ncountries = ["PT", "ES"]
        revoke_key_sha256 = "${createHash("sha256").update("backend").digest("hex")}"\n`,
      prepare: async ({ config, workspace }) => {
        await writeFile(workspace.path("cluster/countries.mmdb"), COUNTRIES);
        await writeFile(
          workspace.path("cluster/isps.mmdb"),
          ipDatabase({ "127.1.0.0/16": { autonomous_system_organization: "Red Ibérica" } }),
        );
        const text = await readFile(config, "utf8");
        await writeFile(
          config,
          text.replace(
            "[edge]\n",
            '[edge]\ncountry_database = "countries.mmdb"\nasn_database = "isps.mmdb"\n',
          ),
        );
      },
    }),
    openPage(t),
  ]);
  const [first, second] = cluster.edges;
  cluster.workspace.start(testCardCommand("ts", cluster.ingestUrl("final")));

  const masterFor = async (/** @type {string[]} */ ...who) =>
    (await cluster.command("entry", "final", "--edge-url", first.url, ...who)).trim();
  /**
   * Gives the URLs of the master, a playlist and a segment.
   * @param {string} master
   */
  const join = async (master, localAddress = PORTUGAL) => {
    const urls = [master];
    for (const url of urls) {
      const { status, text } = await ask(url, { localAddress });
      assert.equal(status, 200, text);
      if (urls.length < 3) urls.push(`${urlsIn(text, url).at(-1)}`);
    }
    return urls;
  };
  /** @param {string[]} urls */
  const statuses = async (urls, localAddress = PORTUGAL) => {
    const all = urls.flatMap((url) => [url, url.replace(first.url, second.url)]);
    const replies = await Promise.all(all.map((url) => ask(url, { localAddress, method: "HEAD" })));
    return [...new Set(replies.map(({ status }) => status))].join();
  };
  const fan = await until("the channel", async () =>
    join(await masterFor("--subject", "fan", "--sid", "tv")),
  );
  const player = await HlsJs.play(page, fan[0]);

  await t.test("keeps to its territory, and a session to its network", async () => {
    assert.match((await ask(fan[0], { localAddress: FRANCE })).text, /not available in your country \(FR\)/);
    assert.equal(await statuses([fan[0]], NOWHERE), "403");
    assert.equal(await statuses(fan.slice(1), "127.0.0.9"), "200");
    assert.equal(await statuses(fan.slice(1), "127.0.1.9"), "403");
  });

  await t.test("finds a pirate and ends its ffmpeg, with an origin and a shield dead", async () => {
    const pirate = await join(await masterFor("--subject", "pirate"));
    const copy = cluster.workspace.start([...FFMPEG, "-i", pirate[0], "-progress", "-", "-f", "null", "-"]);
    for (let host = 2; host <= 6; host++) await ask(pirate[2], { localAddress: `127.0.0.${host}` });
    await until("the pirate's row", async () =>
      /^\w{16} +6 +final +pirate$/m.test(await cluster.command("status")),
    );
    await until("ffmpeg to play", () => /frame=[1-9]/.test(copy.output));

    await Promise.all([cluster.origins[2].kill(), cluster.shields[0].kill()]);
    await cluster.command("revoke", "final", "--subject", "pirate");
    await until("every edge to refuse", async () => (await statuses(pirate)) === "403", 2);
    await until("ffmpeg to end", () => !copy.running);
    await second.restart();
    assert.deepEqual([await statuses(pirate), await statuses(fan)], ["403", "200"]);
    await cluster.command("revoke", "final", "--subject", "pirate", "--lift");
    await until("every edge to serve", async () => (await statuses(pirate)) === "200", 2);
    await cluster.command("revoke", "final", "--session", `${/~(\w{16})\./.exec(pirate[1])?.[1]}`);
    await until("every edge to refuse", async () => (await statuses(pirate.slice(1))) === "403", 2);
  });

  await t.test("lets the backend end one of an account's streams", async () => {
    const phone = await join(await masterFor("--subject", "fan", "--sid", "phone"));
    const revoke = async (/** @type {string} */ key) => {
      const request = {
        method: "POST",
        headers: { Authorization: `Bearer ${key}` },
        body: '{"sessions": ["phone"]}',
      };
      return (await fetch(`${cluster.origins[1].url}/revocations/final`, request)).status;
    };
    assert.deepEqual([await revoke(cluster.token), await revoke("backend")], [401, 200]);
    await until("every edge to refuse", async () => (await statuses(phone)) === "403", 2);
  });

  await t.test("is blacked out in one country, and returns", async () => {
    const viewer = await join(await masterFor(), SPAIN);
    await cluster.command("blackout", "final", "--countries", "ES,FR");
    await until("the blackout", async () => (await statuses(viewer, SPAIN)) === "403", 2);
    assert.match(await cluster.command("status"), /final is blacked out in ES, FR/);
    await cluster.command("blackout", "final", "--lift");
    await until("its end", async () => (await statuses(viewer, SPAIN)) === "200", 2);
  });

  await t.test("shows what a large ISP's viewers experience", async () => {
    const master = `${await masterFor()}&stay`;
    // Ten viewers' worth, also if the edge counts them in two periods.
    for (let segments = 0; segments < 120;) {
      const [playlist] = urlsIn((await ask(master, { localAddress: SPAIN })).text, master);
      for (const url of urlsIn((await ask(playlist, { localAddress: SPAIN })).text, playlist)) {
        await ask(`${url}?CMCD=bs`, { localAddress: SPAIN });
        segments++;
      }
    }
    await until("its row", async () =>
      /^ISP Red Ibérica( +[\d.]+){4} +[1-9]/m.test(await cluster.command("status")),
    );
  });

  await t.test("keeps its territory when the database is spoilt or taken away", async () => {
    const file = cluster.workspace.path("cluster/countries.mmdb");
    await writeFile(file, "");
    await assert.rejects(cluster.command("check"), /cannot be read as a MaxMind database/);
    await writeFile(file, ipDatabase({ "127.0.0.0/8": { city: "Porto" } }));
    await assert.rejects(cluster.command("reload"), /none of its records has country.iso_code/);
    await assert.rejects(
      editAndReload(cluster, "cluster.toml", (text) => text.replace(/country_database.*/, "")),
      /needs a `country_database`/,
    );
    await assert.rejects(cluster.command("blackout", "final", "--countries", "ES"), /no `country_database`/);
    assert.deepEqual([await statuses([fan[0]], FRANCE), await statuses(fan)], ["403", "200"]);
  });

  await player.playFor(2);
});
