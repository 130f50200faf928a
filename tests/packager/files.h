// Gives segments their files: names, bytes, init segments and keys.
#pragma once

#include <map>

#include "media/mend.h"
#include "packager/broadcast.h"
#include "support/segments.h"

namespace tidewave::packager {

class Files {
 public:
  Files(Broadcast& broadcast, int window);

  void write(Segment& segment);
  // What the copy for this origin sends.
  std::string copy_of(const Segment& segment, int origin) const;
  std::string_view key_method() const { return encrypts_whole_ ? "AES-128" : "SAMPLE-AES"; }
  std::string playlist_path(const std::string& rendition) const;

 private:
  const File* file(const Segment& segment, const std::string& name, std::string bytes,
                   const std::string& label);
  std::string maker(const Segment& segment) const;
  Duration timestamp(const Segment& segment) const;
  std::string with_frames(Segment& segment, const segments::Clip& clip);
  void write_init(Segment& segment);
  void write_key(Segment& segment);

  Broadcast& broadcast_;
  const Plan& plan_;
  Dice roll_ = plan_.dice("files");
  const int ring_;
  const int segments_per_key_ = roll_.among({1, 2, 3, 5, 1000});
  const bool encrypts_whole_ = roll_.percent(70);
  const bool states_iv_ = roll_.percent(30) || !encrypts_whole_;
  const bool has_same_init_ = roll_.percent(30);
  const bool has_packed_audio_ = roll_.percent(30);
  const bool ads_have_own_clock_ = roll_.percent(50);
  // Timestamps follow the input's, which wrap in MPEG-TS, and do not begin again at each start.
  const bool copies_timestamps_ = roll_.percent(30);
  const Duration wraps_at_ = roll_.between(0s, 120s);
  std::map<std::string, media::Mender> menders_;  // By rendition.
  std::map<std::tuple<const Run*, std::string, std::string>, const File*> written_;
};

}  // namespace tidewave::packager
