// What a cache reads from its parents: entries, snapshots, pages and object names. Any state that it accepts
// must be safe to write playlists from, and must survive a snapshot.
#include <cstdint>
#include <list>

#include "base/codec.h"
#include "manifest/mpd.h"
#include "timeline/clip.h"
#include "timeline/expiry.h"
#include "timeline/names.h"

namespace {

using namespace tidewave;
using namespace tidewave::timeline;

State with(const State& state, std::vector<Change> changes) {
  return state.apply(state.next_entry(state.clock() + 2s, {}, std::move(changes))).value_or(state);
}

State live_match() {
  State state = with({}, {{"m", OpenEvent{}}, {"m", AddTrack{0}}, {"m", AddTrack{1}}});
  for (Number number = 0; number < 3; ++number) {
    state = with(state, {{"m", AddSegment{0, number, {}, 2s}}, {"m", AddSegment{1, number, {}, 2s}}});
  }
  return with(state, {{"m", SetMaster{{.variants = {{0, 1}, {1, 2}}}}}});
}

// The input stands for each page that it can.
void use_pages(const State& state, std::string_view page_bytes) {
  std::list<Page> pages;
  const PageSource source = [&](const PageRef& ref) -> const Page* {
    auto page = decode_page(page_bytes, ref);
    return page ? &pages.emplace_back(*std::move(page)) : nullptr;
  };
  for (const auto& [name, channel] : state.channels()) {
    const Event& event = channel->newest();
    if (event.tracks.empty()) continue;
    due_page(event, {});
    find_archived(event, {0, 1}, source);
    if (event.master) clip_of(event, {WallTime(), WallTime(5s)}, source);
  }
}

void use(const State& state) {
  for (const auto& [name, channel] : state.channels()) {
    const Event& event = channel->newest();
    if (event.master) manifest::write_master_playlist(*event.master, {{{}}, 1});
    const manifest::Presentation live = manifest::live_presentation(state, event, "north");
    if (!live.periods.empty()) manifest::write_mpd(event, live);
    for (auto track = static_cast<TrackId>(event.tracks.size()); track-- > 0;) {
      manifest::write_media_playlist(event, {track, state.site(""), true});
      for (const auto& [site, steps] : state.ceiling_steps())
        manifest::write_media_playlist(event, {track, state.site(site)}, true);
    }
  }
  use_pages(state, "");
  state.for_each_object([](const Object&) {});
  due_expiry(state, 1h);
  if (!State::from_snapshot(state.snapshot())) __builtin_trap();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const State match = live_match();
  const std::string input(reinterpret_cast<const char*>(data), size);

  if (const auto name = ObjectName::parse(input)) {
    if (name->text() != input) __builtin_trap();
    locate(match.channel("m")->newest(), *name);
  }
  match.apply(input);
  const PageRef leaf{.object = {.format = Format::kPage},
                     .tracks = {{0, 2, 4s, WallTime(), WallTime(4s)}, {0, 1}}};
  use_pages(with(match, {{"m", Seal{1, leaf}}}), input);

  // A fuzzer does not find checksums, so it gets the right ones for free.
  if (auto changes = codec::decode<std::vector<Change>>(input)) {
    State state = match;
    for (Change& change : *changes) state = with(state, {{"m", std::move(change.what)}});
    use(state);
  }
  if (const auto state = State::from_snapshot(input + std::string(Digest::of(input).view()))) use(*state);
  return 0;
}
