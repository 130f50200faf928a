#include "base/log.h"

#include <spdlog/async.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

namespace tidewave::log {
namespace {

constexpr std::size_t kQueuedLines = 2048;

// Never destroyed: that would wait for the writing thread, which may be blocked for ever.
struct Log {
  std::shared_ptr<spdlog::details::thread_pool> writer;
  std::shared_ptr<spdlog::logger> logger;
};
const Log* the_log = nullptr;

// Writes to the descriptor itself. A write blocked inside stdio would hold a lock that exit() needs.
class StandardErrorSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
  }
  void flush_() override {}
};

std::string quote(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void write(spdlog::level::level_enum level, std::string_view message, Fields fields) {
  if (the_log == nullptr) return;
  std::string line = "\"message\":" + quote(message);
  for (const Field& field : fields) line += fmt::format(",\"{}\":{}", field.name, quote(field.value));
  the_log->logger->log(level, line);
}

}  // namespace

void start(std::string_view node_name) {
  const auto writer = std::make_shared<spdlog::details::thread_pool>(kQueuedLines, 1);
  const auto logger =
      std::make_shared<spdlog::async_logger>(quote(node_name), std::make_shared<StandardErrorSink>(), writer,
                                             spdlog::async_overflow_policy::overrun_oldest);
  logger->set_pattern(R"({"time":"%Y-%m-%dT%T.%eZ","level":"%l","node":%n,%v})",
                      spdlog::pattern_time_type::utc);
  the_log = new Log{writer, logger};
}

void finish() {
  constexpr int kLongestWaitMs = 300;
  if (the_log == nullptr) return;
  // The queue is empty once this marker has been taken, and so every line before it has been written.
  the_log->logger->flush();
  for (int waited = 0; waited < kLongestWaitMs && the_log->writer->queue_size() > 0; ++waited) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

std::uint64_t dropped_lines() {
  return the_log == nullptr ? 0 : the_log->writer->overrun_counter();
}

void info(std::string_view message, Fields fields) {
  write(spdlog::level::info, message, fields);
}

void warn(std::string_view message, Fields fields) {
  write(spdlog::level::warn, message, fields);
}

void error(std::string_view message, Fields fields) {
  write(spdlog::level::err, message, fields);
}

}  // namespace tidewave::log
