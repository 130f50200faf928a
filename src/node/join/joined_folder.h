// The folder of an edge that joins by itself. It gets what `tidewave export` would have written for a listed
// host, so the rest of the process runs as any edge does. Only the edge's key in it is worth keeping.
// Belongs to the first loop.
#pragma once

#include "config/join_token.h"
#include "net/client/transport.h"
#include "node/join/client.h"
#include "node/join/options.h"
#include "timeline/state.h"

namespace tidewave::node {

Result<config::JoinToken> read_join_token(const std::filesystem::path& file);
Result<std::vector<Address>> read_join_urls(const std::vector<std::string>& urls, bool has_tls);

class JoinedFolder {
 public:
  // On success, whether any file has changed.
  using Synced = std::function<void(const tl::expected<bool, JoinFailure>&)>;

  // Joins, and runs the loop until then. `cluster` is the one in force, and may be empty at first.
  static Result<std::unique_ptr<JoinedFolder>> join(net::Loop& loop, const JoinOptions& options,
                                                    const config::Cluster& cluster);

  // Brings the files up to date, and joins again if the lease has expired. If `revision` is given and one
  // shield offers another cluster.toml, others are asked.
  void sync(const std::string& revision, Synced done);
  // Whether it is time for that. It is soon if the edge seems to be shut out, or has missed a change.
  bool is_due(const timeline::Membership& newest, bool is_served) const;

  // The newest shared keys that it knows of, whether or not they have been written.
  decltype(config::Cluster::sent_secrets) keys_in(const timeline::State& state) const;
  void note_keys_taken(const timeline::State& state) { taken_files_ = newest_files(state); }
  // Whether they have changed since.
  bool has_newer_keys(const timeline::State& state) const;

  // As after a restore that has undone later rules.
  bool has_withdrawn_certificate(const timeline::State& state) const;

  std::filesystem::path file() const { return options_.dir / "cluster.toml"; }
  const std::filesystem::path& token_file() const { return options_.token_file; }
  const std::string& name() const { return welcome_.edge.name; }
  const std::string& admin_key() const { return token_.admin_key; }
  // One that has only this edge, for until the timeline has come.
  std::shared_ptr<const timeline::Membership> own_membership() const;
  bool is_listed_in(const timeline::Membership& membership) const;
  bool is_revoked_in(const timeline::Membership& membership) const;
  // Whether a new process would find its token.
  Result<> can_start_again() const;
  // What starts this edge again.
  std::vector<std::string> command() const;

 private:
  JoinedFolder(net::Loop& loop, JoinOptions options, config::JoinToken token, const config::Cluster& cluster);

  Result<> check_ports() const;
  Result<> open_folder();
  void read_last_file();
  Result<> open_transport();
  bool has_files_of(const timeline::Membership& membership) const;
  const Bytes& newest_files(const timeline::State& state) const;
  void ask(Duration limit, const std::string& revision, Synced done);
  void take(const Welcome& welcome, const Synced& done);
  void write(std::function<Result<>()> work, const std::function<void(const Result<>&)>& done);

  net::Loop& loop_;
  JoinOptions options_;
  config::JoinToken token_;
  const config::Cluster& cluster_;
  // Until there is a cluster in force: those of --join, and of the folder's cluster.toml.
  std::vector<Address> first_shields_;
  config::Revoked first_revoked_;
  std::string first_revision_;
  std::string secret_;  // The edge's own.
  JoinRequest request_;
  Welcome welcome_;  // The last, without the file.
  Bytes taken_files_;
  Bytes written_files_;
  std::size_t writes_ = 0;       // Under way.
  std::size_t revocations_ = 0;  // How many `cluster_` had when it last asked.
  Instant asked_at_;
  bool has_failed_ = false;
  Duration period_{};

  std::shared_ptr<net::TlsClient> tls_;
  std::optional<net::PooledTransport> transport_;
  std::optional<JoinClient> client_;
};

}  // namespace tidewave::node
