// With a bare {url}, a connection that closes before push has checked its owner passes on the URL's secret.
import { test } from "node:test";

import { Cluster } from "../end_to_end/support/cluster.mjs";
import { expectKnownIssue } from "../end_to_end/support/known_issue.mjs";
import { printed } from "../end_to_end/support/operator.mjs";
import { TIDEWAVE } from "../end_to_end/support/process.mjs";

test(
  "another user who closes at once cannot upload",
  { skip: process.getuid?.() !== 0 && "it needs root" },
  async (t) => {
    const { workspace, config } = await Cluster.start(t, { shields: 1 });
    const encoder = ["sh", "-c", "echo $0; exec sleep 600", "{url}"];
    const pushing = workspace.start([TIDEWAVE, "push", "match@main", "--config", config, "--", ...encoder]);
    const { port, pathname } = new URL((await printed(pushing, /http\S+\n/))[0]);
    pushing.process.kill("SIGSTOP");
    const request = `PUT ${pathname}/v.m3u8 HTTP/1.1\r\nHost: push\r\nContent-Length: 4\r\n\r\ntext`;
    const send = ["bash", "--norc", "-c", `printf %s "$0" > /dev/tcp/127.0.0.1/${port}`, request];
    await workspace.start(["setpriv", "--reuid", "65534", ...send]).finished();
    pushing.process.kill("SIGCONT");
    // An origin's refusal shows that the upload got through push.
    const [refusal] = await printed(pushing, /connection to the local URL was refused|refused v\.m3u8/);
    expectKnownIssue(t, "push-secret-in-process-list", refusal, {
      wanted: (text) => text.startsWith("connection"),
      today: (text) => text === "refused v.m3u8",
    });
  },
);
