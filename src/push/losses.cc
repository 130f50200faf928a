#include "push/losses.h"

namespace tidewave::push {
namespace {

std::string describe(Loss loss, std::size_t count) {
  if (loss == Loss::kNotReceived)
    return fmt::format("the encoder did not deliver {} of the segments that it listed", count);
  if (loss == Loss::kNotAccepted) return fmt::format("no origin accepted {} of the segments", count);
  if (loss == Loss::kNotConfirmed)
    return fmt::format("no origin confirmed {} of the segments as published", count);
  return fmt::format("{} of the encoder's playlists broke a limit", count);
}

}  // namespace

void Losses::add(Loss loss, std::string_view path) {
  Tally& tally = tallies_[loss];
  if (tally.count++ == 0) tally.first = path;
}

Result<> Losses::outcome() const {
  std::string text;
  for (const auto& [loss, tally] : tallies_)
    text +=
        fmt::format("{}{} (first: {})", text.empty() ? "" : "; ", describe(loss, tally.count), tally.first);
  if (text.empty()) return {};
  return fail("{}", text);
}

}  // namespace tidewave::push
