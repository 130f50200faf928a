// Plain HTTP. Small replies take one write, and large bodies reach the socket by reference, through a pipe.
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "net/io/stream.h"

namespace tidewave::net {
namespace {

// Below this a copy costs less than the extra system calls.
constexpr std::size_t kSmallestSplice = 32 << 10;

// One for all connections of a thread, so it is empty between calls.
class PagePipe {
 public:
  PagePipe() = default;
  PagePipe(const PagePipe&) = delete;
  ~PagePipe() { close(); }

  // Gives no value if there is no pipe to be had, as when descriptors have run out.
  std::optional<Transfer> send(const Socket& socket, std::string_view pages) {
    if (ends_[0] < 0 && !open()) return std::nullopt;
    const iovec vector{const_cast<char*>(pages.data()), pages.size()};
    const ssize_t lent = vmsplice(ends_[1], &vector, 1, SPLICE_F_NONBLOCK);
    if (lent <= 0) return std::nullopt;
    const Transfer sent = Transfer::from_return_value(
        splice(ends_[0], nullptr, socket.descriptor(), nullptr, lent, SPLICE_F_NONBLOCK));
    // Closing is the only way to empty a pipe that copies nothing and needs no other file.
    if (sent.bytes < static_cast<std::size_t>(lent)) close();
    return sent;
  }

 private:
  bool open() {
    if (pipe2(ends_.data(), O_NONBLOCK | O_CLOEXEC) != 0) return false;
    fcntl(ends_[1], F_SETPIPE_SZ, 1 << 20);
    return true;
  }

  void close() {
    for (int& end : ends_) {
      if (end >= 0) ::close(std::exchange(end, -1));
    }
  }

  std::array<int, 2> ends_{-1, -1};
};

bool worth_splicing(const Bytes& piece) {
  return piece.can_be_lent() && piece.size() >= kSmallestSplice;
}

// Sends either the pieces up to the next large one, or a large one.
Transfer send_some(const Socket& socket, const SendQueue& queue) {
  std::array<std::string_view, Socket::kMostPieces> places;
  const auto views = queue.peek(places, queue.size());
  const auto pieces = queue.pieces().first(views.size());
  const auto small = std::find_if(pieces.begin(), pieces.end(), worth_splicing) - pieces.begin();
  if (small > 0) return socket.send(views.first(small));

  thread_local PagePipe pipe;
  // Offering little more than fits spares most of the pipe's reopenings.
  const std::size_t room = socket.room();
  if (room >= kSmallestSplice) {
    if (const auto sent = pipe.send(socket, views[0].substr(0, room - room / 16))) return *sent;
  }
  return socket.send(views[0]);
}

class PlainStream final : public Stream {
 public:
  Received receive(const Socket& socket) override {
    thread_local std::vector<char> buffer(kReadSize);
    const Transfer read = socket.receive(buffer);
    return {{buffer.data(), read.bytes}, read.bytes == buffer.size(), read.ended};
  }

  Sent send(const Socket& socket, SendQueue& queue) override {
    const bool cork = std::any_of(queue.pieces().begin(), queue.pieces().end(), worth_splicing);
    if (cork) socket.cork(true);
    Sent result = Sent::kAll;
    while (!queue.empty() && result == Sent::kAll) {
      const Transfer sent = send_some(socket, queue);
      queue.consume(sent.bytes);
      if (sent.bytes == 0) result = sent.ended ? Sent::kBroken : Sent::kBlocked;
    }
    if (cork) socket.cork(false);
    return result;
  }

  std::optional<RecordLayer*> record_layer() override { return nullptr; }

  Decoded decode(std::string_view input) override {
    thread_local std::string copy;
    return {.data = copy.assign(input)};
  }
};

}  // namespace

std::unique_ptr<Stream> make_plain_stream() {
  return std::make_unique<PlainStream>();
}

}  // namespace tidewave::net
