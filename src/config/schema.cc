#include "config/schema.h"

#include "config/host_settings.h"
#include "config/units.h"
#include "edge/settings.h"
#include "ingest/settings.h"
#include "shield/settings.h"

namespace tidewave::config {
namespace {

template <class... Settings>
void describe_all(SettingVisitor& visitor) {
  (Settings().describe(visitor), ...);
}

class Lister final : public SettingVisitor {
 public:
  std::vector<SettingInfo> settings;

  void flag(std::string_view name, bool& value, std::string_view help) override {
    add(name, value ? "true" : "false", "", help);
  }
  void text(std::string_view name, std::string& value, std::string_view help) override {
    add(name, quote(value), "", help);
  }
  void number(std::string_view name, std::int64_t& value, Range<std::int64_t> range,
              std::string_view help) override {
    add(name, std::to_string(value), fmt::format("{} to {}", range.least, range.most), help);
  }
  void size(std::string_view name, ByteSize& value, Range<std::uint64_t> range,
            std::string_view help) override {
    add(name, quote(format_size(value)), format_size({range.least}) + " to " + format_size({range.most}),
        help);
  }
  void duration(std::string_view name, Duration& value, Range<Duration> range,
                std::string_view help) override {
    add(name, quote(format_duration(value)),
        format_duration(range.least) + " to " + format_duration(range.most), help);
  }

 private:
  static std::string quote(const std::string& text) { return '"' + text + '"'; }

  void add(std::string_view name, std::string default_value, std::string range, std::string_view help) {
    settings.push_back({std::string(name), std::move(default_value), std::move(range), std::string(help)});
  }
};

}  // namespace

Describe role_schema(Role role) {
  if (role == Role::kOrigin) return describe_all<HostSettings, HttpsSettings>;
  if (role == Role::kShield) return describe_all<HostSettings, shield::Settings>;
  return describe_all<HostSettings, HttpsSettings, edge::Settings>;
}

Describe channel_schema() {
  return describe_all<ingest::ChannelSettings, edge::ChannelSettings>;
}

std::vector<SettingInfo> list_settings(const Describe& schema) {
  Lister lister;
  schema(lister);
  return std::move(lister.settings);
}

}  // namespace tidewave::config
