#include "base/log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <nlohmann/json.hpp>

namespace tidewave::log {
namespace {

constexpr std::size_t kQueuedLines = 2048;

std::shared_ptr<spdlog::logger> logger;

std::string quote(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void write(spdlog::level::level_enum level, std::string_view message, Fields fields) {
  if (!logger) return;
  std::string line = "\"message\":" + quote(message);
  for (const Field& field : fields) line += fmt::format(",\"{}\":{}", field.name, quote(field.value));
  logger->log(level, line);
}

}  // namespace

void start(std::string_view node_name) {
  spdlog::init_thread_pool(kQueuedLines, 1);
  logger = spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(quote(node_name));
  logger->set_pattern(R"({"time":"%Y-%m-%dT%T.%eZ","level":"%l","node":%n,%v})",
                      spdlog::pattern_time_type::utc);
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
