#include "hls/date.h"

#include <optional>

#include "base/text.h"

namespace tidewave::hls {
namespace {

using std::chrono::hours;
using std::chrono::minutes;

// Takes fields off the front of the text, and remembers whether any was wrong.
struct Fields {
  unsigned number(std::size_t digits, unsigned most) {
    const auto value = parse_number<unsigned>(rest.substr(0, digits));
    valid &= rest.size() >= digits && value && *value <= most;
    rest.remove_prefix(std::min(digits, rest.size()));
    return valid ? value.value_or(0) : 0;
  }

  bool take(std::string_view one_of) {
    if (rest.empty() || one_of.find(rest.front()) == std::string_view::npos) return false;
    rest.remove_prefix(1);
    return true;
  }

  Fields& after(std::string_view separators) {
    valid &= take(separators);
    return *this;
  }

  Duration fraction() {
    Duration sum{};
    if (!take(".,")) return sum;
    for (Duration unit = 100ms; !rest.empty() && rest.front() >= '0' && rest.front() <= '9'; unit /= 10) {
      sum += unit * number(1, 9);
    }
    return sum;
  }

  Duration zone() {
    if (rest.empty() || take("Zz")) return {};
    const int sign = rest.front() == '-' ? -1 : 1;
    Duration offset = hours(after("+-").number(2, 23));
    if (take(":") || !rest.empty()) offset += minutes(number(2, 59));
    return sign * offset;
  }

  std::string_view rest;
  bool valid = true;
};

}  // namespace

Result<WallTime> parse_date(std::string_view text) {
  Fields fields{trim(text)};
  const std::chrono::year_month_day day{std::chrono::year(fields.number(4, 9999)),
                                        std::chrono::month(fields.after("-").number(2, 12)),
                                        std::chrono::day(fields.after("-").number(2, 31))};
  Duration time = hours(fields.after("Tt ").number(2, 24));
  time += minutes(fields.after(":").number(2, 59));
  time += std::chrono::seconds(fields.after(":").number(2, 60));
  time += fields.fraction();
  time -= fields.zone();
  if (!fields.valid || !fields.rest.empty() || !day.ok())
    return fail("\"{:.40}\" is not an ISO 8601 date", text);
  return std::chrono::sys_days(day) + time;
}

}  // namespace tidewave::hls
