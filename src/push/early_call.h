// A playlist that is sent beside its segment, so that distant origins publish both with one commit. Its reply
// is kept until the playlist's turn has come.
#pragma once

#include <optional>

#include "base/ports.h"

namespace tidewave::push {

class EarlyCall final : public Pending {
 public:
  // `call` has ingest::kAfterHeader.
  EarlyCall(Scheduler& scheduler, Transport& transport, const Address& to, Call call);

  // Calls back later with its reply, or with that to `usual` if it came too early.
  void take_turn(Call usual, Transport::Done done);

 private:
  void conclude();

  Scheduler& scheduler_;
  Transport& transport_;
  Address to_;
  std::optional<Result<http::Response>> reply_;
  Call usual_;
  Transport::Done done_;
  Handle step_;
};

}  // namespace tidewave::push
