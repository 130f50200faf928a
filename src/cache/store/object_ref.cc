#include "cache/store/object_ref.h"

#include "base/text.h"
#include "timeline/archive.h"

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

std::optional<ObjectRef> ObjectRef::as_listed_in(const timeline::State& state) const {
  const timeline::Event* found = state.event(channel, event);
  if (found == nullptr || name.track >= found->tracks.size()) return std::nullopt;
  const timeline::Track& track = *found->tracks[name.track];
  for (timeline::Number number = track.next - 1; track.has(number) && track.next - number <= kLiveSegments;
       --number) {
    if (const timeline::Object& object = track.at(number).object; object.digest == digest())
      return find(state, channel, event, timeline::ObjectName::of(name.track, number, object));
  }
  return std::nullopt;
}

bool ObjectRef::is_listed_in(const timeline::State& state) const {
  const timeline::Event* found = state.event(channel, event);
  return found != nullptr && (timeline::locate(*found, name) || timeline::may_be_archived(*found, name));
}

std::string ShieldFill::target(const ObjectRef& ref, const FillOptions& options) {
  std::string target = fmt::format("{}{}/{}/{}?at={}", kShieldPrefix, ref.channel, ref.event, ref.name.text(),
                                   ref.is_announced ? 0 : ref.located.position);
  if (ref.is_announced) target += "&announced=1";
  if (options.range)
    target += fmt::format("&offset={}&length={}", options.range->offset, options.range->length);
  if (options.peek) target += "&peek=1";
  if (options.prefetch) target += "&prefetch=1";
  if (options.congested) target += "&congested=1";
  if (options.first_try) target += "&first=1";
  return target;
}

std::optional<ShieldFill> ShieldFill::parse(const http::Request& request) {
  std::string_view path = request.path();
  if (!take_prefix(path, kShieldPrefix)) return std::nullopt;
  const std::string_view channel = take_until(path, '/');
  const auto event = parse_number<timeline::EventId>(take_until(path, '/'));
  const auto name = timeline::ObjectName::parse(path);
  const auto position = parse_number<timeline::Position>(request.query("at").value_or(""));
  if (!event || !name || !position) return std::nullopt;
  FillOptions options{.peek = request.query("peek").has_value(),
                      .prefetch = request.query("prefetch").has_value(),
                      .congested = request.query("congested").has_value(),
                      .first_try = request.query("first").has_value()};
  const auto offset = parse_number<std::uint32_t>(request.query("offset").value_or(""));
  const auto length = parse_number<std::uint32_t>(request.query("length").value_or(""));
  if (offset && length) options.range = ByteRange{*offset, *length};
  return ShieldFill{
      std::string(channel), *event, *name, *position, options, request.query("announced").has_value()};
}

std::string OriginFill::target(const ObjectRef& ref) {
  if (ref.name.format == timeline::Format::kPage)
    return fmt::format("{}{}?rewind=1&page=1", kOriginPrefix, ref.digest().hex());
  return fmt::format("{}{}{}", kOriginPrefix, ref.digest().hex(), ref.live() ? "" : "?rewind=1");
}

std::optional<OriginFill> OriginFill::parse(const http::Request& request) {
  std::string_view path = request.path();
  const auto digest = take_prefix(path, kOriginPrefix) ? Digest::from_hex(path) : std::nullopt;
  if (!digest) return std::nullopt;
  return OriginFill{*digest, request.query("rewind").has_value()};
}

}  // namespace tidewave::cache
