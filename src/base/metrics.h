// A metric is declared once, as a constant beside the code that moves it. The /metrics endpoint and the
// reference page both come from that declaration.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace prometheus {
class Registry;
}

namespace tidewave::metrics {

using Counter = prometheus::Counter;
using Gauge = prometheus::Gauge;
using Histogram = prometheus::Histogram;
// Values must come from a small fixed set, never from a client.
using Labels = std::map<std::string, std::string>;

// Has static storage: constructing one adds it to declarations().
struct Declaration {
  Declaration(std::string_view type, std::string_view name, std::string_view help);

  std::string_view type;
  std::string_view name;
  std::string_view help;  // Also names the labels.
};

struct CounterDef : Declaration {
  CounterDef(std::string_view name, std::string_view help) : Declaration("counter", name, help) {}
};

struct GaugeDef : Declaration {
  GaugeDef(std::string_view name, std::string_view help) : Declaration("gauge", name, help) {}
};

// Of durations in seconds, with buckets from 1 ms to 10 s.
struct HistogramDef : Declaration {
  HistogramDef(std::string_view name, std::string_view help) : Declaration("histogram", name, help) {}
};

// Every metric in the program, by name.
std::vector<const Declaration*> declarations();

// One node's metrics. Safe on any thread. A look-up takes a lock, so keep the reference that it returns.
class Registry {
 public:
  Registry();
  ~Registry();

  Counter& counter(const CounterDef& def, const Labels& labels = {});
  Gauge& gauge(const GaugeDef& def, const Labels& labels = {});
  Histogram& histogram(const HistogramDef& def, const Labels& labels = {});

  // No reference to it may be left.
  void remove(const GaugeDef& def, const Labels& labels);

  // The sum of a counter or gauge over all its labels.
  double total(std::string_view name) const;
  // In Prometheus's text format.
  std::string text() const;

 private:
  std::unique_ptr<prometheus::Registry> registry_;
};

}  // namespace tidewave::metrics
