#include "ops/admin_client.h"

#include <algorithm>
#include <thread>

#include "base/admin_messages.h"
#include "base/text.h"
#include "config/host_settings.h"
#include "config/machine_tls.h"
#include "config/settings.h"
#include "net/client.h"
#include "net/descriptor_limit.h"
#include "net/loop.h"

namespace tidewave::ops {
namespace {

using config::NodeConfig;
using Outcome = tl::expected<http::Response, net::ClientFailure>;

constexpr std::size_t kLargestReply = std::size_t{16} << 20;

struct Question {
  std::string node;
  Address address;
  const net::TlsClient* tls = nullptr;
  Call call;
  Result<std::string>* reply = nullptr;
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

  void ask_all(std::chrono::steady_clock::time_point deadline) {
    for (const Question& question : questions) ask(question);
    loop_.run_until([this] { return unanswered_.empty(); },
                    std::chrono::duration_cast<Duration>(deadline - std::chrono::steady_clock::now()));
    unanswered_.clear();
    questions.clear();
  }

 private:
  using Connections = std::map<std::string, std::unique_ptr<net::ClientConnection>>;

  void ask(const Question& question) {
    auto kept = idle_.extract(question.node);
    auto& connection = unanswered_[question.node];
    connection = kept && kept.mapped()->usable()
                     ? std::move(kept.mapped())
                     : std::make_unique<net::ClientConnection>(loop_, question.address,
                                                               net::ClientOptions{.tls = question.tls});
    connection->send(question.call, [this, &question](const Outcome& outcome) {
      if (!outcome && outcome.error().kind == net::ClientFailure::Kind::kStale) return ask(question);
      *question.reply = text_of(outcome);
      idle_.insert(unanswered_.extract(question.node));
    });
  }

  net::Loop loop_;
  Connections idle_;
  Connections unanswered_;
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
    return ask(nodes, timeout, [&](const NodeConfig&) { return Call{.target = path}; });
  }

  Replies order(Nodes nodes, const Command& command, Duration timeout) override {
    const auto token = read_secret(cluster_, config::secret::kAdminToken);
    if (!token) return {nodes.size(), fail("this needs the admin credential: {}", token.error().message)};
    return ask(nodes, timeout, [&](const NodeConfig& node) {
      return Call{.method = http::Method::kPost,
                  .target = kCommandPath,
                  .headers = bearer_header(config::sign(node.name, *token)),
                  .body = Bytes(encode_command(command))};
    });
  }

 private:
  Replies ask(Nodes nodes, Duration timeout, const std::function<Call(const NodeConfig&)>& call_for) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    Replies replies(nodes.size(), fail("no answer in time"));
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      const NodeConfig& node = *nodes[i];
      Question question{node.name, admin_address(cluster_, node),
                        node.control_port != 0 ? tls_.get() : nullptr, call_for(node), &replies[i]};
      question.call.max_reply_size = kLargestReply;
      workers_[std::hash<std::string>()(node.name) % workers_.size()].questions.push_back(
          std::move(question));
    }
    std::vector<std::jthread> threads;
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
