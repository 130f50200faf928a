#include "cache/fetch/send_window.h"

#include <algorithm>

#include "cache/fetch/parent_links.h"

namespace tidewave::cache {

void SendWindow::look_for_deliveries(Instant now) {
  // Each look is a system call, so the pieces take turns.
  constexpr std::size_t kMostLooksInVain = 8;
  Instant newest_delivered = Instant::min();
  for (std::size_t in_vain = 0; in_vain < std::min(kMostLooksInVain, in_flight_.size());
       in_flight_.pop_front()) {
    const Piece& piece = in_flight_.front();
    const http::SocketCounters socket = piece.responder.socket_counters();
    if (socket.is_closed) continue;
    if (socket.backlog > 0 && socket.acknowledged < piece.end) {
      in_flight_.push_back(piece);
      ++in_vain;
      continue;
    }
    delivered_bytes_ += delivered_.emplace_back(piece.sent, piece.size).second;
    newest_delivered = std::max(newest_delivered, piece.sent);
  }
  // A piece that a later one has overtaken is held up on its receiver's link, and not on this shield's.
  std::erase_if(in_flight_, [&](const Piece& piece) {
    return piece.sent + ParentLinks::kQueueTarget < newest_delivered;
  });
  std::erase_if(delivered_, [&](const auto& piece) {
    const bool is_old = piece.first < now - 2 * ParentLinks::kQueueTarget;
    if (is_old) delivered_bytes_ -= piece.second;
    return is_old;
  });
}

std::size_t SendWindow::admit(const http::Responder& responder, std::size_t wanted, Instant now) {
  look_for_deliveries(now);
  std::size_t room = wanted + delivered_bytes_;
  for (const Piece& piece : in_flight_) room -= std::min(room, piece.size);
  const std::size_t size = std::min(wanted, std::max(room, kLeastPiece));
  const http::SocketCounters socket = responder.socket_counters();
  in_flight_.push_back({responder, size, socket.acknowledged + socket.backlog + size, now});
  return size;
}

}  // namespace tidewave::cache
