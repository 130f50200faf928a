#include "net/io/disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <system_error>

#include "base/body_buffer.h"
#include "base/object_size.h"
#include "net/io/thread_pool.h"

namespace tidewave::net {
namespace {

namespace fs = std::filesystem;

// An open file or folder. Failures are thrown, and become values when the operation ends.
class OpenFile {
 public:
  OpenFile(fs::path path, int flags)
      : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, 0600)) {
    check(descriptor_);
  }
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() { ::close(descriptor_); }

  bool try_lock() const { return ::flock(descriptor_, LOCK_EX | LOCK_NB) == 0; }
  void sync() const { check(::fsync(descriptor_)); }

  void write(std::string_view content) const {
    while (!content.empty())
      content.remove_prefix(check(::write(descriptor_, content.data(), content.size())));
  }

  // Does not wait, and promises nothing. One commit of the file system then serves many files' syncs.
  void begin_write_back() const { ::sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE); }

  // The next read goes to the device, but for pages that have not been written yet.
  void drop_cached() const { ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

  Bytes read() const {
    const std::size_t size = credible_size();
    const std::shared_ptr<char[]> buffer = std::make_unique_for_overwrite<char[]>(size);
    return {buffer, {buffer.get(), read_into({buffer.get(), size})}};
  }

  Bytes read_for_sending() const {
    const std::size_t size = credible_size();
    BodyBuffer buffer;
    buffer.reserve_for_sending(size);
    buffer.append_from(size, std::bind_front(&OpenFile::read_into, this));
    return buffer.take();
  }

 private:
  std::size_t read_into(std::span<char> room) const {
    std::size_t filled = 0;
    while (filled < room.size()) {
      const std::size_t got =
          check(::pread(descriptor_, room.data() + filled, room.size() - filled, off_t(filled)));
      if (got == 0) break;
      filled += got;
    }
    return filled;
  }

  // No file of ours has a longer run of zeros than an upload can. After a longer hole the length is corrupt,
  // and may be terabytes. Enough of the hole is counted that the file does not pass for whole.
  std::size_t credible_size() const {
    constexpr std::size_t kEnoughOfAHole = 1 << 20;
    const std::size_t size = check(::lseek(descriptor_, 0, SEEK_END));
    for (std::size_t data = 0; size - data > kLargestObject;) {
      const std::size_t hole = check(::lseek(descriptor_, off_t(data), SEEK_HOLE));
      const off_t next = ::lseek(descriptor_, off_t(hole), SEEK_DATA);
      data = next < 0 && errno == ENXIO ? size : std::min(size, check(next));
      if (data > hole + kLargestObject) return hole + kEnoughOfAHole;
    }
    return size;
  }

  std::size_t check(ssize_t result) const {
    if (result < 0) throw std::system_error(errno, std::generic_category(), path_.string());
    return result;
  }

  fs::path path_;
  int descriptor_;
};

void sync_path(const fs::path& path) {
  OpenFile(path, O_RDONLY).sync();
}

void create_durable_folder(const fs::path& folder) {
  if (fs::is_directory(folder)) return;
  create_durable_folder(folder.parent_path());
  fs::create_directory(folder);
  sync_path(folder.parent_path());
}

void write_file(const fs::path& path, const Bytes& content, bool writes_back) {
  create_durable_folder(path.parent_path());
  const OpenFile file(path, O_WRONLY | O_CREAT | O_TRUNC);
  file.write(content.view());
  if (writes_back) file.begin_write_back();
}

void check_reserve(const fs::path& root, const fs::space_info& space, std::size_t size) {
  constexpr std::uintmax_t kReserve = 512 << 20;
  if (space.available < size + std::min(kReserve, space.capacity / 10)) {
    throw std::system_error(ENOSPC, std::generic_category(), root.string() + " is down to its reserve");
  }
}

std::optional<Bytes> read_file(const fs::path& path, Disk::Lane lane) try {
  const OpenFile file(path, O_RDONLY);
  if (lane == Disk::Lane::kBackground) file.drop_cached();
  return lane == Disk::Lane::kLiveRead ? file.read_for_sending() : file.read();
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
  return std::nullopt;
}

std::vector<Disk::File> list_files(const fs::path& folder) {
  std::vector<Disk::File> files;
  if (!fs::exists(folder)) return files;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    // A file that cannot be measured is listed all the same, so that nobody takes its name for free.
    std::error_code error;
    const std::uint64_t size = entry.file_size(error);
    if (error != std::errc::no_such_file_or_directory && error != std::errc::is_a_directory)
      files.push_back({entry.path().filename().string(), error ? 0 : size});
  }
  std::ranges::sort(files, {}, &Disk::File::name);
  return files;
}

template <class Operation, class Value = std::invoke_result_t<Operation>>
Result<Value> attempt(const Operation& operation) try {
  if constexpr (std::is_void_v<Value>) {
    operation();
    return {};
  } else {
    return operation();
  }
} catch (const std::system_error& error) {
  return fail("{}", error.what());
} catch (const std::bad_alloc&) {
  return fail("a file is too long for this machine's memory");
}

class FolderDisk final : public Disk {
 public:
  FolderDisk(Scheduler& scheduler, const fs::path& root, SpaceGauge gauge)
      : scheduler_(scheduler), root_(root), gauge_(std::move(gauge)), lock_(root, O_RDONLY | O_DIRECTORY) {}

  bool try_lock() const { return lock_.try_lock(); }

  void write(Lane lane, std::string path, Bytes content, Done done) override {
    run(lane, std::move(done), [=, this] {
      if (fs::path(path).has_parent_path()) check_reserve(root_, gauge_(root_), content.size());
      write_file(root_ / path, content, lane == Lane::kBackground);
    });
  }
  void append(Lane lane, std::string path, Bytes content, Done done) override {
    run(lane, std::move(done),
        [=, this] { OpenFile(root_ / path, O_WRONLY | O_APPEND).write(content.view()); });
  }
  void sync(Lane lane, std::string path, Done done) override {
    on_thread(lane, [this, lane, file = root_ / path, done = std::move(done)]() mutable {
      const Result<> synced = attempt([&] { sync_path(file); });
      if (synced) return sync_name({lane, file.parent_path()}, std::move(done));
      scheduler_.post([done = std::move(done), synced] { done(synced); });
    });
  }
  void rename(Lane lane, std::string from, std::string to, Done done) override {
    run(lane, std::move(done), [=, this] { fs::rename(root_ / from, root_ / to); });
  }
  void remove(Lane lane, std::string path, Done done) override {
    run(lane, std::move(done), [=, this] { fs::remove(root_ / path); });
  }
  void read(Lane lane, std::string path, std::function<void(Result<std::optional<Bytes>>)> done) override {
    run(lane, std::move(done), [=, this] { return read_file(root_ / path, lane); });
  }
  void list(Lane lane, std::string folder, std::function<void(Result<std::vector<File>>)> done) override {
    run(lane, std::move(done), [=, this] { return list_files(root_ / folder); });
  }

 private:
  using Folder = std::pair<Lane, fs::path>;

  using Pool = ThreadPool;
  // Syncs that wait side by side share one commit of the file system's own journal.
  static constexpr std::size_t kSyncsAtOnce = 32;

  void on_thread(Lane lane, std::function<void()> work) {
    lanes_.at(static_cast<std::size_t>(lane)).add(std::move(work));
  }

  template <class Callback, class Operation>
  void run(Lane lane, Callback done, Operation operation) {
    auto work = [this, done = std::move(done), operation = std::move(operation)]() mutable {
      scheduler_.post(
          [done = std::move(done), result = attempt(operation)]() mutable { done(std::move(result)); });
    };
    on_thread(lane, std::move(work));
  }

  // One sync of a folder serves all the names that it had when it began. Those that come meanwhile share the
  // next, which the same thread makes.
  void sync_name(const Folder& folder, Done done) {
    std::unique_lock lock(mutex_);
    const auto [waiting, is_first] = unsynced_names_.try_emplace(folder);
    waiting->second.push_back(std::move(done));
    if (!is_first) return;
    while (!waiting->second.empty()) {
      std::vector<Done> group = std::exchange(waiting->second, {});
      lock.unlock();
      scheduler_.post([group = std::move(group), synced = attempt([&] { sync_path(folder.second); })] {
        for (const Done& each : group) each(synced);
      });
      lock.lock();
    }
    unsynced_names_.erase(waiting);
  }

  Scheduler& scheduler_;
  fs::path root_;
  SpaceGauge gauge_;
  OpenFile lock_;
  std::mutex mutex_;
  std::map<Folder, std::vector<Done>> unsynced_names_;  // For each folder that is being synced.
  std::array<Pool, 5> lanes_{Pool(kSyncsAtOnce), Pool(4), Pool(8), Pool(1), Pool(kSyncsAtOnce)};
};

}  // namespace

fs::space_info free_space(const fs::path& folder) {
  return fs::space(folder);
}

Result<std::unique_ptr<Disk>> open_disk(Scheduler& scheduler, const fs::path& folder, SpaceGauge gauge) {
  auto disk = attempt([&] {
    const fs::path root = fs::absolute(folder);
    create_durable_folder(root);
    return std::make_unique<FolderDisk>(scheduler, root, std::move(gauge));
  });
  if (!disk) return fail("the data folder cannot be opened: {}", disk.error().message);
  if (!(*disk)->try_lock()) {
    return fail(
        "another process is using the data folder {}: stop it, or give each origin a folder of its own",
        folder.string());
  }
  return std::move(*disk);
}

}  // namespace tidewave::net
