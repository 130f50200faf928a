// Push's backlog, as a file for each upload. Nothing is synced, so a power cut may lose or tear them.
#pragma once

#include <filesystem>

#include "push/backlog.h"

namespace tidewave::ops {

class SpoolFolder final : public push::Backlog {
 public:
  // Makes the folder `name` in `parent`, or by default among this user's state. One process has it at a time.
  static Result<std::unique_ptr<SpoolFolder>> open(std::filesystem::path parent, const std::string& name);
  SpoolFolder(const SpoolFolder&) = delete;
  SpoolFolder& operator=(const SpoolFolder&) = delete;
  ~SpoolFolder() override;

  std::map<std::uint64_t, push::KeptUpload> load() override;
  Result<> keep(std::uint64_t serial, const push::KeptUpload& upload) override;
  void drop(std::uint64_t serial) override;
  void discard();

 private:
  explicit SpoolFolder(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path path_;
  int lock_ = -1;
};

}  // namespace tidewave::ops
