#include "ops/push/origins_watch.h"

#include "ops/push/pusher.h"

namespace tidewave::ops {

OriginsWatch::OriginsWatch(Scheduler& loop, const config::Cluster& cluster, Changed changed)
    : loop_(loop), file_(cluster.file), cluster_id_(cluster.id), changed_(std::move(changed)) {
  look_later();
}

void OriginsWatch::look_later() {
  timer_ = loop_.after(1s, [this] { look(); });
}

// A large fleet's file takes too long to parse on the loop that delivers the stream.
void OriginsWatch::look() {
  std::error_code unreadable;
  const auto written = last_write_time(file_, unreadable);
  if (unreadable || written == written_) return look_later();
  loop_.offload(Scheduler::Lane::kLong, [this, file = file_, written] {
    auto cluster = std::make_shared<Result<config::Cluster>>(config::load(file));
    return [this, cluster, written] {
      if (*cluster) written_ = written;
      if (*cluster && (*cluster)->id == cluster_id_) changed_(ingest_urls(**cluster));
      look_later();
    };
  });
}

}  // namespace tidewave::ops
