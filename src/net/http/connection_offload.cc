// Which of a connection's steps go to a worker, and how it takes their outcomes.
#include "net/http/connection.h"

namespace tidewave::net {

bool Connection::offload_read() {
  if (handshaking()) {
    if (service_.offloads(Workers::Lane::kHandshakes)) offload_->shake_hands(*stream_, handshake_begun_);
  } else if (service_.offloads(Workers::Lane::kTransfers) && protocol_->awaits_large_body() &&
             unsent() == 0 && held_.size() <= service_.options.limits.head_size) {
    offload_->receive_body(*stream_, *protocol_, std::exchange(held_, {}),
                           is_urgent() || turn == Turn::kFirst);
  }
  return is_offloaded();
}

bool Connection::offload_write(const SendQueue& queue) {
  const std::size_t size =
      std::min({queue.size(), output_limit_.value_or(SIZE_MAX), Workers::kLargestTransfer});
  if (size < Workers::kSmallestTransfer || !service_.offloads(Workers::Lane::kTransfers)) return false;
  SendQueue part = queue.first(SIZE_MAX / 2, size);
  if (output_limit_) *output_limit_ -= part.size();
  limit_is_new_ = writable_ = false;
  // What is sent before the answer is a stream's message, such as the timeline's.
  offload_->send(*stream_, std::move(part), is_urgent() || protocol_->phase() == Phase::kAnswer);
  return true;
}

bool Connection::take_offloaded() {
  std::optional<Offload::Outcome> outcome = offload_ ? offload_->take_outcome() : std::nullopt;
  if (outcome) std::visit([this](auto& one) { take_offloaded(one); }, *outcome);
  return outcome.has_value();
}

void Connection::take_offloaded(Offload::Input& input) {
  const bool was_handshaking = handshaking();
  if (was_handshaking && input_ended_) return;  // It has been told to wind down.
  note_input(input.more, input.ended);
  held_ = std::move(input.data);
  if (!was_handshaking) protocol_->resume_body();
}

void Connection::take_offloaded(const Offload::Output& output) {
  const std::size_t taken = output.offered - output.left.size();
  SendQueue& queue = protocol_->output();
  queue.consume(taken);
  if (output_limit_ && !limit_is_new_) *output_limit_ += output.left.size();
  note_output(output.sent, taken, output.has_moved);
}

}  // namespace tidewave::net
