// Where the bodies of replies with a receipt lie in a connection's output, until the client has acknowledged
// them. So the handler can be told of those that it never will. See journal/session-log.md.
//
// A position counts all of the connection's output before it, without what TLS adds.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/http.h"

namespace tidewave::net {

class SentBodies {
 public:
  // `size` more bytes of that reply's body, which end at the position `end`.
  void add(std::uint64_t reply, std::uint64_t receipt, std::size_t size, std::uint64_t end);
  bool is_empty() const { return spans_.empty(); }

  // Whether so many have gathered that it is worth asking the kernel what has been acknowledged.
  bool is_worth_pruning() const { return spans_.size() >= prune_at_; }
  void forget_before(std::uint64_t position);

  // Reports what lies beyond `position`, of one reply or of all, and forgets those replies.
  void take_back(std::uint64_t position, std::optional<std::uint64_t> reply, http::Handler& handler);

 private:
  static constexpr std::size_t kFewSpans = 8;

  // The headers of HTTP/2's frames lie within it.
  struct Span {
    std::uint64_t reply = 0;
    std::uint64_t receipt = 0;
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    std::size_t size = 0;  // Of the body.
  };

  std::vector<Span> spans_;
  std::size_t prune_at_ = kFewSpans;
};

}  // namespace tidewave::net
