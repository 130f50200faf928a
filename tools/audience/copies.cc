#include "audience/copies.h"

#include "audience/session.h"

namespace tidewave::audience {
namespace {

constexpr std::size_t kIdleKept = 1000;

}  // namespace

class Copies::Copy final : public net::ReplyReader {
 public:
  Copy(Copies& owner, Address to) : owner_(owner), to_(std::move(to)) {}

  void send(std::list<Copy>::iterator place, std::string_view target) {
    place_ = place;
    for (auto idle = owner_.idle_.find(to_); idle != owner_.idle_.end(); idle = owner_.idle_.find(to_)) {
      connection_ = std::move(owner_.idle_.extract(idle).mapped());
      if (connection_->usable()) break;
    }
    if (!connection_ || !connection_->usable()) connection_ = owner_.dialer_.dial(to_);
    connection_->send({.target = target}, *this);
    deadline_ = owner_.scheduler_.after(Session::kTimeout, [this] { end(); });
  }

  void on_head(const net::ReplyHead& /*head*/) override {}
  void on_body(std::string_view /*piece*/) override {}

  void on_complete() override {
    if (owner_.idle_.size() < kIdleKept) owner_.idle_.emplace(to_, std::move(connection_));
    end();
  }

  void on_failure(const net::ClientFailure& failure) override {
    if (failure.kind == net::ClientFailure::Kind::kLocal) owner_.on_local_failure_();
    end();
  }

 private:
  void end() { owner_.in_progress_.erase(place_); }

  Copies& owner_;
  Address to_;
  std::list<Copy>::iterator place_;
  std::unique_ptr<net::ClientConnection> connection_;
  Handle deadline_;
};

Copies::Copies(Scheduler& scheduler, Dialer& dialer, std::function<void()> on_local_failure)
    : scheduler_(scheduler), dialer_(dialer), on_local_failure_(std::move(on_local_failure)) {}

Copies::~Copies() = default;

void Copies::send(const Address& to, std::string_view target) {
  const auto place = in_progress_.emplace(in_progress_.end(), *this, to);
  place->send(place, target);
}

}  // namespace tidewave::audience
