#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "hls/parse.h"
#include "hls/values.h"
#include "hls/variables.h"
#include "ingest/limits.h"
#include "ingest/playlist/read_playlist.h"
#include "ingest/playlist/read_tags.h"

namespace tidewave::ingest {
namespace {

std::set<std::string_view> codecs_of(const hls::Attributes& variant) {
  std::set<std::string_view> codecs;
  for (std::string_view list = variant.find("CODECS").value_or(""); !list.empty();)
    codecs.insert(trim(take_until(list, ',')));
  return codecs;
}

// Such as avc1 for avc1.64001f.
std::string_view kind_of(std::string_view codec) {
  return take_until(codec, '.');
}

// Without CODECS, only RESOLUTION tells video from audio.
std::string_view kind_without_codecs(const hls::Attributes& variant) {
  return variant.find("RESOLUTION") ? "video" : "unknown";
}

// As in timeline::Variant.
std::string family_of(const hls::Attributes& variant) {
  std::set<std::string_view> kinds;
  for (const std::string_view codec : codecs_of(variant)) kinds.insert(kind_of(codec));
  if (kinds.empty()) kinds.insert(kind_without_codecs(variant));
  std::string family = fmt::format("{}", fmt::join(kinds, "+"));
  for (const char* name : {"AUDIO", "VIDEO", "SUBTITLES", "VIDEO-RANGE"}) {
    family += fmt::format("/{}", variant.find(name).value_or(""));
  }
  return family;
}

// Whether each rendition in the variant's group of this type has a playlist of its own.
bool has_separate(std::string_view type, const hls::Attributes& variant, const hls::MasterPlaylist& master) {
  bool any = false;
  for (const hls::Rendition& rendition : master.renditions) {
    if (rendition.type != type || rendition.group != variant.find(type)) continue;
    if (rendition.uri.empty()) return false;
    any = true;
  }
  return any;
}

// Of a variant with only sound: which of the master's audio renditions it is.
std::string rendition_of(const hls::Variant& variant, const hls::MasterPlaylist& master) {
  std::set<std::string> names;
  for (const hls::Rendition& rendition : master.renditions) {
    if (rendition.type != "AUDIO" || rendition.uri != variant.uri) continue;
    names.insert(fmt::format("/{}:{}", rendition.attributes.find("LANGUAGE").value_or(""),
                             rendition.attributes.find("NAME").value_or("")));
  }
  return fmt::format("{}", fmt::join(names, ""));
}

// The languages of the variant's muxed sound, if the master muxes several. NAME often just states a bitrate.
std::string muxed_languages(const hls::Variant& variant, const hls::MasterPlaylist& master) {
  std::set<std::string_view> all;
  std::set<std::string_view> own;
  for (const hls::Rendition& rendition : master.renditions) {
    const auto language = rendition.attributes.find("LANGUAGE");
    if (rendition.type != "AUDIO" || !rendition.uri.empty() || !language) continue;
    all.insert(*language);
    if (rendition.group == variant.attributes.find("AUDIO")) own.insert(*language);
  }
  return all.size() < 2 ? "" : fmt::format("/{}", fmt::join(own, "+"));
}

// What the variant's own segments hold. Audio counts with its profile, as HE-AAC has the headers of AAC-LC.
std::string ladder_of(const hls::Attributes& variant, const hls::MasterPlaylist& master) {
  std::set<std::string_view> video;
  std::set<std::string_view> audio;
  for (const std::string_view codec : codecs_of(variant)) {
    const std::string_view kind = kind_of(codec);
    if (is_among(kind, {"mp4a", "ac-3", "ec-3", "ac-4", "mp3", "opus", "Opus", "flac", "fLaC", "alac", "mhm1",
                        "dtsc", "dtse", "dtsx"})) {
      audio.insert(codec);
    } else if (kind != "wvtt" && kind != "stpp") {
      video.insert(kind);
    }
  }
  if (video.empty() && audio.empty()) video.insert(kind_without_codecs(variant));
  if (!video.empty() && has_separate("AUDIO", variant, master)) audio.clear();
  const std::string_view angle =
      has_separate("VIDEO", variant, master) ? variant.find("VIDEO").value_or("") : "";
  return fmt::format("{}/{}/{}/{}", fmt::join(video, "+"), fmt::join(audio, "+"), angle,
                     variant.find("VIDEO-RANGE").value_or("SDR"));
}

// Section 8 of the HLS specification. Edges write 6 unless told otherwise.
int version_for(const hls::Attributes& attributes) {
  const auto is_requirement = [](const hls::Attribute& attribute) {
    return attribute.name.starts_with("REQ-");
  };
  const auto stream = attributes.find("INSTREAM-ID");
  if (stream && attributes.find("TYPE") != "CLOSED-CAPTIONS") return 13;
  if (std::ranges::any_of(attributes.all, is_requirement)) return 12;
  return stream && stream->starts_with("SERVICE") ? 7 : 0;
}

// A steered master repeats its ladder for each pathway. Edges have pathways of their own.
void keep_first_pathway(hls::MasterPlaylist& master) {
  const auto pathway = master.variants.front().attributes.find("PATHWAY-ID");
  const auto is_other = [&](const hls::Variant& variant) {
    return variant.attributes.find("PATHWAY-ID") != pathway;
  };
  std::erase_if(master.renditions, [&](const hls::Rendition& rendition) {
    bool named = false;
    for (const hls::Variant& variant : master.variants) {
      if (variant.attributes.find(rendition.type) != rendition.group) continue;
      if (!is_other(variant)) return false;
      named = true;
    }
    return named;
  });
  std::erase_if(master.variants, is_other);
}

class MasterPlaylistReader {
 public:
  MasterPlaylistReader(const Source& source, LeftOut& left_out) : source_(source), left_out_(left_out) {}

  Result<MasterPlaylist> read(const hls::MasterPlaylist& master) {
    for (const hls::Tag& tag : master.other_tags) {
      if (const auto listed = read_tag(tag); !listed) left_out_.add(tag.name, listed.error().message);
    }
    for (const hls::Rendition& rendition : master.renditions) {
      if (const auto listed = read_alternative(rendition); !listed)
        left_out_.add("EXT-X-MEDIA", listed.error().message);
    }
    for (const hls::Variant& variant : master.variants) {
      auto listed = read_rendition("EXT-X-STREAM-INF", variant.uri, variant.attributes, {"BANDWIDTH"});
      if (!listed) return fail("EXT-X-STREAM-INF: {}", listed.error().message);
      listed->bandwidth = variant.bandwidth;
      listed->family = family_of(variant.attributes);
      listed->ladder = ladder_of(variant.attributes, master) + muxed_languages(variant, master);
      if (listed->ladder.starts_with('/')) listed->ladder += rendition_of(variant, master);
      add(playlist_.variants, std::move(*listed));
    }
    if (version_ != 0)
      playlist_.lines.insert(playlist_.lines.begin(), fmt::format("#EXT-X-VERSION:{}", version_));
    return std::move(playlist_);
  }

 private:
  // A redundant variant, on another host, is the same one here.
  static void add(std::vector<ListedRendition>& all, ListedRendition rendition) {
    if (std::ranges::find(all, rendition) == all.end()) all.push_back(std::move(rendition));
  }

  // ExoPlayer refuses the whole master if one of these has no NAME, or captions have no INSTREAM-ID.
  Result<> read_alternative(const hls::Rendition& rendition) {
    const hls::Attributes& attributes = rendition.attributes;
    const bool is_captions = rendition.type == "CLOSED-CAPTIONS";
    const std::string_view channel = attributes.find("INSTREAM-ID").value_or("");
    if (is_captions && !channel.starts_with("CC") && !channel.starts_with("SERVICE"))
      return fail("captions need an INSTREAM-ID such as CC1");
    const std::string_view needed = is_captions ? "INSTREAM-ID" : "TYPE";
    return read_rendition("EXT-X-MEDIA", rendition.uri, attributes, {"TYPE", "GROUP-ID", needed})
        .map([&](ListedRendition listed) {
          if (attributes.find("NAME").value_or("").empty()) {
            listed.attributes += fmt::format(",NAME=\"{}\"", playlist_.alternatives.size() + 1);
          }
          listed.group = fmt::format("{}=\"{}\"", rendition.type, rendition.group);
          add(playlist_.alternatives, std::move(listed));
        });
  }

  // Edges give each rendition its own URI and pathway. It can do without a malformed attribute, unless
  // `needed`.
  Result<ListedRendition> read_rendition(std::string_view tag, std::string_view uri,
                                         hls::Attributes attributes, Names needed) {
    auto path = uri.empty() ? std::string() : source_.find_uploaded(uri);
    if (!path) return fail(path.error());
    std::erase_if(attributes.all, [&](const hls::Attribute& attribute) {
      const auto text = hls::well_formed(attribute);
      if (text || is_among(attribute.name, needed)) return false;
      if (!attribute.value.empty())
        left_out_.add(fmt::format("{} of {}", attribute.name, tag), text.error().message);
      return true;
    });
    version_ = std::max(version_, version_for(attributes));
    return public_attributes(attributes, source_, needed, {"URI", "PATHWAY-ID"}).map([&](std::string text) {
      return ListedRendition{
          .path = std::move(*path), .attributes = std::move(text), .url_path = source_.foreign_path(uri)};
    });
  }

  Result<> read_tag(const hls::Tag& tag) {
    if (is_among(tag.name, {"EXT-X-VERSION", "EXT-X-DEFINE", "EXT-X-ALLOW-CACHE"})) return {};
    if (tag.name == "EXT-X-INDEPENDENT-SEGMENTS") {
      playlist_.lines.push_back(fmt::format("#{}", tag.name));
      return {};
    }
    if (tag.name == "EXT-X-START") return pass_on(tag, {"TIME-OFFSET"});
    if (tag.name == "EXT-X-SESSION-DATA") return pass_on(tag, {"DATA-ID"});
    if (tag.name == "EXT-X-SESSION-KEY") return pass_on(tag, {"METHOD", "URI"});
    return fail(Error{});
  }

  Result<> pass_on(const hls::Tag& tag, Names needed) {
    const auto attributes = hls::Attributes::parse(tag.value);
    if (!attributes) return fail(attributes.error());
    if (const auto uri = attributes->find("URI"); uri && !is_whole_url(*uri)) {
      return fail("its URI is not a whole URL");
    }
    return public_attributes(*attributes, source_, needed).map([&](const std::string& text) {
      playlist_.lines.push_back(fmt::format("#{}:{}", tag.name, text));
    });
  }

  const Source& source_;
  LeftOut& left_out_;
  MasterPlaylist playlist_;
  int version_ = 0;
};

}  // namespace

Result<MasterPlaylist> read_master_playlist(std::string_view text, const Source& source, LeftOut& left_out) {
  if (text.size() > kLargestMaster) return fail("a master playlist may have {} bytes", kLargestMaster);
  const auto expanded = hls::expand_variables(text, kLargestMaster);
  if (!expanded) return fail(expanded.error());
  auto parsed = hls::parse_master(*expanded);
  if (!parsed) return fail(parsed.error());
  keep_first_pathway(*parsed);
  auto playlist = MasterPlaylistReader(source, left_out).read(*parsed);
  if (playlist) playlist->grows = is_from_shaka_packager(text);
  return playlist;
}

}  // namespace tidewave::ingest
