#include "ops/push/spool_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "base/codec.h"
#include "base/digest.h"
#include "base/text.h"
#include "config/files.h"
#include "ops/progress.h"
#include "push/spool.h"

namespace tidewave::ops {
namespace {

std::filesystem::path usual_spool_parent() {
  for (const auto& [variable, below] :
       {std::pair("STATE_DIRECTORY", "push"), std::pair("XDG_STATE_HOME", "tidewave/push"),
        std::pair("HOME", ".local/state/tidewave/push")}) {
    const char* folder = std::getenv(variable);
    if (folder != nullptr && folder[0] == '/') return std::filesystem::path(folder) / below;
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<SpoolFolder>> SpoolFolder::open(std::filesystem::path parent,
                                                       const std::string& name) {
  if (parent.empty()) parent = usual_spool_parent();
  if (parent.empty()) return fail("there is no $HOME: name a folder with --spool");
  std::error_code error;
  create_directories(parent, error);
  if (error) return fail("{}: cannot be made: {}", parent.string(), error.message());
  const std::string path = parent / name;
  std::unique_ptr<SpoolFolder> folder(new SpoolFolder(path));
  if (mkdir(path.c_str(), 0700) == 0 || errno == EEXIST)
    folder->lock_ = ::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  struct stat status {};
  if (folder->lock_ < 0 || fstat(folder->lock_, &status) != 0)
    return fail("{}: cannot be opened: {}", path, std::strerror(errno));
  // It holds keys, and what is in it gets published.
  if (status.st_uid != geteuid() || (status.st_mode & 0077) != 0)
    return fail("{}: other users have access to it", path);
  if (flock(folder->lock_, LOCK_EX | LOCK_NB) != 0) return fail("{}: another push is using it", path);
  return folder;
}

SpoolFolder::~SpoolFolder() {
  if (lock_ >= 0) close(lock_);
}

std::map<std::uint64_t, push::KeptUpload> SpoolFolder::load() {
  std::map<std::uint64_t, push::KeptUpload> all;
  std::error_code unused;
  for (const auto& entry : std::filesystem::directory_iterator(path_, unused)) {
    const auto serial = parse_number<std::uint64_t>(entry.path().filename().string());
    if (!serial) continue;
    const std::string sealed = config::read_file(entry.path(), push::kSpoolBytes >> 20).value_or("");
    const std::optional<std::string_view> record = unseal(sealed);
    if (auto upload = codec::decode<push::KeptUpload>(record.value_or("")); record && upload) {
      all[*serial] = std::move(*upload);
    } else {
      warn("{} is damaged, and its upload is lost.", entry.path().string());
      drop(*serial);
    }
  }
  return all;
}

Result<> SpoolFolder::keep(std::uint64_t serial, const push::KeptUpload& upload) {
  const std::filesystem::path draft = path_ / "new";
  std::ofstream out(draft, std::ios::binary);
  chmod(draft.c_str(), 0600);
  out << seal(codec::encode(upload));
  out.close();
  if (out && ::rename(draft.c_str(), (path_ / std::to_string(serial)).c_str()) == 0) return {};
  return fail("{}: cannot be written: {}", draft.string(), std::strerror(errno));
}

void SpoolFolder::drop(std::uint64_t serial) {
  unlink((path_ / std::to_string(serial)).c_str());
}

void SpoolFolder::discard() {
  std::error_code unused;
  remove_all(path_, unused);
}

}  // namespace tidewave::ops
