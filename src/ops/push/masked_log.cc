#include "ops/push/masked_log.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <boost/regex.hpp>
#include <csignal>
#include <cstring>

namespace tidewave::ops {
namespace {

constexpr std::string_view kSecretName = "(?:passphrase|password|passwd|secret|token|key|streamid|signature)";
constexpr std::size_t kShortestSecret = 8;         // A shorter word also stands where it is no secret.
constexpr std::size_t kLongestLogLine = 64 << 10;  // Also what a pipe holds.

boost::regex with_secret_name(std::string pattern) {
  boost::replace_all(pattern, "NAME", kSecretName);
  return boost::regex(pattern, boost::regex::icase);
}

bool is_one_file(int first, int second) {
  struct stat a {};
  struct stat b {};
  return fstat(first, &a) == 0 && fstat(second, &b) == 0 && a.st_dev == b.st_dev && a.st_ino == b.st_ino;
}

}  // namespace

std::vector<std::string> secrets_of(const std::vector<std::string>& command) {
  static const boost::regex kOption = with_secret_name(R"(-[-\w]*NAME)");
  static const boost::regex kVariable = with_secret_name(R"((\w*NAME)=(.*))");
  std::vector<std::string> secrets;
  for (std::size_t i = 1; i < command.size(); ++i) {
    if (boost::regex_match(command[i - 1], kOption)) secrets.push_back(command[i]);
  }
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (boost::cmatch found; boost::regex_match(*entry, found, kVariable)) secrets.push_back(found[2]);
  }
  std::erase_if(secrets, [](const std::string& each) { return each.size() < kShortestSecret; });
  std::ranges::sort(secrets, std::greater(), &std::string::size);  // One may hold another.
  return secrets;
}

std::string masked(std::string line, const std::vector<std::string>& secrets) {
  static const boost::regex kForms = with_secret_name(
      R"((?:NAME=|\s-[-\w]{0,32}NAME |Authorization: \w{1,16} |rtmp\w{0,2}://[^\s/]{1,256}/[^\s/]{1,256}/))"
      R"(['"]?\K[^\s&'"]+)");
  // It has a pass of its own, as it can lie within what leads up to another secret.
  static const boost::regex kPassword(R"(://[^\s/:@]{0,256}:\K[^\s/]{1,256}(?=@))");
  for (const std::string& secret : secrets) boost::replace_all(line, secret, "***");
  return boost::regex_replace(boost::regex_replace(line, kPassword, "***"), kForms, "***");
}

Result<std::unique_ptr<MaskedLog>> MaskedLog::attach(Process::Options& options) {
  std::unique_ptr<MaskedLog> log(new MaskedLog);
  log->stop_ = eventfd(0, EFD_CLOEXEC);
  if (log->stop_ < 0 || pipe2(log->pipe_, O_CLOEXEC) != 0)
    return fail("cannot make a pipe for the encoder's messages: {}", std::strerror(errno));
  options.errors = log->pipe_[1];
  if (is_one_file(STDOUT_FILENO, STDERR_FILENO)) options.output = log->pipe_[1];
  // The thread must take no signal that is meant for the loop.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  log->thread_ = std::thread(&MaskedLog::copy, log.get(), secrets_of(options.command));
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return log;
}

MaskedLog::~MaskedLog() {
  eventfd_write(stop_, 1);
  if (thread_.joinable()) thread_.join();
  for (const int descriptor : {pipe_[0], pipe_[1], stop_}) close(descriptor);
}

// Whole lines only, as a secret may come in two pieces.
void MaskedLog::copy(const std::vector<std::string>& secrets) const {
  std::string held;
  std::string buffer(kLongestLogLine, '\0');
  for (bool is_last = false; !is_last;) {
    std::array<pollfd, 2> ready = {{{pipe_[0], POLLIN, 0}, {stop_, POLLIN, 0}}};
    poll(ready.data(), ready.size(), -1);
    is_last = ready[1].revents != 0;
    if (ready[0].revents != 0)
      held.append(buffer, 0, std::max<ssize_t>(read(pipe_[0], buffer.data(), buffer.size()), 0));
    std::size_t end = held.find_last_of("\r\n") + 1;
    if (is_last || held.size() - end > kLongestLogLine) end = held.size();
    const std::string text = masked(held.substr(0, end), secrets);
    held.erase(0, end);
    // Not through stdio, whose lock the loop needs for its own lines.
    for (std::string_view rest = text; !rest.empty();) {
      const ssize_t written = write(STDERR_FILENO, rest.data(), rest.size());
      rest.remove_prefix(written > 0 ? written : rest.size());
    }
  }
}

}  // namespace tidewave::ops
