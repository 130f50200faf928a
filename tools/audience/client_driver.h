// Joins one client to a real connection and a real clock.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "audience/copies.h"
#include "audience/dialer.h"
#include "audience/handover.h"
#include "audience/library/browser.h"
#include "audience/player.h"
#include "audience/timer_wheel.h"

namespace tidewave::audience {

// What the drivers of one process share.
struct DriverContext {
  Duration now() const { return scheduler.now() - start; }

  Scheduler& scheduler;
  Instant start;
  SharedState& shared;
  Dialer& dialer;
  Copies& copies;
  Handover* handover = nullptr;  // Needed if an edge of the plan has another audience.
  TimerWheel wheel;
};

class ClientDriver final : public Link, private net::ReplyReader {
 public:
  // `id` is its alarm in the context's timer wheel.
  ClientDriver(DriverContext& context, std::size_t id) : context_(context), id_(id) {}

  // Call one of these, once.
  void start_viewer(const Viewer& viewer);
  void start_newcomer(const Newcomer& newcomer);
  // The client's link must be this driver.
  void start_client(std::unique_ptr<Client> client);

  void step(Duration now);
  void leave(Duration now);
  // None unless a viewer who plays is started.
  Player* player() const { return player_; }

  void get(std::size_t edge, std::string_view target, std::size_t bytes_per_second) override;
  void send_copy(std::size_t edge, std::string_view target) override;
  void hang_up() override;

 private:
  void on_head(const net::ReplyHead& head) override;
  void on_body(std::string_view piece) override;
  void on_complete() override;
  void on_failure(const net::ClientFailure& failure) override;
  void become(const Viewer& viewer);
  void start_player(std::unique_ptr<Player> player);
  void hand_over(std::size_t edge, std::string_view target);
  void send(std::size_t edge, std::string_view target, std::size_t bytes_per_second);
  void idle(Duration now);
  void connect(std::size_t edge);
  std::unique_ptr<ViewerConnection> dial(std::size_t edge);
  void load_with_library(std::string_view target);
  void take_from_library(Duration now);

  DriverContext& context_;
  std::size_t id_;
  std::unique_ptr<Client> client_;
  Player* player_ = nullptr;
  std::unique_ptr<ViewerConnection> connection_;
  std::size_t edge_ = 0;  // Where the connection goes.
  std::vector<std::pair<std::size_t, std::unique_ptr<ViewerConnection>>> spares_;  // By edge, oldest first.
  std::unique_ptr<library::Browser>
      browser_;             // It has the connections of an admitted viewer with the library.
  std::string backups_;     // As its master playlist named them.
  std::optional<int> isp_;  // A viewer's. A probe belongs wherever it is.
  Viewer viewer_;           // A probe has no habit and no library.
  Handle handing_over_;
};

}  // namespace tidewave::audience
