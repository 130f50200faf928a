#include "net/client/resolver.h"

#include <dlfcn.h>
#include <linux/filter.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <ctime>
#include <future>
#include <thread>

#include "net/client/transport.h"
#include "net/http/server_fixture.h"

namespace tidewave::net {
namespace {

// A name that begins with "slow" hangs until the test ends, and so does any once DNS is down.
class ResolverTest : public ServerFixture {
 protected:
  struct Dns {
    std::atomic<bool> down = false;
    std::atomic<int> last_octet = 1;  // 0: no such name.
    std::atomic<int> lookups = 0;
  };

  ResolverTest() {
    resolver.fresh_for = {};
    resolver.look_up = [dns = dns, ended = end.get_future().share()](const std::string& host) {
      ++dns->lookups;
      if (dns->down || host.starts_with("slow")) ended.wait();
      const int octet = dns->last_octet;
      if (octet == 0) return Resolver::Answer{.error = boost::asio::error::host_not_found};
      return Resolver::Answer{{boost::asio::ip::make_address(fmt::format("127.0.0.{}", octet))}};
    };
  }

  std::string address_of(const std::string& host) {
    std::string found;
    resolver.resolve(host, [&](const Resolver::Answer& answer) {
      found = answer.addresses.empty() ? "none" : answer.addresses[0].to_string();
    });
    EXPECT_TRUE(eventually([&] { return !found.empty(); }));
    return found;
  }

  Resolver& resolver = boost::asio::use_service<Resolver>(loop.context());
  std::shared_ptr<Dns> dns = std::make_shared<Dns>();
  std::promise<void> end;
};

TEST_F(ResolverTest, ANameWaitsNeitherForOthersNorForItsSecondLookup) {
  for (int i = 0; i < 100; ++i) resolver.resolve(fmt::format("slow{}", i % 10), [](const auto&) {});
  EXPECT_EQ(address_of("shield"), "127.0.0.1");
  dns->down = true;
  for (int i = 0; i < 5; ++i) EXPECT_EQ(address_of("shield"), "127.0.0.1");
  EXPECT_TRUE(eventually([&] { return dns->lookups == 12; }));
}

TEST_F(ResolverTest, FollowsAChangeAndOutlastsAFailure) {
  EXPECT_EQ(address_of("shield"), "127.0.0.1");
  dns->last_octet = 2;
  for (int tries = 0; address_of("shield") != "127.0.0.2" && tries < 3000; ++tries) idle_for(10ms);
  dns->last_octet = 0;
  EXPECT_EQ(address_of("unknown"), "none");
  for (int i = 0; i < 5; ++i, idle_for(10ms)) EXPECT_EQ(address_of("shield"), "127.0.0.2");
}

TEST_F(ResolverTest, ACallReachesANamesSecondAddressWhenTheFirstIsSilent) {
  start();
  const Address first{"127.0.0.2", server->port()};
  const Socket silent = Socket::listen(first, false).value();
  sock_filter drop_all{BPF_RET | BPF_K, 0, 0, 0};
  const sock_fprog program{1, &drop_all};
  ASSERT_EQ(setsockopt(silent.descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  resolver.look_up = [](const std::string&) {
    return Resolver::Answer{
        {boost::asio::ip::make_address("127.0.0.2"), boost::asio::ip::make_address("127.0.0.1")}};
  };
  PooledTransport transport(loop, "");
  std::optional<bool> is_answered;
  const Handle call =
      transport.send({"shield", first.port}, {.target = "/", .timeout = 20s},
                     [&](const Result<http::Response>& reply) { is_answered = reply.has_value(); });
  EXPECT_TRUE(eventually([&] { return is_answered.has_value(); }));
  EXPECT_EQ(is_answered, true);
}

#ifdef __x86_64__
// Interrupts the calling thread often. If it is then inside pthread_detach(), it stays there for a while, as
// on a busy machine. Meanwhile other threads come and go, so that glibc unmaps the stacks of those that ended
// earlier.
class DetachPreempter {
 public:
  DetachPreempter() {
    struct sigaction action {};
    action.sa_sigaction = interrupt;
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGURG, &action, nullptr);
    sigevent event{.sigev_signo = SIGURG, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    EXPECT_EQ(timer_create(CLOCK_MONOTONIC, &event, &timer), 0);
    set_timer();
  }
  ~DetachPreempter() {
    std::signal(SIGURG, SIG_DFL);
    timer_delete(timer);
  }

 private:
  static void set_timer() {
    const itimerspec soon{.it_value = {.tv_nsec = 5'000 + ++interruptions * 7'919 % 20'000}};
    timer_settime(timer, 0, &soon, nullptr);
  }

  static void interrupt(int /*number*/, siginfo_t* /*info*/, void* context) {
    const int error = errno;
    const std::uintptr_t offset = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP] - kDetach;
    if (offset > 0 && offset < 64) {
      is_preempted = true;
      std::this_thread::sleep_for(50ms);
      is_preempted = false;
    }
    set_timer();
    errno = error;
  }

  static void come_and_go(const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(5ms)) {
      std::vector<std::jthread> threads(is_preempted ? 32 : 0);
      for (std::jthread& thread : threads) thread = std::jthread([] {});
    }
  }

  inline static const auto kDetach =
      reinterpret_cast<std::uintptr_t>(dlsym(dlopen("libc.so.6", RTLD_LAZY), "pthread_detach"));
  inline static timer_t timer;
  inline static std::atomic<long> interruptions;
  inline static std::atomic<bool> is_preempted;
  std::jthread others_{come_and_go};
};

TEST_F(ResolverTest, SurvivesALookupThatEndsWhileItsThreadIsBeingDetached) {
  resolver.look_up = [](const std::string&) {
    std::this_thread::sleep_for(1ms);
    return Resolver::Answer{.error = boost::asio::error::host_not_found};
  };
  const DetachPreempter preempter;
  int asked = 0;
  int answered = 0;
  for (const Instant end = loop.now() + 3s; loop.now() < end;) {
    for (int shield = 0; shield < 40; ++shield, ++asked)
      resolver.resolve(fmt::format("shield-{}", shield), [&](const auto&) { ++answered; });
    ASSERT_TRUE(eventually([&] { return answered == asked; }));
  }
}
#endif

}  // namespace
}  // namespace tidewave::net
