// A tcp::Connection that sends replies to a model viewer over a faulty link, in virtual time.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>

#include "net/direct/tcp/ack_batch.h"

namespace tidewave::net::tcp {

struct PathModel {
  double mbit = 50;
  Duration round_trip = 20ms;
  Duration queue = 50ms;
  double loss = 0;  // Like the next three, a share of the packets.
  double ack_loss = 0;
  double reordering = 0;  // Held for up to `held` longer, in both directions.
  double duplication = 0;
  Duration held = 5ms;
  double policed_mbit = 0;
  std::int64_t mss = 1448;  // Larger segments are dropped.
  bool says_too_big = true;
  bool has_timestamps = true;
  std::int64_t receive_buffer = 4 << 20;
  double short_sends = 0;  // The share of calls in which the owner sends less than it is asked to.
};

class Transfer : Owner {
 public:
  static constexpr std::int64_t kMss = 1448;
  static constexpr int kScale = 7;

  // Sequence numbers and timestamps wrap around early on.
  Transfer(const PathModel& model, std::uint32_t seed)
      : path(model),
        random_(seed),
        first_(-(random_() % 200'000)),
        connection(*this,
                   {.send_sequence = first_,
                    .send_window = static_cast<std::uint32_t>(model.receive_buffer),
                    .send_scale = kScale,
                    .mss = kMss,
                    .has_timestamps = model.has_timestamps,
                    .timestamp = echo_,
                    .rtt = model.round_trip,
                    .rtt_variation = model.round_trip / 2,
                    .min_rtt = model.round_trip},
                   {.give_up = 15min}, now) {}

  void write(std::int64_t size) {
    written_ += size;
    wake_ = now;
  }

  // Runs until the viewer has all that was written, or the connection has ended. Gives the time that it took.
  Duration download(std::int64_t size) {
    const Instant began = now;
    write(size);
    while (received < written_ && connection.state() == State::kOpen && step(Instant::max())) continue;
    return now - began;
  }

  void pass(Duration span) {
    const Instant end = now + span;
    while (step(end)) continue;
    now = end;
  }

  void after(Duration span, std::function<void()> action) { events_.emplace(now + span, std::move(action)); }

  void finish() {
    connection.finish();
    wake_ = now;
  }

  void set_reading(bool is_reading) {
    is_reading_ = is_reading;
    acknowledge();
  }

  // The viewer discards what it has SACKed.
  void renege() { blocks_.clear(); }

  PathModel path;
  bool batches_acks = true;  // As the edge's loop does.
  bool thins_acks = true;  // As its XDP program does.
  Instant now{100s};
  std::int64_t runs = 0;
  std::int64_t received = 0;
  bool has_received_fin = false;
  std::int64_t sends = 0;
  std::int64_t dropped = 0;  // Bytes.
  std::int64_t acknowledgements = 0;  // Those that were not thinned out.

 private:
  bool chance(double share) { return share > 0 && random_() < share * std::mt19937::max(); }

  // Like the edge's loop, it runs the connection only on whole ticks.
  bool step(Instant end) {
    const Instant tick =
        wake_ ? std::max<Instant>(std::chrono::ceil<std::chrono::milliseconds>(*wake_), now) : Instant::max();
    const Instant next = std::min(tick, events_.empty() ? Instant::max() : events_.begin()->first);
    if (next >= end) return false;
    now = next;
    if (next == tick) {
      batch_.give_to(connection);
      wake_ = connection.run(now);
      if (batches_acks) batch_.begin(connection);
      ++runs;
    } else {
      events_.extract(events_.begin()).mapped()();
    }
    EXPECT_LE(connection.acknowledged(), received);
    return !testing::Test::HasFailure();
  }

  std::uint64_t unsent() override { return written_ - connection.sent(); }

  std::size_t send(const Segment& header, std::uint64_t offset, std::size_t size) override {
    if (size == 0) {
      carry(header, distance(first_, header.sequence), 0);
      return 0;
    }
    EXPECT_EQ(header.sequence, static_cast<std::uint32_t>(first_ + offset));
    EXPECT_LE(size, kMaxBurst);
    EXPECT_GE(offset, connection.acknowledged());
    EXPECT_LE(offset + size, offset == connection.sent() ? written_ : connection.sent());
    EXPECT_LE(offset + size, read_ + path.receive_buffer);
    if (chance(path.short_sends)) size = chance(0.5) ? 0 : random_() % size;
    ++sends;
    for (std::size_t at = 0; at < size; at += connection.mss()) {
      carry(header, offset + at, std::min(connection.mss(), size - at));
    }
    return size;
  }

  bool is_policed(std::int64_t size) {
    if (path.policed_mbit == 0) return false;
    tokens_ = std::min(100e3, tokens_ + (now - policed_at_).count() * path.policed_mbit / 8);
    policed_at_ = now;
    if (tokens_ < size) return true;
    tokens_ -= size;
    return false;
  }

  void carry(const Segment& header, std::int64_t offset, std::int64_t size) {
    const Instant leaves = std::max(now, empty_at_) + from_seconds((size + 66) * 8 / path.mbit / 1e6);
    if (size > path.mss && path.says_too_big) {
      after(path.round_trip / 2, [this, header] {
        batch_.give_to(connection);
        connection.packet_too_big(header.sequence, path.mss + header_size(header));
        wake_ = now;
      });
    }
    if (size > path.mss || empty_at_ - now > path.queue || is_policed(size) || chance(path.loss)) {
      dropped += size;
      return;
    }
    empty_at_ = leaves;
    propagate(leaves - now, [=, this] { arrive(header, {offset, offset + size}); });
  }

  void propagate(Duration queued, const std::function<void()>& arrival) {
    for (int copies = chance(path.duplication) ? 2 : 1; copies > 0; --copies) {
      const Duration held = chance(path.reordering) ? Duration(random_() % path.held.count()) : 0us;
      after(queued + path.round_trip / 2 + held, arrival);
    }
  }

  // The viewer acknowledges every second segment, and anything unusual at once.
  void arrive(const Segment& header, Extent extent) {
    if (extent.from <= reported_ && distance(echo_, header.timestamp) > 0) echo_ = header.timestamp;
    if ((header.flags & kFin) && extent.from == received) has_received_fin = true;
    if (extent.size() == 0) {
      if ((header.flags & kFin) || extent.from < received) acknowledge();
      return;
    }
    const auto holds = [&](Extent block) { return block.from <= extent.from && extent.to <= block.to; };
    if (holds({0, received}) || std::ranges::any_of(blocks_, holds)) duplicate_ = extent;
    const bool is_plain = extent.from == received && blocks_.empty();
    std::erase_if(blocks_, [&](Extent block) {
      if (block.from > extent.to || block.to < extent.from) return false;
      extent = {std::min(block.from, extent.from), std::max(block.to, extent.to)};
      return true;
    });
    if (extent.from > received) {
      blocks_.insert(blocks_.begin(), extent);
    } else {
      received = std::max(received, extent.to);
    }
    if (!is_plain || received - reported_ > path.mss) return acknowledge();
    after(40ms, [this, awaited = received] {
      if (reported_ < awaited) acknowledge();
    });
  }

  bool is_redundant(const Segment& ack) const {
    const AckRange range = batch_.redundant();
    const std::int64_t advance = distance(range.from, ack.acknowledgement);
    return thins_acks && ack.sack_count == 0 && advance > 0 && advance < range.span;
  }

  void acknowledge() {
    if (is_reading_) read_ = received;
    reported_ = received;
    const auto number = [this](std::int64_t offset) { return static_cast<std::uint32_t>(first_ + offset); };
    Segment ack{.acknowledgement = number(received + has_received_fin),
                .window = static_cast<std::uint16_t>((read_ + path.receive_buffer - received) >> kScale),
                .flags = kAck,
                .has_timestamps = path.has_timestamps,
                .timestamp = static_cast<std::uint32_t>((now - Instant(101s)) / 1ms),
                .timestamp_echo = echo_};
    if (duplicate_) ack.sacks[ack.sack_count++] = {number(duplicate_->from), number(duplicate_->to)};
    duplicate_.reset();
    for (const Extent block : blocks_) {
      if (ack.sack_count < 3) ack.sacks[ack.sack_count++] = {number(block.from), number(block.to)};
    }
    if (chance(path.ack_loss)) return;
    propagate(0us, [this, ack] {
      if (is_redundant(ack)) return;
      ++acknowledgements;
      if (batch_.add(ack, now)) {
        if (batch_.is_due()) wake_ = now;
        return;
      }
      batch_.give_to(connection);
      connection.receive(ack, now);
      wake_ = now;
    });
  }

  std::mt19937 random_;
  std::uint32_t first_;
  std::uint32_t echo_ = -500;
  std::multimap<Instant, std::function<void()>> events_;
  std::optional<Instant> wake_;
  AckBatch batch_;
  std::int64_t written_ = 0;
  Instant empty_at_;
  Instant policed_at_;
  double tokens_ = 0;

  bool is_reading_ = true;
  std::int64_t read_ = 0;
  std::int64_t reported_ = 0;
  std::vector<Extent> blocks_;
  std::optional<Extent> duplicate_;

 public:
  Connection connection;
};

}  // namespace tidewave::net::tcp
