// Makes the text of a packager's tags fit for viewers' playlists.
#pragma once

#include <initializer_list>
#include <string>
#include <string_view>

#include "base/result.h"
#include "hls/parse.h"
#include "ingest/paths.h"
#include "ingest/playlist/left_out.h"

namespace tidewave::ingest {

// Names of tags or attributes.
using Names = std::initializer_list<std::string_view>;

bool is_among(std::string_view name, Names names);

// It signs its playlists with a comment that gives its web address.
bool is_from_shaka_packager(std::string_view playlist);

// Whether it names a host or a scheme. Any other URI would lead viewers to an edge, which has no such file.
bool is_whole_url(std::string_view uri);

// Refuses text that has a password, the ingest address or a variable with no value.
Result<> check_passable(std::string_view text, const Source& source);

// The attributes but those in `without`, each as hls::well_formed() gives it. Fails if one that is `needed`
// is missing, or if any is malformed.
Result<std::string> public_attributes(const hls::Attributes& attributes, const Source& source, Names needed,
                                      Names without = {});

// The line of a tag in a media playlist that Tidewave does not interpret, if it can stand before its segment
// in viewers' playlists. `in_head`: it stands among the playlist's own tags. An error may have no message.
Result<std::string> segment_tag_line(const hls::Tag& tag, bool in_head, const Source& source);

}  // namespace tidewave::ingest
