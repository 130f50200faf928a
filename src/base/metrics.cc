#include "base/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <algorithm>

namespace tidewave::metrics {
namespace {

std::vector<const Declaration*>& declared() {
  static std::vector<const Declaration*> all;
  return all;
}

template <class Builder>
auto& family(Builder builder, const Declaration& def, prometheus::Registry& registry) {
  return builder.Name(std::string(def.name)).Help(std::string(def.help)).Register(registry);
}

}  // namespace

Declaration::Declaration(std::string_view type, std::string_view name, std::string_view help)
    : type(type), name(name), help(help) {
  declared().push_back(this);
}

std::vector<const Declaration*> declarations() {
  auto all = declared();
  std::ranges::sort(all, {}, &Declaration::name);
  return all;
}

Registry::Registry() : registry_(std::make_unique<prometheus::Registry>()) {}

Registry::~Registry() = default;

Counter& Registry::counter(const CounterDef& def, const Labels& labels) {
  return family(prometheus::BuildCounter(), def, *registry_).Add(labels);
}

Gauge& Registry::gauge(const GaugeDef& def, const Labels& labels) {
  return family(prometheus::BuildGauge(), def, *registry_).Add(labels);
}

Histogram& Registry::histogram(const HistogramDef& def, const Labels& labels) {
  const Histogram::BucketBoundaries seconds{0.001, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 4, 10};
  return family(prometheus::BuildHistogram(), def, *registry_).Add(labels, seconds);
}

void Registry::remove(const GaugeDef& def, const Labels& labels) {
  family(prometheus::BuildGauge(), def, *registry_).Remove(&gauge(def, labels));
}

double Registry::total(std::string_view name) const {
  double sum = 0;
  for (const auto& collected : registry_->Collect()) {
    if (collected.name != name) continue;
    for (const auto& metric : collected.metric) sum += metric.counter.value + metric.gauge.value;
  }
  return sum;
}

std::string Registry::text() const {
  return prometheus::TextSerializer().Serialize(registry_->Collect());
}

}  // namespace tidewave::metrics
