#include "origin/storage/object_store.h"

#include <algorithm>

#include "base/log.h"
#include "base/object_size.h"
#include "origin/consensus/vote.h"

namespace tidewave::origin {
namespace {

const metrics::CounterDef kDamaged{
    "tidewave_origin_copies_damaged_total",
    "Stored objects found corrupt, unreadable or gone, by a read or the scrub."};
const metrics::CounterDef kWriteFailures{
    "tidewave_origin_object_write_failures_total",
    "Objects that this origin's disk was too full, slow or broken to take."};

constexpr const char* kFolder = "objects";
constexpr std::string_view kDraftSuffix = ".new";
// The same upload arrives from all three origins within this time, and is not checked again.
constexpr Duration kTrustFreshCopy = 10s;
constexpr Duration kUsualWrite = 1s;
// One in the background may wait for much else.
constexpr Duration kHungRead = 60s;
constexpr Duration kProbeInterval = 1s;
// Time enough for a folder that cannot be read to stop the start.
constexpr Duration kListingWait = 100ms;
constexpr std::size_t kIndexedPerStep = 5000;        // Uploads wait for each step.
constexpr std::size_t kHashedOffTheLoop = 64 << 10;  // A smaller one takes less than waking a thread.
constexpr std::size_t kMaxWrites = 8192;
constexpr std::uint64_t kMaxBytesInWrites = std::uint64_t{1} << 30;

std::string path_of(const Digest& digest) {
  return fmt::format("{}/{}", kFolder, digest.hex());
}

}  // namespace

ObjectStore::ObjectStore(Scheduler& scheduler, Disk& disk, metrics::Registry& registry)
    : scheduler_(scheduler),
      disk_(disk),
      damaged_(registry.counter(kDamaged)),
      write_failures_(registry.counter(kWriteFailures)),
      most_in_writes_(kMaxBytesInWrites) {}

// Repair and both peers' copies share the room, so it is never very small.
void ObjectStore::limit_writes(std::uint64_t bytes) {
  most_in_writes_ = std::clamp(bytes, kMaxBytesInWrites / 16, kMaxBytesInWrites);
}

template <class Callback, class Value>
void ObjectStore::soon(Callback callback, Value value) {
  scheduler_.post([callback = std::move(callback), value = std::move(value)] { callback(value); });
}

void ObjectStore::open(Disk::Done done) {
  opened_ = std::move(done);
  opening_timer_ = scheduler_.after(kListingWait, [this] { finish_opening({}); });
  is_listing_ = true;
  list_folder();
}

void ObjectStore::finish_opening(const Result<>& result) {
  if (const Disk::Done done = std::exchange(opened_, nullptr)) done(result);
}

void ObjectStore::list_folder() {
  disk_.list(Disk::Lane::kPublish, kFolder, [this](Result<std::vector<Disk::File>> files) {
    listing_error_.reset();
    if (files) return index_files(std::make_shared<std::vector<Disk::File>>(*std::move(files)));
    const Error error{fmt::format("the data folder cannot be read: {}", files.error().message)};
    listing_error_ = error;
    listing_timer_ = scheduler_.after(kProbeInterval, [this] { list_folder(); });
    finish_opening(fail(error));
  });
}

void ObjectStore::index_files(const std::shared_ptr<std::vector<Disk::File>>& files) {
  const Instant now = scheduler_.now();
  for (std::size_t count = 0; count < kIndexedPerStep && !files->empty(); ++count, files->pop_back()) {
    const Disk::File& file = files->back();
    std::string_view name = file.name;
    const bool is_draft = name.ends_with(kDraftSuffix);
    if (is_draft) name.remove_suffix(kDraftSuffix.size());
    const auto digest = Digest::from_hex(name);
    if (is_draft && !(digest && writing(*digest)))
      disk_.remove(Disk::Lane::kPublish, fmt::format("{}/{}", kFolder, file.name), [](const Result<>&) {});
    if (is_draft || !digest) continue;
    // A corrupt length must not use up the scrub's allowance for hours.
    const std::uint64_t size = std::min<std::uint64_t>(file.size, kLargestObject);
    if (!index_.add(*digest, {.size = size, .touched = now, .checked = false})) continue;
    bytes_ += size;
    ++unchecked_;
  }
  is_listing_ = !files->empty();
  if (!is_listing_) return finish_opening({});
  listing_timer_ = scheduler_.after(1ms, [this, files] { index_files(files); });
}

bool ObjectStore::holds(const Digest& digest) const {
  const Copy* copy = index_.find(digest);
  return copy != nullptr && copy->good;
}

bool ObjectStore::lacks(const Digest& digest) const {
  if ((is_listing_ && unlisted_read_failed_) || writing(digest)) return false;
  const Copy* copy = index_.find(digest);
  return copy == nullptr || (!copy->good && !copy->read_failed);
}

bool ObjectStore::about_to_hold(const Digest& digest) const {
  const auto write = writes_.find(digest);
  return write != writes_.end() && scheduler_.now() - write->second.begun < kUsualWrite;
}

Result<> ObjectStore::works() const {
  if (listing_error_) return fail(*listing_error_);
  if (trouble_) return fail("cannot store segments: {}", trouble_->message);
  const auto has_hung = [now = scheduler_.now()](const auto& write) {
    return write.second.lane != Disk::Lane::kBackground && now - write.second.begun > kHungDisk;
  };
  if (std::ranges::any_of(writes_, has_hung))
    return fail("cannot store segments: a write has taken over {} s", kHungDisk / 1s);
  if (!reads_begun_.empty() && scheduler_.now() - *reads_begun_.begin() > kHungRead)
    return fail("cannot check its segments: a read has taken over {} s", kHungRead / 1s);
  return {};
}

void ObjectStore::probe() {
  if (!trouble_ || !writes_.empty() || scheduler_.now() - probed_at_ < kProbeInterval) return;
  probed_at_ = scheduler_.now();
  const auto body = VerifiedBody::at_ingest(Bytes(fmt::format("probe {}", scheduler_.random())));
  put(body, Disk::Lane::kBackground,
      [this, digest = body.digest()](const Result<>&) { discard(digest, Instant::max()); });
}

bool ObjectStore::put_again(const Digest& digest, const Disk::Done& done) {
  if (const auto write = writes_.find(digest); write != writes_.end()) {
    write->second.waiters.push_back(done);
    write->second.is_put = true;
    return true;
  }
  if (!holds(digest)) return false;
  Copy& copy = *index_.find(digest);
  copy.touched = scheduler_.now();
  const bool is_fresh = copy.synced && copy.touched - *copy.synced < kTrustFreshCopy;
  if (is_fresh) soon(done, Result<>());
  return is_fresh;
}

void ObjectStore::put(const VerifiedBody& body, Disk::Lane lane, Disk::Done done) {
  if (!put_again(body.digest(), done)) add_write({body, lane, {std::move(done)}, scheduler_.now()});
}

void ObjectStore::make_durable(const VerifiedBody& body, Disk::Done done) {
  if (writing(body.digest()) || !holds(body.digest())) return soon(std::move(done), Result<>());
  add_write({body, Disk::Lane::kBackground, {std::move(done)}, scheduler_.now(), /*is_put=*/false});
}

void ObjectStore::add_write(Write write) {
  if (writes_.size() >= kMaxWrites || bytes_in_writes_ > most_in_writes_) {
    write_failures_.Increment();
    return soon(std::move(write.waiters.front()),
                fail("the disk is too slow: {} objects are waiting for it", writes_.size()));
  }
  const Digest digest = write.body.digest();
  bytes_in_writes_ += write.body.bytes().size();
  writes_.emplace(digest, std::move(write));
  if (!removals_.contains(digest)) begin_write(digest);
}

void ObjectStore::get(const Digest& digest, Disk::Lane lane, Found found) {
  if (const auto write = writes_.find(digest); write != writes_.end())
    return soon(std::move(found), write->second.body);
  if (index_.contains(digest)) return read(digest, lane, std::move(found));
  is_listing_ ? read_unlisted(digest, lane, std::move(found)) : soon(std::move(found), std::nullopt);
}

void ObjectStore::read_unlisted(const Digest& digest, Disk::Lane lane, Found found) {
  disk_.read(lane, path_of(digest),
             [this, digest, found = std::move(found)](const Result<std::optional<Bytes>>& file) {
               unlisted_read_failed_ |= !file;
               const std::optional<Bytes> bytes = file.value_or(std::nullopt);
               bytes ? verify(*bytes, digest, found) : found(std::nullopt);
             });
}

void ObjectStore::discard(const Digest& digest, Instant untouched_since) {
  if (is_listing_) return;  // The listing might bring it back into the index.
  const Copy* copy = index_.find(digest);
  if (copy != nullptr && copy->touched < untouched_since && !writing(digest)) remove_file(digest);
}

void ObjectStore::read(const Digest& digest, Disk::Lane lane, Found found) {
  const auto synced = index_.at(digest).synced;
  const auto begun = reads_begun_.insert(scheduler_.now());
  const auto judge = [=, this, found = std::move(found)](std::string_view cause,
                                                         std::optional<VerifiedBody> body) {
    reads_begun_.erase(begun);
    Copy* copy = index_.find(digest);
    if (copy != nullptr && !std::exchange(copy->checked, true)) --unchecked_;
    // What was read says nothing about a file that has been replaced meanwhile.
    const bool is_same_file = copy != nullptr && copy->synced == synced;
    if (is_same_file && std::exchange(copy->good, body.has_value()) && !body) {
      log::error("a stored object is damaged", {{"sha256", digest.hex()}, {"cause", cause}});
      damaged_.Increment();
      on_damage(digest);
    }
    found(std::move(body));
  };
  disk_.read(lane, path_of(digest), [=, this](const Result<std::optional<Bytes>>& file) {
    if (Copy* copy = index_.find(digest); copy != nullptr) copy->read_failed = !file;
    if (!file) return judge(file.error().message, std::nullopt);
    if (!file->has_value()) return judge("no such file", std::nullopt);
    verify(file->value_or(Bytes()), digest, std::bind_front(judge, "wrong bytes"));
  });
}

void ObjectStore::verify(Bytes bytes, const Digest& digest, Found found) {
  if (bytes.size() < kHashedOffTheLoop) return found(VerifiedBody::check(std::move(bytes), digest));
  scheduler_.offload(Scheduler::Lane::kShort, [bytes = std::move(bytes), digest,
                                               found = std::move(found)]() mutable {
    return [found = std::move(found), body = VerifiedBody::check(std::move(bytes), digest)] { found(body); };
  });
}

void ObjectStore::begin_write(const Digest& digest) {
  if (!index_.contains(digest)) return is_listing_ ? replace_file(digest) : write_file(digest);
  read(digest, writes_.at(digest).lane, [this, digest](const std::optional<VerifiedBody>& stored) {
    stored ? sync_file(digest) : replace_file(digest);
  });
}

void ObjectStore::write_file(const Digest& digest) {
  const Write& write = writes_.at(digest);
  disk_.write(write.lane, path_of(digest), write.body.bytes(), [this, digest](const Result<>& result) {
    result ? sync_file(digest) : finish_write(digest, result);
  });
}

// A file that could not be read, or is not listed yet, may be good, so it stays until a synced one takes its
// place.
void ObjectStore::replace_file(const Digest& digest) {
  const Disk::Lane lane = writes_.at(digest).lane;
  const std::string draft = path_of(digest).append(kDraftSuffix);
  const auto then = [=, this](const std::function<void()>& next) -> Disk::Done {
    return [=, this](const Result<>& result) {
      if (result) return next();
      disk_.remove(lane, draft, [=, this](const Result<>&) { finish_write(digest, result); });
    };
  };
  const auto rename = [=, this] {
    disk_.rename(lane, draft, path_of(digest), then([=, this] { sync_file(digest); }));
  };
  disk_.write(lane, draft, writes_.at(digest).body.bytes(),
              then([=, this] { disk_.sync(lane, draft, then(rename)); }));
}

void ObjectStore::sync_file(const Digest& digest) {
  disk_.sync(writes_.at(digest).lane, path_of(digest),
             [this, digest](const Result<>& result) { finish_write(digest, result); });
}

void ObjectStore::finish_write(const Digest& digest, const Result<>& result) {
  const Write write = std::move(writes_.extract(digest).mapped());
  const std::uint64_t size = write.body.bytes().size();
  bytes_in_writes_ -= size;
  if (result) {
    const Instant now = scheduler_.now();
    const Instant touched = write.is_put ? now : index_.at(digest).touched;
    const Instant came = index_.contains(digest) ? index_.at(digest).came : now;
    forget(digest);
    index_.add(digest, {.size = size, .touched = touched, .synced = now, .came = came});
    bytes_ += size;
    trouble_.reset();
  } else {
    if (!trouble_) log::error("objects cannot be stored", {{"cause", result.error().message}});
    trouble_ = result.error();
    write_failures_.Increment();
    if (!index_.contains(digest) && !is_listing_) remove_file(digest);
  }
  for (const Disk::Done& waiter : write.waiters) waiter(result);
}

void ObjectStore::remove_file(const Digest& digest) {
  const std::uint64_t size = index_.contains(digest) ? index_.at(digest).size : 0;
  forget(digest);
  removals_.insert(digest);
  disk_.remove(Disk::Lane::kBackground, path_of(digest), [this, digest, size](const Result<>& result) {
    if (!result) {
      log::warn("an object cannot be removed", {{"cause", result.error().message}});
      // It takes room until a later discard() succeeds.
      if (index_.add(digest, {.size = size, .touched = scheduler_.now(), .good = false})) bytes_ += size;
    }
    removals_.erase(digest);
    if (writing(digest)) begin_write(digest);
  });
}

void ObjectStore::forget(const Digest& digest) {
  const Copy* copy = index_.find(digest);
  if (copy == nullptr) return;
  bytes_ -= copy->size;
  if (!copy->checked) --unchecked_;
  index_.remove(digest);
}

}  // namespace tidewave::origin
