// Finds the addresses of host names for one loop. A name that was found once never waits for DNS again: it
// gets its last addresses while they are looked up anew. And no name waits for the lookup of another.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"

namespace tidewave::net {

// Get it with boost::asio::use_service<Resolver>(context).
class Resolver final : public boost::asio::io_context::service {
 public:
  struct Answer {
    std::vector<boost::asio::ip::address> addresses;
    boost::system::error_code error;  // Why there are none.
  };
  using Done = std::function<void(const Answer&)>;

  inline static boost::asio::io_context::id id;
  explicit Resolver(boost::asio::io_context& context);

  // Calls `done` on the loop, and never before it returns.
  void resolve(const std::string& host, Done done);
  // For an address that has not answered. Later answers give the name's others first.
  void put_last(const std::string& host, const boost::asio::ip::address& address);

  // May block. Called on threads of its own.
  std::function<Answer(const std::string& host)> look_up;
  Duration fresh_for = 2s;

 private:
  struct Name {
    Answer answer;
    std::chrono::steady_clock::time_point answered_at;
    std::vector<boost::asio::ip::address> silent;  // In the order in which they were put last.
    bool asked = false;
    std::vector<Done> waiting;
  };
  struct Mailbox;

  void shutdown() override;
  void start_lookups();
  void on_answer(const std::string& host, Answer answer);

  std::map<std::string, Name> names_;
  std::deque<std::string> queued_;
  std::size_t running_ = 0;
  std::shared_ptr<Mailbox> mailbox_;
};

}  // namespace tidewave::net
