#include "bench/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace picket::bench {
namespace {

using Json = nlohmann::ordered_json;

// Returns the figures of each kind of request. Gets and puts are always present.
Json summarize_histograms(const HistogramsByKind& histograms) {
  Json summary;
  for (size_t kind = 0; kind < histograms.size(); ++kind) {
    const Histogram& histogram = histograms[kind];
    if (kind > static_cast<size_t>(RequestKind::kPut) && histogram.get_count() == 0) continue;
    Histogram served = histogram;
    served.failure_count = 0;
    summary[std::string(kRequestKindNames[kind])] = {
        {"count", histogram.get_count()},
        {"error_count", histogram.failure_count},
        {"p50_ms", histogram.get_quantile_ms(0.5)},
        {"p99_ms", histogram.get_quantile_ms(0.99)},
        {"p999_ms", histogram.get_quantile_ms(0.999)},
        {"max_ms", histogram.get_quantile_ms(1)},
        {"served_p99_ms", served.get_quantile_ms(0.99)}};
  }
  return summary;
}

bool has_requests(const HistogramsByKind& histograms) {
  return std::ranges::any_of(histograms,
                             [](const Histogram& histogram) { return histogram.get_count() > 0; });
}

// Returns the indexes of the classes that the report shows beside the totals.
std::vector<size_t> list_reported_classes(const IntervalMeasurements& total) {
  std::vector<size_t> indexes;
  const auto add_if_used = [&](KeyClass first, KeyClass second) {
    const std::array pair{static_cast<size_t>(first), static_cast<size_t>(second)};
    if (has_requests(total.histograms[pair[0]]) || has_requests(total.histograms[pair[1]])) {
      indexes.insert(indexes.end(), pair.begin(), pair.end());
    }
  };
  add_if_used(KeyClass::kAffected, KeyClass::kHot);
  if (!indexes.empty()) indexes.push_back(static_cast<size_t>(KeyClass::kUnaffected));
  add_if_used(KeyClass::kThumbnail, KeyClass::kOriginal);
  return indexes;
}

void add_interval(Json& output, const IntervalMeasurements& interval,
                  std::span<const size_t> class_indexes) {
  HistogramsByKind totals;
  uint64_t error_count = 0;
  for (const HistogramsByKind& histograms : interval.histograms) {
    for (size_t kind = 0; kind < totals.size(); ++kind) {
      totals[kind].merge(histograms[kind]);
      error_count += histograms[kind].failure_count;
    }
  }
  output["completed_count"] = interval.completed_count;
  output["error_count"] = error_count;
  output.update(summarize_histograms(totals));
  for (const size_t index : class_indexes) {
    output[std::string(kKeyClassNames[index])] = summarize_histograms(interval.histograms[index]);
  }
}

Json list_outages(const Measurements& measurements, SecondRange range) {
  std::vector<std::pair<uint32_t, WriteOutage>> outages(measurements.longest_outages.begin(),
                                                        measurements.longest_outages.end());
  std::ranges::stable_sort(outages, std::greater(),
                           [](const auto& entry) { return entry.second.duration_ns; });
  Json list = Json::array();
  for (const auto& [group, outage] : outages) {
    const double start_s = to_seconds(outage.start_ns);
    if (start_s + to_seconds(outage.duration_ns) >= static_cast<double>(range.from) &&
        start_s < static_cast<double>(range.to)) {
      list.push_back({{"group", group},
                      {"start_s", start_s},
                      {"duration_ms", static_cast<double>(outage.duration_ns) / 1e6}});
    }
  }
  return list;
}

std::string format_latency(double latency_ms) {
  return latency_ms >= kFailedLatencyMs ? "failed" : fmt::format("{:.2f}", latency_ms);
}

std::string format_rows(const Json& summary, std::string_view label) {
  std::string text;
  for (const std::string_view kind : kRequestKindNames) {
    const auto row = summary.find(kind);
    if (row == summary.end() || row->at("count") == 0) continue;
    text += fmt::format("{:<21}{:>10}{:>8}", fmt::format("{} {}", kind, label),
                        row->at("count").get<uint64_t>(), row->at("error_count").get<uint64_t>());
    for (const char* column : {"p50_ms", "p99_ms", "p999_ms", "max_ms"}) {
      text += fmt::format("{:>10}", format_latency(row->at(column)));
    }
    text += '\n';
  }
  return text;
}

}  // namespace

Json make_report(const Measurements& measurements, SecondRange range) {
  const size_t end = std::min(range.to, measurements.seconds.size());
  IntervalMeasurements total;
  for (size_t index = range.from; index < end; ++index) total.merge(measurements.seconds[index]);
  const std::vector<size_t> class_indexes = list_reported_classes(total);
  const double duration_s =
      std::max(0.0, std::min(static_cast<double>(range.to), measurements.duration_s) -
                        static_cast<double>(range.from));
  Json report{
      {"ops_per_s", duration_s > 0 ? static_cast<double>(total.completed_count) / duration_s : 0},
      {"duration_s", duration_s},
      {"start_time_s", measurements.start_time_s},
      {"wrong_result_count", 0}};
  add_interval(report, total, class_indexes);
  for (const auto& [name, count] : measurements.counts) report[name] = count;
  for (const auto& [name, value] : measurements.maxima) report[name] = value;
  report["problems"] = measurements.problems;
  report["write_outages"] = list_outages(measurements, range);
  Json seconds = Json::array();
  for (size_t index = range.from; index < end; ++index) {
    seconds.push_back({{"second", index}});
    add_interval(seconds.back(), measurements.seconds[index], class_indexes);
  }
  report["seconds"] = std::move(seconds);
  return report;
}

std::string format_report(const Json& report, bool as_json) {
  if (as_json) return report.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  const auto get_count = [&](const char* name) { return report.value(name, uint64_t{0}); };
  std::string text = fmt::format(
      "{:.0f} ops/s for {:.1f} s: {} errors, {} wrong results, {} reads of absent objects\n\n",
      report.at("ops_per_s").get<double>(), report.at("duration_s").get<double>(),
      get_count("error_count"), get_count("wrong_result_count"), get_count("not_found_count"));
  text += fmt::format("{:<21}{:>10}{:>8}{:>10}{:>10}{:>10}{:>10}\n", "", "count", "errors",
                      "p50 ms", "p99 ms", "p99.9 ms", "max ms");
  text += format_rows(report, "");
  for (const std::string_view name : kKeyClassNames) {
    if (report.contains(name)) text += format_rows(report.at(name), name);
  }
  text += fmt::format(
      "\nGenerator: {:.2f} cores, busiest thread {:.0f}%, latest send {:.1f} ms late\n",
      report.value("generator_cores", 0.0), report.value("generator_thread_percent", 0.0),
      report.value("max_send_delay_ms", 0.0));
  if (!report.at("write_outages").empty()) {
    const Json& outage = report.at("write_outages").front();
    text += fmt::format("Longest write outage: {:.0f} ms in group {}, from {:.2f} s\n",
                        outage.at("duration_ms").get<double>(), outage.at("group").get<uint32_t>(),
                        outage.at("start_s").get<double>());
  }
  if (report.contains("read_back_count")) {
    text += fmt::format("Read back {} objects: {} errors\n", get_count("read_back_count"),
                        get_count("read_back_error_count"));
  }
  if (report.contains("checked_operation_count")) {
    text += fmt::format("Checked {} operations for linearizability: {} keys with violations\n",
                        get_count("checked_operation_count"), get_count("violation_count"));
  }
  return text;
}

}  // namespace picket::bench
