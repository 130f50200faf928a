// A GStreamer application with no recovery code, because gst-launch can neither seek nor switch.
//
//   gjs -m playbin.js playbin3 URL VIDEO_SINK [fmp4]
//
// Each line of its input is a command: "rewind", or "speed KBIT_S". It exits with 0 at the end of the stream.
/* global console */
import Gio from "gi://Gio";
import GLib from "gi://GLib";
import Gst from "gi://Gst";
import System from "system";

const [element, url, videoSink, format] = System.programArgs;
Gst.init(null);
const player = Gst.ElementFactory.make(element, null);
player.set_property("uri", url);
// Left to measure its link, the old one switches as it starts, and on fMP4 may then hang: see docs/reference/playback.md.
if (element === "playbin" && format === "fmp4") player.set_property("connection-speed", 100_000);
player.set_property("video-sink", Gst.parse_bin_from_description(videoSink, true));
player.set_property("audio-sink", Gst.parse_launch("fakesink sync=true"));

/** Stays clear of the oldest segment, which is about to leave the playlist. */
function rewind() {
  const query = Gst.Query.new_seeking(Gst.Format.TIME);
  player.query(query);
  const [, , oldest] = query.parse_seeking();
  player.seek_simple(Gst.Format.TIME, Gst.SeekFlags.FLUSH | Gst.SeekFlags.KEY_UNIT, oldest + 4 * Gst.SECOND);
}

/** @param {number} kilobits */
function setSpeed(kilobits) {
  player
    .get_by_name(element === "playbin3" ? "hlsdemux2-0" : "hlsdemux0")
    .set_property("connection-speed", kilobits);
}

const input = new Gio.DataInputStream({ base_stream: new Gio.UnixInputStream({ fd: 0 }) });
function readCommand() {
  input.read_line_async(
    GLib.PRIORITY_DEFAULT,
    null,
    (/** @type {unknown} */ _, /** @type {unknown} */ result) => {
      const [command, argument] = input.read_line_finish_utf8(result)[0].split(" ");
      if (command === "rewind") rewind();
      else setSpeed(Number(argument));
      readCommand();
    },
  );
}

const loop = new GLib.MainLoop(null, false);
let exitCode = 0;
player.get_bus().add_watch(GLib.PRIORITY_DEFAULT, (/** @type {unknown} */ _, /** @type {any} */ message) => {
  if (message.type === Gst.MessageType.BUFFERING) {
    player.set_state(message.parse_buffering() < 100 ? Gst.State.PAUSED : Gst.State.PLAYING);
  } else if (message.type === Gst.MessageType.ERROR) {
    console.warn(message.parse_error().join("\n"));
    exitCode = 1;
    loop.quit();
  } else if (message.type === Gst.MessageType.EOS) {
    loop.quit();
  }
  return GLib.SOURCE_CONTINUE;
});
readCommand();
player.set_state(Gst.State.PLAYING);
loop.run();
player.set_state(Gst.State.NULL);
System.exit(exitCode);
