// Which shields an origin hears. Only they call, so one that is down looks like one that is cut off.
#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "base/fleet.h"
#include "base/time.h"

namespace tidewave::origin {

class ShieldContact {
 public:
  // `fleet` must outlive this, and may change.
  explicit ShieldContact(const Fleet& fleet) : fleet_(fleet) {}

  void hear(const std::string& name, Instant now) {
    if (std::ranges::count(fleet_.shields, name, &Member::name) != 0) heard_at_[name] = now;
  }

  bool has_heard_all() const { return heard_since(Instant::min()) == fleet_.shields.size(); }

  bool hears_all(Instant now) const { return heard_since(now - kLately) == fleet_.shields.size(); }
  // Whether all but one have called lately, and at least one.
  bool hears_enough(Instant now) const {
    const std::size_t heard = heard_since(now - kLately);
    return heard + (heard == 0 ? 0 : 1) >= fleet_.shields.size();
  }

 private:
  static constexpr Duration kLately = 1s;

  std::size_t heard_since(Instant time) const {
    return std::ranges::count_if(fleet_.shields, [&](const Member& shield) {
      const auto found = heard_at_.find(shield.name);
      return found != heard_at_.end() && found->second >= time;
    });
  }

  const Fleet& fleet_;
  std::map<std::string, Instant> heard_at_;
};

}  // namespace tidewave::origin
