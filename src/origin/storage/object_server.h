// Answers shields' and peers' requests for stored bytes.
//
// Live reads start at once. Rewinds and repair take turns, a few at a time, so that checking their bytes
// never keeps the loop from publishing, and their replies yield the link.
#pragma once

#include <deque>
#include <memory>

#include "cache/store/object_ref.h"
#include "origin/storage/arrivals.h"
#include "origin/storage/background_sender.h"
#include "origin/storage/copy_request.h"
#include "origin/storage/peer_fetcher.h"
#include "origin/storage/replicator.h"

namespace tidewave::origin {

class ObjectServer {
 public:
  ObjectServer(Scheduler& scheduler, ObjectStore& store, PeerFetcher& fetcher, Arrivals& arrivals,
               const Replicator& replicator, metrics::Registry& registry);

  // Falls back on the peers.
  void serve_shield(const std::string& caller, const cache::OriginFill& fill,
                    const http::Responder& responder);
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
    std::string caller;
    std::vector<Digest> digests;
    std::vector<Bytes> parts;
    std::size_t size = 0;
  };

  void take_copies(const http::Request& request, const http::Responder& responder);
  // Gives kCopyStored or kCopyNeedsBytes.
  void take_copy(const ObjectCopy& copy, CopyTerms terms, const std::function<void(Result<char>)>& done);
  void join_stored(const ObjectCopy& copy, Disk::Lane lane, const Found& found);
  void continue_batch(const std::shared_ptr<Batch>& batch, const http::Responder& responder);
  void reply(bool urgent, const std::string& caller, const http::Responder& responder,
             http::Response response);
  void read(bool urgent, Read read);
  void start(Disk::Lane lane, const Read& read);
  void start_waiting_reads();

  ObjectStore& store_;
  PeerFetcher& fetcher_;
  Arrivals& arrivals_;
  metrics::Counter& shed_;
  BackgroundSender background_;
  std::deque<Read> waiting_;
  std::size_t background_reads_ = 0;
};

}  // namespace tidewave::origin
