// Writes down a format, so that a change to it shows in a diff.
#pragma once

#include <gtest/gtest.h>

#include <boost/core/type_name.hpp>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "base/codec.h"

namespace tidewave {

// Lists the tags and types of each struct that a type holds.
class Schema {
 public:
  template <class Type>
  std::string add() {
    using T = std::remove_const_t<Type>;
    static_assert(codec::detail::is_storable<T>());
    if constexpr (codec::detail::kIs<T, std::chrono::duration>) {
      return fmt::format("1/{} s", T::period::den);
    } else if constexpr (codec::detail::kIs<T, std::chrono::time_point>) {
      return "time in " + add<typename T::duration>();
    } else if constexpr (std::is_floating_point_v<T>) {
      return "f64";
    } else if constexpr (std::is_integral_v<T>) {
      return std::is_same_v<T, bool> ? "bool"
                                     : fmt::format("{}{}", std::is_signed_v<T> ? 'i' : 'u', 8 * sizeof(T));
    } else if constexpr (codec::detail::kIsBytes<T>) {
      return "bytes";
    } else if constexpr (codec::detail::kIs<T, std::variant>) {
      return add_alternatives(static_cast<T*>(nullptr));
    } else if constexpr (codec::detail::kIs<T, std::optional> || codec::detail::kIs<T, std::shared_ptr>) {
      return add<std::remove_reference_t<decltype(*T())>>() + "?";
    } else if constexpr (codec::detail::kIs<T, std::pair>) {
      return add<typename T::first_type>() + ": " + add<typename T::second_type>();
    } else if constexpr (codec::detail::Container<T>) {
      return "[" + add<typename T::value_type>() + "]";
    } else {
      return add_named<T>();
    }
  }

  std::string text(std::string all) const {
    for (const auto& [name, fields] : structs_) all += fmt::format("\n{}\n{}", name, fields);
    return all;
  }

  // Compares it with a file of tests/data, which TIDEWAVE_WRITE_FORMAT=1 rewrites. Tags that leave
  // it then are added to retired-tags.txt, and may not come back.
  void expect_pinned(std::string_view file, const std::string& heading) const {
    const std::string path = fmt::format("{}/{}", TIDEWAVE_TEST_DATA, file);
    const std::string retired_path = fmt::format("{}/retired-tags.txt", TIDEWAVE_TEST_DATA);
    const std::string pinned = contents_of(path);
    const std::string today = text(heading + "\n");
    const std::set<std::string> in_use = tags_in(today);
    if (std::getenv("TIDEWAVE_WRITE_FORMAT") != nullptr) {
      std::ofstream(path) << today;
      for (const std::string& tag : tags_in(pinned)) {
        if (!in_use.contains(tag)) std::ofstream(retired_path, std::ios::app) << tag << '\n';
      }
    }
    EXPECT_EQ(today, pinned);
    std::istringstream retired(contents_of(retired_path));
    for (std::string tag; std::getline(retired, tag);)
      EXPECT_FALSE(in_use.contains(tag)) << tag << " is retired, and stored data can still hold it";
  }

 private:
  static std::string contents_of(const std::string& path) {
    return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
  }

  // Like "timeline::Slot 7" for a field, and "timeline::Restrict 1.3" for an alternative of its field 1.
  static std::set<std::string> tags_in(const std::string& text) {
    std::set<std::string> tags;
    std::string holder;
    std::string field;
    std::istringstream lines(text);
    for (std::string line; std::getline(lines, line);) {
      std::string word;
      std::istringstream(line) >> word;
      if (line.starts_with("    ")) {
        tags.insert(fmt::format("{} {}.{}", holder, field, word));
      } else if (line.starts_with("  ")) {
        field = word;
        tags.insert(fmt::format("{} {}", holder, field));
      } else {
        holder = line;
      }
    }
    return tags;
  }

  template <class... Each>
  std::string add_alternatives(std::variant<Each...>* /*variant*/) {
    std::string all = "one of";
    for (const auto& [tag, type] :
         std::map{std::pair(codec::detail::tag_of_alternative<Each>(), add<Each>())...})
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

}  // namespace tidewave
