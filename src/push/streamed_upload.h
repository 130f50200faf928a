// A segment that goes to the origins while the encoder is still sending it, so that they can cut parts.
//
// It is a head start, and the spool still owes the segment. When that has its turn, it takes over the call
// that is under way. If there is none, or it has failed, it sends the segment as it does any other.
#pragma once

#include <map>

#include "base/growing_body.h"
#include "base/ports.h"

namespace tidewave::push {

class StreamedUpload {
 public:
  // `path` is as in File.
  StreamedUpload(Scheduler& scheduler, std::uint64_t run, std::string path)
      : scheduler_(scheduler), run_(run), path_(std::move(path)) {}

  bool is_of(std::uint64_t run, std::string_view path) const { return run == run_ && path == path_; }

  // Call it before any of the others. `call` has no body.
  void open(std::size_t origin, Transport& transport, const Address& address, Call call);
  // `so_far` is all of the segment that has come. Destroying this before it is complete cuts the calls.
  void send(std::string_view so_far, bool is_complete);
  // As Transport::send(). Null if the origin has no such call, or has not accepted it.
  Handle take_over(std::size_t origin, Duration timeout, Transport::Done done);

 private:
  struct Copy : Pending {
    std::shared_ptr<GrowingBody> body = std::make_shared<GrowingBody>();
    Handle call;
    std::optional<Result<http::Response>> reply;
    Transport::Done done;
    Handle timer;
  };

  Scheduler& scheduler_;
  std::uint64_t run_;
  std::string path_;
  std::map<std::size_t, std::unique_ptr<Copy>> copies_;  // By origin.
  std::size_t sent_ = 0;
};

}  // namespace tidewave::push
