#include "support/appliance.h"

#include <cmath>
#include <sstream>

#include "ingest/paths.h"

namespace tidewave::ingest {
namespace {

class ApplianceStart {
 public:
  explicit ApplianceStart(std::int64_t number) : stamp_(clock_reading(number * 1ms % 24h)) {}

  std::string upload(const std::string& path, Duration sent) {
    uploaded_.try_emplace(path, sent);
    return stamped(path);
  }

  std::string playlist(const std::string& path, const std::string& text, Duration sent, Duration earliest,
                       Dating dating) {
    std::vector<Entry> entries(1);  // The last has only the closing tags.
    std::istringstream lines(text);
    for (std::string line; std::getline(lines, line);) {
      Entry& entry = entries.back();
      const std::string value = line.substr(line.find(':') + 1);
      if (line.starts_with("#EXT-X-MEDIA-SEQUENCE:")) entry.number = std::stoll(value);
      if (line.starts_with("#EXTINF:")) entry.length = std::llround(std::stod(value) * 1000) * 1ms;
      if (line.starts_with("#EXT-X-PROGRAM-DATE-TIME:") && dating == Dating::kAdded) continue;
      if (line.empty() || line.starts_with('#')) {
        entry.tags += with_stamped_uri(line) + '\n';
      } else {
        entry.path = line;
        entries.push_back({.number = entry.number + 1});
      }
    }
    const std::span<const Entry> listed(entries.data(), entries.size() - 1);
    if (first_.empty() && !listed.empty()) begin(listed, sent, earliest);
    std::string result;
    for (const Entry& entry : listed) {
      result +=
          fmt::format("{}{}{}\n", entry.tags, dating == Dating::kAdded ? date_tag(date_of(path, entry)) : "",
                      stamped(entry.path));
    }
    return result + entries.back().tags;
  }

  Duration end() const { return end_; }

 private:
  struct Entry {
    std::int64_t number = 0;
    Duration length{};
    std::string tags, path;
  };
  using Dates = std::map<std::int64_t, Duration>;

  std::string stamped(std::string_view path) const {
    return fmt::format("{}{}_{}", folder_of(path), stamp_, name_of(path));
  }

  std::string with_stamped_uri(std::string tag) const {
    constexpr std::string_view kUri = "URI=\"";
    if (const std::size_t at = tag.find(kUri); at != std::string::npos) {
      const std::size_t from = at + kUri.size();
      const std::size_t size = tag.find('"', from) - from;
      tag.replace(from, size, stamped(tag.substr(from, size)));
    }
    return tag;
  }

  void begin(std::span<const Entry> listed, Duration sent, Duration earliest) {
    Duration date = sent;
    for (auto entry = listed.rbegin(); entry < listed.rend(); ++entry) {
      if (uploaded_.contains(entry->path)) date = std::min(date, uploaded_.at(entry->path));
      date -= entry->length;
    }
    first_[listed.front().number] = std::max(date, earliest);
  }

  Duration date_of(const std::string& playlist, const Entry& entry) {
    Dates& dates = dates_.try_emplace(playlist, first_).first->second;
    auto known = dates.upper_bound(entry.number);
    if (known != dates.begin()) --known;
    const Duration date = known->second + (entry.number - known->first) * entry.length;
    dates.try_emplace(entry.number + 1, date + entry.length);
    end_ = std::max(end_, date + entry.length);
    return date;
  }

  std::int64_t stamp_;
  std::map<std::string, Duration> uploaded_;
  Dates first_;
  std::map<std::string, Dates> dates_;  // By playlist.
  Duration end_ = Duration::min();
};

}  // namespace

void send_as_appliance(Rig& rig, Dating dating) {
  using Sources = std::map<std::string, std::map<std::int64_t, ApplianceStart>>;
  rig.rewrite_put = [&rig, dating, sources = Sources()](std::string& label, std::string& path,
                                                        std::string& body) mutable {
    const std::size_t dot = label.find('.');
    if (dot == std::string::npos) return;
    const std::int64_t number = std::stoll(label.substr(dot + 1));
    label.resize(dot);
    auto& starts = sources[rig.channel + label];
    ApplianceStart& start = starts.try_emplace(number, number).first->second;
    const Duration sent = rig.world.elapsed() - rig.next_age;
    if (!path.ends_with(".m3u8")) {
      path = start.upload(path, sent);
    } else if (body.find("#EXT-X-STREAM-INF") == std::string::npos) {
      Duration earliest = Duration::min();
      for (const auto& [other, each] : starts) {
        if (other < number) earliest = std::max(earliest, each.end());
      }
      body = start.playlist(path, body, sent, earliest, dating);
    }
  };
}

}  // namespace tidewave::ingest
