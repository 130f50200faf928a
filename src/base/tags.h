// Field tags, for structs that are stored or sent between nodes. A tag is a field's number on disk
// (base/codec.h), so fields can be renamed, reordered and removed without a change to what the others mean:
//
//   struct Trim {
//     EventId event = 0;
//     Number first = 0;
//
//     TIDEWAVE_TAGS(Trim, (1, event), (3, first));
//     static constexpr codec::Tag kAlternativeTag = 8;  // Only if it is held in a std::variant.
//   };
//
// List the tags in rising order, and never reuse one that a release has stored. Give a stored enum explicit
// values. The codec does not compile for a tagged struct that leaves out a field, repeats a field or a tag,
// or holds a struct or an alternative that has no tags. An enum in a variant has a function
// `alternative_tag`.
#pragma once

#include <boost/preprocessor/seq/enum.hpp>
#include <boost/preprocessor/seq/transform.hpp>
#include <boost/preprocessor/stringize.hpp>
#include <boost/preprocessor/tuple/elem.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>
#include <cstdint>
#include <string_view>
#include <tuple>

namespace tidewave::codec {

using Tag = std::uint32_t;

template <class Struct, class Value>
struct Field {
  using Type = Value;

  Tag tag;
  std::string_view name;
  Value Struct::*member;
};

template <class Struct, class Value>
constexpr Field<Struct, Value> field(Tag tag, std::string_view name, Value Struct::*member) {
  return {tag, name, member};
}

}  // namespace tidewave::codec

// NOLINTBEGIN(bugprone-macro-parentheses): a type's name cannot stand in parentheses.
#define TIDEWAVE_TAGGED_FIELD(unused, Struct, pair)                          \
  ::tidewave::codec::field(BOOST_PP_TUPLE_ELEM(0, pair),                     \
                           BOOST_PP_STRINGIZE(BOOST_PP_TUPLE_ELEM(1, pair)), \
                                              &Struct::BOOST_PP_TUPLE_ELEM(1, pair))
// NOLINTEND(bugprone-macro-parentheses)

// A template, so that only the files that encode a struct pay for compiling its tuple.
#define TIDEWAVE_TAGS(Struct, ...)                                                                    \
  template <class Self = Struct>                                                                      \
  static constexpr auto tagged_fields() {                                                             \
    return std::make_tuple(BOOST_PP_SEQ_ENUM(                                                         \
        BOOST_PP_SEQ_TRANSFORM(TIDEWAVE_TAGGED_FIELD, Self, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__)))); \
  }                                                                                                   \
  static_assert(true)
