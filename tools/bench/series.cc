#include "bench/series.h"

#include <algorithm>

namespace tidewave::bench {
namespace {

std::string number(double value) {
  return fmt::format("{:.{}f}", value, value >= 100 ? 0 : value >= 10 ? 1 : 2);
}

double median_of(const std::vector<double>& sorted) {
  return (sorted[(sorted.size() - 1) / 2] + sorted[sorted.size() / 2]) / 2;
}

}  // namespace

std::string one_line(const std::vector<Figure>& figures) {
  std::string line;
  for (const Figure& figure : figures) {
    line += fmt::format("{}{} {}", line.empty() ? "" : ", ", figure.name, number(figure.value));
  }
  return line;
}

std::vector<double> Series::sorted_values(std::size_t figure) const {
  std::vector<double> values;
  for (const auto& round : rounds_) {
    if (!round.empty()) values.push_back(round[figure].value);
  }
  std::ranges::sort(values);
  return values;
}

std::optional<double> Series::median() const {
  const std::vector<double> values = sorted_values(0);
  return values.empty() ? std::nullopt : std::optional(median_of(values));
}

Series Series::over(const Series& other, const std::string& name) const {
  Series ratios;
  for (std::size_t i = 0; i < rounds_.size(); ++i) {
    if (rounds_[i].empty() || other.rounds_[i].empty()) continue;
    ratios.add_round({{name, rounds_[i][0].value / other.rounds_[i][0].value}});
  }
  return ratios;
}

std::string Series::lines(std::string_view prefix) const {
  const auto good = std::ranges::find_if(rounds_, [](const auto& round) { return !round.empty(); });
  std::string text;
  for (std::size_t figure = 0; good != rounds_.end() && figure < good->size(); ++figure) {
    const std::vector<double> values = sorted_values(figure);
    text += fmt::format("{}{} {} ({} to {})\n", prefix, (*good)[figure].name, number(median_of(values)),
                        number(values.front()), number(values.back()));
  }
  return text;
}

}  // namespace tidewave::bench
