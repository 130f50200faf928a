// The live status page: redraws itself from live.json.
import { html } from "./dom.js";
import { clockTime, drawPlot } from "./plot.js";

/** @typedef {Record<string, number>} Figures */
/** @typedef {{name: string, role: string, host: string, site: string, state: string, figures: Figures}} NodeState */
/** @typedef {{severity: string, text: string, nodes: string[]}} Problem */
/**
 * @typedef {object} Status As `tidewave status --json` prints it.
 * @property {string} cluster_id
 * @property {Problem[]} problems
 * @property {Record<string, Figures>} tiers
 * @property {Record<string, Figures>} sites
 * @property {Record<string, Figures>} channels
 * @property {Figures} ceilings
 * @property {NodeState[]} nodes
 * @property {{kind: string, name: string, figures: Figures}[]} experience
 * @property {{channel: string, session: string, subject: string, addresses: number}[]} shared_sessions
 */

const POLL_MS = 2000;
const CROWDED_EDGES = 150;

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const whole = (/** @type {number | undefined} */ value) =>
  value === undefined ? "–" : Math.round(value).toLocaleString("en");
const percent = (/** @type {number} */ share) => `${Number((share * 100).toFixed(1))}%`;
const seconds = (/** @type {number} */ value) =>
  value < 1 ? `${Math.round(value * 1000)} ms` : `${compact(value)} s`;
/** @param {number} value */
function bitrate(value) {
  const power = Math.min(4, Math.max(1, Math.floor(Math.log10(value) / 3)));
  return value === 0 ? "0" : `${compact(value / 1000 ** power)}${" kMGT"[power]}`;
}

/** @type {import("./plot.js").Plot[]} */
const EXPERIENCE = [
  { title: "Traffic, bit/s", series: { traffic: "to viewers" }, format: bitrate, leastTop: 1e6 },
  { title: "Bitrate, bit/s", series: { bitrate: "mean" }, format: bitrate, leastTop: 1e6 },
  { title: "Start-up", series: { startup_seconds: "mean" }, format: seconds, leastTop: 1 },
  { title: "Rebuffering", series: { rebuffering: "of the time" }, format: percent, leastTop: 0.01 },
];

/** @type {import("./plot.js").Plot[]} */
const PLOTS = [
  ...EXPERIENCE,
  {
    title: "Audience",
    series: {
      edge_viewers: "viewers",
      edge_spare: "spare",
      edge_queued: "queued at edges",
      router_queued: "queued at routers",
    },
    format: compact,
    leastTop: 10,
  },
  {
    title: "Newcomers a second",
    series: {
      edge_admitted_rate: "admitted",
      edge_redirected_rate: "redirected",
      edge_refused_rate: "refused",
      router_refused_rate: "refused by routers",
    },
    format: compact,
    leastTop: 2,
  },
  {
    title: "Publish delay, slowest node",
    series: { origin_publish_delay_seconds: "to commit", edge_publish_delay_seconds: "on to the edge" },
    format: seconds,
    leastTop: 1,
  },
  {
    title: "Hit rate",
    series: { edge_hit_ratio: "edges", shield_hit_ratio: "shields" },
    format: percent,
    leastTop: 1,
  },
  {
    title: "Origin fetches a second",
    series: { origin_segment_fetches_rate: "fetches" },
    format: compact,
    leastTop: 10,
  },
  {
    title: "Draining and lowering",
    series: { edge_draining: "edges draining", lowered_sites: "sites lowered" },
    format: compact,
    leastTop: 2,
  },
];

/** @param {string} id @param {(Node | string)[]} children */
function show(id, ...children) {
  document.getElementById(id)?.replaceChildren(...children);
}

/** @param {string} severity @param {string} text */
function showVerdict(severity, text) {
  document.getElementById("verdict")?.setAttribute("class", `pill ${severity}`);
  show("verdict", text);
}

/** @param {string[]} names */
function listBriefly(names) {
  return names.length <= 6
    ? names.join(", ")
    : `${names.slice(0, 5).join(", ")} and ${names.length - 5} more`;
}

/** @param {Problem[]} problems */
function showProblems(problems) {
  if (problems.length === 0) showVerdict("good", "Nothing is wrong");
  else showVerdict(problems[0].severity, problems.length === 1 ? "1 problem" : `${problems.length} problems`);
  const rows = problems.map(({ severity, text, nodes }) =>
    html(
      "p",
      {},
      html("span", { class: `pill ${severity}` }, severity),
      html("b", {}, nodes.length > 0 ? ` ${listBriefly(nodes)}:` : ""),
      ` ${text}`,
    ),
  );
  show("problems", ...rows);
}

/** @param {Figures[]} groups */
function queuedByTier(groups) {
  const names = new Set(groups.flatMap(Object.keys).filter((name) => name.startsWith("queued_tier:")));
  const sum = (/** @type {string} */ name) => groups.reduce((all, group) => all + (group[name] ?? 0), 0);
  return Object.fromEntries(
    [...names].sort().map((name) => [`Of them in tier ${name.split(":")[1]}`, whole(sum(name))]),
  );
}

/** @param {Record<string, Figures>} tiers */
function showFigures({ origin, shield, edge, router }) {
  const ready = (/** @type {Figures} */ tier) => `${whole(tier.ready)} / ${whole(tier.nodes)}`;
  const figures = {
    Viewers: whole(edge.viewers),
    "Spare places": edge.spare_unknown
      ? edge.spare_at_least
        ? `at least ${whole(edge.spare_at_least)}`
        : "unknown"
      : whole(edge.spare),
    "In the queue": whole((edge.queued ?? 0) + (router?.queued ?? 0)),
    ...queuedByTier([edge, router ?? {}]),
    "Origins ready": ready(origin),
    "Shields ready": ready(shield),
    "Edges ready": ready(edge),
    ...(router ? { "Routers ready": ready(router) } : {}),
    "Copies missing": whole(origin.copies_missing),
    "Origin fetches per segment, max": whole(origin.fetches_per_segment_max),
  };
  const cards = Object.entries(figures).map(([label, value]) =>
    html("div", { class: "card" }, html("span", { class: "quiet" }, label), html("b", {}, value)),
  );
  show("figures", ...cards);
}

/** @param {NodeState} node */
function nodeSquare({ name, host, state, figures }) {
  const pressure = figures.pressure ?? 0;
  const look = state === "ready" && pressure > 0.5 ? (pressure > 0.85 ? "full" : "busy") : state;
  const load =
    "viewers" in figures ? `, ${whole(figures.viewers)} viewers, pressure ${percent(pressure)}` : "";
  return html("i", { class: `node ${look}`, title: `${name} on ${host}: ${state}${load}` });
}

/** @param {Status} status */
function showTree({ nodes, sites, tiers }) {
  const squares = (/** @type {(node: NodeState) => boolean} */ chosen) =>
    html("div", { class: "nodes" }, ...nodes.filter(chosen).map(nodeSquare));
  const tier = (/** @type {string} */ label, /** @type {Node} */ content) =>
    html("div", { class: "tier" }, html("span", { class: "quiet" }, label), content);
  const siteBlocks = Object.keys(sites)
    .sort(new Intl.Collator("en", { numeric: true }).compare)
    .map((site) =>
      html(
        "div",
        {},
        sites[site].exclusive ? `${site} (exclusive)` : site,
        html("span", { class: "quiet" }, ` viewers ${compact(sites[site].viewers ?? 0)}`),
        squares((node) => node.site === site),
      ),
    );
  show(
    "tree",
    tier(
      "Origins",
      squares((node) => node.role === "origin"),
    ),
    tier(
      "Shields",
      squares((node) => node.role === "shield"),
    ),
    tier(
      "Edges",
      html("div", { class: tiers.edge.nodes > CROWDED_EDGES ? "sites crowded" : "sites" }, ...siteBlocks),
    ),
    ...(tiers.router
      ? [
          tier(
            "Routers",
            squares((node) => node.role === "router"),
          ),
        ]
      : []),
  );
}

/** A restart can be over between two surveys. @param {NodeState[]} nodes @param {Figures[]} history */
function showStarts(nodes, history) {
  const [since, now] = [history[0].time, history[history.length - 1].time];
  const starts = nodes
    .filter(({ figures }) => figures.uptime_seconds < now - since)
    .sort((a, b) => a.figures.uptime_seconds - b.figures.uptime_seconds)
    .map(({ name, figures }) => `${name} (${whole(figures.uptime_seconds)} s ago)`);
  show("started", starts.length === 0 ? "" : `Started or restarted lately: ${listBriefly(starts)}`);
}

/** @param {Figures} channel */
function channelState(channel) {
  if (!("ended" in channel || "taken_down" in channel)) return "unknown";
  if (channel.taken_down) return "taken down";
  if (channel.ended) return "ended";
  if (channel.stalled) return "stalled";
  const ceilings = Object.keys(channel)
    .filter((name) => name.startsWith("ceiling:"))
    .map((name) => `${name.slice("ceiling:".length)} to ${compact(channel[name])}bit/s`);
  return ceilings.length === 0 ? "live" : `live, lowered: ${listBriefly(ceilings)}`;
}

/** @param {Figures} channel */
function channelSources(channel) {
  return Object.entries(channel)
    .filter(([name]) => name.startsWith("source:"))
    .sort(([, a], [, b]) => b - a)
    .map(([name, state]) => name.slice("source:".length) + [" is silent", " stands by", ""][state])
    .join(", ");
}

const row = (/** @type {string} */ tag, /** @type {string[]} */ cells) =>
  html("tr", {}, ...cells.map((text) => html(tag, {}, text)));

/** Hides its card if there are no rows. @param {string} id @param {string[]} heading @param {string[][]} rows */
function showTable(id, heading, rows) {
  document.getElementById(id)?.parentElement?.toggleAttribute("hidden", rows.length === 0);
  show(id, html("table", {}, row("th", heading), ...rows.map((cells) => row("td", cells))));
}

/** Of each kind the largest groups, and of all those that rebuffer most. @param {Status["experience"]} groups */
function showExperience(groups) {
  const kinds = [...new Set(groups.map(({ kind }) => kind))];
  const largest = kinds.flatMap((kind) => groups.filter((group) => group.kind === kind).slice(0, 3));
  const worst = groups
    .filter(({ figures }) => figures.rebuffering > 0.01)
    .sort((a, b) => b.figures.rebuffering - a.figures.rebuffering);
  const rows = [...new Set([...largest, ...worst.slice(0, 5)])].map(({ kind, name, figures }) => [
    `${kind} ${name}`,
    ...EXPERIENCE.map(({ series, format }) => {
      const value = figures[Object.keys(series)[0]];
      return value === undefined ? "–" : format(value);
    }),
    whole(figures.reported_stalls),
  ]);
  showTable("experience", ["", ...EXPERIENCE.map(({ title }) => title), "Reported stalls a minute"], rows);
}

/** @param {Record<string, Figures>} channels @param {boolean} knowsPlaces */
function showChannels(channels, knowsPlaces) {
  const hasReserves = Object.values(channels).some((channel) => "reserve_percent" in channel);
  const reserve = (/** @type {Figures} */ { reserve_percent, reserve_left }) =>
    reserve_percent ? `${reserve_percent}%${knowsPlaces ? `, ${whole(reserve_left)} vacant` : ""}` : "–";
  const rows = Object.entries(channels)
    .sort(([, a], [, b]) => (a.ended ?? 1) - (b.ended ?? 1) || (b.viewers ?? 0) - (a.viewers ?? 0))
    .map(([name, channel]) =>
      row("td", [
        name,
        whole(channel.viewers),
        whole(channel.renditions),
        whole(channel.last_segment),
        "segment_age_seconds" in channel ? `${whole(channel.segment_age_seconds)} s` : "–",
        channelSources(channel) || "–",
        channelState(channel),
        ...(hasReserves ? [reserve(channel)] : []),
      ]),
    );
  const heading = row("th", [
    "Channel",
    "Viewers",
    "Renditions",
    "Last segment",
    "Age",
    "On air",
    "State",
    ...(hasReserves ? ["Reserve"] : []),
  ]);
  show("channels", rows.length === 0 ? "No channel is known." : html("table", {}, heading, ...rows));
}

/** @param {{status: Status, history: Figures[]}} live */
function showAll({ status, history }) {
  show("updated", `cluster ${status.cluster_id}, as of ${clockTime(history[history.length - 1].time)}`);
  showFigures(status.tiers);
  showProblems(status.problems);
  show("plots", ...PLOTS.map((plot) => drawPlot(plot, history)));
  showExperience(status.experience);
  showTable(
    "shared",
    ["Session", "Addresses", "Channel", "Subject"],
    status.shared_sessions
      .slice(0, 10)
      .map(({ session, addresses, channel, subject }) => [session, whole(addresses), channel, subject]),
  );
  showTree(status);
  showStarts(status.nodes, history);
  showChannels(status.channels, "spare" in status.tiers.edge);
  const ceilings = Object.entries(status.ceilings).map(([key, rate]) => `${key} ${compact(rate)}bit/s`);
  show("ceilings", ceilings.length === 0 ? "" : `Ceilings: ${ceilings.join(", ")}`);
}

async function poll() {
  const live = await fetch("live.json", { signal: AbortSignal.timeout(3 * POLL_MS) })
    .then((reply) => reply.json())
    .catch(() => undefined);
  setTimeout(poll, POLL_MS);
  document.body.classList.toggle("stale", !live);
  if (live) showAll(live);
  else showVerdict("critical", "No fresh status from tidewave dashboard");
}

poll();
