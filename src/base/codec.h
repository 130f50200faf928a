// Encodes plain structs in the Protocol Buffers wire format, for messages between nodes and stored records.
//
// What is stored, or sent between nodes, has explicit tags (base/tags.h). Any other struct's fields, and any
// other variant's alternatives, are numbered from 1 in their order. Readers
// skip fields that they do not know, and leave missing ones at their defaults. A variant is a message with
// one field. A container, an optional or a pointer is a message that holds each element as field 1.
// A stored struct's empty strings and optionals are left out, so none may have another default.
#pragma once

#include <algorithm>
#include <array>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <limits>
#include <numeric>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "base/result.h"
#include "base/tags.h"

namespace tidewave::codec {
namespace detail {

using Wire = protozero::pbf_wire_type;

template <class T, template <class...> class Template>
constexpr bool kIs = false;
template <template <class...> class Template, class... Args>
constexpr bool kIs<Template<Args...>, Template> = true;

template <class T>
constexpr bool kIsByteArray = false;
template <std::size_t Size>
constexpr bool kIsByteArray<std::array<unsigned char, Size>> = true;

template <class T>
concept Container = requires(T value) {
  value.begin();
};

template <class T>
constexpr bool kIsBytes = kIsByteArray<T> || std::is_same_v<T, std::string> || std::is_same_v<T, Bytes>;

template <class T>
concept Tagged = requires {
  T::tagged_fields();
};

template <class T>
concept TaggedAlternative = requires {
  T::kAlternativeTag;
}
|| requires(T value) {
  alternative_tag(value);
};

template <TaggedAlternative T>
constexpr Tag tag_of_alternative() {
  if constexpr (std::is_enum_v<T>) {
    return alternative_tag(T());
  } else {
    return T::kAlternativeTag;
  }
}

template <class Value, std::size_t Size>
constexpr bool are_distinct(std::array<Value, Size> values) {
  std::sort(values.begin(), values.end());
  return std::adjacent_find(values.begin(), values.end()) == values.end();
}

// Whether the encoding of a `T` depends on no order of declaration. check_fields() looks inside tagged
// structs.
template <class T>
constexpr bool is_storable() {
  if constexpr (kIs<T, std::variant>) {
    return []<class... Each>(std::variant<Each...>*) {
      return ((TaggedAlternative<Each> && is_storable<Each>()) && ...);
    }(static_cast<T*>(nullptr));
  } else if constexpr (kIs<T, std::shared_ptr>) {
    return is_storable<std::remove_const_t<typename T::element_type>>();
  } else if constexpr (kIs<T, std::pair>) {
    return is_storable<std::remove_const_t<typename T::first_type>>() &&
           is_storable<typename T::second_type>();
  } else if constexpr (kIs<T, std::optional> || (Container<T> && !kIsBytes<T>)) {
    return is_storable<typename T::value_type>();
  } else {
    return Tagged<T> || std::is_empty_v<T> || !std::is_class_v<T> || kIsBytes<T> ||
           kIs<T, std::chrono::duration> || kIs<T, std::chrono::time_point>;
  }
}

template <class T, class... Fields>
constexpr void check_fields(const std::tuple<Fields...>& /*fields*/) {
  constexpr auto kTags = std::apply(
      [](auto... each) {
        return std::array{Tag{0}, each.tag...};
      },
      T::tagged_fields());
  constexpr auto kNames =
      std::apply([](auto... each) { return std::array{each.name...}; }, T::tagged_fields());
  static_assert(sizeof...(Fields) == boost::pfr::tuple_size_v<T> && are_distinct(kNames),
                "TIDEWAVE_TAGS must name each field once");
  static_assert(std::is_sorted(kTags.begin(), kTags.end()) && are_distinct(kTags),
                "TIDEWAVE_TAGS must have rising tags above 0");
  static_assert((is_storable<typename Fields::Type>() && ...),
                "a tagged struct holds a struct or an alternative that has no tags");
}

// Calls `visit(tag, field)` in the order of the tags.
template <class T, class Visit>
void for_each_field(T& value, const Visit& visit) {
  if constexpr (Tagged<T>) {
    static constexpr auto kFields = T::tagged_fields();
    check_fields<std::remove_const_t<T>>(kFields);
    std::apply([&](const auto&... each) { (visit(each.tag, value.*each.member), ...); }, kFields);
  } else {
    boost::pfr::for_each_field(value,
                               [&](auto& field, std::size_t at) { visit(static_cast<Tag>(at + 1), field); });
  }
}

template <class Variant>
struct Alternatives;

template <class... Each>
struct Alternatives<std::variant<Each...>> {
  static constexpr std::array<Tag, sizeof...(Each)> kTags = [] {
    if constexpr ((TaggedAlternative<Each> && ...)) {
      return std::array<Tag, sizeof...(Each)>{tag_of_alternative<Each>()...};
    } else {
      std::array<Tag, sizeof...(Each)> tags{};
      std::iota(tags.begin(), tags.end(), 1);
      return tags;
    }
  }();
  static_assert(are_distinct(kTags) && std::count(kTags.begin(), kTags.end(), 0) == 0,
                "each alternative must have a kAlternativeTag of its own, above 0");
};

struct Malformed : protozero::exception {
  const char* what() const noexcept override { return "a field has the wrong type or range"; }
};

inline void require(bool condition) {
  if (!condition) throw Malformed();
}

// Protozero cuts a length to 32 bits, and a snapshot can be longer.
inline void write_length(std::string& out, std::size_t tag, std::uint64_t length) {
  protozero::add_varint_to_buffer(&out, tag << 3 | static_cast<std::size_t>(Wire::length_delimited));
  protozero::add_varint_to_buffer(&out, length);
}

inline void write_bytes(std::string& out, std::size_t tag, std::string_view bytes) {
  write_length(out, tag, bytes.size());
  out += bytes;
}

inline protozero::data_view read_bytes(protozero::pbf_reader& in) {
  require(in.wire_type() == Wire::length_delimited);
  const char* begin = in.data().data();
  const char* end = begin + in.length();
  const std::uint64_t length = protozero::decode_varint(&begin, end);
  const auto left = static_cast<std::size_t>(end - begin);
  if (length > left) throw protozero::end_of_buffer_exception();
  in = protozero::pbf_reader(begin + length, left - length);
  return {begin, length};
}

// Fills in the byte at `at` with the length of what follows it, which moves if that needs more bytes.
inline void put_length(std::string& out, std::size_t at) {
  const std::size_t length = out.size() - at - 1;
  if (length < 0x80) {
    out[at] = static_cast<char>(length);
    return;
  }
  std::string varint;
  protozero::add_varint_to_buffer(&varint, length);
  out.replace(at, 1, varint);
}

template <class T>
void write_message(std::string& out, const T& value);
template <class T>
void read_message(protozero::pbf_reader in, T& value);

template <class T>
void write_field(std::string& out, std::size_t tag, const T& value) {
  if constexpr (std::is_enum_v<T>) {
    write_field(out, tag, static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (kIs<T, std::chrono::duration>) {
    write_field(out, tag, value.count());
  } else if constexpr (kIs<T, std::chrono::time_point>) {
    write_field(out, tag, value.time_since_epoch());
  } else if constexpr (std::is_floating_point_v<T>) {
    protozero::pbf_writer(out).add_double(tag, value);
  } else if constexpr (std::is_signed_v<T>) {
    protozero::pbf_writer(out).add_sint64(tag, value);
  } else if constexpr (std::is_unsigned_v<T>) {
    protozero::pbf_writer(out).add_uint64(tag, value);
  } else if constexpr (kIsBytes<T>) {
    write_bytes(out, tag, {reinterpret_cast<const char*>(value.data()), value.size()});
  } else {
    write_length(out, tag, 0);
    const std::size_t length_at = out.size() - 1;
    write_message(out, value);
    put_length(out, length_at);
  }
}

template <class T>
void write_message(std::string& out, const T& value) {
  if constexpr (kIs<T, std::variant>) {
    std::visit([&](const auto& held) { write_field(out, Alternatives<T>::kTags[value.index()], held); },
               value);
  } else if constexpr (kIs<T, std::optional> || kIs<T, std::shared_ptr>) {
    if (value) write_field(out, 1, *value);
  } else if constexpr (kIs<T, std::pair>) {
    write_field(out, 1, value.first);
    write_field(out, 2, value.second);
  } else if constexpr (Container<T>) {
    for (const auto& element : value) write_field(out, 1, element);
  } else if constexpr (Tagged<T>) {
    detail::for_each_field(value, [&](Tag tag, const auto& field) {
      if constexpr (std::is_same_v<decltype(field), const std::string&>) {
        if (field.empty()) return;
      } else if constexpr (requires { field.has_value(); }) {
        if (!field.has_value()) return;
      }
      write_field(out, tag, field);
    });
  } else {
    detail::for_each_field(value, [&](Tag tag, const auto& field) { write_field(out, tag, field); });
  }
}

template <class T>
void read_field(protozero::pbf_reader& in, T& value);

template <class T>
T read_new(protozero::pbf_reader& in) {
  T value{};
  read_field(in, value);
  return value;
}

template <class T>
void read_field(protozero::pbf_reader& in, T& value) {
  if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(read_new<std::underlying_type_t<T>>(in));
  } else if constexpr (kIs<T, std::chrono::duration>) {
    value = T(read_new<typename T::rep>(in));
  } else if constexpr (kIs<T, std::chrono::time_point>) {
    value = T(read_new<typename T::duration>(in));
  } else if constexpr (std::is_floating_point_v<T>) {
    require(in.wire_type() == Wire::fixed64);
    value = static_cast<T>(in.get_double());
  } else if constexpr (std::is_integral_v<T>) {
    require(in.wire_type() == Wire::varint);
    using Widest = std::conditional_t<std::is_signed_v<T>, std::int64_t, std::uint64_t>;
    const Widest number = std::is_signed_v<T> ? Widest(in.get_sint64()) : Widest(in.get_uint64());
    value = static_cast<T>(number);
    require(static_cast<Widest>(value) == number);
  } else {
    const protozero::data_view bytes = read_bytes(in);
    if constexpr (kIsByteArray<T>) {
      require(bytes.size() == value.size());
      std::copy_n(bytes.data(), bytes.size(), value.begin());
    } else if constexpr (std::is_same_v<T, std::string> || std::is_same_v<T, Bytes>) {
      value = T(bytes.to_string());
    } else {
      read_message(protozero::pbf_reader(bytes), value);
    }
  }
}

template <class T>
void read_elements(protozero::pbf_reader in, T& value) {
  if constexpr (requires { typename T::mapped_type; }) {
    value.clear();
    // Most maps are written in order.
    while (in.next(1))
      value.insert(value.end(), read_new<std::pair<typename T::key_type, typename T::mapped_type>>(in));
  } else if constexpr (requires { value.clear(); }) {
    value.clear();
    while (in.next(1)) value.insert(value.end(), read_new<typename T::value_type>(in));
  } else {
    for (auto& element : value) {
      require(in.next(1));
      read_field(in, element);
    }
  }
}

template <class T>
void read_fields(protozero::pbf_reader in, T& value) {
  constexpr Tag kEnd = std::numeric_limits<Tag>::max();
  Tag current = 0;
  const auto advance = [&] {
    const Tag last = std::exchange(current, in.next() ? in.tag() : kEnd);
    require(current > last);
  };
  const auto skip_to = [&](Tag tag) {
    // NOLINTNEXTLINE(bugprone-infinite-loop): advance() raises `current`.
    for (; current < tag; advance())
      in.wire_type() == Wire::length_delimited ? void(read_bytes(in)) : in.skip();
  };
  advance();
  detail::for_each_field(value, [&](Tag tag, auto& field) {
    if (current < tag) skip_to(tag);
    if (current != tag) return;
    read_field(in, field);
    advance();
  });
  skip_to(kEnd);
}

template <class T>
void read_message(protozero::pbf_reader in, T& value) {
  if constexpr (kIs<T, std::variant>) {
    require(in.next());
    const auto& tags = Alternatives<T>::kTags;
    const auto index = static_cast<std::size_t>(std::find(tags.begin(), tags.end(), in.tag()) - tags.begin());
    require(index < tags.size());
    boost::mp11::mp_with_index<std::variant_size_v<T>>(
        index, [&](auto at) { read_field(in, value.template emplace<decltype(at)::value>()); });
  } else if constexpr (kIs<T, std::optional>) {
    value.reset();
    if (in.next(1)) value = read_new<typename T::value_type>(in);
  } else if constexpr (kIs<T, std::shared_ptr>) {
    using Element = std::remove_const_t<typename T::element_type>;
    value = in.next(1) ? std::make_shared<Element>(read_new<Element>(in)) : nullptr;
  } else if constexpr (kIs<T, std::pair>) {
    if (in.next(1)) read_field(in, value.first);
    if (in.next(2)) read_field(in, value.second);
  } else if constexpr (Container<T>) {
    read_elements(in, value);
  } else {
    read_fields(in, value);
  }
}

}  // namespace detail

// `T` is a struct, variant or container.
template <class T>
std::string encode(const T& value) {
  std::string out;
  detail::write_message(out, value);
  return out;
}

// Bytes cut between two fields still decode, so whoever stores them adds a length or a checksum.
template <class T>
Result<T> decode(std::string_view bytes) try {
  T value{};
  detail::read_message(protozero::pbf_reader(bytes.data(), bytes.size()), value);
  return value;
} catch (const protozero::exception& error) {
  return fail("malformed record: {}", error.what());
}

}  // namespace tidewave::codec
