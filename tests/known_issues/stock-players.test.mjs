// One of the faults that docs/players.md lists: Shaka Player stops at the fourth lost segment of sound in a row.
import { Cluster } from "../end_to_end/support/cluster.mjs";
import { knownIssue } from "../end_to_end/support/known_issue.mjs";
import { LossyUplink } from "../end_to_end/support/lossy-uplink.mjs";
import { each, openPlayers } from "../end_to_end/support/players.mjs";
import { SOUND, TestCard } from "../end_to_end/support/test-card.mjs";
import { Session } from "../end_to_end/support/viewer.mjs";

knownIssue("stock-players", async (t) => {
  const cluster = await Cluster.start(t, { shields: 1 });
  const uplink = await LossyUplink.open(t, cluster);
  const card = new TestCard(cluster, uplink);
  const players = await openPlayers(t, cluster.workspace, []);
  const url = cluster.masterUrl("fmp4");
  await (await Session.join(url)).watchUntil("four segments", ({ entries }) => entries.length >= 4);
  const shaka = await players.browser("Shaka", url);
  await shaka.shows("start", () => true);

  await uplink.loseSegment(SOUND, 6);
  const goal = card.liveFrame;
  await each([shaka], (player) => player.shows("play past the lost sound", ({ frame }) => frame > goal));
});
