// The encoding of base/codec.h, without the fields that are at their defaults. codec::decode reads it.
#pragma once

#include "base/codec.h"

namespace tidewave::codec {

// `T` is a struct without tags, so that a field costs nothing until it is used.
template <class T>
std::string encode_sparse(const T& value) {
  static_assert(!detail::Tagged<T>);
  static const T defaults{};
  std::string out;
  boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<T>>>([&](auto at) {
    constexpr std::size_t kAt = decltype(at)::value;
    const auto& field = boost::pfr::get<kAt>(value);
    if (field != boost::pfr::get<kAt>(defaults)) detail::write_field(out, kAt + 1, field);
  });
  return out;
}

}  // namespace tidewave::codec
