#include <fmt/format.h>

#include <set>

#include "base/text.h"
#include "hls/parse.h"
#include "ingest/limits.h"
#include "ingest/read_playlist.h"

namespace tidewave::ingest {
namespace {

// Edges give each variant its own URI and pathway.
Result<std::string> public_attributes(const hls::Attributes& attributes, const Source& source) {
  std::vector<std::string_view> kept;
  for (const hls::Attribute& attribute : attributes.all) {
    if (attribute.name != "URI" && attribute.name != "PATHWAY-ID") kept.push_back(attribute.text);
  }
  std::string text = fmt::format("{}", fmt::join(kept, ","));
  return source.check_public(text).map([&] { return text; });
}

// Equal for variants that differ only in quality. Without CODECS, only RESOLUTION tells video from audio.
std::string family_of(const hls::Attributes& variant) {
  std::set<std::string_view> kinds;
  for (std::string_view codecs = variant.find("CODECS").value_or(""); !codecs.empty();) {
    std::string_view codec = trim(take_until(codecs, ','));
    kinds.insert(take_until(codec, '.'));
  }
  if (kinds.empty()) kinds.insert(variant.find("RESOLUTION") ? "video" : "unknown");
  std::string family = fmt::format("{}", fmt::join(kinds, "+"));
  for (const char* name : {"AUDIO", "VIDEO", "SUBTITLES", "VIDEO-RANGE"}) {
    family += fmt::format("/{}", variant.find(name).value_or(""));
  }
  return family;
}

Result<OfferedRendition> read_rendition(std::string_view uri, const hls::Attributes& attributes,
                                        const Source& source) {
  auto path = uri.empty() ? std::string() : source.find_uploaded(uri);
  if (!path) return fail(path.error());
  return public_attributes(attributes, source).map([&](std::string text) {
    return OfferedRendition{std::move(*path), std::move(text)};
  });
}

// Gives no line for a tag that edges write themselves.
Result<std::optional<std::string>> read_line(const hls::Tag& tag, const Source& source) {
  if (tag.name == "EXT-X-VERSION") return std::nullopt;
  if (tag.name == "EXT-X-INDEPENDENT-SEGMENTS") return fmt::format("#{}", tag.name);
  if (tag.name != "EXT-X-START" && tag.name != "EXT-X-SESSION-DATA" && tag.name != "EXT-X-SESSION-KEY") {
    return fail("this tag is not supported");
  }
  const auto attributes = hls::Attributes::parse(tag.value);
  if (!attributes) return fail(attributes.error());
  if (const auto uri = attributes->find("URI"); uri && uri->find(':') == std::string_view::npos) {
    return fail("only a whole URL on another server is supported here");
  }
  return source.check_public(tag.value).map(
      [&] { return std::optional(fmt::format("#{}:{}", tag.name, tag.value)); });
}

}  // namespace

Result<Offering> read_offering(std::string_view text, const Source& source) {
  if (text.size() > kLargestMaster) return fail("a master playlist may have {} bytes", kLargestMaster);
  const auto master = hls::parse_master(text);
  if (!master) return fail(master.error());
  Offering offering;
  for (const hls::Tag& tag : master->other_tags) {
    const auto line = read_line(tag, source);
    if (!line) return fail("{:.64}: {}", tag.name, line.error().message);
    if (const auto& kept = *line) offering.lines.push_back(*kept);
  }
  for (const hls::Rendition& rendition : master->renditions) {
    auto offered = read_rendition(rendition.uri, rendition.attributes, source);
    if (!offered) return fail("EXT-X-MEDIA: {}", offered.error().message);
    offered->group = fmt::format("{}=\"{}\"", rendition.type, rendition.group);
    offering.alternatives.push_back(std::move(*offered));
  }
  for (const hls::Variant& variant : master->variants) {
    auto offered = read_rendition(variant.uri, variant.attributes, source);
    if (!offered) return fail("EXT-X-STREAM-INF: {}", offered.error().message);
    offered->bandwidth = variant.bandwidth;
    offered->family = family_of(variant.attributes);
    offering.variants.push_back(std::move(*offered));
  }
  return offering;
}

}  // namespace tidewave::ingest
