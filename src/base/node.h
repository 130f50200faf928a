// What an operator can ask of a node of any role, through its admin port.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tidewave {

struct Problem {
  enum class Severity : std::uint8_t { kNotice, kWarning, kCritical };

  Severity severity = Severity::kWarning;
  std::string text;
};

// What keeps an origin from publishing with the others. Commands decide by these, and never by the wording of
// a Problem.
struct Hindrance {
  enum class Kind : std::uint8_t {
    kUnknown,  // To this release.
    kNoContact,
    kOtherHistory,
    kCannotVote,
    kCannotStore,
    kAwaitsPeer,   // It has started, and will join once it has heard that one peer.
    kEmptyFolder,  // Its folder is empty, damaged or old, and it has not heard both peers.
  };

  Kind kind = Kind::kUnknown;
  std::string peer;  // Empty unless it concerns one peer.

  bool operator==(const Hindrance&) const = default;
};

struct NodeStatus {
  using Figures = std::map<std::string, double>;

  Figures figures;
  std::map<std::string, Figures> channels;
  std::vector<Problem> problems;
  std::vector<Hindrance> hindrances;
};

// The prefix of figures that name missing host tuning, such as a sysctl. They are advice, not a Problem.
inline constexpr const char* kLacks = "lacks ";

// In the Problem that names a live event's settings which have been changed since it began.
inline constexpr std::string_view kWaitsForNextEvent = "only its next event takes the new";

// The figure, or 0 if there is none.
inline double figure(const NodeStatus::Figures& figures, const std::string& name) {
  const auto found = figures.find(name);
  return found == figures.end() ? 0 : found->second;
}

// An operator's command, whose admin token has been checked.
struct Command {
  std::string name;
  std::map<std::string, std::string> arguments;
  Duration time_left{};  // For how much longer the operator waits. The node that takes it sets this.
};

// Called on the node's first loop.
class Node {
 public:
  using CommandDone = std::function<void(Result<std::string>)>;

  virtual ~Node() = default;

  // Succeeds once the node can do its job. The error says what it is waiting for.
  virtual Result<> ready() const = 0;
  virtual NodeStatus status() const = 0;
  virtual void command(const Command& command, CommandDone done) {
    done(fail("this node's role has no command \"{}\"", command.name));
  }
};

}  // namespace tidewave
