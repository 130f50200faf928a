// For tests: seals a timeline as the origins do, and keeps its pages.
#pragma once

#include <map>

#include "timeline/archive.h"
#include "timeline/release.h"
#include "timeline/state.h"

namespace tidewave::timeline {

class TestArchive {
 public:
  // Stores the event's next page, if one is due, and gives the change that seals it.
  std::optional<Seal> next_seal(const State& state, const Event& event) {
    std::optional<PageRef> ref = due_page(event, slowest_site(state), rule);
    if (!ref) return std::nullopt;
    std::string encoded = encode_page(make_page(event, *ref).value());
    ref->object = {Digest::of(encoded), static_cast<std::uint32_t>(encoded.size()), Format::kPage};
    pages_.emplace(ref->object.digest, decode_page(encoded, *ref).value());
    bytes.emplace(ref->object.digest, std::move(encoded));
    return Seal{event.id, *ref};
  }

  PageSource source() {
    return [this](const PageRef& ref) {
      ++reads[ref.object.digest];
      return &pages_.at(ref.object.digest);
    };
  }

  SealRule rule;
  std::map<Digest, std::string> bytes;
  std::map<Digest, int> reads;

 private:
  std::map<Digest, Page> pages_;
};

}  // namespace tidewave::timeline
