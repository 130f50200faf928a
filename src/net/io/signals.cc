#include "net/io/signals.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>

namespace tidewave::net {
namespace {

class Watch final : public Pending {
 public:
  Watch(Loop& loop, std::initializer_list<int> numbers, std::function<void(int)> on_signal)
      : signals_(loop.context()), on_signal_(std::move(on_signal)) {
    for (const int number : numbers) signals_.add(number);
    wait();
  }

 private:
  void wait() {
    signals_.async_wait([this](const boost::system::error_code& error, int number) {
      if (error) return;
      wait();
      on_signal_(number);
    });
  }

  boost::asio::signal_set signals_;
  std::function<void(int)> on_signal_;
};

}  // namespace

Handle watch_signals(Loop& loop, std::initializer_list<int> numbers, std::function<void(int)> on_signal) {
  return std::make_unique<Watch>(loop, numbers, std::move(on_signal));
}

}  // namespace tidewave::net
