// The interfaces through which protocol code reaches time, the network and the disk. net/ implements these
// for real, and tests/sim in simulation.
//
// Callbacks run on the owner's loop, and never from inside the call that registered them. A node is destroyed
// only after its loop has stopped, so its callbacks may capture `this`.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/fleet.h"
#include "base/http.h"
#include "base/result.h"
#include "base/time.h"

namespace tidewave {

// A timer or call in progress. Destroying or replacing it cancels it, also from inside its own callback.
class Pending {
 public:
  virtual ~Pending() = default;
};
using Handle = std::unique_ptr<Pending>;

class Scheduler {
 public:
  virtual ~Scheduler() = default;

  // Reads the clock afresh on every call: a cached time is wrong after a pause.
  virtual Instant now() const = 0;
  virtual WallTime wall_time() const = 0;
  // For jitter and choices, not for secrets.
  virtual std::uint64_t random() = 0;

  [[nodiscard]] virtual Handle after(Duration delay, std::function<void()> task) = 0;
  // Runs `task` soon, in order of posting. The only call that other threads may make.
  virtual void post(std::function<void()> task) = 0;

  // Each lane has a thread of its own, so that work of seconds cannot hold up work of milliseconds. Only
  // kDisk may touch a file, as that can take for ever.
  enum class Lane : std::uint8_t { kShort, kLong, kDisk };
  // Runs `work` off the loop, in order within its lane, and then the task that it gives on the loop. The work
  // may touch only what it owns: the node can be gone before it ends.
  using Work = std::function<std::function<void()>()>;
  virtual void offload(Lane lane, Work work) = 0;
};

class GrowingBody;

// A request to another node.
struct Call {
  http::Method method = http::Method::kGet;
  std::string target;
  std::string headers;  // Whole lines.
  Bytes body;
  Duration timeout = 5s;  // For the whole exchange.
  std::size_t max_reply_size = std::size_t{256} << 20;
  // Optional. Told how much of the reply's body has come: first 0, when its head has.
  std::function<void(std::size_t)> on_progress;
  // Urgent calls have connections of their own, and so never wait for one behind the others.
  bool is_urgent = false;
  // The reply will be checked against a digest and cached, so the transport may prepare both as it comes.
  bool expects_object = false;

  // With both of these, a call that has a body offers to become a stream: messages in both directions, whole
  // and in order, on a connection of its own. The server accepts by pushing one (http::Responder::push), or
  // declines with an ordinary reply. Once it has accepted, `timeout` no longer applies, `max_reply_size` and
  // `on_progress` apply to each message, and the call can end only with an error.
  using Writer = std::function<void(const Bytes& message)>;  // Does nothing once the stream has ended.
  std::function<void(Writer)> on_open;
  std::function<void(const Bytes& message)> on_message;

  std::shared_ptr<GrowingBody> growing_body;  // Optional, in place of `body`.
};

// Calls run side by side, each on a connection of its own, so they may overtake each other. The transport
// presents this node's token. A call that failed or was cancelled may still have been delivered.
class Transport {
 public:
  using Done = std::function<void(Result<http::Response>)>;

  virtual ~Transport() = default;
  [[nodiscard]] virtual Handle send(const Address& to, Call call, Done done) = 0;

  // For what reaches a node through others. A transport that belongs to no node signs and believes nothing.
  virtual std::string sign(std::string_view /*message*/) const { return {}; }
  // None unless a listed node that this one calls, or is called by, made the signature.
  virtual std::optional<Caller> signer_of(std::string_view /*message*/,
                                          std::string_view /*signature*/) const {
    return std::nullopt;
  }
};

// One node's data folder, with paths relative to it. Operations run side by side: for an order, start the
// next from the callback. Nothing is sure to survive a power cut until it is synced.
class Disk {
 public:
  // Each lane has workers of its own, so that none can hold up another.
  enum class Lane : std::uint8_t { kPublish, kLiveRead, kBackground, kJournal, kPriority };
  struct File {
    std::string name;
    std::uint64_t size = 0;
  };
  using Done = std::function<void(Result<>)>;

  virtual ~Disk() = default;

  // Creates or replaces a file, and creates its folders.
  virtual void write(Lane lane, std::string path, Bytes content, Done done) = 0;
  // Fails if there is no such file. A failure may leave part of `content` appended.
  virtual void append(Lane lane, std::string path, Bytes content, Done done) = 0;
  // Makes the file's content and its name durable.
  virtual void sync(Lane lane, std::string path, Done done) = 0;
  // Atomic. Durable once `to` is synced.
  virtual void rename(Lane lane, std::string from, std::string to, Done done) = 0;
  // Succeeds if there is no such file.
  virtual void remove(Lane lane, std::string path, Done done) = 0;
  // Gives no value if there is no such file.
  virtual void read(Lane lane, std::string path, std::function<void(Result<std::optional<Bytes>>)> done) = 0;
  // The files directly inside `folder`, by name; none if it does not exist.
  virtual void list(Lane lane, std::string folder, std::function<void(Result<std::vector<File>>)> done) = 0;
};

}  // namespace tidewave
