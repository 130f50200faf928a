#include "net/client/dns_lookup.h"

#include <ares.h>
#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstring>
#include <deque>
#include <map>
#include <span>

namespace tidewave::net {
namespace {

namespace asio = boost::asio;

// c-ares 1.18 ignores `options timeout`, and would wait 5 s for a dead server, which is longer than most
// calls may take. The wait doubles with each round, and a late answer still counts. So a server has 9.3 s in
// all.
constexpr int kFirstDnsWaitMs = 300;
constexpr int kDnsTries = 5;

// The full names that resolv.conf makes of `host`, in their order.
std::deque<std::string> names_to_ask(ares_channel channel, const std::string& host) {
  if (host.ends_with('.')) return {host};
  ares_options options{};
  int mask = 0;
  std::deque<std::string> names;
  if (ares_save_options(channel, &options, &mask) == ARES_SUCCESS) {
    for (std::string_view domain : std::span(options.domains, options.ndomains)) {
      if (domain.ends_with('.')) domain.remove_suffix(1);
      if (!domain.empty()) names.push_back(fmt::format("{}.{}.", host, domain));
    }
  }
  names.insert(std::ranges::count(host, '.') >= options.ndots ? names.begin() : names.end(), host + '.');
  ares_destroy_options(&options);
  return names;
}

DnsAnswer answer_of(int status, const ares_addrinfo* found) {
  DnsAnswer answer;
  for (auto* one = found != nullptr ? found->nodes : nullptr; one != nullptr; one = one->ai_next) {
    asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), one->ai_addr, one->ai_addrlen);
    answer.addresses.push_back(endpoint.address());
  }
  if (!answer.addresses.empty()) return answer;
  const bool is_final = status == ARES_SUCCESS || status == ARES_ENOTFOUND || status == ARES_ENODATA;
  return {.error = is_final ? asio::error::host_not_found : asio::error::host_not_found_try_again};
}

// Each has a channel of its own, and so sees resolv.conf as it is now. It goes through the search domains
// itself, because c-ares gives up at one that fails, or that is ".". The system's resolver goes on.
class DnsLookup final : public Pending {
 public:
  DnsLookup(asio::io_context& context, const std::string& host, const std::string& servers,
            std::function<void(DnsAnswer)> done)
      : timer_(context), done_(std::move(done)) {
    int status = open_channel("f");
    if (status == ARES_SUCCESS) ask(host);  // /etc/hosts answers at once.
    if (answer_ && answer_->addresses.empty()) {
      names_ = names_to_ask(channel_.get(), host);
      status = open_channel("b");
      if (status == ARES_SUCCESS && !servers.empty())
        status = ares_set_servers_ports_csv(channel_.get(), servers.c_str());
    }
    if (status != ARES_SUCCESS) {
      answer_ = answer_of(status, nullptr);
      names_.clear();
    }
    if (!names_.empty()) ask_next();
    set_timer();
  }

 private:
  using Descriptor = asio::posix::stream_descriptor;

  // `sources` is "f" for /etc/hosts, and "b" for DNS.
  int open_channel(std::string sources) {
    ares_options options{.timeout = kFirstDnsWaitMs,
                         .tries = kDnsTries,
                         .lookups = sources.data(),
                         .sock_state_cb = on_socket_state,
                         .sock_state_cb_data = this};
    ares_channel channel = nullptr;
    const int status = ares_init_options(
        &channel, &options, ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | ARES_OPT_LOOKUPS | ARES_OPT_SOCK_STATE_CB);
    channel_.reset(channel);
    return status;
  }

  void ask(const std::string& name) {
    answer_.reset();
    const ares_addrinfo_hints hints{.ai_socktype = SOCK_STREAM};
    ares_getaddrinfo(channel_.get(), name.c_str(), nullptr, &hints, on_result, this);
  }

  void ask_next() {
    const std::string name = std::move(names_.front());
    names_.pop_front();
    ask(name);
  }

  static void on_result(void* self, int status, int /*timeouts*/, ares_addrinfo* found) {
    DnsLookup& lookup = *static_cast<DnsLookup*>(self);
    lookup.answer_ = answer_of(status, found);
    if (!lookup.answer_->addresses.empty() || status == ARES_ETIMEOUT) lookup.names_.clear();
    if (found != nullptr) ares_freeaddrinfo(found);
  }

  static void on_socket_state(void* self, ares_socket_t socket, int reads, int writes) {
    static_cast<DnsLookup*>(self)->watch(socket, reads != 0, writes != 0);
  }

  // c-ares owns the socket. Dropping its descriptor ends the waits.
  void watch(ares_socket_t socket, bool reads, bool writes) {
    sockets_.erase(socket);
    if (!reads && !writes) return;
    const std::shared_ptr<Descriptor> descriptor(new Descriptor(timer_.get_executor(), socket),
                                                 [](Descriptor* borrowed) {
                                                   borrowed->release();
                                                   delete borrowed;
                                                 });
    sockets_[socket] = descriptor;
    if (reads) await(descriptor, Descriptor::wait_read);
    if (writes) await(descriptor, Descriptor::wait_write);
  }

  void await(const std::weak_ptr<Descriptor>& descriptor, Descriptor::wait_type type) {
    descriptor.lock()->async_wait(type, [this, descriptor, type](boost::system::error_code) {
      if (descriptor.expired()) return;
      const ares_socket_t socket = descriptor.lock()->native_handle();
      ares_process_fd(channel_.get(), type == Descriptor::wait_read ? socket : ARES_SOCKET_BAD,
                      type == Descriptor::wait_write ? socket : ARES_SOCKET_BAD);
      if (!descriptor.expired()) await(descriptor, type);
      set_timer();
    });
  }

  // For c-ares' next timeout, or at once to act on the answer.
  void set_timer() {
    timeval wait{};
    if (!answer_) ares_timeout(channel_.get(), nullptr, &wait);
    timer_.expires_after(std::chrono::seconds(wait.tv_sec) + std::chrono::microseconds(wait.tv_usec));
    timer_is_current_ = std::make_shared<bool>();
    timer_.async_wait([this, current = std::weak_ptr(timer_is_current_)](boost::system::error_code) {
      if (current.expired()) return;
      if (answer_ && names_.empty()) {
        sockets_.clear();
        return std::exchange(done_, nullptr)(*answer_);
      }
      answer_ ? ask_next() : ares_process_fd(channel_.get(), ARES_SOCKET_BAD, ARES_SOCKET_BAD);
      set_timer();
    });
  }

  asio::steady_timer timer_;
  std::shared_ptr<bool> timer_is_current_;  // Asio cannot cancel a wait that has already expired.
  std::function<void(DnsAnswer)> done_;
  std::optional<DnsAnswer> answer_;
  std::map<ares_socket_t, std::shared_ptr<Descriptor>> sockets_;
  std::deque<std::string> names_;  // Yet to be asked for.
  // Last, as it calls back while it is destroyed.
  std::unique_ptr<ares_channeldata, decltype(&ares_destroy)> channel_{nullptr, ares_destroy};
};

}  // namespace

Handle look_up(asio::io_context& context, const std::string& host, const std::string& servers,
               std::function<void(DnsAnswer)> done) {
  return std::make_unique<DnsLookup>(context, host, servers, std::move(done));
}

}  // namespace tidewave::net
