// A packager's playlist, all the way to viewers: whatever is accepted must come out as playlists that parse.
#include <cstdint>

#include "hls/parse.h"
#include "ingest/playlist/read_playlist.h"
#include "support/ingest_rig.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidewave;
  const std::string text(reinterpret_cast<const char*>(data), size);
  ingest::Location::of_target(text);
  const ingest::Source source{{"match", "v.m3u8"}, "origin.test:8000", ingest::Rig::kToken};
  ingest::LeftOut left_out;
  if (!ingest::read_media_playlist(text, source, {}, left_out) &&
      !ingest::read_master_playlist(text, source, left_out))
    return 0;

  ingest::Rig rig;
  ingest::Encoder encoder{&rig};
  for (const char* path : {"init.mp4", "k.key", "v0.ts", "v1.ts"}) rig.put(path, path);
  rig.put("v.m3u8", text);
  encoder.push(2);
  rig.wait(8s);

  if (!rig.publisher.failures.empty()) __builtin_trap();
  if (!rig.has_event()) return 0;
  if (!hls::parse_media(rig.media_playlist(0))) __builtin_trap();
  if (rig.event().master && !hls::parse_master(rig.master_playlist())) __builtin_trap();
  return 0;
}
