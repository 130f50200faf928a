#include "push/streamed_upload.h"

#include <utility>

namespace tidewave::push {

void StreamedUpload::open(std::size_t origin, Transport& transport, const Address& address, Call call) {
  Copy& copy = *(copies_[origin] = std::make_unique<Copy>());
  call.growing_body = copy.body;
  copy.call = transport.send(address, std::move(call), [&copy](const Result<http::Response>& reply) {
    copy.reply = reply;
    copy.timer.reset();
    if (copy.done) std::exchange(copy.done, {})(reply);
  });
}

void StreamedUpload::send(std::string_view so_far, bool is_complete) {
  const Bytes piece(std::string(so_far.substr(std::exchange(sent_, so_far.size()))));
  for (const auto& [origin, copy] : copies_) {
    copy->body->add(piece);
    if (is_complete) std::exchange(copy->body, {})->finish();
  }
}

Handle StreamedUpload::take_over(std::size_t origin, Duration timeout, Transport::Done done) {
  auto taken = copies_.extract(origin);
  if (!taken) return nullptr;
  Copy& copy = *taken.mapped();
  const Result<http::Response> outcome = copy.reply.value_or(fail("no reply in {} s", timeout / 1s));
  if (copy.reply && (!outcome || outcome->status / 100 != 2)) return nullptr;
  copy.done = std::move(done);
  copy.timer = scheduler_.after(copy.reply ? 0s : timeout, [&copy, outcome] {
    const Handle running = std::move(copy.timer);
    std::exchange(copy.done, {})(outcome);
  });
  return std::move(taken.mapped());
}

}  // namespace tidewave::push
