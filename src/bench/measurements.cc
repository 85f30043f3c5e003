#include "bench/measurements.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "bench/files.h"

namespace picket::bench {
namespace {

using nlohmann::json;

constexpr int kFormatVersion = 1;

// A histogram is [class, kind, failure count, maximum, first bucket, [counts from that bucket on]].
json encode_second(const IntervalMeasurements& second) {
  json histograms = json::array();
  for (size_t key_class = 0; key_class < kKeyClassNames.size(); ++key_class) {
    for (size_t kind = 0; kind < kRequestKindNames.size(); ++kind) {
      const Histogram& histogram = second.histograms[key_class][kind];
      if (histogram.get_count() == 0) continue;
      const std::vector<uint64_t>& counts = histogram.bucket_counts;
      const auto first = std::ranges::find_if(counts, [](uint64_t count) { return count != 0; });
      histograms.push_back({key_class, kind, histogram.failure_count, histogram.max_us,
                            first - counts.begin(), std::vector(first, counts.end())});
    }
  }
  return json::array({second.completed_count, std::move(histograms)});
}

IntervalMeasurements decode_second(const json& encoded) {
  IntervalMeasurements second;
  second.completed_count = encoded.at(0);
  for (const json& fields : encoded.at(1)) {
    Histogram& histogram = second.histograms.at(fields.at(0)).at(fields.at(1));
    histogram.failure_count = fields.at(2);
    histogram.max_us = fields.at(3);
    const size_t first_bucket = fields.at(4);
    if (first_bucket > Histogram::kMaxBucketCount ||
        fields.at(5).size() > Histogram::kMaxBucketCount - first_bucket) {
      throw std::out_of_range("a histogram has too many buckets");
    }
    histogram.bucket_counts.assign(first_bucket, 0);
    for (const json& count : fields.at(5)) histogram.bucket_counts.push_back(count);
  }
  return second;
}

}  // namespace

void IntervalMeasurements::merge(const IntervalMeasurements& other) {
  for (size_t key_class = 0; key_class < kKeyClassNames.size(); ++key_class) {
    for (size_t kind = 0; kind < kRequestKindNames.size(); ++kind) {
      histograms[key_class][kind].merge(other.histograms[key_class][kind]);
    }
  }
  completed_count += other.completed_count;
}

IntervalMeasurements& Measurements::get_second(size_t second) {
  if (second >= seconds.size()) seconds.resize(second + 1);
  return seconds[second];
}

void Measurements::record_outage(uint32_t group, WriteOutage outage) {
  WriteOutage& longest = longest_outages[group];
  if (outage.duration_ns > longest.duration_ns) longest = outage;
}

void Measurements::record_problem(const std::string& problem) {
  if (problems.size() < kMaxProblemCount) problems.push_back(problem);
}

void Measurements::merge(const Measurements& other) {
  duration_s = std::max(duration_s, other.duration_s);
  for (size_t index = 0; index < other.seconds.size(); ++index) {
    get_second(index).merge(other.seconds[index]);
  }
  for (const auto& [group, outage] : other.longest_outages) record_outage(group, outage);
  for (const auto& [name, count] : other.counts) counts[name] += count;
  for (const auto& [name, value] : other.maxima) maxima[name] = std::max(maxima[name], value);
  for (const std::string& problem : other.problems) record_problem(problem);
}

Status save_measurements(const Measurements& measurements, const std::string& path) {
  json document{{"format_version", kFormatVersion},
                {"start_time_s", measurements.start_time_s},
                {"duration_s", measurements.duration_s},
                {"counts", measurements.counts},
                {"maxima", measurements.maxima},
                {"problems", measurements.problems},
                {"seconds", json::array()},
                {"outages", json::array()}};
  for (const IntervalMeasurements& second : measurements.seconds) {
    document["seconds"].push_back(encode_second(second));
  }
  for (const auto& [group, outage] : measurements.longest_outages) {
    document["outages"].push_back({group, outage.start_ns, outage.duration_ns});
  }
  std::ofstream file(path);
  file << document.dump(-1, ' ', false, json::error_handler_t::replace) << '\n' << std::flush;
  return file ? Status() : make_file_error("write", path);
}

Result<Measurements> load_measurements(const std::string& path) {
  std::ifstream file(path);
  if (!file) return make_file_error("read", path);
  try {
    const json document = json::parse(file);
    if (document.at("format_version") != kFormatVersion) {
      throw std::out_of_range(fmt::format("format_version is not {}", kFormatVersion));
    }
    Measurements measurements;
    measurements.start_time_s = document.at("start_time_s");
    measurements.duration_s = document.at("duration_s");
    document.at("counts").get_to(measurements.counts);
    document.at("maxima").get_to(measurements.maxima);
    document.at("problems").get_to(measurements.problems);
    for (const json& second : document.at("seconds")) {
      measurements.seconds.push_back(decode_second(second));
    }
    for (const json& outage : document.at("outages")) {
      measurements.record_outage(outage.at(0), {outage.at(1), outage.at(2)});
    }
    return measurements;
  } catch (const std::exception& error) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("{} is not a file from --histograms: {}", path, error.what()));
  }
}

}  // namespace picket::bench
