#include "path/forwarder.h"

#include <poll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>

namespace tidewave::path {
namespace {

constexpr Time kSlot = 100us;
constexpr std::int64_t kSlots = 1 << 15;  // 3 s, which no round trip and queue may exceed.
constexpr Time kLate = 5ms;
constexpr int kReadsPerStep = 32;
// A viewer's card merges about so many segments, and its TCP answers them with one acknowledgement.
constexpr std::uint32_t kMergedSegments = 4;

Time clock_now() {
  return std::chrono::steady_clock::now().time_since_epoch();
}

void add(std::uint64_t& count, std::uint64_t more) {
  std::atomic_ref(count).fetch_add(more, std::memory_order_relaxed);
}

std::uint64_t key_of(std::uint32_t address, std::uint16_t port) {
  return std::uint64_t{address} << 16 | port;
}

}  // namespace

Forwarder::Forwarder(Devices devices, std::vector<LinkSpec> links, Homes homes)
    : devices_(std::move(devices)),
      specs_(std::move(links)),
      homes_(std::move(homes)),
      next_packet_(new_packet()),
      slots_(kSlots),
      next_slot_(clock_now() / kSlot) {}

bool Forwarder::step() {
  const Time now = clock_now();
  bool worked = false;
  if (last_due_ < next_slot_ * kSlot) next_slot_ = now / kSlot;  // Nothing waits.
  for (int i = 0; i < kReadsPerStep && take_from_server(now); ++i) worked = true;
  // One slot at a time, so that the viewers' answers are read as they come.
  if (next_slot_ < now / kSlot) {
    const bool late = now - next_slot_ * kSlot > kLate;
    Slot& slot = slots_[next_slot_++ % kSlots];
    for (const Delivery& delivery : std::exchange(slot.to_viewers, {})) {
      deliver(delivery);
      if (late) add(counts_.late, delivery.segments);
    }
    std::ranges::move(std::exchange(slot.to_servers, {}), std::back_inserter(returning_));
    worked = true;
  }
  while (!returning_.empty() && send_to_servers(returning_.front())) returning_.pop_front();
  while (take_from_viewer(now)) worked = true;
  return worked;
}

void Forwarder::sleep() const {
  std::array<pollfd, 2> devices{{{devices_.card.descriptor(), POLLIN}, {devices_.home.descriptor(), POLLIN}}};
  const bool idle = last_due_ < next_slot_ * kSlot && returning_.empty();
  poll(devices.data(), devices.size(), idle ? 50 : 1);
}

void Forwarder::take_counts(Counts& sum) {
  for (const auto count :
       {&Counts::packets, &Counts::segments, &Counts::lost, &Counts::returned, &Counts::late})
    sum.*count += std::atomic_ref(counts_.*count).exchange(0);
}

bool Forwarder::take_from_server(Time now) {
  const long size = read(devices_.card.descriptor(), next_packet_.get(), sizeof(Packet));
  if (!next_packet_->headers.is_tcp(size)) return size > 0;
  const std::shared_ptr<Packet> packet = std::exchange(next_packet_, new_packet());
  const Headers& headers = packet->headers;
  Link& link = link_of(headers.ip.daddr, headers.tcp.dest, now);
  const std::uint32_t payload = headers.payload_size();
  const std::uint32_t segment_size =
      headers.offloads.segment_size > 0 ? headers.offloads.segment_size : payload;

  Delivery merged{packet, 0, 0, 0};
  Time due{};
  std::uint32_t offset = 0;
  std::uint32_t segments = 0;
  do {
    const std::uint32_t length = std::min(segment_size, payload - offset);
    const std::optional<Time> arrival = link.send(now, length);
    offset += length;
    ++segments;
    if (arrival) {
      due = *arrival;
      merged.length += length;
      ++merged.segments;
    } else {
      add(counts_.lost, 1);
    }
    if (arrival && merged.segments < kMergedSegments && offset < payload) continue;
    if (merged.segments > 0) slot_at(due).to_viewers.push_back(std::move(merged));
    merged = {packet, offset, 0, 0};
  } while (offset < payload);
  add(counts_.packets, 1);
  add(counts_.segments, segments);
  return true;
}

bool Forwarder::take_from_viewer(Time now) {
  const long size = read(devices_.home.descriptor(), next_packet_.get(), sizeof(Packet));
  const Headers& headers = next_packet_->headers;
  if (!headers.is_tcp(size)) return size > 0;
  const std::uint64_t key = key_of(headers.ip.saddr, headers.tcp.source);
  const Time delay = link_of(headers.ip.saddr, headers.tcp.source, now).delay();
  const auto steered = devices_.queue_of_port.find(ntohs(headers.tcp.dest));
  const std::uint32_t hash =
      steered != devices_.queue_of_port.end() ? steered->second : key * 0x9e3779b97f4a7c15 >> 32;
  slot_at(now + delay)
      .to_servers.push_back({{reinterpret_cast<const char*>(&headers.ip), size - sizeof(Offloads)}, hash});
  if (headers.tcp.rst) links_.erase(key);
  add(counts_.returned, 1);
  return true;
}

Link& Forwarder::link_of(std::uint32_t address, std::uint16_t port, Time now) {
  const auto home = homes_.find(address);
  const std::uint64_t key = key_of(address, home == homes_.end() ? port : 0);
  if (const auto known = links_.find(key); known != links_.end()) return known->second;
  const LinkSpec& spec = home == homes_.end() ? specs_[links_made_ % specs_.size()] : home->second;
  return links_.try_emplace(key, spec, now, ++links_made_ * 2654435761U).first->second;
}

Forwarder::Slot& Forwarder::slot_at(Time time) {
  const std::int64_t slot = std::clamp(time / kSlot, next_slot_, next_slot_ + kSlots - 1);
  last_due_ = std::max(last_due_, slot * kSlot);
  return slots_[slot % kSlots];
}

// The viewer's TCP runs inside the write.
void Forwarder::deliver(const Delivery& delivery) const {
  Headers headers = delivery.packet->headers.of_part(delivery.offset, delivery.length);
  const std::array<iovec, 2> parts{
      {{&headers, headers.size()}, {delivery.packet->payload() + delivery.offset, delivery.length}}};
  std::ignore = writev(devices_.home.descriptor(), parts.data(), parts.size());
}

bool Forwarder::send_to_servers(const Returning& packet) const {
  if (!devices_.queues.empty())
    return devices_.queues[packet.hash % devices_.queues.size()]->send(packet.bytes);
  Offloads none{};
  const std::array<iovec, 2> parts{
      {{&none, sizeof none}, {const_cast<char*>(packet.bytes.data()), packet.bytes.size()}}};
  std::ignore = writev(devices_.card.descriptor(), parts.data(), parts.size());
  return true;
}

std::shared_ptr<Packet> Forwarder::new_packet() {
  if (spare_packets_.empty()) spare_packets_.push_back(std::make_unique_for_overwrite<Packet>());
  Packet* packet = spare_packets_.back().release();
  spare_packets_.pop_back();
  return {packet, [this](Packet* used) { spare_packets_.emplace_back(used); }};
}

}  // namespace tidewave::path
