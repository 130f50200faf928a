#include "push/token_transport.h"

#include "base/fleet.h"

namespace tidewave::push {

Handle TokenTransport::send(const Address& to, Call call, Done done) {
  call.headers += bearer_header(token_);
  return inner_.send(to, std::move(call),
                     [this, presented = token_, done = std::move(done)](Result<http::Response> reply) {
                       if (reply && reply->status == 401 && read_again_) {
                         token_ = read_again_().value_or(token_);
                         if (token_ != presented) reply = fail("the token has been replaced");
                       }
                       done(std::move(reply));
                     });
}

}  // namespace tidewave::push
