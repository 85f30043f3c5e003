#include "gateway/server/metric_totals.h"

namespace picket::gateway {

MetricTotals::Sample& MetricTotals::add_sample(std::string_view name, std::string_view help,
                                               double value, std::string_view labels) {
  Sample& sample = samples_[{std::string(name), std::string(labels)}];
  sample.help = help;
  sample.value += value;
  return sample;
}

void MetricTotals::add_counter(std::string_view name, std::string_view help, double value,
                               std::string_view labels) {
  add_sample(name, help, value, labels).is_counter = true;
}

void MetricTotals::add_gauge(std::string_view name, std::string_view help, double value,
                             std::string_view labels) {
  add_sample(name, help, value, labels);
}

void MetricTotals::add_histogram(std::string_view name, std::string_view help,
                                 const DurationHistogram& histogram, std::string_view labels) {
  std::optional<DurationHistogram>& total = add_sample(name, help, 0, labels).histogram;
  if (!total) total.emplace();
  total->merge(histogram);
}

void MetricTotals::copy_to(MetricSink& sink) const {
  for (const auto& [key, sample] : samples_) {
    if (sample.histogram) {
      sink.add_histogram(key.first, sample.help, *sample.histogram, key.second);
      continue;
    }
    const auto add = sample.is_counter ? &MetricSink::add_counter : &MetricSink::add_gauge;
    (sink.*add)(key.first, sample.help, sample.value, key.second);
  }
}

}  // namespace picket::gateway
