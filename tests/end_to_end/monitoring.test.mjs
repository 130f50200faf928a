// The live page in a real browser, and the monitoring files in a real Prometheus, on a live stream.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { HlsJs, openPage, tooWide } from "./support/browser.mjs";
import { Operator, printed } from "./support/operator.mjs";
import { ROOT, until } from "./support/process.mjs";

const MONITORING = `${ROOT}monitoring`;

/** @returns {Promise<string[]>} */
async function dashboardQueries() {
  /** @type {{panels: {targets: {expr: string}[]}[]}} */
  const { panels } = JSON.parse(await readFile(`${MONITORING}/grafana-dashboard.json`, "utf8"));
  return panels.flatMap((panel) => panel.targets.map((target) => target.expr.replaceAll("$site", ".*")));
}

/** Gives a function that runs a query. @param {Operator} operator */
async function startPrometheus(operator) {
  await operator.run(`cp -r ${MONITORING} monitoring`);
  await writeFile(operator.path("monitoring/targets.json"), await operator.run("tidewave targets"));
  const prometheus = operator.start(
    "prometheus --config.file monitoring/prometheus.yml --storage.tsdb.path tsdb --web.listen-address 127.0.0.1:0",
  );
  const [, address] = await printed(prometheus, /"Listening on" address=(\S+)/);
  return async (/** @type {string} */ query) => {
    const reply = await (
      await fetch(`http://${address}/api/v1/query?${new URLSearchParams({ query })}`)
    ).json();
    return /** @type {{metric: Record<string, string>}[]} */ (reply.data.result);
  };
}

test("the alerts fire on their faults, and use only metrics that exist", async (t) => {
  const operator = await Operator.begin(t);
  await operator.run(`promtool check rules --lint-fatal ${MONITORING}/alerts.yml`);
  await operator.run(`promtool test rules ${ROOT}tests/data/alerts_test.yml`);
  const reference = await operator.run("tidewave reference metrics");
  const used = [await readFile(`${MONITORING}/alerts.yml`, "utf8"), ...(await dashboardQueries())].join();
  for (const [name] of used.matchAll(/tidewave_\w+/g)) {
    assert.ok(reference.includes(`\`${name.replace(/_(bucket|count)$/, "")}\``), name);
  }
});

test("a live cluster shows in Prometheus and on the status page", async (t) => {
  const operator = await Operator.begin(t);
  const up = await operator.upWithDemo();
  const query = await startPrometheus(operator);
  await HlsJs.play(await openPage(t), (await printed(up, /player: +(\S+)/))[1]);

  const page = await openPage(t);
  await page.setViewportSize({ width: 1280, height: 720 });
  const pageUrl = (await printed(up, /Status page: +(\S+)/))[1];
  /** @type {string[]} */
  const mishaps = [];
  page.on("pageerror", (error) => mishaps.push(error.message));
  page.on("request", (request) => request.url().startsWith(pageUrl) || mishaps.push(request.url()));
  await page.goto(pageUrl);
  const shows = (/** @type {string} */ selector, /** @type {RegExp} */ pattern) =>
    until(`${selector} to show ${pattern}`, async () =>
      pattern.test(await page.locator(selector).innerText()),
    );

  await t.test("every node's metrics pass promtool, and every panel has data", async () => {
    for (const { admin_url } of JSON.parse(await readFile(operator.path("nodes.json"), "utf8")).nodes) {
      await writeFile(operator.path("metrics.txt"), await (await fetch(`${admin_url}/metrics`)).text());
      await operator.run("promtool check metrics < metrics.txt");
    }
    for (const panelQuery of await dashboardQueries())
      await until(panelQuery, async () => (await query(panelQuery)).length);
  });

  await t.test("the page shows the tree, the viewer and the plots", async () => {
    await shows("#channels", /demo\s+1\s+6\s/);
    assert.equal(await page.locator("#tree .node").count(), 8);
    await shows("#experience", /channel demo\s+[\d.]+[kM]\s+[\d.]+[kM]\s/);
    const colours = await page.$$eval("#plots svg", (plots) =>
      plots.map((plot) => [...plot.querySelectorAll("path")].map((line) => getComputedStyle(line).color)),
    );
    for (const ofOnePlot of colours) assert.deepEqual([...new Set(ofOnePlot)], ofOnePlot);
    for (const figure of [
      "edge_viewers",
      "edge_hit_ratio",
      "edge_publish_delay_seconds",
      "origin_segment_fetches_rate",
    ]) {
      await until(figure, async () =>
        (await page.locator(`path[data-figure=${figure}]`).getAttribute("d"))?.includes("L"),
      );
    }
  });

  await t.test("its tables fit a phone", async (t) => {
    t.after(() => page.setViewportSize({ width: 1280, height: 720 }));
    await page.setViewportSize({ width: 390, height: 720 });
    assert.deepEqual(await tooWide(page), []);
  });

  await t.test(
    "a router that is added sends viewers on, and is on the page until it is removed",
    async () => {
      const [, address] = /Adding router-0 at (\S+)\./.exec(await operator.run("tidewave add router")) ?? [];
      const master = await fetch(`http://${address}/live/demo/master.m3u8`);
      assert.deepEqual([master.redirected, master.status], [true, 200]);
      assert.doesNotMatch(await operator.run("tidewave status"), /refuses router-0/);
      await shows("body", /Routers ready\s+1 \/ 1/);
      assert.equal(await page.locator("#tree .node").count(), 9);
      await operator.run("tidewave remove router-0");
      await until("the router to go", async () => (await page.locator("#tree .node").count()) === 8);
    },
  );

  await t.test("the page names a shield that was killed and restarted at once", async () => {
    assert.doesNotMatch(await page.locator("#started").innerText(), /shield-0/);
    const children = await readFile(`/proc/${up.process.pid}/task/${up.process.pid}/children`, "utf8");
    for (const pid of children.trim().split(" ")) {
      if (/shield-0\0/.test(await readFile(`/proc/${pid}/cmdline`, "utf8")))
        process.kill(Number(pid), "SIGKILL");
    }
    await shows("#started", /restarted lately: shield-0 \(\d+ s ago\)/);
  });

  await t.test("both show that the origins are gone", async () => {
    const children = await readFile(`/proc/${up.process.pid}/task/${up.process.pid}/children`, "utf8");
    for (const pid of children.trim().split(" ")) {
      if (/origin-[12]\0/.test(await readFile(`/proc/${pid}/cmdline`, "utf8")))
        process.kill(Number(pid), "SIGTERM");
    }
    await shows("#problems p:first-child", /critical origin-1, origin-2: origin down/);
    await shows("#problems p:nth-child(2)", /critical .*origins are ready, and publishing needs 2/);
    await until(
      "the alert",
      async () => (await query('ALERTS{alertname="TooFewOrigins",alertstate="firing"}')).length,
    );
    await operator.run("tidewave status --check", 1);
  });

  await t.test("2,000 edges fit the window, and a node's words stay text", async () => {
    const live = await (await fetch(`${pageUrl}live.json`)).json();
    const edge = live.status.nodes.at(-1);
    for (let i = 0; i < 2000; i++) {
      live.status.nodes.push({ ...edge, site: `site-${i % 40}` });
      live.status.sites[`site-${i % 40}`] = {};
    }
    live.status.tiers.edge.nodes += 2000;
    live.status.problems = [{ severity: "warning", text: "<b>bold</b>", nodes: [] }];
    live.status.ceilings = { "AS 64500": 2e6 };
    await page.route("**/live.json", (route) => route.fulfill({ json: live }));
    await shows("#problems", /<b>bold<\/b>/);
    await shows("#ceilings", /AS 64500 2/);
    const tree = await page.locator("#tree").boundingBox();
    assert.ok(tree && tree.height < 720 && tree.x + tree.width <= 1280, JSON.stringify(tree));
  });
  assert.deepEqual(mishaps, []);
});
