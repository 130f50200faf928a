#include "net/client/resolver.h"

#include <boost/asio/post.hpp>

namespace tidewave::net {
namespace {

namespace asio = boost::asio;

// More than a node has parents. Only an operator's command asks for more names at once.
constexpr std::size_t kMostLookups = 64;

}  // namespace

void Resolver::shutdown() {
  names_.clear();
}

void Resolver::resolve(const std::string& host, Done done) {
  Name& name = names_[host];
  if (name.answer.addresses.empty()) {
    name.waiting.push_back(std::move(done));
  } else {
    asio::post(get_io_context(), [done = std::move(done), answer = name.answer] { done(answer); });
    if (std::chrono::steady_clock::now() - name.answered_at < fresh_for) return;
  }
  if (std::exchange(name.asked, true)) return;
  name.waiting.empty() ? queued_.push_back(host) : queued_.push_front(host);
  start_lookups();
}

void Resolver::put_last(const std::string& host, const asio::ip::address& address) {
  Name& name = names_[host];
  std::erase(name.silent, address);
  if (std::erase(name.answer.addresses, address) == 0) return;
  name.answer.addresses.push_back(address);
  name.silent.push_back(address);
}

void Resolver::start_lookups() {
  for (; running_ < kMostLookups && !queued_.empty(); queued_.pop_front()) {
    ++running_;
    const std::string& host = queued_.front();
    names_.at(host).lookup = look_up(get_io_context(), host, servers,
                                     [this, host](Answer answer) { on_answer(host, std::move(answer)); });
  }
}

void Resolver::on_answer(const std::string& host, Answer answer) {
  --running_;
  Name& name = names_.at(host);
  name.asked = false;
  name.lookup = nullptr;
  name.answered_at = std::chrono::steady_clock::now();
  if (!answer.addresses.empty() || name.answer.addresses.empty()) name.answer = std::move(answer);
  for (const asio::ip::address& address : std::exchange(name.silent, {})) put_last(host, address);
  for (const Done& done : std::exchange(name.waiting, {})) done(name.answer);
  start_lookups();
}

}  // namespace tidewave::net
