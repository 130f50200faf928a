#include "node/process_metrics.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

#include "base/log.h"
#include "net/http/server.h"
#include "net/io/memory_budget.h"

namespace tidewave::node {
namespace {

const metrics::CounterDef kCpu{"process_cpu_seconds_total",
                               "Processor time used, in the process and in the kernel."};
const metrics::GaugeDef kMemory{"process_resident_memory_bytes", "Memory in use."};
const metrics::GaugeDef kDescriptors{"tidewave_descriptor_use_ratio",
                                     "Open connections, as a share of what the descriptor limit allows."};
const metrics::GaugeDef kHeld{"tidewave_connection_memory_bytes", "Memory that clients' connections hold."};
const metrics::GaugeDef kHeldLimit{"tidewave_connection_memory_limit_bytes",
                                   "The most that clients' connections may hold."};
const metrics::CounterDef kShed{"tidewave_connections_shed_total",
                                "Connections closed for holding too much memory."};
const metrics::CounterDef kDroppedLines{"tidewave_log_lines_dropped_total",
                                        "Log lines lost because standard error was blocked or too slow."};

void raise_to(metrics::Counter& counter, double total) {
  counter.Increment(total - counter.Value());
}

double resident_bytes() {
  double virtual_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages;
  return resident_pages * getpagesize();
}

}  // namespace

void collect_process_metrics(metrics::Registry& registry) {
  raise_to(registry.counter(kCpu), static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  raise_to(registry.counter(kDroppedLines), static_cast<double>(log::dropped_lines()));
  registry.gauge(kMemory).Set(resident_bytes());
  registry.gauge(kDescriptors).Set(net::descriptor_use());
  const net::ConnectionMemory memory = net::connection_memory();
  registry.gauge(kHeld).Set(static_cast<double>(memory.held));
  registry.gauge(kHeldLimit).Set(static_cast<double>(memory.limit));
  raise_to(registry.counter(kShed), static_cast<double>(memory.shed));
}

}  // namespace tidewave::node
