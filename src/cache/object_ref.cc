#include "cache/object_ref.h"

#include "base/text.h"

namespace tidewave::cache {
namespace {

constexpr std::string_view kShieldPrefix = "/fill/";
constexpr std::string_view kOriginPrefix = "/segment/";

}  // namespace

std::optional<ObjectRef> ObjectRef::find(const timeline::State& state, std::string_view channel,
                                         timeline::EventId event, const timeline::ObjectName& name) {
  const timeline::Event* found = state.event(channel, event);
  const auto located = found != nullptr ? timeline::locate(*found, name) : std::nullopt;
  if (!located) return std::nullopt;
  return ObjectRef{std::string(channel), event, name, *located};
}

std::string ShieldFill::target(const ObjectRef& wanted, bool peek) {
  return fmt::format("{}{}/{}/{}?at={}{}", kShieldPrefix, wanted.channel, wanted.event, wanted.name.text(),
                     wanted.located.position, peek ? "&peek=1" : "");
}

std::optional<ShieldFill> ShieldFill::parse(const http::Request& request) {
  std::string_view path = request.path();
  if (!take_prefix(path, kShieldPrefix)) return std::nullopt;
  const std::string_view channel = take_until(path, '/');
  const auto event = parse_number<timeline::EventId>(take_until(path, '/'));
  const auto name = timeline::ObjectName::parse(path);
  const auto position = parse_number<timeline::Position>(request.query("at").value_or(""));
  if (!event || !name || !position) return std::nullopt;
  return ShieldFill{std::string(channel), *event, *name, *position, request.query("peek").has_value()};
}

std::string OriginFill::target(const ObjectRef& wanted) {
  return fmt::format("{}{}{}", kOriginPrefix, wanted.digest().hex(), wanted.live() ? "" : "?rewind=1");
}

std::optional<OriginFill> OriginFill::parse(const http::Request& request) {
  std::string_view path = request.path();
  const auto digest = take_prefix(path, kOriginPrefix) ? Digest::from_hex(path) : std::nullopt;
  if (!digest) return std::nullopt;
  return OriginFill{*digest, request.query("rewind").has_value()};
}

}  // namespace tidewave::cache
