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
#include "ingest/fact.h"

namespace tidewave::ingest {

struct RevocationRules {
  struct Rule {
    std::optional<TokenCheck> key;  // None: no backend may revoke.
    Duration session_lifetime{};
  };

  Rule defaults;
  std::map<std::string, Rule, std::less<>> channels;

  const Rule& of(std::string_view channel) const;
};

// Reads {"subjects": [...], "sessions": [...], "seconds": N}.
Result<timeline::Revoke> read_revocations(std::string_view body, std::string_view channel, Duration usual);

class RevocationApi final : public http::Handler {
 public:
  using Submit = std::function<void(Fact, std::function<void(Result<Verdict>)>)>;

  // `others` gets the requests for all other paths. It and `rules` must outlive this.
  RevocationApi(Scheduler& loop, const RevocationRules& rules, Submit submit, http::Handler& others)
      : loop_(loop), rules_(rules), submit_(std::move(submit)), others_(others) {}

  std::optional<http::Response> screen(const http::Request& head) override;
  std::size_t largest_body(const http::Request& head) const override;
  std::unique_ptr<http::BodyWatcher> watch_body(const http::Request& head) override;
  void handle(const http::Request& request, http::Responder responder) override;
  void on_closed(http::ConnectionState& state) override { others_.on_closed(state); }

 private:
  void submit_batch();

  Scheduler& loop_;
  const RevocationRules& rules_;
  Submit submit_;
  http::Handler& others_;
  timeline::Revoke batch_;
  std::vector<http::Responder> waiting_;  // For that batch.
  Handle timer_;
};

}  // namespace tidewave::ingest
