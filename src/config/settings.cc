#include "config/settings.h"

#include "config/units.h"
#include "edge/settings.h"
#include "ingest/settings.h"

namespace tidewave::config {
namespace {

class Assigner final : public SettingVisitor {
 public:
  explicit Assigner(const Values& values) : values_(values) {}

  const Result<>& outcome() const { return outcome_; }

  void flag(std::string_view name, bool& value, std::string_view /*help*/) override {
    if (!values_.contains(name)) return;
    const auto* given = get<bool>(name);
    if (given == nullptr) return reject(name, "true or false, without quotes");
    value = *given;
  }

  void text(std::string_view name, std::string& value, std::string_view /*help*/) override {
    if (!values_.contains(name)) return;
    const auto* given = get<std::string>(name);
    if (given == nullptr) return reject(name, "text in quotes");
    value = *given;
  }

  void texts(std::string_view name, std::vector<std::string>& value, std::string_view /*help*/) override {
    if (!values_.contains(name)) return;
    const auto* given = get<std::vector<std::string>>(name);
    if (given == nullptr) return reject(name, R"(a list of texts, such as ["one", "two"])");
    value = *given;
  }

  void number(std::string_view name, std::int64_t& value, Range<std::int64_t> range,
              std::string_view /*help*/) override {
    if (!values_.contains(name)) return;
    const auto* given = get<std::int64_t>(name);
    if (given == nullptr || *given < range.least || *given > range.most) {
      return reject(name,
                    fmt::format("a whole number from {} to {}, without quotes", range.least, range.most));
    }
    value = *given;
  }

  void size(std::string_view name, ByteSize& value, Range<std::uint64_t> range,
            std::string_view /*help*/) override {
    if (!values_.contains(name)) return;
    const auto given = parse_size(text_of(name));
    if (!given || given->bytes < range.least || given->bytes > range.most) {
      return reject(name, fmt::format(R"(a size with its unit, from "{}" to "{}")",
                                      format_size({range.least}), format_size({range.most})));
    }
    value = *given;
  }

  void duration(std::string_view name, Duration& value, Range<Duration> range,
                std::string_view /*help*/) override {
    if (!values_.contains(name)) return;
    const auto given = parse_duration(text_of(name));
    if (!given || *given < range.least || *given > range.most) {
      return reject(name, fmt::format(R"(a time in ms, s, min or h, from "{}" to "{}")",
                                      format_duration(range.least), format_duration(range.most)));
    }
    value = *given;
  }

 private:
  template <class T>
  const T* get(std::string_view name) const {
    return std::get_if<T>(&values_.find(name)->second);
  }

  std::string_view text_of(std::string_view name) const {
    const auto* given = get<std::string>(name);
    return given != nullptr ? std::string_view(*given) : "";
  }

  void reject(std::string_view name, std::string_view expected) {
    if (outcome_) outcome_ = fail("`{}` must be {}", name, expected);
  }

  const Values& values_;
  Result<> outcome_;
};

}  // namespace

// See journal/safe-fleet-defaults.md.
Values channel_values(const Cluster& cluster, Values own) {
  own.merge(Values(cluster.channel_defaults));
  if (overridden(edge::ChannelSettings(), own).require_entry) own.emplace("lease", std::string("5min"));
  if (overridden(ingest::ChannelSettings(), own).sources.size() > 1) own.emplace("all_sources_end", true);
  return own;
}

Result<> assign(const Values& values, const Describe& describe) {
  Assigner assigner(values);
  describe(assigner);
  return assigner.outcome();
}

}  // namespace tidewave::config
