// A handler's state for a request that waits. The request's connection owns it and is charged for it, so it
// is freed the moment that the client leaves. The handler's queue keeps only this reference.
#pragma once

#include <memory>
#include <utility>

#include "base/http.h"

namespace tidewave::http {

// `T` has a member `responder`. Parking a request again replaces what was parked for it before.
template <class T>
class Parked {
 public:
  explicit Parked(T state) {
    if (state.responder.client_gone()) return;
    // With make_shared, the reference would keep the memory.
    std::shared_ptr<T> owner = std::make_unique<T>(std::move(state));
    state_ = owner;
    if (!owner->responder.keep(owner)) own_ = std::move(owner);
  }

  // Null once the request has been answered or abandoned.
  std::shared_ptr<T> get() const {
    std::shared_ptr<T> state = state_.lock();
    return state && !state->responder.client_gone() ? state : nullptr;
  }
  bool is_over() const { return get() == nullptr; }

 private:
  std::weak_ptr<T> state_;
  std::shared_ptr<T> own_;  // Where the connection keeps nothing, as in the simulator.
};

}  // namespace tidewave::http
