#include "config/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>

namespace tidewave::config {

Result<std::string> read_file(const std::filesystem::path& path, std::size_t most_mib) {
  const std::size_t largest = most_mib << 20;
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::ifstream in(path, std::ios::binary);
  std::string text;
  std::array<char, 16384> chunk{};
  while (in && text.size() <= largest) {
    in.read(chunk.data(), chunk.size());
    text.append(chunk.data(), in.gcount());
  }
  if (text.size() > largest) return fail("{}: is larger than the limit of {} MiB", path.string(), most_mib);
  if (!in.eof()) return fail("{}: cannot be read: {}", path.string(), std::strerror(errno));
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

Result<> write_file(const std::filesystem::path& path, std::string_view content, Access access) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (error) return fail("{}: cannot be created: {}", path.parent_path().string(), error.message());

  const std::string draft = fmt::format("{}.{}.new", path.string(), getpid());
  const int file =
      open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, access == Access::kOwner ? 0600 : 0644);
  const bool written = file >= 0 && write(file, content.data(), content.size()) == std::ssize(content) &&
                       fsync(file) == 0 && rename(draft.c_str(), path.c_str()) == 0;
  const int cause = errno;
  if (file >= 0) close(file);
  if (written) return {};
  unlink(draft.c_str());
  return fail("{}: cannot be written: {}", path.string(), std::strerror(cause));
}

}  // namespace tidewave::config
