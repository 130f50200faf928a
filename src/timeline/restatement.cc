#include "timeline/restatement.h"

#include <ranges>

#include "base/codec.h"

namespace tidewave::timeline {
namespace {

// An entry takes no more once it holds this much.
constexpr std::size_t kEnoughRestated = 256 << 10;
// An entry must fit in a call between origins. Only date ranges can make a channel so large without its
// slots.
constexpr std::size_t kLargestRestated = 8 << 20;

std::string encoded(State::Data part) {
  return State::from_data(std::move(part)).value().snapshot();
}

template <class Edit>
std::shared_ptr<const Channel> with_edited_tracks(Channel channel, const Edit& edit) {
  for (std::size_t nth = 0; nth < channel.events.size(); ++nth) {
    auto event = std::make_shared<Event>(*channel.events[nth]);
    for (std::size_t id = 0; id < event->tracks.size(); ++id)
      event->tracks[id] = std::make_shared<Track>(edit(*event->tracks[id], nth, id));
    channel.events[nth] = std::move(event);
  }
  return std::make_shared<Channel>(std::move(channel));
}

// Gives the track new blocks, for the numbers from its first_of_blocks up to its next.
template <class SlotAt>
void fill_blocks(Track& track, const SlotAt& slot_at) {
  track.blocks.clear();
  for (Number number = track.first_of_blocks; number < track.next;) {
    auto block = std::make_shared<Track::Block>();
    while (number < track.next && block->size() < Track::kBlockSize) block->push_back(slot_at(number++));
    track.blocks.push_back(std::move(block));
  }
}

// With only the slots of the entries [from, until). A track that has none of them keeps its newest.
std::shared_ptr<const Channel> piece_of(const Channel& channel, Position from, Position until,
                                        bool has_date_ranges) {
  return with_edited_tracks(channel, [&](const Track& track, std::size_t, std::size_t) {
    if (track.blocks.empty()) return track;
    const auto numbers = std::views::iota(track.first_of_blocks, track.next);
    const auto first_from = [&](Position position) {
      const auto is_older = [&](Number number) { return track.at(number).position < position; };
      return track.first_of_blocks + (std::ranges::partition_point(numbers, is_older) - numbers.begin());
    };
    Track piece = track;
    std::tie(piece.first, piece.next) = std::pair(first_from(from), first_from(until));
    if (piece.first == piece.next) std::tie(piece.first, piece.next) = std::pair(track.next - 1, track.next);
    piece.first_of_blocks = piece.first;
    fill_blocks(piece, [&](Number number) { return track.at(number); });
    if (piece.next < track.next) piece.parts.clear();
    if (!has_date_ranges) piece.date_ranges = nullptr;
    return piece;
  });
}

struct Piece {
  std::shared_ptr<const Channel> channel;
  Position until = 0;  // Zero: it is the channel's last.
  std::size_t size = 0;
};

// The oldest slots from that position on, or the whole channel if it is small.
Piece next_piece(const State::Channels::value_type& named, Position from, Position newest) {
  const auto measured = [&](std::shared_ptr<const Channel> channel, Position until) {
    const std::size_t size = encoded({.channels = {{named.first, channel}}}).size();
    return Piece{std::move(channel), until, size};
  };
  if (from == 0) {
    if (Piece whole = measured(named.second, 0); whole.size <= kEnoughRestated) return whole;
  }
  const bool has_date_ranges = measured(piece_of(*named.second, 0, 0, true), 0).size <= kLargestRestated;
  const std::size_t enough =
      kEnoughRestated + measured(piece_of(*named.second, 0, 0, has_date_ranges), 0).size;
  Piece fitting;
  for (Position count = 1;; count *= 2) {
    const Position until = from + count;
    // The first is never the last, or it would be taken for the whole channel.
    Piece piece = measured(piece_of(*named.second, from, until, has_date_ranges),
                           from > 0 && until > newest ? 0 : until);
    if (count > 1 && piece.size > enough) return fitting;
    if (until > newest) return piece;
    fitting = std::move(piece);
  }
}

// The piece, with the origin's own slots where it has none.
Result<std::shared_ptr<const Channel>> laid_over(const Channel& own, const Channel& piece) {
  const auto are_alike = [](const auto& one, const auto& other) {
    return one->id == other->id && one->tracks.size() == other->tracks.size();
  };
  if (!std::ranges::equal(own.events, piece.events, are_alike))
    return fail("a restated channel has other events or tracks");
  return with_edited_tracks(piece, [&](const Track& restated, std::size_t event, std::size_t id) {
    const Track& before = *own.events[event]->tracks[id];
    Track track = before;
    fill_blocks(track, [&](Number number) { return (restated.has(number) ? restated : before).at(number); });
    track.raised_from = restated.raised_from;
    if (restated.date_ranges) track.date_ranges = restated.date_ranges;
    if (restated.next == track.next) track.parts = restated.parts;
    return track;
  });
}

}  // namespace

void add_restatement(const State::Data& data, TimelineEntry& entry) {
  State::Data part{.forgotten_until = data.forgotten_until};
  auto next = data.restated_until > 0 ? data.channels.lower_bound(data.restated_through)
                                      : data.channels.upper_bound(data.restated_through);
  for (std::size_t size = 0; next != data.channels.end() && size < kEnoughRestated; ++next) {
    const Piece piece =
        next_piece(*next, next->first == data.restated_through ? data.restated_until : 0, data.position);
    size += piece.size;
    part.channels.emplace_hint(part.channels.end(), next->first, piece.channel);
    part.restated_until = piece.until;
    if (piece.until > 0) break;
  }
  if (data.position > 0) entry.restated = encoded(std::move(part));
  if (next == data.channels.end()) entry.level = kLevel;
}

Result<> apply_restatement(State::Data& data, std::string_view restated) {
  if (data.level != 0) return fail("nothing is restated at level {}", data.level);
  const auto body = unseal(restated);
  if (!body) return fail("the restatement fails its checksum");
  auto decoded = codec::decode<State::Data>(*body);
  const Position until = decoded ? decoded->restated_until : 0;
  const auto part = std::move(decoded).and_then(State::from_data);
  if (!part) return fail(part.error());
  for (const auto& [name, channel] : part->channels()) {
    const auto own = data.channels.find(name);
    if (own == data.channels.end()) return fail("there is no channel \"{}\" to restate", name);
    const bool is_piece = (name == data.restated_through && data.restated_until > 0) ||
                          (name == part->channels().rbegin()->first && until > 0);
    const auto whole = is_piece ? laid_over(*own->second, *channel) : channel;
    if (!whole) return fail(whole.error());
    own->second = *whole;
    data.restated_through = name;
  }
  data.restated_until = until;
  data.forgotten_until = part->forgotten_until();
  return {};
}

}  // namespace tidewave::timeline
