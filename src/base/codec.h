// MessagePack for messages between nodes and for stored records. Slow to compile: include from .cc files.
//
// A plain struct is the array of its fields, so a field may be added at the end: readers ignore fields they
// do not know, and leave missing ones at their defaults. A variant is [index, value], so its alternatives may
// be added at the end too. Never reorder either.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <msgpack.hpp>
#include <variant>

#include "base/bytes.h"
#include "base/result.h"

namespace tidewave::codec {

template <class T>
concept Record = std::is_class_v<T> && std::is_aggregate_v<T> && !requires(T value) {
  value.begin();
};

template <class T>
std::string encode(const T& value) {
  struct Output {
    std::string text;
    void write(const char* data, std::size_t size) { text.append(data, size); }
  } output;
  msgpack::pack(output, value);
  return std::move(output.text);
}

// Parses the framing, refusing any that claims more elements than `bytes` could hold. The result refers to
// `bytes`.
Result<msgpack::object_handle> unpack(std::string_view bytes);

template <class T>
Result<T> decode(std::string_view bytes) try {
  const auto unpacked = unpack(bytes);
  if (!unpacked) return fail(unpacked.error());
  T value{};
  unpacked->get().convert(value);
  return value;
} catch (const msgpack::type_error&) {
  return fail("malformed record: a field has the wrong type");
}

}  // namespace tidewave::codec

namespace msgpack {
MSGPACK_API_VERSION_NAMESPACE(MSGPACK_DEFAULT_API_NS) {
  namespace adaptor {

  template <class T>
  struct pack<T, std::enable_if_t<tidewave::codec::Record<T>>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const T& value) const {
      out.pack_array(boost::pfr::tuple_size_v<T>);
      boost::pfr::for_each_field(value, [&](const auto& field) { out.pack(field); });
      return out;
    }
  };

  template <class T>
  struct convert<T, std::enable_if_t<tidewave::codec::Record<T>>> {
    const msgpack::object& operator()(const msgpack::object& in, T& value) const {
      if (in.type != msgpack::type::ARRAY) throw msgpack::type_error();
      boost::pfr::for_each_field(value, [&](auto& field, std::size_t index) {
        if (index < in.via.array.size) in.via.array.ptr[index].convert(field);
      });
      return in;
    }
  };

  template <class... Ts>
  struct pack<std::variant<Ts...>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const std::variant<Ts...>& value) const {
      out.pack_array(2).pack(value.index());
      std::visit([&](const auto& held) { out.pack(held); }, value);
      return out;
    }
  };

  template <class... Ts>
  struct convert<std::variant<Ts...>> {
    const msgpack::object& operator()(const msgpack::object& in, std::variant<Ts...>& value) const {
      if (in.type != msgpack::type::ARRAY || in.via.array.size != 2) throw msgpack::type_error();
      const auto index = in.via.array.ptr[0].as<std::size_t>();
      if (index >= sizeof...(Ts)) throw msgpack::type_error();
      boost::mp11::mp_with_index<sizeof...(Ts)>(index, [&](auto at) {
        in.via.array.ptr[1].convert(value.template emplace<decltype(at)::value>());
      });
      return in;
    }
  };

  // Types that travel as a simpler one: enums, durations and shared bytes.
  template <class T, class = void>
  struct StandIn;

  template <class T>
  struct StandIn<T, std::enable_if_t<std::is_enum_v<T>>> {
    using Wire = std::underlying_type_t<T>;
    static Wire to_wire(T value) { return static_cast<Wire>(value); }
  };

  template <class Rep, class Period>
  struct StandIn<std::chrono::duration<Rep, Period>> {
    using Wire = Rep;
    static Wire to_wire(std::chrono::duration<Rep, Period> value) { return value.count(); }
  };

  template <>
  struct StandIn<tidewave::Bytes> {
    using Wire = std::string;
    static std::string_view to_wire(const tidewave::Bytes& value) { return value.view(); }
  };

  template <class T>
  struct pack<T, std::void_t<typename StandIn<T>::Wire>> {
    template <class Stream>
    packer<Stream>& operator()(packer<Stream>& out, const T& value) const {
      return out.pack(StandIn<T>::to_wire(value));
    }
  };

  template <class T>
  struct convert<T, std::void_t<typename StandIn<T>::Wire>> {
    const msgpack::object& operator()(const msgpack::object& in, T& value) const {
      value = static_cast<T>(in.as<typename StandIn<T>::Wire>());
      return in;
    }
  };

  template <class T>
  struct convert<std::shared_ptr<const T>> {
    const msgpack::object& operator()(const msgpack::object& in, std::shared_ptr<const T>& value) const {
      std::shared_ptr<T> made;
      if (!in.is_nil()) in.convert(*(made = std::make_shared<T>()));
      value = std::move(made);
      return in;
    }
  };

  }  // namespace adaptor
}
}  // namespace msgpack
