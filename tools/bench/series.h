// One contender's figures over the rounds of one cell.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/trial.h"

namespace tidewave::bench {

std::string one_line(const std::vector<Figure>& figures);

class Series {
 public:
  // Rounds have the same figures in the same order, or none if they failed.
  void add_round(std::vector<Figure> figures) { rounds_.push_back(std::move(figures)); }

  // Of the first figure.
  std::optional<double> median() const;
  // The ratio of the first figures, round by round, so that a drift of the machine cancels out.
  Series over(const Series& other, const std::string& name) const;
  // For each figure, "<prefix><name> <median> (<lowest> to <highest>)".
  std::string lines(std::string_view prefix) const;

 private:
  std::vector<double> sorted_values(std::size_t figure) const;

  std::vector<std::vector<Figure>> rounds_;
};

}  // namespace tidewave::bench
