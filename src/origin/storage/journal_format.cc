#include "origin/storage/journal_format.h"

#include <xxhash.h>

#include <boost/endian/conversion.hpp>

#include "base/codec.h"
#include "base/text.h"

namespace tidewave::origin {
namespace {

constexpr std::string_view kMagic = "TWJ\n";
constexpr std::size_t kNumberSize = 8;

void put_number(std::string& out, std::uint64_t number) {
  std::array<unsigned char, kNumberSize> bytes{};
  boost::endian::store_little_u64(bytes.data(), number);
  out.append(bytes.begin(), bytes.end());
}

std::uint64_t take_number(std::string_view& in) {
  const std::uint64_t number =
      boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(in.data()));
  in.remove_prefix(kNumberSize);
  return number;
}

std::uint64_t checksum(std::string_view payload) {
  return XXH3_64bits(payload.data(), payload.size());
}

template <class Record>
void put_frame(std::string& out, const Record& record) {
  const std::string payload = codec::encode(record);
  out += kMagic;
  put_number(out, payload.size());
  put_number(out, checksum(payload));
  out += payload;
}

// None if the frame is cut or damaged. One whose checksum is right is not damaged, so it must decode.
template <class Record>
Result<std::optional<Record>> take_record(std::string_view& file) {
  const auto payload = take_frame(file);
  if (!payload) return std::nullopt;
  auto record = codec::decode<Record>(*payload);
  if (!record) return fail(unreadable_journal(record.error()));
  return std::move(*record);
}

Result<> check_header(const JournalHeader& header, const JournalHeader& expected) {
  if (header.version != kStorageVersion) {
    return fail(
        "the data folder has storage version {}, and this program writes version {}: run the release "
        "that wrote it",
        header.version, kStorageVersion);
  }
  return check_cluster(header, expected);
}

}  // namespace

Result<> check_cluster(const JournalHeader& header, const JournalHeader& expected) {
  if (header.cluster_id != expected.cluster_id) {
    return fail(
        "the data folder belongs to cluster \"{}\", not \"{}\": give this origin its own folder or an "
        "empty one",
        header.cluster_id, expected.cluster_id);
  }
  return {};
}

std::optional<std::string_view> take_frame(std::string_view& file) {
  std::string_view rest = file;
  if (!take_prefix(rest, kMagic) || rest.size() < 2 * kNumberSize) return std::nullopt;
  const std::uint64_t size = take_number(rest);
  const std::uint64_t expected = take_number(rest);
  if (size > rest.size() || checksum(rest.substr(0, size)) != expected) return std::nullopt;
  file = rest.substr(size);
  return rest.substr(0, size);
}

// A frame is written only after the one before it is synced, so a crash can tear only the last.
bool is_torn_write(std::string_view tail) {
  return tail.find(kMagic, 1) == std::string_view::npos;
}

std::string encode_header(const JournalHeader& header) {
  std::string frame;
  put_frame(frame, header);
  return frame;
}

std::string encode_journal(const JournalHeader& header, const Checkpoint& checkpoint) {
  std::string file = encode_header(header);
  put_frame(file, checkpoint);
  return file;
}

std::string encode_update(const Update& update) {
  std::string frame;
  put_frame(frame, update);
  return frame;
}

Result<JournalContent> decode_journal(std::string_view file, const JournalHeader& expected) {
  // The file was emptied while its origin went on appending. No release's header decodes as an update.
  if (std::string_view start = file; take_record<Update>(start)) return JournalContent{};
  const auto first = take_record<JournalHeader>(file);
  if (!first) return fail(first.error());
  const std::optional<JournalHeader>& header = *first;
  if (!header) return JournalContent{};
  if (const auto fits = check_header(*header, expected); !fits) return fail(fits.error());
  const auto second = take_record<Checkpoint>(file);
  if (!second) return fail(second.error());
  const std::optional<Checkpoint>& checkpoint = *second;
  if (!checkpoint) return JournalContent{};

  JournalContent content{.snapshot = checkpoint->snapshot,
                         .hard_state = checkpoint->hard_state,
                         .term_history = checkpoint->term_history,
                         .seats = checkpoint->seats};
  for (;;) {
    const auto next = take_record<Update>(file);
    if (!next) return fail(next.error());
    const std::optional<Update>& update = *next;
    if (!update) break;
    content.committed.insert(content.committed.end(), update->committed.begin(), update->committed.end());
    content.hard_state = update->hard_state;
  }
  // A copy of another origin's folder has good entries, but says nothing about this origin's votes.
  content.whole = is_torn_write(file) && header->origin == expected.origin;
  content.appendable = content.whole && file.empty();
  return content;
}

Error unreadable_journal(const Error& cause) {
  return {fmt::format("this release cannot read the journal ({}): run the one that wrote it", cause.message)};
}

bool frames_intact(std::string_view file) {
  while (take_frame(file)) {
  }
  return file.empty();
}

}  // namespace tidewave::origin
