#include "net/direct/pinned_stream.h"

#include <algorithm>
#include <cstring>

#include "net/io/prefetch.h"

namespace tidewave::net::direct {
namespace {

// Alerts and key updates are rare and small, so they are kept as they were sealed.
class SealedRecords final : public RecordSealer {
 public:
  explicit SealedRecords(std::string_view records) : records_(records) {}

  void seal(std::uint64_t /*sequence*/, RecordType /*type*/, std::span<const std::string_view> /*pieces*/,
            char* out) const override {
    records_.copy(out, records_.size());
  }

 private:
  std::string records_;
};

}  // namespace

void PinnedStream::push(Bytes plain) {
  if (plain.empty()) return;
  pushed_ += plain.size();
  pieces_.push_back({pushed_, std::move(plain)});
}

void PinnedStream::push_sealed(std::string_view records) {
  if (records.empty()) return;
  records_.push_back({.start = records_end_,
                      .end = records_end_ + records.size(),
                      .plain_start = plain_read_,
                      .keys = {std::make_shared<SealedRecords>(records)}});
  records_end_ += records.size();
}

void PinnedStream::finish() {
  if (tls_ == nullptr) return;
  owes_close_notify_ = waiting() > 0;
  if (owes_close_notify_) return;
  Buffer alert;
  tls_->close(alert);
  push_sealed(alert.view());
}

void PinnedStream::abandon() {
  abandoned_ += waiting();
  pushed_ = plain_read_;
  owes_close_notify_ = false;
}

std::uint64_t PinnedStream::end() const {
  if (tls_ == nullptr) return pushed_;
  if (waiting() == 0) return records_end_;
  const std::size_t records = (waiting() + kRecordContentSize - 1) / kRecordContentSize;
  return records_end_ + waiting() + records * tls_->overhead();
}

// As much of it as `views` has places for.
std::span<std::string_view> PinnedStream::plaintext(std::uint64_t from, std::size_t size,
                                                    std::span<std::string_view> views) const {
  std::size_t count = 0;
  for (auto piece = std::ranges::upper_bound(pieces_, from, {}, &Piece::end);
       size > 0 && count < views.size(); ++piece) {
    const std::string_view part = piece->bytes.view().substr(piece->bytes.size() - (piece->end - from), size);
    views[count++] = part;
    from += part.size();
    size -= part.size();
  }
  return views.first(count);
}

std::size_t PinnedStream::read_plain(std::uint64_t offset, std::span<char> out) {
  const std::size_t size = std::min<std::uint64_t>(out.size(), pushed_ - offset);
  std::array<std::string_view, RecordLayer::kMostPieces> views;
  for (std::size_t done = 0; done < size;) {
    for (const std::string_view part : plaintext(offset + done, size - done, views))
      done += part.copy(&out[done], part.size());
  }
  plain_read_ = std::max(plain_read_, offset + size);
  return size;
}

std::optional<std::size_t> PinnedStream::read(std::uint64_t offset, std::span<char> out) {
  if (tls_ == nullptr) return read_plain(offset, out);
  std::size_t index = offset == records_end_
                          ? records_.size()
                          : std::ranges::upper_bound(records_, offset, {}, &Record::end) - records_.begin();
  std::size_t done = 0;
  for (; done < out.size(); ++index) {
    const std::size_t room = out.size() - done;
    if (index == records_.size()) {
      if (waiting() == 0) break;
      if (!add_record(room)) return std::nullopt;
    }
    Record& record = records_[index];
    const std::size_t skipped = offset + done - record.start;
    const std::size_t size = std::min<std::size_t>(record.end - record.start - skipped, room);
    if (size == record.end - record.start) {
      if (!seal(record, &out[done])) return std::nullopt;
    } else {
      thread_local Buffer scratch;
      char* const whole = scratch.prepare(record.end - record.start);
      if (!seal(record, whole)) return std::nullopt;
      std::memcpy(&out[done], whole + skipped, size);
    }
    done += size;
  }
  return done;
}

// A record ends with its packet if it can, so that it is sealed only once.
bool PinnedStream::add_record(std::size_t room) {
  Buffer key_update;
  std::optional<RecordLayer::Reserved> keys = tls_->reserve(key_update);
  if (!keys) return false;
  push_sealed(key_update.view());

  const std::size_t overhead = tls_->overhead();
  const std::size_t fits = std::max(room, overhead + 1) - overhead;
  std::array<std::string_view, RecordLayer::kMostPieces> views;
  const std::size_t size =
      size_of(plaintext(plain_read_, std::min({fits, waiting(), kRecordContentSize}), views));
  records_.push_back({.start = records_end_,
                      .end = records_end_ + size + overhead,
                      .plain_start = plain_read_,
                      .plain_size = static_cast<std::uint32_t>(size),
                      .keys = *std::move(keys)});
  records_end_ += size + overhead;
  plain_read_ += size;
  if (owes_close_notify_) finish();
  return true;
}

bool PinnedStream::seal(Record& record, char* out) {
  std::array<std::string_view, RecordLayer::kMostPieces> views;
  record.keys.sealer->seal(record.keys.sequence, RecordType::kData,
                           plaintext(record.plain_start, record.plain_size, views), out);
  const std::span<char> sealed(out, record.end - record.start);
  const auto tag = sealed.last<Aead::kTagSize>();
  if (!record.tag) std::ranges::copy(tag, record.tag.emplace().begin());
  if (std::ranges::equal(tag, *record.tag)) return true;
  std::ranges::fill(sealed, 0);
  return false;
}

void PinnedStream::forget(std::uint64_t offset) {
  std::uint64_t plain_offset = offset;
  if (tls_ != nullptr) {
    while (!records_.empty() && records_.front().end <= offset) records_.pop_front();
    plain_offset = records_.empty() ? plain_read_ : records_.front().plain_start;
  }
  while (!pieces_.empty() && std::min(pieces_.front().end, pushed_) <= plain_offset) pieces_.pop_front();
}

void PinnedStream::prefetch() const {
  constexpr std::size_t kRecordsInBurst = 4;
  if (!pieces_.empty()) net::prefetch(&pieces_.front(), 2 * sizeof(Piece));
  if (!records_.empty()) {
    net::prefetch(&records_.front(), (kRecordsInBurst + 1) * sizeof(Record));
    net::prefetch(&records_.back(), (kRecordsInBurst + 1) * sizeof(Record));
  }
  net::prefetch(tls_, 4 * kCacheLine);
}

std::size_t PinnedStream::memory() const {
  constexpr std::size_t kAllocationOverhead = 64;
  std::size_t bytes = records_.size() * (sizeof(Record) + kAllocationOverhead);
  for (const Piece& piece : pieces_)
    bytes += sizeof piece + kAllocationOverhead + piece.bytes.share_of_memory();
  return bytes;
}

}  // namespace tidewave::net::direct
