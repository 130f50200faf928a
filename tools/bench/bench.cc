#include "bench/bench.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <map>

#include "base/text.h"
#include "bench/meter.h"
#include "bench/series.h"
#include "net/io/descriptor_limit.h"
#include "path/path.h"

namespace tidewave::bench {
namespace {

namespace fs = std::filesystem;
using Kind = Contender::Kind;

constexpr std::size_t kLoadCoresPerEdgeCore = 8;
constexpr std::size_t kPathCoresPerEdgeCore = 16;

bool uses_path(const Options& options) {
  return std::ranges::any_of(options.cells, &Cell::on_path);
}

void choose_cores(Options& options) {
  Cores& load = options.method.load_cores;
  Cores& path = options.method.path_cores;
  Cores free = allowed_cores();
  const bool roomy = free.size() >= 4;
  for (const Cores* taken : {&options.edge_cores, &options.tree_cores, &load, &path}) {
    for (const int core : *taken) std::erase(free, core);
  }
  const auto fill = [&](Cores& cores, std::size_t count, const Cores& otherwise) {
    if (!cores.empty()) return;
    for (; cores.size() < count && !free.empty(); free.pop_back()) cores.push_back(free.back());
    if (cores.empty()) cores = otherwise;
  };
  // The last core often takes the disk's interrupts, which the edge would be charged.
  if (roomy && free.size() > 2) fill(options.tree_cores, 1, {});
  fill(options.edge_cores, 1, allowed_cores());
  if (uses_path(options) && free.size() > 1)
    fill(path, std::min(kPathCoresPerEdgeCore * options.edge_cores.size(), free.size() / 2), {});
  fill(load, kLoadCoresPerEdgeCore * options.edge_cores.size(), options.edge_cores);
  fill(options.tree_cores, 0, load);
}

void describe(const Options& options) {
  std::string congestion;
  std::ifstream("/proc/sys/net/ipv4/tcp_congestion_control") >> congestion;
  fmt::print(stderr, "The edge runs on cores {}, the load on {} and the tree on {}, with {} by default.\n",
             options.edge_cores, options.method.load_cores, options.tree_cores, congestion);
  if (options.method.measure == Measure::kViewers)
    fmt::print(stderr, "On loopback a connection stands for several viewers.\n");
}

// Says why not, if the path cannot be measured here.
Result<> check_path(const Options& options) {
  constexpr double kMeterTolerance = 0.02;
  if (geteuid() != 0) return fail("it needs root");
  if (options.method.path_cores.empty()) return fail("it needs three cores");
  if (const auto made = path::Path::make({.interrupt_cores = options.edge_cores}); !made)
    return fail(made.error());
  const Result<MeterCheck> meter = check_meter(options.edge_cores.front());
  if (!meter) return fail(meter.error());
  fmt::print(stderr,
             "The path runs on cores {}. The meter reads {:.1f}% of the idle core, and {:.1f}% for a load of "
             "{:.1f}%.\n",
             options.method.path_cores, 100 * meter->idle, 100 * meter->measured, 100 * meter->known);
  if (meter->measured < meter->known - kMeterTolerance)
    return fail("the meter misses some of the core's time");
  return {};
}

Result<std::vector<Figure>> run_in_new_folder(Setup setup, const Method& method) {
  std::string folder = fs::temp_directory_path() / "tidewave-bench-XXXXXX";
  if (mkdtemp(folder.data()) == nullptr) return fail("cannot make {}: {}", folder, std::strerror(errno));
  setup.folder = folder;
  auto figures = run_trial(setup, method);
  std::error_code ignored;
  fs::remove_all(folder, ignored);
  return figures;
}

std::string name_of(const Cell& cell) {
  return fmt::format("{}{}.{}", cell.on_path ? "path." : "", cell.full_size ? "full" : "small",
                     cell.tls ? "tls" : "http");
}

// A series for each contender.
Result<std::vector<Series>> run_cell(const Options& options, const Cell& cell, int& failures) {
  const std::size_t count = options.contenders.size();
  std::vector<Series> results(count);
  for (int round = 0; round < options.rounds; ++round) {
    for (std::size_t turn = 0; turn < count; ++turn) {
      const std::size_t index = (turn + round) % count;
      const Contender& contender = options.contenders[index];
      const auto figures =
          run_in_new_folder({contender, cell, options.edge_cores, options.ladder}, options.method);
      if (const Result<> going_on = rest(0s); !going_on) return fail(going_on.error());
      fmt::print(stderr, "{}.{}, round {}: {}\n", name_of(cell), contender.name, round + 1,
                 figures ? one_line(*figures) : "FAILED: " + figures.error().message);
      results[index].add_round(figures.value_or(std::vector<Figure>()));
      failures += figures ? 0 : 1;
    }
  }
  return results;
}

}  // namespace

Result<Contender> parse_contender(std::string_view text) {
  const std::map<std::string_view, std::pair<Kind, std::string>> known{
      {"tidewave", {Kind::kTidewave, daemon_program()}},
      {"nginx", {Kind::kNginx, "/usr/sbin/nginx"}},
      {"ats", {Kind::kTrafficServer, "/usr/bin/traffic_server"}},
      {"haproxy", {Kind::kHaproxy, "/usr/sbin/haproxy"}},
      {"varnish", {Kind::kVarnish, "/usr/sbin/varnishd"}}};
  // A folder's name may hold an @ too.
  const std::size_t at = std::min(text.find('@', text.rfind('/') + 1), text.size());
  std::string_view suffixes = text.substr(at);
  text.remove_suffix(suffixes.size());
  const auto kind = known.find(take_until(text, ':'));
  if (kind == known.end()) return fail("an edge is one of tidewave, nginx, ats, haproxy and varnish");
  Contender contender{std::string(kind->first), kind->second.first, kind->second.second};
  if (!text.empty()) {
    contender.name = take_until(text, '=');
    if (contender.name.empty() || text.empty()) return fail("write {}:NAME=PROGRAM", kind->first);
    contender.program = fs::absolute(text);
  }
  contender.name += suffixes;
  for (take_prefix(suffixes, "@"); !suffixes.empty();) {
    const std::string_view suffix = take_until(suffixes, '@');
    if (suffix == "direct") {
      contender.direct = true;
    } else if (suffix == "xdp") {
      contender.xdp = true;
    } else {
      contender.congestion_control = suffix;
    }
  }
  if (contender.direct && contender.kind != Kind::kTidewave) return fail("only tidewave has @direct");
  // Near saturation nginx spends its time in page faults, unless malloc keeps the buffers that it frees.
  if (contender.kind == Kind::kNginx) {
    contender.environment = {"MALLOC_TRIM_THRESHOLD_=2000000000", "MALLOC_MMAP_THRESHOLD_=16000000",
                             "MALLOC_TOP_PAD_=64000000"};
  }
  if (!fs::exists(contender.program)) return fail("{} is not installed", contender.program);
  return contender;
}

Result<> run(Options options) {
  net::raise_descriptor_limit();
  catch_interrupts();
  choose_cores(options);
  describe(options);
  pin_this_thread(options.tree_cores);
  if (const Result<> usable = uses_path(options) ? check_path(options) : Result<>(); !usable) {
    std::erase_if(options.cells, [](const Cell& cell) { return cell.on_path; });
    const std::string why = "the path cannot be measured: " + usable.error().message;
    if (options.cells.empty()) return fail("{}", why);
    fmt::print(stderr, "Only loopback follows, as {}.\n", why);
  }

  int failures = 0;
  std::optional<double> headline;
  for (const Cell& cell : options.cells) {
    const auto results = run_cell(options, cell, failures);
    if (!results) return fail(results.error());
    const Series& ours = results->front();
    for (std::size_t i = 0; i < results->size(); ++i) {
      const std::string prefix = fmt::format("{}.{}.", name_of(cell), options.contenders[i].name);
      fmt::print("{}", (*results)[i].lines(prefix));
      if (i > 0)
        fmt::print("{}", ours.over((*results)[i], options.contenders.front().name + "_ratio").lines(prefix));
    }
    std::fflush(stdout);
    if (cell.full_size && !cell.tls && !cell.on_path && options.method.measure == Measure::kViewers)
      headline = ours.median();
  }
  if (failures > 0) return fail("{} trials failed, and are left out of the figures", failures);
  if (headline) fmt::print("viewers_per_edge_core {:.0f}\n", *headline);
  return {};
}

}  // namespace tidewave::bench
