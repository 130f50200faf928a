// A child process that cannot be left behind: it is killed when its Process is destroyed, and when the thread
// that started it ends, even by SIGKILL. It has a process group of its own, so Ctrl-C reaches only the
// parent.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/program.h"
#include "base/result.h"
#include "base/time.h"

namespace tidewave::ops {

class Process {
 public:
  struct Options {
    std::vector<std::string> command;      // The program is looked up in PATH.
    std::filesystem::path log;             // Output and errors are appended here. Empty: the parent's.
    std::vector<std::string> environment;  // "NAME=value", on top of the parent's.
    int input = -1;                        // A descriptor for standard input. Without one it is empty.
    int output = -1;                       // A descriptor for standard output, instead of `log`.
    int errors = -1;                       // Likewise for standard error.
  };

  static Result<Process> start(const Options& options);

  Process(Process&& other) noexcept;
  Process& operator=(Process&& other) noexcept;
  ~Process();

  pid_t pid() const { return pid_; }
  // To its whole group. Does nothing once the process has ended.
  void signal(int number);
  // The exit code, or 128 plus the signal that ended it. No value while it runs.
  // A container's first process inherits every orphan, so there this also reaps those that have ended.
  std::optional<int> exit_status();
  // Blocks until it ends.
  int wait();
  // SIGTERM, then SIGKILL if it outlasts `grace`. Blocks.
  int stop(Duration grace = 5s);

 private:
  explicit Process(pid_t pid) : pid_(pid) {}
  void reap(int flags);

  pid_t pid_ = 0;
  std::optional<int> status_;
};

}  // namespace tidewave::ops
