#include "net/client/resolver.h"

#include <netdb.h>

#include <boost/asio/post.hpp>
#include <cstring>
#include <future>
#include <mutex>
#include <thread>

namespace tidewave::net {
namespace {

namespace asio = boost::asio;

// More than a node has parents. Only an operator's command asks for more names at once.
constexpr std::size_t kMostLookups = 64;

Resolver::Answer ask_the_system(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int status = getaddrinfo(host.c_str(), nullptr, &hints, &found);
  if (status == EAI_SYSTEM) return {.error = {errno, boost::system::system_category()}};
  if (status != 0)
    return {.error =
                status == EAI_AGAIN ? asio::error::host_not_found_try_again : asio::error::host_not_found};
  Resolver::Answer answer;
  for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
    asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), one->ai_addr, one->ai_addrlen);
    answer.addresses.push_back(endpoint.address());
  }
  freeaddrinfo(found);
  return answer;
}

}  // namespace

// A lookup cannot be cancelled, so its thread may outlive the loop.
struct Resolver::Mailbox {
  std::mutex mutex;
  bool open = true;
};

Resolver::Resolver(asio::io_context& context)
    : service(context), look_up(ask_the_system), mailbox_(std::make_shared<Mailbox>()) {}

void Resolver::shutdown() {
  names_.clear();
  const std::lock_guard lock(mailbox_->mutex);
  mailbox_->open = false;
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
    // The thread must outlast detach(), in which glibc reads from its stack after allowing it to free that.
    std::promise<void> detached;
    std::thread([this, mailbox = mailbox_, look_up = look_up, host = queued_.front(),
                 may_end = detached.get_future()] {
      const Answer answer = look_up(host);
      may_end.wait();
      const std::lock_guard lock(mailbox->mutex);
      if (mailbox->open) asio::post(get_io_context(), [this, host, answer] { on_answer(host, answer); });
    }).detach();
    detached.set_value();
  }
}

void Resolver::on_answer(const std::string& host, Answer answer) {
  --running_;
  Name& name = names_.at(host);
  name.asked = false;
  name.answered_at = std::chrono::steady_clock::now();
  if (!answer.addresses.empty() || name.answer.addresses.empty()) name.answer = std::move(answer);
  for (const asio::ip::address& address : std::exchange(name.silent, {})) put_last(host, address);
  for (const Done& done : std::exchange(name.waiting, {})) done(name.answer);
  start_lookups();
}

}  // namespace tidewave::net
