// How a server exposes its counters: it writes them to a MetricSink, on its loop, when asked.
#pragma once

#include <string_view>

namespace picket {

class MetricSink {
 public:
  virtual ~MetricSink() = default;
  // `name` follows the Prometheus conventions, without the `picket_` prefix. `labels` is empty or
  // like `operation="read"`.
  virtual void add_counter(std::string_view name, std::string_view help, double value,
                           std::string_view labels) = 0;
  virtual void add_gauge(std::string_view name, std::string_view help, double value,
                         std::string_view labels) = 0;
};

}  // namespace picket
