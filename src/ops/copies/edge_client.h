// Asks edges for URLs as a patient player would: it follows redirects, and goes on to another edge when one
// fails.
#pragma once

#include <boost/url/url.hpp>
#include <list>

#include "net/client/transport.h"

namespace tidewave::ops {

class EdgeClient {
 public:
  // Fails for a body that another try may improve on.
  using Check = std::function<Result<>(std::string_view body)>;
  using Done = std::function<void(const Result<Bytes>&)>;

  // `servers` are base URLs. `loop` must outlive the result.
  static Result<std::unique_ptr<EdgeClient>> open(net::Loop& loop, const std::vector<std::string>& servers,
                                                  const std::string& authority);

  // Gives up at once on a 4xx, and on anything else after half a minute. That begins anew when a server
  // does not answer and another is left to try.
  void get(std::string target, Check check, Done done);

 private:
  struct Request {
    std::string target;
    Check check;
    Done done;
    Instant deadline;
    Handle call;
    Handle timer;
    std::size_t unanswered = 0;
  };
  using Place = std::list<Request>::iterator;

  EdgeClient(net::Loop& loop, std::shared_ptr<net::TlsClient> tls, std::vector<boost::urls::url> servers);
  void send(Place request, const std::string& target);
  void on_reply(Place request, const boost::urls::url& server, const Result<http::Response>& reply);

  net::Loop& loop_;
  std::shared_ptr<net::TlsClient> tls_;
  net::PooledTransport plain_;
  net::PooledTransport secure_;
  std::vector<boost::urls::url> servers_;
  std::size_t failures_ = 0;
  boost::urls::url server_;  // The one in use: from the list, or from a redirect.
  std::list<Request> requests_;
};

}  // namespace tidewave::ops
