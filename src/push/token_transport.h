// Presents the ingest token, and looks for a newer one when an origin refuses it.
#pragma once

#include "base/ports.h"

namespace tidewave::push {

class TokenTransport final : public Transport {
 public:
  using Reader = std::function<Result<std::string>()>;

  // `read_again` is optional.
  TokenTransport(Transport& inner, std::string token, Reader read_again)
      : inner_(inner), token_(std::move(token)), read_again_(std::move(read_again)) {}

  // A 401 for a token that has been replaced comes back as a failure, so that the caller tries again.
  [[nodiscard]] Handle send(const Address& to, Call call, Done done) override;

 private:
  Transport& inner_;
  std::string token_;
  Reader read_again_;
};

}  // namespace tidewave::push
