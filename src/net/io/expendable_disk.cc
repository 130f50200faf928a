#include "net/io/expendable_disk.h"

#include <future>
#include <list>
#include <mutex>
#include <thread>

#include "net/io/loop.h"

namespace tidewave::net {
namespace {

constexpr Duration kLongestWaitForDisk = 1s;

class ExpendableDisk final : public Disk {
 public:
  ExpendableDisk(Scheduler& scheduler, DiskOpener open) {
    side_->owner = &scheduler;
    thread_ = std::thread([side = side_, open = std::move(open)] {
      side->disk = open(side->loop);
      side->loop.run();
      side->disk = nullptr;
      side->closed.set_value();
    });
  }

  ~ExpendableDisk() override {
    {
      const std::lock_guard lock(side_->mutex);
      side_->owner = nullptr;
    }
    side_->loop.stop();
    const bool is_closed =
        side_->closed.get_future().wait_for(kLongestWaitForDisk) == std::future_status::ready;
    is_closed ? thread_.join() : thread_.detach();
  }

  void write(Lane lane, std::string path, Bytes content, Done done) override {
    pass_on(std::move(done), &Disk::write, lane, path, content);
  }
  void append(Lane lane, std::string path, Bytes content, Done done) override {
    pass_on(std::move(done), &Disk::append, lane, path, content);
  }
  void sync(Lane lane, std::string path, Done done) override {
    pass_on(std::move(done), &Disk::sync, lane, path);
  }
  void rename(Lane lane, std::string from, std::string to, Done done) override {
    pass_on(std::move(done), &Disk::rename, lane, from, to);
  }
  void remove(Lane lane, std::string path, Done done) override {
    pass_on(std::move(done), &Disk::remove, lane, path);
  }
  void read(Lane lane, std::string path, std::function<void(Result<std::optional<Bytes>>)> done) override {
    pass_on(std::move(done), &Disk::read, lane, path);
  }
  void list(Lane lane, std::string folder, std::function<void(Result<std::vector<File>>)> done) override {
    pass_on(std::move(done), &Disk::list, lane, folder);
  }

 private:
  // All that the thread touches.
  struct Side {
    Loop loop;
    Result<std::unique_ptr<Disk>> disk;
    std::promise<void> closed;
    std::mutex mutex;
    Scheduler* owner = nullptr;  // Null once it has let go.
  };

  // Callbacks stay on this side, as what they hold may be destroyed only on the owner's loop.
  template <class Outcome, class Operation, class... Arguments>
  void pass_on(std::function<void(Outcome)> done, Operation operation, const Arguments&... arguments) {
    const auto callback = std::make_shared<std::function<void(Outcome)>>(std::move(done));
    const auto deliver = [this, kept = callbacks_.insert(callbacks_.end(), callback),
                          weak = std::weak_ptr(callback)](Outcome outcome) {
      const auto alive = weak.lock();
      if (!alive) return;
      callbacks_.erase(kept);
      (*alive)(std::move(outcome));
    };
    const auto hand_back = [&side = *side_, deliver](Outcome outcome) {
      const std::lock_guard lock(side.mutex);
      if (side.owner != nullptr)
        side.owner->post([deliver, outcome = std::move(outcome)]() mutable { deliver(std::move(outcome)); });
    };
    side_->loop.post([&disk = side_->disk, operation, hand_back, arguments...] {
      disk ? std::invoke(operation, **disk, arguments..., hand_back) : hand_back(fail(disk.error()));
    });
  }

  std::shared_ptr<Side> side_ = std::make_shared<Side>();
  std::thread thread_;
  std::list<std::shared_ptr<void>> callbacks_;
};

}  // namespace

std::unique_ptr<Disk> open_expendable_disk(Scheduler& scheduler, DiskOpener open) {
  return std::make_unique<ExpendableDisk>(scheduler, std::move(open));
}

}  // namespace tidewave::net
