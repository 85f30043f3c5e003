#include "http/load_plots.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>

#include "http/units.h"
#include "proto/admin.pb.h"

namespace picket {
namespace {

struct Series {
  std::string_view name;
  std::function<double(const proto::LoadSample&)> get_value;
};

std::string format_value(double value, std::string_view unit) {
  return fmt::format("{:.{}f}{}", value, value == 0 || value >= 10 ? 0 : 2, unit);
}

// Returns one line for each run of known samples. The vertical axis runs from 0 to `maximum`.
std::string format_path(const proto::ClusterStatus& status, const Series& series, double maximum) {
  std::string path;
  for (int step = 0; step < status.load_history_size(); ++step) {
    const proto::LoadSample& sample = status.load_history(step);
    if (!sample.has_reads()) continue;
    const bool is_continued = step > 0 && status.load_history(step - 1).has_reads();
    const double fraction = maximum == 0 ? 0 : series.get_value(sample) / maximum;
    path += fmt::format("{}{},{:.0f}", is_continued ? ' ' : 'M', step, 100 - 100 * fraction);
  }
  return path;
}

std::string render_plot(const proto::ClusterStatus& status, std::string_view title,
                        std::string_view unit, const std::array<Series, 2>& all_series) {
  const auto& samples = status.load_history();
  const bool is_known = !samples.empty() && samples.rbegin()->has_reads();
  double maximum = 0;
  for (const Series& series : all_series) {
    for (const auto& sample : samples) maximum = std::max(maximum, series.get_value(sample));
  }
  std::string legend;
  std::string lines;
  for (size_t index = 0; index < all_series.size(); ++index) {
    const Series& series = all_series[index];
    legend +=
        fmt::format(R"( <span class="series{}">{}&nbsp;{}</span>)", index, series.name,
                    is_known ? format_value(series.get_value(*samples.rbegin()), unit) : "unknown");
    lines += fmt::format(R"(<path class="series{}" d="{}"/>)", index,
                         format_path(status, series, maximum));
  }
  const int step_count = std::max(samples.size() - 1, 1);
  return fmt::format(
      R"(<figure><figcaption>{0}:{1}</figcaption><p class="note">{2}</p>)"
      R"(<svg role="img" aria-label="{0}" viewBox="0 0 {3} 100" preserveAspectRatio="none">{4})"
      R"(</svg><p class="note"><span>{5} ago</span><span>now</span></p></figure>)",
      title, legend, format_value(maximum, unit), step_count, lines,
      format_duration(step_count * (status.load_interval_ms() / 1e3)));
}

}  // namespace

std::string render_load_plots(const proto::ClusterStatus& status) {
  using Sample = proto::LoadSample;
  const auto render_latency = [&](std::string_view title, auto get_load) {
    const auto get_median = [=](const Sample& sample) {
      return 1e3 * (sample.*get_load)().median_latency_s();
    };
    const auto get_p99 = [=](const Sample& sample) {
      return 1e3 * (sample.*get_load)().p99_latency_s();
    };
    return render_plot(status, title, "&nbsp;ms", {{{"median", get_median}, {"p99", get_p99}}});
  };
  const auto get_reads = [](const Sample& sample) { return sample.reads().requests_per_s(); };
  const auto get_writes = [](const Sample& sample) { return sample.writes().requests_per_s(); };
  return fmt::format(
      R"(<h2>Served requests</h2><p class="note">In a gap, this monitor was paused, or did not )"
      R"(hear every node that was up.</p><div class="plots">{}{}{}</div>)",
      render_plot(status, "Rate", "/s", {{{"reads", get_reads}, {"writes", get_writes}}}),
      render_latency("Reads", &Sample::reads), render_latency("Writes", &Sample::writes));
}

}  // namespace picket
