// A request's body that is sent while it is still being made, with chunked transfer coding. It serves one
// call.
#pragma once

#include <functional>
#include <vector>

#include "base/bytes.h"

namespace tidewave {

class GrowingBody {
 public:
  void add(Bytes piece) {
    if (!piece.empty()) pieces_.push_back(std::move(piece));
    on_change();
  }
  void finish() {
    is_finished_ = true;
    on_change();
  }

  // The rest is for the transport, which may have to begin again on another connection.
  const std::vector<Bytes>& pieces() const { return pieces_; }
  bool is_finished() const { return is_finished_; }
  std::function<void()> on_change = [] {};

 private:
  std::vector<Bytes> pieces_;
  bool is_finished_ = false;
};

}  // namespace tidewave
