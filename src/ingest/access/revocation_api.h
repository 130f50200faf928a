// POST /revocations/<channel>, by which a backend ends sessions and accounts. Its key is good for nothing
// else.
//
// Every entry of the timeline goes to every edge, so the requests of a tenth of a second share one.
// Belongs to one loop.
#pragma once

#include <functional>
#include <map>

#include "base/fleet.h"
#include "base/http.h"
#include "base/ports.h"
#include "ingest/request.h"

namespace tidewave::ingest {

class Publisher;

struct RevocationRules {
  struct Rule {
    std::optional<TokenCheck> key;  // None: no backend may revoke.
    Duration session_lifetime{};
    Duration lease{};
  };

  Rule defaults;
  std::map<std::string, Rule, std::less<>> channels;

  const Rule& of(std::string_view channel) const;
};

// Reads {"subjects": [...], "sessions": [...], "seconds": N}.
Result<timeline::Revoke> read_revocations(std::string_view body, std::string_view channel, Duration usual);

class RevocationApi final : public http::Handler {
 public:
  // `others` gets the requests for all other paths. `rules` must follow the stored settings of the
  // publisher's ledger. All must outlive this.
  RevocationApi(Scheduler& loop, const RevocationRules& rules, Publisher& publisher, http::Handler& others)
      : loop_(loop), rules_(rules), publisher_(publisher), others_(others) {}

  std::optional<http::Response> screen(const http::Request& head) override;
  std::size_t largest_body(const http::Request& head) const override;
  std::unique_ptr<http::BodyWatcher> watch_body(const http::Request& head) override;
  void handle(const http::Request& request, http::Responder responder) override;
  void on_closed(http::ConnectionState& state) override { others_.on_closed(state); }

 private:
  // Kept whole, as it is judged anew if its channel's settings turn out to have changed.
  struct Waiting {
    std::string channel;
    std::string key;
    Bytes body;
    http::Responder responder;
    Instant arrived;
  };
  using Batch = std::vector<Waiting>;

  std::optional<http::Response> refusal_of_key(std::string_view channel, std::string_view key) const;
  std::optional<timeline::Revoke> read_or_refuse(const Waiting& request) const;
  void submit(const Batch& requests);
  void submit_again(const Batch& requests, const SettingsVersions& versions);

  Scheduler& loop_;
  const RevocationRules& rules_;
  Publisher& publisher_;
  http::Handler& others_;
  Batch waiting_;
  std::size_t keys_waiting_ = 0;
  Handle timer_;
};

}  // namespace tidewave::ingest
