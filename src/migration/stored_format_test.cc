// Pins today's stored format. Until a storage version is released, tests/data/stored-format.txt simply
// follows the structs: TIDEWAVE_WRITE_FORMAT=1 rewrites it. Afterwards, a change needs the next version and a
// migration.
#include <gtest/gtest.h>

#include <boost/core/type_name.hpp>
#include <fstream>
#include <sstream>

#include "base/codec.h"
#include "origin/consensus/committed_log.h"
#include "timeline/page.h"

namespace tidewave::migration {
namespace {

using codec::detail::kIs;

// Lists the tags and types of each struct that a type holds.
class Schema {
 public:
  template <class Type>
  std::string add() {
    using T = std::remove_const_t<Type>;
    static_assert(codec::detail::is_storable<T>());
    if constexpr (kIs<T, std::chrono::duration>) {
      return fmt::format("1/{} s", T::period::den);
    } else if constexpr (kIs<T, std::chrono::time_point>) {
      return "time in " + add<typename T::duration>();
    } else if constexpr (std::is_floating_point_v<T>) {
      return "f64";
    } else if constexpr (std::is_integral_v<T>) {
      return std::is_same_v<T, bool> ? "bool"
                                     : fmt::format("{}{}", std::is_signed_v<T> ? 'i' : 'u', 8 * sizeof(T));
    } else if constexpr (codec::detail::kIsBytes<T>) {
      return "bytes";
    } else if constexpr (kIs<T, std::variant>) {
      return add_alternatives(static_cast<T*>(nullptr));
    } else if constexpr (kIs<T, std::optional> || kIs<T, std::shared_ptr>) {
      return add<std::remove_reference_t<decltype(*T())>>() + "?";
    } else if constexpr (kIs<T, std::pair>) {
      return add<typename T::first_type>() + ": " + add<typename T::second_type>();
    } else if constexpr (codec::detail::Container<T>) {
      return "[" + add<typename T::value_type>() + "]";
    } else {
      return add_named<T>();
    }
  }

  std::string text() const {
    std::string all = fmt::format("Storage version {}\n", origin::kStorageVersion);
    for (const auto& [name, fields] : structs_) all += fmt::format("\n{}\n{}", name, fields);
    return all;
  }

 private:
  template <class... Each>
  std::string add_alternatives(std::variant<Each...>* /*variant*/) {
    std::string all = "one of";
    for (const auto& [tag, type] : std::map{std::pair(Each::kAlternativeTag, add<Each>())...})
      all += fmt::format("\n    {} {}", tag, type);
    return all;
  }

  template <class T>
  std::string add_named() {
    std::string name = boost::core::type_name<T>().substr(std::string_view("tidewave::").size());
    name = name.substr(0, name.find('<'));
    if constexpr (codec::detail::Tagged<T>) {
      const auto line = [&]<class Field>(const Field& field) {
        return fmt::format("  {} {}: {}\n", field.tag, field.name, this->add<typename Field::Type>());
      };
      const std::string fields =
          std::apply([&](const auto&... each) { return (line(each) + ...); }, T::tagged_fields());
      structs_[name] = fields;
    }
    return name;
  }

  std::map<std::string, std::string> structs_;
};

TEST(TodaysFormat, HasThePinnedTagsAndTypes) {
  Schema schema;
  // A journal's frames, and what their fields hold in encoded form.
  schema.add<origin::JournalHeader>();
  schema.add<origin::Checkpoint>();
  schema.add<origin::Update>();
  schema.add<origin::LogEntry>();
  schema.add<ingest::Ledger::Snapshot>();
  schema.add<ingest::NoteEdits>();
  schema.add<timeline::TimelineEntry>();
  schema.add<timeline::State::Data>();
  schema.add<timeline::Page>();

  const char* path = TIDEWAVE_TEST_DATA "/stored-format.txt";
  std::ostringstream pinned;
  pinned << std::ifstream(path).rdbuf();
  if (std::getenv("TIDEWAVE_WRITE_FORMAT") != nullptr) std::ofstream(path) << schema.text();
  EXPECT_EQ(schema.text(), pinned.str());
}

template <class Enum>
bool count_from_zero(std::initializer_list<Enum> values) {
  return std::ranges::all_of(values,
                             [next = 0](Enum value) mutable { return static_cast<int>(value) == next++; });
}

TEST(TodaysFormat, HasThePinnedEnumValues) {
  using timeline::Format;
  using Slot = timeline::Slot::Kind;
  EXPECT_TRUE(count_from_zero({Format::kTs, Format::kMp4, Format::kAac, Format::kAc3, Format::kEc3,
                               Format::kMp3, Format::kVtt, Format::kKey, Format::kInit, Format::kPage}));
  EXPECT_TRUE(count_from_zero({Slot::kSegment, Slot::kStandIn, Slot::kGap}));
  EXPECT_TRUE(count_from_zero({media::Kind::kVideo, media::Kind::kAudio, media::Kind::kSubtitles}));
  using Group = timeline::GroupType;
  EXPECT_TRUE(count_from_zero({Group::kAudio, Group::kVideo, Group::kSubtitles, Group::kCaptions}));
  using media::Container;
  EXPECT_TRUE(count_from_zero({Container::kUnknown, Container::kTs, Container::kFmp4, Container::kFmp4Init,
                               Container::kPackedAudio, Container::kWebVtt}));
  EXPECT_EQ(static_cast<int>(ingest::Run::Status::kAdmitted), 3);
  using Bar = ingest::sequencer::Run::Bar;
  EXPECT_TRUE(count_from_zero({Bar::kNone, Bar::kNoNewEvent, Bar::kOffAir}));
  using Cause = ingest::sequencer::Period::Cause;
  EXPECT_TRUE(count_from_zero({Cause::kStart, Cause::kTakeover, Cause::kTag, Cause::kOutage}));
  using ingest::sequencer::Fate;
  EXPECT_TRUE(
      count_from_zero({Fate::kListed, Fate::kWaiting, Fate::kStandingBy, Fate::kPassed, Fate::kEnded}));
  using enum ingest::IngestResult::Kind;
  EXPECT_TRUE(count_from_zero({kDone, kAwaitingBytes, kUndecided, kDiverged, kLate, kIncomplete, kTakenDown,
                               kOverLimit, kNoSuchEvent, kFailed, kPlaced, kStandby, kClosed, kEnded,
                               kOutOfOrder, kInLine}));
}

}  // namespace
}  // namespace tidewave::migration
