// How a cache names an object when it asks the tier above for the bytes.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/http.h"
#include "base/time.h"
#include "timeline/names.h"
#include "timeline/state.h"

namespace tidewave::cache {

// An object that the timeline lists, or that an origin has announced.
struct ObjectRef {
  std::string channel;
  timeline::EventId event = 0;
  timeline::ObjectName name;
  timeline::Located located;
  bool is_announced = false;  // And not yet listed. Its number is then a guess.

  // None if `state` does not list it, or has it only in a page.
  static std::optional<ObjectRef> find(const timeline::State& state, std::string_view channel,
                                       timeline::EventId event, const timeline::ObjectName& name);
  // For one that is announced: the same bytes, if they are among its track's newest segments.
  std::optional<ObjectRef> as_listed_in(const timeline::State& state) const;
  // False once `state` has forgotten it.
  bool is_listed_in(const timeline::State& state) const;

  const Digest& digest() const { return located.object.digest; }
  // Near enough to the newest segment for a playing viewer to need it. Anything else is a rewind.
  bool live() const { return located.behind_live < kLiveSegments; }

  static constexpr timeline::Number kLiveSegments = 8;
};

struct ByteRange {
  std::uint32_t offset = 0;
  std::uint32_t length = 0;

  auto operator<=>(const ByteRange&) const = default;
};

struct FillOptions {
  // 206 carries these bytes, or the first of them. The parent may send the whole object, with 200, instead.
  std::optional<ByteRange> range;
  bool peek = false;       // Answer at once, from memory or with 404.
  bool prefetch = false;   // No player is waiting yet.
  bool congested = false;  // The asker finds the shields' links full.
  bool first_try = false;  // The asker has yet to try every way, so the origins' bound comes first.
};

// A GET to a shield, or to an edge that stands in for one, names the object's place in the timeline. The
// parent looks it up in its own copy.
struct ShieldFill {
  std::string channel;
  timeline::EventId event = 0;
  timeline::ObjectName name;
  timeline::Position position = 0;  // A shield that has not reached this waits until it has.
  FillOptions options;
  bool is_announced = false;  // A shield that has not heard so waits until it has, or until it is listed.

  static std::string target(const ObjectRef& ref, const FillOptions& options = {});
  static std::optional<ShieldFill> parse(const http::Request& request);
};

// A shield holds a fill for no longer than this. If it has nothing yet it says so, which shows that it is
// alive.
inline constexpr Duration kLongestHold = 500ms;
inline constexpr int kStatusAskAgain = 202;
inline constexpr int kStatusPiece = 206;
// On a reply that was not immediate: for how many microseconds the parent held the request.
inline constexpr std::string_view kHeldHeader = "Held";
// With a body: this shield has cost the origins one fetch less than it may, which another can spend.
inline constexpr std::string_view kSpareFetchHeader = "Spare-Fetch";
// A shield's answer when it is too far behind the origins to help. Askers treat it as unreachable.
inline constexpr int kStatusCutOff = 421;

// A GET to an origin names the checksum. 200 carries the bytes, and any other status means "try another".
struct OriginFill {
  Digest digest;
  bool rewind = false;

  static std::string target(const ObjectRef& ref);
  static std::optional<OriginFill> parse(const http::Request& request);
};

}  // namespace tidewave::cache
