// About how many bytes a value takes in a record, at a fraction of the cost of encoding it.
#pragma once

#include <boost/pfr/core.hpp>
#include <cstddef>
#include <ranges>
#include <variant>

#include "base/bytes.h"

namespace tidewave::ingest {

template <class T>
std::size_t weigh(const T& value) {
  constexpr std::size_t kField = 4;
  if constexpr (std::ranges::range<T>) {
    if constexpr (std::is_scalar_v<std::ranges::range_value_t<T>>) {
      return kField + value.size() * sizeof(std::ranges::range_value_t<T>);
    } else {
      std::size_t weight = kField;
      for (const auto& element : value) weight += weigh(element);
      return weight;
    }
  } else if constexpr (std::is_same_v<T, Bytes>) {
    return kField + value.size();
  } else if constexpr (requires { *value; }) {
    return kField + (value ? weigh(*value) : 0);
  } else if constexpr (requires { value.valueless_by_exception(); }) {
    return kField + std::visit([](const auto& held) { return weigh(held); }, value);
  } else if constexpr (requires { typename T::second_type; }) {
    return weigh(value.first) + weigh(value.second);
  } else if constexpr (std::is_aggregate_v<T>) {
    std::size_t weight = 0;
    boost::pfr::for_each_field(value, [&](const auto& field) { weight += weigh(field); });
    return weight;
  } else {
    static_assert(sizeof(T) <= sizeof(std::size_t), "a number or a time");
    return kField;
  }
}

}  // namespace tidewave::ingest
