// Copies what an encoder prints to standard error, without its secrets. ffmpeg names its input at each
// failure, passphrase and all, and a log has more readers than a command line.
#pragma once

#include <memory>
#include <thread>

#include "ops/process/process.h"

namespace tidewave::ops {

// The values that follow options such as -passphrase, and those of variables such as $PASSPHRASE.
std::vector<std::string> secrets_of(const std::vector<std::string>& command);
// Also hides whatever has the form of a secret, such as a URL's password.
std::string masked(std::string line, const std::vector<std::string>& secrets);

class MaskedLog {
 public:
  // Takes the errors of the processes that `options` will start, and their output if that goes to the same
  // place.
  static Result<std::unique_ptr<MaskedLog>> attach(Process::Options& options);
  // Copies what has been printed so far.
  ~MaskedLog();

 private:
  MaskedLog() = default;
  void copy(const std::vector<std::string>& secrets) const;

  int pipe_[2] = {-1, -1};
  int stop_ = -1;
  std::thread thread_;  // A reader of the log that hangs must hold up no upload.
};

}  // namespace tidewave::ops
