#include "hls/date.h"

#include <cmath>
#include <optional>

#include "base/text.h"

namespace tidewave::hls {
namespace {

using std::chrono::days;
using std::chrono::hours;
using std::chrono::minutes;
using std::chrono::sys_days;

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

  std::size_t digits_ahead() const { return std::min(rest.find_first_not_of("0123456789"), rest.size()); }

  std::chrono::sys_days day() {
    const std::chrono::year year(static_cast<int>(number(4, 9999)));
    take("-");
    if (take("W")) return day_of_week(year);
    if (digits_ahead() == 3) {
      const unsigned ordinal = number(3, year.is_leap() ? 366 : 365);
      valid &= ordinal > 0;
      return sys_days(year / 1 / 1) + days(ordinal) - days(1);
    }
    const std::chrono::month month(number(2, 12));
    take("-");
    const std::chrono::year_month_day date = year / month / std::chrono::day(number(2, 31));
    valid &= date.ok();
    return valid ? sys_days(date) : sys_days();
  }

  // Week 1 is the one with 4 January, and a week belongs to the year of its Thursday.
  std::chrono::sys_days day_of_week(std::chrono::year year) {
    const sys_days fourth = year / 1 / 4;
    const sys_days monday =
        fourth - (std::chrono::weekday(fourth) - std::chrono::Monday) + days(7 * number(2, 53)) - days(7);
    take("-");
    const unsigned weekday = number(1, 7);
    valid &= weekday > 0 && std::chrono::year_month_day(monday + days(3)).year() == year;
    return monday + days(weekday) - days(1);
  }

  // Seconds, or minutes and seconds, may be left out. The last field may have a fraction.
  Duration time() {
    Duration unit = 1h;
    Duration sum = unit * number(2, 24);
    for (const unsigned most : {59, 60}) {
      if (!take(":") && digits_ahead() == 0) break;
      unit /= 60;
      sum += unit * number(2, most);
    }
    if (!take(".,")) return sum;
    for (std::size_t left = digits_ahead(); left > 0; --left) sum += (unit /= 10) * number(1, 9);
    return sum;
  }

  Duration zone() {
    if (rest.empty() || take("Zz")) return {};
    const int sign = take("-") || take_prefix(rest, "\u2212") ? -1 : 1;
    valid &= sign < 0 || take("+");
    Duration offset = hours(number(2, 23));
    if (take(":") || !rest.empty()) offset += minutes(number(2, 59));
    return sign * offset;
  }

  std::string_view rest;
  bool valid = true;
};

}  // namespace

Result<WallTime> parse_date(std::string_view text) {
  Fields fields{trim(text)};
  WallTime date = fields.day();
  if (fields.take("Tt ")) date += fields.time();
  date -= fields.zone();
  if (!fields.valid || !fields.rest.empty()) return fail("\"{:.40}\" is not an ISO 8601 date", text);
  return date;
}

Result<WallTime> parse_time(std::string_view text) {
  constexpr double kYear5000 = 95'617'584'000;  // So that milliseconds are not taken for seconds.
  const std::optional<double> seconds = parse_number<double>(text, std::chars_format::fixed);
  if (seconds && *seconds >= 0 && *seconds < kYear5000)
    return WallTime(std::chrono::milliseconds(std::llround(*seconds * 1000)));
  if (const Result<WallTime> date = parse_date(text); !seconds && date && *date >= WallTime())
    return std::chrono::floor<std::chrono::milliseconds>(*date);
  return fail("must be a time like 2027-05-22T16:00:00Z, or seconds since 1970");
}

}  // namespace tidewave::hls
