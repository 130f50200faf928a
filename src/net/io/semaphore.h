// Wakes a pool's threads without ever making the caller wait.
//
// A condition variable would: glibc's pthread_cond_signal() sleeps until the threads that were woken earlier
// have run. On a busy machine that took a quarter of an origin's loop. See journal/origin-loop.md.
// std::counting_semaphore can lose a wake-up in GCC 12 (its bug 104928).
#pragma once

#include <semaphore.h>

#include <cerrno>

namespace tidewave::net {

class Semaphore {
 public:
  Semaphore() { sem_init(&count_, 0, 0); }
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;
  ~Semaphore() { sem_destroy(&count_); }

  void release() { sem_post(&count_); }
  void acquire() {
    while (sem_wait(&count_) != 0 && errno == EINTR) continue;
  }

 private:
  sem_t count_{};
};

}  // namespace tidewave::net
