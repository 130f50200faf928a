#include "net/client/dns_lookup.h"

#include <ares.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstring>
#include <map>

namespace tidewave::net {
namespace {

namespace asio = boost::asio;

// As glibc's default. c-ares' own four would take over a minute.
constexpr int kDnsTries = 2;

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

// Each has a channel of its own, and so sees resolv.conf as it is now.
class DnsLookup final : public Pending {
 public:
  DnsLookup(asio::io_context& context, const std::string& host, const std::string& servers,
            std::function<void(DnsAnswer)> done)
      : timer_(context), done_(std::move(done)) {
    ares_options options{.tries = kDnsTries, .sock_state_cb = on_socket_state, .sock_state_cb_data = this};
    int status = ares_init_options(&channel_, &options, ARES_OPT_TRIES | ARES_OPT_SOCK_STATE_CB);
    if (status == ARES_SUCCESS && !servers.empty())
      status = ares_set_servers_ports_csv(channel_, servers.c_str());
    if (status == ARES_SUCCESS) {
      const ares_addrinfo_hints hints{.ai_socktype = SOCK_STREAM};
      ares_getaddrinfo(channel_, host.c_str(), nullptr, &hints, on_result, this);
    } else {
      answer_ = answer_of(status, nullptr);
    }
    set_timer();
  }
  ~DnsLookup() override {
    if (channel_ != nullptr) ares_destroy(channel_);
  }

 private:
  using Descriptor = asio::posix::stream_descriptor;

  static void on_result(void* self, int status, int /*timeouts*/, ares_addrinfo* found) {
    static_cast<DnsLookup*>(self)->answer_ = answer_of(status, found);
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
      ares_process_fd(channel_, type == Descriptor::wait_read ? socket : ARES_SOCKET_BAD,
                      type == Descriptor::wait_write ? socket : ARES_SOCKET_BAD);
      if (!descriptor.expired()) await(descriptor, type);
      set_timer();
    });
  }

  // For c-ares' next timeout, or at once to pass the answer on.
  void set_timer() {
    timeval wait{};
    if (!answer_) ares_timeout(channel_, nullptr, &wait);
    timer_.expires_after(std::chrono::seconds(wait.tv_sec) + std::chrono::microseconds(wait.tv_usec));
    timer_is_current_ = std::make_shared<bool>();
    timer_.async_wait([this, current = std::weak_ptr(timer_is_current_)](boost::system::error_code) {
      if (current.expired()) return;
      if (answer_) {
        sockets_.clear();
        return std::exchange(done_, nullptr)(*answer_);
      }
      ares_process_fd(channel_, ARES_SOCKET_BAD, ARES_SOCKET_BAD);
      set_timer();
    });
  }

  asio::steady_timer timer_;
  std::shared_ptr<bool> timer_is_current_;  // Asio cannot cancel a wait that has already expired.
  std::function<void(DnsAnswer)> done_;
  std::optional<DnsAnswer> answer_;
  std::map<ares_socket_t, std::shared_ptr<Descriptor>> sockets_;
  ares_channel channel_ = nullptr;
};

}  // namespace

Handle look_up(asio::io_context& context, const std::string& host, const std::string& servers,
               std::function<void(DnsAnswer)> done) {
  return std::make_unique<DnsLookup>(context, host, servers, std::move(done));
}

}  // namespace tidewave::net
