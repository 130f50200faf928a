// What can go wrong with an origin's data folder. The origin may be running, so files may come and go.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tidewave::rehearse {

// Replaces `to` with a copy of `from`.
void copy_folder(const std::filesystem::path& from, const std::filesystem::path& to);
void empty_folder(const std::filesystem::path& folder);
// Inverts one byte in every file, in place.
void flip_bytes(const std::filesystem::path& folder, std::uint64_t seed);

}  // namespace tidewave::rehearse
