#include "net/direct/reset_guard.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <thread>

#include "net/direct/arrival.h"
#include "net/direct/child_process.h"

namespace tidewave::net::direct {
namespace {

// For the first resets to leave the card's queue.
constexpr Duration kResetsLeaveIn = 20ms;
// Resets may be lost, or meet a link that is out. Repeats span 3 s, for which systemd puts a restart off.
constexpr std::array<Duration, 4> kResetPauses{200ms, 400ms, 800ms, 1600ms};

}  // namespace

// Its pages start as zeros, and take memory only once they are used.
struct ResetGuard::Table {
  std::atomic<std::size_t> allocated;
  std::array<Entry, DIRECT_MAX_FLOWS> entries;
};

Result<std::shared_ptr<ResetGuard>> ResetGuard::start(const Broker& broker, const std::vector<int>& links) {
  Result<Egress> egress = broker.open_egress();
  if (!egress) return fail(egress.error());
  auto guard = std::make_shared<ResetGuard>();
  void* const memory =
      mmap(nullptr, sizeof(Table), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return fail("cannot map shared memory: {}", std::strerror(errno));
  guard->table_ = static_cast<Table*>(memory);
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail("cannot make a pipe: {}", std::strerror(errno));
  const Socket reading(ends[0]);
  guard->lifeline_ = Socket(ends[1]);
  std::vector<int> kept = links;
  kept.insert(kept.end(), {reading.descriptor(), egress->descriptor()});
  guard->child_ = fork();
  if (guard->child_ < 0) return fail("cannot start a process: {}", std::strerror(errno));
  if (guard->child_ == 0) {
    become_helper_process("tidewave-resets", std::move(kept));
    guard->watch(reading.descriptor(), *egress, links);
  }
  return guard;
}

ResetGuard::~ResetGuard() {
  lifeline_ = Socket();
  if (child_ > 0) waitpid(child_, nullptr, 0);
  if (table_ != nullptr) munmap(table_, sizeof(Table));
}

ResetGuard::Entry* ResetGuard::allocate() {
  const std::size_t index = table_->allocated++;
  return index < table_->entries.size() ? &table_->entries[index] : nullptr;
}

// The parent has threads, so this must not allocate or lock.
void ResetGuard::watch(int pipe, Egress& egress, const std::vector<int>& links) const {
  char nothing = 0;
  std::ignore = read(pipe, &nothing, 1);
  const auto used =
      std::span(table_->entries).first(std::min(table_->allocated.load(), table_->entries.size()));
  if (std::ranges::none_of(used, &Entry::is_open)) _exit(0);
  const auto reset_all = [&] {
    for (const Entry& entry : used) {
      if (entry.is_open)
        egress.send(entry.route, entry.flow, {.sequence = entry.next_sequence, .flags = tcp::kRst}, 0, 0);
    }
  };
  reset_all();
  std::this_thread::sleep_for(kResetsLeaveIn);
  // A viewer that misses earlier bytes answers with an acknowledgement, which the kernel can now reset.
  for (const int link : links) close(link);
  for (const Duration pause : kResetPauses) {
    std::this_thread::sleep_for(pause);
    reset_all();
  }
  _exit(0);
}

}  // namespace tidewave::net::direct
