// Finds the addresses of host names for one loop. A name that was found once never waits for DNS again: it
// gets its last addresses while they are looked up anew. And no name waits for the lookup of another.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "net/client/dns_lookup.h"

namespace tidewave::net {

// Get it with boost::asio::use_service<Resolver>(context).
class Resolver final : public boost::asio::io_context::service {
 public:
  using Answer = DnsAnswer;
  using Done = std::function<void(const Answer&)>;

  inline static boost::asio::io_context::id id;
  explicit Resolver(boost::asio::io_context& context) : service(context) {}

  // Calls `done` on the loop, and never before it returns.
  void resolve(const std::string& host, Done done);
  // For an address that has not answered. Later answers give the name's others first.
  void put_last(const std::string& host, const boost::asio::ip::address& address);

  std::string servers;  // As for look_up().
  Duration fresh_for = 2s;

 private:
  struct Name {
    Answer answer;
    std::chrono::steady_clock::time_point answered_at;
    std::vector<boost::asio::ip::address> silent;  // In the order in which they were put last.
    bool asked = false;
    Handle lookup;
    std::vector<Done> waiting;
  };

  void shutdown() override;
  void start_lookups();
  void on_answer(const std::string& host, Answer answer);

  std::map<std::string, Name> names_;
  std::deque<std::string> queued_;
  std::size_t running_ = 0;
};

}  // namespace tidewave::net
