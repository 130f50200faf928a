#include "cache/store/disk_cache.h"

#include "base/log.h"
#include "base/text.h"

namespace tidewave::cache {
namespace {

const metrics::GaugeDef kDiskBytes{"tidewave_cache_disk_bytes", "Disk space that cached segments take."};
const metrics::CounterDef kDiskHits{"tidewave_cache_disk_hits_total", "Segments read from the disk cache."};
const metrics::CounterDef kDiskErrors{
    "tidewave_cache_disk_errors_total",
    "Reads and writes of the disk cache that failed, timed out or gave wrong bytes. Each costs a fill."};

// By the checksum's first byte, so that no listing holds up the loop.
constexpr unsigned kFolders = 256;
constexpr std::uint64_t kFileSystemBlock = 4096;
constexpr std::size_t kMostReads = 256;
constexpr std::uint64_t kMostBytesInWrites = 64 << 20;
// Twice what 256 channels of six renditions expire between two sweeps.
constexpr std::size_t kMostRemovals = 16384;
constexpr Duration kBetweenListings = 30s;
// After a timeout. Reads take turns, so each of those that wait would otherwise add a timeout of its own.
constexpr Duration kUnreadFor = 2s;

std::string file_path(const Digest& digest, Listing listing) {
  return fmt::format("{:02x}/{}-{:x}-{}", digest.bytes[0], digest.hex(), listing.event, listing.position);
}

std::uint64_t space_for(std::uint64_t size) {
  return (size / kFileSystemBlock + 1) * kFileSystemBlock;
}

struct CheckedFile {
  VerifiedBody body;
  Fingerprint fingerprint;
};

Result<CheckedFile> check_file(const Bytes& bytes, const Digest& digest,
                               const std::optional<Fingerprint>& known) {
  const auto body = known ? known->check(bytes, digest) : VerifiedBody::check(bytes, digest);
  if (!body) return fail("a file is gone, or has wrong bytes");
  return CheckedFile{*body, known ? *known : Fingerprint(*body)};
}

}  // namespace

DiskCache::DiskCache(Scheduler& scheduler, Disk& disk, metrics::Registry& metrics, std::uint64_t limit)
    : scheduler_(scheduler),
      disk_(disk),
      limit_(limit),
      bytes_gauge_(metrics.gauge(kDiskBytes)),
      hits_(metrics.counter(kDiskHits)),
      errors_(metrics.counter(kDiskErrors)) {
  for (unsigned folder = 0; folder < kFolders; ++folder) unlisted_folders_.insert(folder);
  list_from(0);
}

void DiskCache::list_from(unsigned first) {
  const auto next = unlisted_folders_.lower_bound(first);
  if (next == unlisted_folders_.end()) {
    next_listing_ = scheduler_.now() + kBetweenListings;
    return;
  }
  next_listing_ = Instant::max();
  const unsigned folder = unlisted_folders_.extract(next).value();
  disk_.list(Disk::Lane::kBackground, fmt::format("{:02x}", folder),
             [this, folder](const Result<std::vector<Disk::File>>& files) {
               listing_error_ = files ? "" : files.error().message;
               if (!files) list_again(folder, files.error());
               for (const Disk::File& file : files.value_or(std::vector<Disk::File>()))
                 adopt(fmt::format("{:02x}/{}", folder, file.name), file.size);
               evict_down_to(limit_);
               list_from(folder + 1);
             });
}

// A file of any other name is not this cache's, and is left alone.
void DiskCache::adopt(const std::string& path, std::uint64_t size) {
  std::string_view name = std::string_view(path).substr(3);
  const Digest digest = Digest::from_hex(take_until(name, '-')).value_or(Digest());
  const auto event = parse_number<std::uint64_t>(take_until(name, '-'), 16);
  const Listing listing{event.value_or(0), parse_number<timeline::Position>(name).value_or(0)};
  if (path != file_path(digest, listing)) return;
  const auto known = index_.find(digest);
  if (known == index_.end()) return add(items_.begin(), digest, listing, size, true);
  if (known->second->listed->first != listing) remove_file(digest, listing);
}

bool DiskCache::can_read(const Digest& digest) const {
  const auto found = index_.find(digest);
  return found != index_.end() && found->second->is_written && reads_ < kMostReads &&
         scheduler_.now() >= unread_until_;
}

void DiskCache::read(const Digest& digest, Found found) {
  struct Read {
    Found found;
    Handle timeout;
  };
  const Items::iterator item = index_.at(digest);
  items_.splice(items_.end(), items_, item);
  ++reads_;
  const auto read = std::make_shared<Read>(Read{std::move(found)});
  read->timeout = scheduler_.after(kReadTimeout, [this, &late = *read] {
    complain("a read has timed out");
    unread_until_ = scheduler_.now() + kUnreadFor;
    std::exchange(late.found, nullptr)(std::nullopt);
  });
  const auto finish = [this, digest, read](const Result<CheckedFile>& file) {
    --reads_;
    read->timeout.reset();
    if (!file) {
      complain(file.error().message);
      erase(digest);
    } else if (const auto kept = index_.find(digest); kept != index_.end()) {
      kept->second->fingerprint = file->fingerprint;
    }
    if (!read->found) return;
    if (file) hits_.Increment();
    read->found(file ? std::optional(file->body) : std::nullopt);
  };
  const auto check = [this, digest, known = item->fingerprint,
                      finish](const Result<std::optional<Bytes>>& file) {
    if (!file) return finish(fail(file.error()));
    scheduler_.offload(Scheduler::Lane::kShort, [bytes = file->value_or(Bytes()), digest, known, finish] {
      return [finish, checked = check_file(bytes.for_sending(), digest, known)] { finish(checked); };
    });
  };
  disk_.read(Disk::Lane::kLiveRead, file_path(digest, item->listed->first), check);
}

void DiskCache::put(const VerifiedBody& body, Listing listing) {
  const std::uint64_t cost = space_for(body.bytes().size());
  if (index_.contains(body.digest()) || cost > limit_ || bytes_in_writes_ > kMostBytesInWrites) return;
  evict_down_to(limit_ - cost);
  add(items_.end(), body.digest(), listing, body.bytes().size(), false);
  bytes_in_writes_ += cost;
  disk_.write(Disk::Lane::kBackground, file_path(body.digest(), listing), body.bytes(),
              [this, digest = body.digest(), listing, cost](const Result<>& written) {
                bytes_in_writes_ -= cost;
                const auto item = index_.find(digest);
                if (item == index_.end()) return remove_file(digest, listing);
                item->second->is_written = true;
                if (written) return;
                complain(written.error().message);
                erase(digest);
                // The disk may be full, and new segments are worth more than the oldest.
                evict_down_to(bytes_ - std::min(bytes_, 2 * cost));
              });
}

void DiskCache::sweep(const timeline::State& state) {
  if (state.position() == 0) return;  // The timeline is not known yet.
  if (scheduler_.now() >= next_listing_) list_from(0);
  for (const Digest& digest :
       unlisted(by_listing_, state, kMostRemovals - std::min(kMostRemovals, removals_)))
    erase(digest);
}

void DiskCache::add(Items::iterator before, const Digest& digest, Listing listing, std::uint64_t size,
                    bool is_written) {
  index_.emplace(digest,
                 items_.insert(before, {by_listing_.emplace(listing, digest), space_for(size), is_written}));
  bytes_ += space_for(size);
  bytes_gauge_.Set(static_cast<double>(bytes_));
}

void DiskCache::evict_down_to(std::uint64_t bytes) {
  while (bytes_ > bytes) erase(Digest(items_.front().listed->second));
}

// A file that is being written is removed once that has ended.
void DiskCache::erase(const Digest& digest) {
  const auto entry = index_.extract(digest);
  if (!entry) return;
  const Items::iterator item = entry.mapped();
  if (item->is_written) remove_file(digest, item->listed->first);
  bytes_ -= item->cost;
  bytes_gauge_.Set(static_cast<double>(bytes_));
  by_listing_.erase(item->listed);
  items_.erase(item);
}

void DiskCache::remove_file(const Digest& digest, Listing listing) {
  ++removals_;
  disk_.remove(Disk::Lane::kBackground, file_path(digest, listing),
               [this, folder = digest.bytes[0]](const Result<>& removed) {
                 --removals_;
                 if (!removed) list_again(folder, removed.error());
               });
}

void DiskCache::list_again(unsigned folder, const Error& cause) {
  unlisted_folders_.insert(folder);
  complain(cause.message);
}

void DiskCache::complain(std::string_view cause) {
  errors_.Increment();
  if (scheduler_.now() < next_complaint_) return;
  next_complaint_ = scheduler_.now() + 1min;
  log::warn("the disk cache has a fault", {{"cause", cause}});
}

}  // namespace tidewave::cache
