#include "origin/storage/unread_inits.h"

namespace tidewave::origin {
namespace {

constexpr Duration kRetryPause = 5s;

// As migration/convert_resolve.cc leaves it.
bool is_unread(const ingest::File& file) {
  return file.reading.container == media::Container::kUnknown &&
         file.checksum() == file.object.digest.prefix() && !file.released;
}

// Of the init segments and keys that the runs of live events have listed.
std::vector<ingest::IngestRequest> unread_uploads(const ingest::Ledger& ledger) {
  std::vector<ingest::IngestRequest> uploads;
  const auto& tables = ledger.notes().tables();
  for (const auto& [channel, events] : ledger.state().channels()) {
    if (events->newest().ended) continue;
    for (const auto& [key, run] : ingest::of_channel(tables.runs, channel)) {
      const std::string folder = fmt::format("{}/{}", channel, ingest::name_key(run.label, ""));
      for (auto name = tables.names.lower_bound(folder);
           name != tables.names.end() && name->first.starts_with(folder); ++name) {
        const auto file = std::ranges::find_if(name->second.files, is_unread);
        if (!name->second.shared || file == name->second.files.end()) continue;
        uploads.push_back({.channel = channel,
                           .what = ingest::Uploaded{.path = name->first.substr(folder.size()),
                                                    .object = file->object,
                                                    .sample = file->sample},
                           .stamp = file->stamp,
                           .sender = {.label = run.label, .times = file->times}});
      }
    }
  }
  return uploads;
}

}  // namespace

void UnreadInits::read_all() {
  for (const ingest::IngestRequest& upload : unread_uploads(ledger_)) read(upload);
}

void UnreadInits::read(const ingest::IngestRequest& upload) {
  const Digest digest = std::get<ingest::Uploaded>(upload.what).object.digest;
  if (without_tracks_.contains(digest)) return;
  timer_ = scheduler_.after(kRetryPause, [this] {
    const Handle running = std::move(timer_);
    read_all();
  });
  const Found found = std::bind_front(&UnreadInits::submit, this, upload);
  store_.get(digest, Disk::Lane::kLiveRead, [this, digest, found](const std::optional<VerifiedBody>& body) {
    body ? found(body) : fetcher_.fetch(digest, /*urgent=*/true, found);
  });
}

void UnreadInits::submit(ingest::IngestRequest upload, const std::optional<VerifiedBody>& body) {
  if (!body) return;
  media::Reading& reading = std::get<ingest::Uploaded>(upload.what).reading;
  reading = media::read(body->bytes().view());
  if (reading.tracks.empty()) {
    without_tracks_.insert(body->digest());
  } else {
    replica_.submit(upload, [](const Result<ingest::IngestResult>&) {});
  }
}

}  // namespace tidewave::origin
