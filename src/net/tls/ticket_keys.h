// The keys under which a TLS server encrypts its session tickets. They live in memory only. Safe on any
// thread.
#pragma once

#include <chrono>
#include <deque>
#include <mutex>
#include <vector>

#include "base/digest.h"
#include "base/time.h"

struct ssl_ctx_st;

namespace tidewave::net {

// Longer than a match, so that a viewer who fails over near its end still resumes.
inline constexpr Duration kTicketLife = 6h;

// A new random secret each hour. Each is forgotten once the tickets made with it have expired.
class RotatingSecrets {
 public:
  static constexpr Duration kPeriod = 1h;
  static constexpr Duration kLife = 2 * kPeriod + kTicketLife;

  struct Secret {
    Digest value;
    Instant made;
  };

  // Newest first, and never empty.
  const std::deque<Secret>& at(Instant now);

 private:
  std::deque<Secret> secrets_;
};

class TicketKeys {
 public:
  // The context's tickets then use these keys, which must outlive it.
  void attach(ssl_ctx_st* context);

  // Servers that share a secret resume each other's sessions. All of `accepted` decrypt. `in_use` encrypts,
  // and without it a secret that only this server knows does.
  void share(std::optional<Digest> in_use, std::vector<Digest> accepted);

  Digest for_encrypting();
  // The secret whose tickets begin with `name`.
  std::optional<Digest> find(std::string_view name);

 private:
  std::mutex mutex_;
  RotatingSecrets own_;
  std::optional<Digest> in_use_;
  std::vector<Digest> accepted_;
};

}  // namespace tidewave::net
