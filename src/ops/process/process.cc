#include "ops/process/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <mutex>
#include <set>
#include <thread>

namespace tidewave::ops {
namespace {

std::mutex children_mutex;
std::set<pid_t> children;  // Those that a Process will wait for.

void reap_orphans() {
  const std::scoped_lock lock(children_mutex);
  for (;;) {
    siginfo_t ended{};
    waitid(P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT);
    if (ended.si_pid == 0 || children.contains(ended.si_pid)) return;
    waitpid(ended.si_pid, nullptr, WNOHANG);
  }
}

std::vector<std::string> environment_with(const std::vector<std::string>& additions) {
  std::vector<std::string> all = additions;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name(*entry, std::strcspn(*entry, "=") + 1);
    if (std::ranges::none_of(additions, [&](const std::string& added) { return added.starts_with(name); })) {
      all.emplace_back(*entry);
    }
  }
  return all;
}

// Runs between fork and exec, where nothing may allocate. Returns only on failure, with errno set.
void become(const Process::Options& options, pid_t parent, char* const* command, char* const* environment) {
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);

  if (dup2(options.input >= 0 ? options.input : open("/dev/null", O_RDONLY), STDIN_FILENO) < 0) return;
  if (!options.log.empty()) {
    const int log = open(options.log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
    if (log < 0 || dup2(log, STDOUT_FILENO) < 0 || dup2(log, STDERR_FILENO) < 0) return;
  }
  if (options.output >= 0 && dup2(options.output, STDOUT_FILENO) < 0) return;
  if (options.errors >= 0 && dup2(options.errors, STDERR_FILENO) < 0) return;
  close_descriptors_on_exec();
  execvpe(command[0], command, environment);
}

}  // namespace

Result<Process> Process::start(const Options& options) {
  const auto failure = [&](int cause) {
    return fail("cannot start {}: {}", options.command.at(0), std::strerror(cause));
  };
  const std::vector<std::string> environment = environment_with(options.environment);
  const std::vector<char*> command_pointers = pointers_to(options.command);
  const std::vector<char*> environment_pointers = pointers_to(environment);
  std::error_code ignored;  // Opening the log reports it.
  std::filesystem::create_directories(options.log.parent_path(), ignored);

  // The child writes errno here if it fails. A successful exec closes it.
  int report[2];
  if (pipe2(report, O_CLOEXEC) != 0) return failure(errno);
  const pid_t parent = getpid();
  std::unique_lock lock(children_mutex);
  const pid_t child = fork();
  if (child == 0) {
    become(options, parent, command_pointers.data(), environment_pointers.data());
    _exit(write(report[1], &errno, sizeof errno) > 0 ? 127 : 126);
  }
  int cause = errno;
  if (child > 0) children.insert(child);
  lock.unlock();
  close(report[1]);
  const bool failed = child < 0 || TEMP_FAILURE_RETRY(read(report[0], &cause, sizeof cause)) > 0;
  close(report[0]);
  Process process(std::max(child, 0));
  if (failed) return failure(cause);
  return process;
}

Process::Process(Process&& other) noexcept : pid_(std::exchange(other.pid_, 0)), status_(other.status_) {}

Process& Process::operator=(Process&& other) noexcept {
  Process previous(std::move(*this));
  pid_ = std::exchange(other.pid_, 0);
  status_ = other.status_;
  return *this;
}

Process::~Process() {
  signal(SIGKILL);
  reap(0);
}

void Process::signal(int number) {
  if (pid_ != 0 && !status_) kill(-pid_, number);
}

void Process::reap(int flags) {
  int status = 0;
  if (pid_ == 0 || status_ || TEMP_FAILURE_RETRY(waitpid(pid_, &status, flags)) != pid_) return;
  status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  const std::scoped_lock lock(children_mutex);
  children.erase(pid_);
}

std::optional<int> Process::exit_status() {
  reap(WNOHANG);
  if (getpid() == 1) reap_orphans();
  return status_;
}

int Process::wait() {
  reap(0);
  return status_.value_or(-1);
}

int Process::stop(Duration grace) {
  signal(SIGTERM);
  signal(SIGCONT);
  const auto deadline = std::chrono::steady_clock::now() + grace;
  while (!exit_status() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(5ms);
  signal(SIGKILL);
  return wait();
}

}  // namespace tidewave::ops
