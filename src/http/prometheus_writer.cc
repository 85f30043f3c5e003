#include "http/prometheus_writer.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

namespace picket {

void PrometheusWriter::add_counter(std::string_view name, std::string_view help, double value,
                                   std::string_view labels) {
  add_sample("counter", name, help, value, labels);
}

void PrometheusWriter::add_gauge(std::string_view name, std::string_view help, double value,
                                 std::string_view labels) {
  add_sample("gauge", name, help, value, labels);
}

void PrometheusWriter::add_sample(std::string_view type, std::string_view name,
                                  std::string_view help, double value, std::string_view labels) {
  std::string& text = families_[std::string(name)];
  if (text.empty()) {
    std::string escaped_help(help);
    boost::replace_all(escaped_help, "\\", "\\\\");
    boost::replace_all(escaped_help, "\n", "\\n");
    text = fmt::format("# HELP picket_{0} {1}\n# TYPE picket_{0} {2}\n", name, escaped_help, type);
  }
  text += labels.empty() ? fmt::format("picket_{} {}\n", name, value)
                         : fmt::format("picket_{}{{{}}} {}\n", name, labels, value);
}

std::string PrometheusWriter::format_text() const {
  std::string text;
  for (const auto& [name, family] : families_) text += family;
  return text;
}

}  // namespace picket
