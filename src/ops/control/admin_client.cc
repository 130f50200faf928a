#include "ops/control/admin_client.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/admin_messages.h"
#include "base/text.h"
#include "config/host_settings.h"
#include "config/joined_edges.h"
#include "config/machine_tls.h"
#include "config/settings.h"
#include "net/client/client.h"
#include "net/io/descriptor_limit.h"
#include "net/io/loop.h"

namespace tidewave::ops {
namespace {

using config::NodeConfig;
using Outcome = tl::expected<http::Response, net::ClientFailure>;

constexpr std::size_t kLargestReply = std::size_t{16} << 20;

using Clock = std::chrono::steady_clock;

struct Question {
  std::string node;
  Address address;
  net::ClientOptions options;
  Call call;
  Result<std::string>* reply = nullptr;
  // For an order. `call` first fetches the node's report, from which this makes the order's own.
  std::function<Call(const NodeReport&)> order_for;
};

Result<std::string> text_of(const Outcome& outcome) {
  if (!outcome) return fail("{}", outcome.error().message);
  std::string_view body = outcome->body.view();
  if (outcome->status == 200) return std::string(body);
  return fail("{}", trim(take_until(body, '\n')).substr(0, 1000));
}

// Asks a share of the nodes, and keeps its connections to them for the next time.
class Worker {
 public:
  std::vector<Question> questions;

  void ask_all(Clock::time_point deadline) {
    for (const Question& question : questions) ask(question);
    loop_.run_until([this] { return unanswered_.empty(); },
                    std::chrono::duration_cast<Duration>(deadline - Clock::now()));
    for (const std::string& node : std::exchange(unanswered_, {})) connections_.erase(node);
    questions.clear();
  }

 private:
  // `was_resent`: the node may have had the call twice.
  using OnOutcome = std::function<void(const Outcome&, bool was_resent)>;

  void ask(const Question& question) {
    send(question, question.call, [this, &question](const Outcome& outcome, bool /*was_resent*/) {
      if (!question.order_for) return finish(question, text_of(outcome));
      const auto report = text_of(outcome).and_then(decode_report);
      report ? give_order(question, *report) : finish(question, fail(report.error()));
    });
  }

  void give_order(const Question& question, const NodeReport& report) {
    send(question, question.order_for(report), [this, &question](const Outcome& outcome, bool was_resent) {
      // Another command's order came first, so this one needs a newer ticket.
      if (outcome && outcome->status == kOrderLapsed && !was_resent) return ask(question);
      finish(question, text_of(outcome));
    });
  }

  void send(const Question& question, const Call& call, const OnOutcome& done, bool is_resent = false) {
    unanswered_.insert(question.node);
    auto& connection = connections_[question.node];
    if (!connection || !connection->usable()) {
      connection = std::make_unique<net::ClientConnection>(loop_, question.address, question.options);
    }
    Call sent = call;
    sent.max_reply_size = kLargestReply;
    connection->send(sent, [=, this, &question](const Outcome& outcome) {
      const bool is_stale = !outcome && outcome.error().kind == net::ClientFailure::Kind::kStale;
      is_stale ? send(question, call, done, true) : done(outcome, is_resent);
    });
  }

  void finish(const Question& question, Result<std::string> reply) {
    *question.reply = std::move(reply);
    unanswered_.erase(question.node);
  }

  net::Loop loop_;
  std::map<std::string, std::unique_ptr<net::ClientConnection>> connections_;
  std::set<std::string> unanswered_;
};

class Client final : public AdminClient {
 public:
  // Thousands of TLS handshakes are too many for one core.
  Client(const config::Cluster& cluster, std::shared_ptr<net::TlsClient> tls)
      : cluster_(cluster),
        tls_(std::move(tls)),
        workers_(std::clamp<std::size_t>(cluster.nodes.size() / 32, 1, std::thread::hardware_concurrency())) {
  }

  Replies get(Nodes nodes, const std::string& path, Duration timeout) override {
    return ask(nodes, Clock::now() + timeout, path, {});
  }

  Replies order(Nodes nodes, const Command& command, Duration timeout) override {
    const auto token = read_secret(cluster_, config::secret::kAdminToken);
    if (!token) return {nodes.size(), fail("this needs the admin credential: {}", token.error().message)};
    const auto deadline = Clock::now() + timeout;
    return ask(nodes, deadline, kStatusPath, [&](const NodeConfig& node, const NodeReport& report) {
      std::string order =
          encode_order({command, report.incarnation, report.ticket, (deadline - Clock::now()) / 1ms});
      // A node that is waiting for its upgrade takes a signature of its name, which no newer one does.
      const std::string message = report.ticket == 0 ? node.name : order_message(node.name, order);
      return Call{.method = http::Method::kPost,
                  .target = kCommandPath,
                  .headers = bearer_header(config::sign(message, *token)),
                  .body = Bytes(std::move(order))};
    });
  }

 private:
  using OrderFor = std::function<Call(const NodeConfig&, const NodeReport&)>;

  Replies ask(Nodes nodes, Clock::time_point deadline, const std::string& path, const OrderFor& order_for) {
    Replies replies(nodes.size(), fail("{}", kNoAnswer));
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      const NodeConfig& node = *nodes[i];
      Question question{node.name,
                        admin_address(cluster_, node),
                        {.tls = node.control_port != 0 ? tls_.get() : nullptr,
                         .tls_name = node.joined_cell ? config::joined_certificate_name(node.site) : ""},
                        {.target = path},
                        &replies[i]};
      if (order_for) question.order_for = std::bind_front(order_for, std::cref(node));
      workers_[std::hash<std::string>()(node.name) % workers_.size()].questions.push_back(
          std::move(question));
    }
    std::vector<std::jthread> threads;
    threads.reserve(workers_.size());
    for (Worker& worker : workers_) threads.emplace_back([&] { worker.ask_all(deadline); });
    threads.clear();
    return replies;
  }

  const config::Cluster& cluster_;
  std::shared_ptr<net::TlsClient> tls_;
  std::vector<Worker> workers_;
};

}  // namespace

Address admin_address(const config::Cluster& cluster, const NodeConfig& node) {
  if (node.control_port != 0) return {node.host, node.control_port};
  const auto ip = config::settings_of<config::HostSettings>(cluster, node).admin_ip();
  // The operator's own loopback is not that of another machine.
  return {ip && *ip != "127.0.0.1" ? *ip : node.host, node.admin_port};
}

Result<std::unique_ptr<AdminClient>> AdminClient::open(const config::Cluster& cluster) {
  net::raise_descriptor_limit();
  if (!cluster.mutual_tls) return std::make_unique<Client>(cluster, nullptr);
  auto tls = net::TlsClient::load(machine_tls_files(cluster));
  if (!tls) return fail(tls.error());
  return std::make_unique<Client>(cluster, std::move(*tls));
}

}  // namespace tidewave::ops
