// Adds up the metrics of several threads, by name and labels.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/metrics.h"

namespace picket::gateway {

class MetricTotals final : public MetricSink {
 public:
  void add_counter(std::string_view name, std::string_view help, double value,
                   std::string_view labels) override;
  void add_gauge(std::string_view name, std::string_view help, double value,
                 std::string_view labels) override;
  void add_histogram(std::string_view name, std::string_view help,
                     const DurationHistogram& histogram, std::string_view labels) override;
  void copy_to(MetricSink& sink) const;

 private:
  struct Sample {
    bool is_counter = false;
    std::string help;
    double value = 0;
    std::optional<DurationHistogram> histogram;
  };

  Sample& add_sample(std::string_view name, std::string_view help, double value,
                     std::string_view labels);

  std::map<std::pair<std::string, std::string>, Sample> samples_;
};

}  // namespace picket::gateway
