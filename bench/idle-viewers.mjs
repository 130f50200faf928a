// Viewers for `tidewave bench --measure memory-http2` and `memory-tls12`, which our own client cannot be.
//
//   node idle-viewers.mjs http2|tls12 CONNECTIONS URL-FILE AUTHORITY.pem
//
// Each connection plays some ticks with a browser's headers. When all have, this prints "idle" and holds them open.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { connect } from "node:http2";
import { Agent, get } from "node:https";

const TICKS = 5;
const AT_ONCE = 4;
const HEADERS = {
  "user-agent": "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/150.0.0.0",
  accept: "*/*",
  "accept-encoding": "gzip, deflate, br, zstd",
  "accept-language": "en-GB,en;q=0.9",
  origin: "https://www.example.com",
  referer: "https://www.example.com/",
  "sec-ch-ua": '"Chromium";v="150", "Not A Brand";v="24"',
  "sec-ch-ua-mobile": "?0",
  "sec-ch-ua-platform": '"Linux"',
  "sec-fetch-dest": "empty",
  "sec-fetch-mode": "cors",
  "sec-fetch-site": "cross-site",
};

const [mode, connections, urlFile, authority] = process.argv.slice(2);
const urls = readFileSync(urlFile, "utf8")
  .trim()
  .split("\n")
  .map((line) => new URL(line));
const ca = readFileSync(authority);

// Each opens a connection, and gives a function that asks on it for a status and a body.
const openers = {
  http2() {
    const session = connect(urls[0].origin, { ca });
    return async (url) => {
      const body = session.request({ ":path": url.pathname + url.search, ...HEADERS });
      const [head] = await once(body, "response");
      return { status: head[":status"], body };
    };
  },
  tls12() {
    const agent = new Agent({ ca, maxVersion: "TLSv1.2", keepAlive: true, maxSockets: 1 });
    return async (url) => {
      const [body] = await once(get(url, { agent, headers: HEADERS }), "response");
      return { status: body.statusCode, body };
    };
  },
};

let opened = 0;
async function play() {
  while (opened < Number(connections)) {
    const first = 2 * TICKS * opened++;
    const ask = openers[mode]();
    for (let i = first; i < first + 2 * TICKS; ++i) {
      const { status, body } = await ask(urls[i % urls.length]);
      if (status !== 200) throw new Error(`a request got status ${status}`);
      await once(body.resume(), "end");
    }
  }
}

await Promise.all(Array.from({ length: AT_ONCE }, play));
console.log("idle");
setInterval(() => {}, 1000);
