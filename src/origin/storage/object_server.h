// Answers shields' and peers' requests for stored bytes.
//
// Live reads start at once. Rewinds and repair take turns, a few at a time, so that checking their bytes
// never keeps the loop from publishing.
#pragma once

#include <deque>
#include <memory>

#include "cache/store/object_ref.h"
#include "origin/storage/copy_request.h"
#include "origin/storage/peer_fetcher.h"

namespace tidewave::origin {

class ObjectServer {
 public:
  ObjectServer(ObjectStore& store, PeerFetcher& fetcher, metrics::Registry& registry);

  // Falls back on the peers.
  void serve_shield(const cache::OriginFill& fill, const http::Responder& responder);
  // A GET or PUT under kCopyPath.
  void serve_peer(const http::Request& request, const http::Responder& responder);
  // A POST to kObjectBatchPath.
  void serve_batch(const http::Request& request, const http::Responder& responder);

 private:
  struct Read {
    Digest digest;
    http::Responder responder;
    Found found;
  };
  struct Batch {
    std::vector<Digest> digests;
    std::vector<Bytes> parts;
    std::size_t size = 0;
  };

  void take_copies(const http::Request& request, const http::Responder& responder);
  // Gives kCopyStored or kCopyNeedsBytes.
  void take_copy(const ObjectCopy& copy, Disk::Lane lane, const std::function<void(Result<char>)>& done);
  void join_stored(const ObjectCopy& copy, Disk::Lane lane, const Found& found);
  void continue_batch(const std::shared_ptr<Batch>& batch, const http::Responder& responder);
  void read(bool urgent, Read read);
  void start(Disk::Lane lane, const Read& read);
  void start_waiting_reads();

  ObjectStore& store_;
  PeerFetcher& fetcher_;
  metrics::Counter& shed_;
  std::deque<Read> waiting_;
  std::size_t background_reads_ = 0;
};

}  // namespace tidewave::origin
