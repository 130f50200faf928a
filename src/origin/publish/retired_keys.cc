#include "origin/publish/retired_keys.h"

#include <algorithm>

#include "ingest/gateway/checks.h"

namespace tidewave::origin {
namespace {

constexpr std::size_t kRememberedKeyChanges = 16;

std::vector<std::string> ingest_keys_in(const ingest::Settings& settings) {
  std::vector<std::string> keys{settings.token.hex(), settings.defaults.ingest_key_sha256};
  for (const auto& [name, channel] : settings.channels)
    keys.insert(keys.end(), {name, channel.ingest_key_sha256});
  return keys;
}

}  // namespace

bool RetiredKeys::note_reload(ingest::Settings before) {
  if (ingest_keys_in(before) == ingest_keys_in(current_)) return false;
  earlier_.push_back(std::move(before));
  if (earlier_.size() > kRememberedKeyChanges) earlier_.pop_front();
  return true;
}

bool RetiredKeys::include_that_of(const ingest::IngestRequest& fact) const {
  const auto takes_it = [&](const ingest::Settings& settings) {
    return fact.key && ingest::may_publish(*fact.key, fact.channel, settings);
  };
  return std::ranges::any_of(earlier_, takes_it) && !takes_it(current_);
}

}  // namespace tidewave::origin
