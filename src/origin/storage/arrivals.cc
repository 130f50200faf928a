#include "origin/storage/arrivals.h"

namespace tidewave::origin {

class Arrivals::Loan final : public Pending {
 public:
  Loan(std::shared_ptr<Bodies> bodies, const VerifiedBody& body)
      : bodies_(std::move(bodies)), place_(bodies_->emplace(body.digest(), body)) {}
  ~Loan() override { bodies_->erase(place_); }

 private:
  std::shared_ptr<Bodies> bodies_;
  Bodies::iterator place_;
};

Handle Arrivals::add(const VerifiedBody& body) {
  Handle loan = std::make_unique<Loan>(bodies_, body);
  while (const auto waiter = waiters_.extract(body.digest())) waiter.mapped().found(body);
  return loan;
}

void Arrivals::await(const Digest& digest, Found found) {
  if (const auto body = bodies_->find(digest); body != bodies_->end()) return found(body->second);
  const auto waiter = waiters_.emplace(digest, Waiter{std::move(found)});
  waiter->second.timer = scheduler_.after(
      kLongestWait, [this, waiter] { waiters_.extract(waiter).mapped().found(std::nullopt); });
}

}  // namespace tidewave::origin
