// The record of a run: one JSON object a line. Times are Unix milliseconds that follow the monotonic clock.

export interface Node {
  name: string;
  role: "origin" | "shield" | "edge" | "router";
  url: string;
  tls_url?: string;
  site?: string;
  admin_url?: string;
  /** An edge that joins in mid-run. Players come to it only by redirects. */
  joins?: boolean;
}

export type Protocol = "plain" | "tls" | "http2";

export interface Span {
  t: number;
  end: number;
}

/** The cluster as the run found it. */
export interface Setup {
  nodes: Node[];
  retention: number;
  maxViewers: number;
  soak: boolean;
  /** Whether an edge may send viewers to any other. */
  pooled: boolean;
  /** Whether the main channel's segments have the size of their bandwidth. */
  fullSize?: boolean;
  /** The certificate that signed the edges', if they serve HTTPS. */
  authority?: string;
}

/** A segment that a packager cut. Slots count a channel's cuts, and a backup's lie between its main's. Each process is a take. */
export interface Made {
  t: number;
  channel: string;
  rendition: number;
  slot: number;
  take: number;
  /** The name that it is uploaded under. */
  name: string;
  /** Whether its URL names its run. */
  named?: boolean;
  /** On a channel with two encoders, which one made it. */
  source?: string;
  sha: string;
  /** With fMP4, the SHA-256 of its init segment. Rendition 0 is then the audio. */
  init?: string;
}

/** A CMAF chunk of the low-latency channel. Slots count a take's segments. */
export interface Chunk {
  t: number;
  take: number;
  rendition: number;
  slot: number;
  index: number;
  sha: string;
  /** The SHA-256 of its segment up to its end. */
  soFar: string;
  init: string;
}

/** Status 0 means that no whole reply came. A playlist's `shas` are those that it lists, oldest first. */
export interface Put extends Span {
  channel: string;
  origin: string;
  what: "master" | "playlist" | "segment" | "init";
  shas: string[];
  ends: boolean;
  status: number;
  said: string;
}

/** `path` has no session token, so that it names the same thing in every session. */
export interface Get extends Span {
  who: "probe" | "viewer" | "newcomer" | "hopper" | "blocker" | "rewinder" | "greedy" | "stopper" | "sweep";
  session: number;
  edge: string;
  channel: string;
  rendition: number;
  what: "master" | "playlist" | "segment";
  path: string;
  status: number;
  /** The SHA-256 of a segment, the id of a playlist's text, or the words of an error. */
  body: string;
  /** The number that a blocking reload asked for. */
  awaited?: number;
  /** And the part of it. */
  awaitedPart?: number;
  protocol?: Protocol;
  /** Whether it was sent without `?stay`. */
  follows?: boolean;
  /** How many redirects led to this request. */
  hop?: number;
  /** Where a redirect leads: an edge's name, or else what the reply said. */
  to?: { edge: string; path: string };
  cut?: boolean;
  badDigest?: boolean;
  retryAfter?: number;
  /** The ceiling that the edge reported, in bit/s. */
  lowered?: number;
}

export interface Fault extends Span {
  kind: string;
  nodes: string[];
  /** When the node was surely dead or silent, if that is known more closely. */
  down?: Span;
}

export interface Sample {
  t: number;
  node: string;
  /** Changes when the node restarts. */
  life: number;
  memory: number;
  descriptors: number;
  disk: number;
  fetches: number;
  mostFetches: number;
}

export interface Events {
  setup: Setup;
  made: Made;
  put: Put;
  get: Get;
  chunk: Chunk;
  /** An upload to the low-latency channel. `newest` is the SHA-256 of a media playlist's last segment. */
  chunkedPut: Span & { origin: string; name: string; status: number; said: string; newest?: string };
  /** A request of the low-latency session. A part counts as a "segment". */
  partGet: Get;
  text: { id: string; text: string };
  /** A packager was down, between two takes. */
  downtime: Span & { channel: string; source?: string; kind: "restart" | "end" };
  /** The operator put a source on air. */
  switch: Span & { channel: string; source: string; done: boolean };
  /** The link from the shields to a site carried only this share of the stream's bitrate. */
  thin: Span & { share: number };
  /** `failed` names the steps that gave an error, and the nodes that did not come back on the new program. */
  upgrade: Span & { failed: string[] };
  /** Probes followed a playlist on every edge. */
  watch: Span & { path: string };
  /** More newcomers came than the edges have room for. */
  crowd: Span;
  stall: Span & { channel: string; session: number; why: string };
  /** How many origins had a segment's file when its playlist was acknowledged. */
  copies: { t: number; sha: string; count: number };
  /** The operator set the site's ceiling, or lifted it with 0. An order that is not `done` may still have arrived. */
  ceiling: Span & { bandwidth: number; done: boolean };
  /** An `end` or `take-down`, the edges that still gave a live playlist 4 s after it, and how many segments were sent and published meanwhile. */
  bar: Span & { order: string; done: boolean; defiant: string[]; taken: number };
  /** From the success of a `revoke` to an edge's reply to a request sent 2 s later, in that session or another. */
  revocation: Span & { edge: string; revoked: boolean; status: number };
  /** The backend or operator gave a channel the keys of this version, and made it paid or free. A change that is not `done` may still have arrived. */
  rule: Span & { channel: string; version: number; paid: boolean; done: boolean };
  /** A request for that channel with the key of a version, or with -1 for none. `began` is a playlist's session's master. */
  attempt: Span & {
    node: string;
    channel: string;
    what: "upload" | "master" | "playlist";
    key: number;
    status: number;
    began?: Span;
  };
  /** A reply to a session that plays by time, or with no `from` to a live one beside it. They are asked one at a time. `body` is a text's id. */
  range: { t: number; edge: string; from?: number; to?: number; status: number; body: string };
  /** How a range, a compressed playlist or a delta differed from the plain reply, if it did. */
  form: { t: number; path: string; differs: string };
  /** From the end of a shield's, edge's or router's fault until it was ready, or the wait was given up. */
  comeback: Span & { node: string; ready: boolean };
  /** From the publication of an idle channel's segment until one edge gave it, or the look was given up. */
  coldLook: Span & { edge: string; came: boolean };
  fault: Fault;
  /** From an origin's return until its files were whole. `lacked` counts bad files when it first said so. */
  repair: Span & { node: string; lacked: number; whole: boolean };
  /** How many of the files that went bad at `t` were still bad at `end`, while the origin said that it was whole. */
  rot: Span & { node: string; unnoticed: number };
  /** How often one process of an origin had been asked for a segment, whenever that rose. */
  fetches: { t: number; node: string; life: number; sha: string; count: number };
  /** A node's process ended unasked. */
  exit: { t: number; node: string; how: string };
  sample: Sample;
  /** The clients, the disk or a node lost `ms` of this time to the machine. */
  lag: Span & { what: string; ms: number };
  sweep: Span;
}

export type Run = { [Kind in keyof Events]: Events[Kind][] };

export interface Finding {
  t: number;
  text: string;
}

/** When a lag can have caused a miss, how long it must have been, and whose, if not anyone's. */
export interface Miss extends Span {
  by: number;
  of?: string[];
}

/** A check calls `expect` once for each thing that it judges. No lag excuses a finding without a `miss`. */
export type Expect = (holds: boolean, t: number, text: () => string, miss?: () => Miss) => void;
