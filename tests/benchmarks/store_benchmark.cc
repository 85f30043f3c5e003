// Measures one store on a real disk, and checks every answer. docs/results.md has the
// commands.
//
// Usage: store_benchmark DIRECTORY STEP... where each step is SETTING=VALUE or one of
//   fill        puts every object once, as fast as possible
//   run         reads, replaces and deletes for `seconds`: at `rate`, or unpaced if that is 0
//   checkpoint  after a fill or a run: leaves nothing to replay
//   crash       ends the process at once
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <ctime>
#include <deque>
#include <fstream>
#include <random>

#include "base/aligned_memory.h"
#include "base/check.h"
#include "base/checksum.h"
#include "base/storage_key.h"
#include "disk/file_disk.h"
#include "net/event_loop.h"
#include "store/index/rocksdb_index.h"
#include "store/startup/open_store.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// About 40 s of request records are kept for each group, as a node does.
constexpr Duration kRequestRetention = 40s;
constexpr Duration kStallInterval = 500us;

struct Workload {
  uint64_t objects = 100'000;
  uint64_t size = 4096;
  uint64_t groups = 200;
  uint64_t seconds = 10;
  uint64_t rate = 0;
  uint64_t concurrency = 256;
  double read_fraction = 0.88;
  double delete_fraction = 0;  // Of the writes.
  bool skewed = false;

  void register_settings(SettingRegistry& registry) {
    registry.add("objects", objects, 1, UINT32_MAX, "");
    registry.add("size", size, 1, kMaxBodyBytes, "");
    registry.add("groups", groups, 1, 10'000, "");
    registry.add("seconds", seconds, 1, 100'000, "");
    registry.add("rate", rate, 0, 10'000'000, "");
    registry.add("concurrency", concurrency, 1, 100'000, "");
    registry.add("read_fraction", read_fraction, 0, 1, "");
    registry.add("delete_fraction", delete_fraction, 0, 1, "");
    registry.add("skewed", skewed, "");
  }
};

double read_process_counter(const char* path, const std::string& name) {
  std::ifstream file(path);
  double value = 0;
  for (std::string word; file >> word;) {
    if (word == name) file >> value;
  }
  return value;
}

double read_cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
}

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

void print_latencies(const char* name, std::vector<uint32_t>& latencies_us) {
  if (latencies_us.empty()) return;
  std::ranges::sort(latencies_us);
  const auto get_percentile = [&](size_t per_mille) {
    return latencies_us[(latencies_us.size() - 1) * per_mille / 1000];
  };
  fmt::print("  {} us: p50 {} p99 {} p99.9 {} max {}\n", name, get_percentile(500),
             get_percentile(990), get_percentile(999), get_percentile(1000));
}

class Benchmark final : public MetricSink {
 public:
  explicit Benchmark(std::string directory) : directory_(std::move(directory)) {
    workload_.register_settings(registry_);
    disk_settings_.register_settings(registry_);
    settings_.register_settings(registry_);
  }

  void execute_step(const std::string& step) {
    if (const size_t index = step.find('='); index != std::string::npos) {
      const Status status = registry_.set(step.substr(0, index), step.substr(index + 1));
      if (!status.ok()) throw std::runtime_error(status.message());
      return;
    }
    if (step == "crash") _exit(0);
    if (step == "checkpoint" && store_) {
      store_->write_checkpoint([this] { loop_->stop(""); });
      PICKET_CHECK(loop_->run().ok());
      return;
    }
    if (step != "fill" && step != "run") throw std::runtime_error("unknown step " + step);
    if (!store_) open_directory();
    measure_phase(step == "fill");
  }

 private:
  struct Write {
    StorePosition position = 0;
    GroupId group{};
    uint64_t object = 0;
    proto::LogEntry entry;
    Buffer body;
    TimePoint start_time;
  };

  void open_directory() {
    const TimePoint start_time = loop_->get_time();
    disk_ = *FileDisk::open(*loop_, directory_, disk_settings_);
    auto opened =
        open_store(*loop_, *disk_, create_rocksdb_index(directory_, settings_), settings_);
    if (!opened.ok()) throw std::runtime_error(opened.status().message());
    store_ = std::move(*opened);
    last_sequences_.resize(workload_.groups);
    size_t entry_count = 0;
    size_t request_count = 0;
    for (const RecoveredGroup& group : store_->start({[this] { apply_writes(); }}).groups) {
      for (const RecoveredEntry& entry : group.log) store_->apply(group.group, entry.entry, {});
      last_sequences_.at(to_number(group.group)) = group.base.sequence() + group.log.size();
      entry_count += group.log.size();
      request_count += group.requests.size();
    }
    fmt::print("opened in {:.2f} s with {} entries and {} request records\n",
               convert_to_seconds(loop_->get_time() - start_time), entry_count, request_count);
    applied_sequences_.resize(workload_.objects);
    trim_requests(last_sequences_);
  }

  // The loop's CPU time between two timers bounds its longest stall, even on a busy machine.
  void measure_stalls() {
    stall_timer_ = loop_->start_timer(kStallInterval, [this] {
      const double cpu_s = read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
      stalls_us_.push_back(
          static_cast<uint32_t>((cpu_s - std::exchange(timer_cpu_s_, cpu_s)) * 1e6));
      measure_stalls();
    });
  }

  void trim_requests(const std::vector<uint64_t>& sequences) {
    sequence_history_.push_back(sequences);
    if (sequence_history_.size() > static_cast<size_t>(kRequestRetention / 1s)) {
      for (uint32_t group = 0; group < workload_.groups; ++group) {
        store_->trim_requests(GroupId{group}, sequence_history_.front()[group]);
      }
      sequence_history_.pop_front();
    }
    loop_->start_timer(1s, [this] {
      max_space_ratio_ = std::max(max_space_ratio_, get_space_ratio());
      trim_requests(last_sequences_);
    });
  }

  double get_space_ratio() {
    store_->collect_metrics(*this);
    return (metrics_["store_segment_bytes"] + metrics_["store_index_bytes"]) /
           (std::max(metrics_["store_objects"], 1.0) * static_cast<double>(workload_.size));
  }

  void measure_phase(bool is_fill) {
    store_->collect_metrics(*this);
    std::map<std::string, double> before = metrics_;
    const double start_cpu = read_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
    const double start_loop_cpu = read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
    const double start_read_bytes = read_process_counter("/proc/self/io", "read_bytes:");
    is_fill_ = is_fill;
    started_count_ = 0;
    max_space_ratio_ = 0;
    start_time_ = loop_->get_time();
    timer_cpu_s_ = read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
    if (!is_fill && workload_.rate != 0) measure_stalls();
    loop_->defer([this] { start_operations(); });
    const Status status = loop_->run();
    loop_->cancel_timer(stall_timer_);
    if (!status.ok()) throw std::runtime_error(status.message());

    const auto count = static_cast<double>(started_count_);
    const double ratio = get_space_ratio();
    const auto get_increase = [&](const char* name) { return metrics_[name] - before[name]; };
    fmt::print(
        "{}: {:.0f} ops/s, CPU {:.2f} us/op ({:.2f} on the loop), RSS {:.0f} MiB (peak {:.0f})\n",
        is_fill ? "fill" : "run", count / convert_to_seconds(loop_->get_time() - start_time_),
        (read_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - start_cpu) * 1e6 / count,
        (read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - start_loop_cpu) * 1e6 / count,
        read_process_counter("/proc/self/status", "VmRSS:") / 1024,
        read_process_counter("/proc/self/status", "VmHWM:") / 1024);
    fmt::print(
        "  space {:.2f}x (peak {:.2f}x), wrote {:.0f} MiB, moved {:.0f} MiB, {:.0f} syncs, {:.0f} "
        "checkpoints; per op: {:.2f} lookups, {:.2f} body reads, {:.0f} bytes from the device\n",
        ratio, max_space_ratio_, get_increase("store_written_bytes_total") / (1 << 20),
        get_increase("store_compacted_bytes_total") / (1 << 20), get_increase("store_syncs_total"),
        get_increase("store_checkpoints_total"), get_increase("store_index_lookups_total") / count,
        get_increase("store_disk_reads_total") / count,
        (read_process_counter("/proc/self/io", "read_bytes:") - start_read_bytes) / count);
    print_latencies("read", read_latencies_us_);
    print_latencies("write", write_latencies_us_);
    print_latencies("loop CPU between timers,", stalls_us_);
    read_latencies_us_ = write_latencies_us_ = stalls_us_ = {};
    std::fflush(stdout);
  }

  // In an open loop, latency runs from the time at which an operation was due.
  void start_operations() {
    is_scheduled_ = false;
    const bool is_open_loop = !is_fill_ && workload_.rate != 0;
    const TimePoint now = loop_->get_time();
    const auto is_over = [&] {
      return is_fill_ ? started_count_ == workload_.objects
                      : now - start_time_ >= std::chrono::seconds(workload_.seconds);
    };
    for (uint64_t count = 0; count < workload_.concurrency && !is_over(); ++count) {
      const TimePoint due_time =
          is_open_loop ? start_time_ + Duration(started_count_ * 1'000'000'000 / workload_.rate)
                       : now;
      if (is_open_loop ? due_time > now : running_count_ == workload_.concurrency) break;
      start_operation(due_time);
    }
    if (is_over()) {
      if (running_count_ == 0) loop_->stop("");
    } else if (is_open_loop) {
      is_scheduled_ = true;
      // A read that is answered at once schedules another call, which must not add a timer.
      loop_->cancel_timer(operation_timer_);
      operation_timer_ = loop_->start_timer(100us, [this] { start_operations(); });
    }
  }

  void start_operation(TimePoint due_time) {
    std::uniform_real_distribution<double> draw_fraction;
    // The skewed choice has a density of 1/rank, which is close to Zipf 0.99.
    const uint64_t object =
        is_fill_ ? started_count_
        : workload_.skewed
            ? static_cast<uint64_t>(std::pow(workload_.objects, draw_fraction(random_)))
            : random_() % workload_.objects;
    const uint64_t hash = object * 0x9e3779b97f4a7c15;
    const GroupId group{static_cast<uint32_t>((hash >> 20) % workload_.groups)};
    const std::string key =
        make_storage_key(KeySpace::kObject, BucketId{1}, fmt::format("photos/{:016x}.jpg", hash));
    ++started_count_;
    ++running_count_;
    if (is_fill_ || draw_fraction(random_) >= workload_.read_fraction) {
      const bool is_delete = !is_fill_ && draw_fraction(random_) < workload_.delete_fraction;
      return start_write({.group = group, .object = object, .start_time = due_time}, key,
                         is_delete);
    }
    store_->read(
        group, key, true, {},
        [=, this, min_sequence = applied_sequences_[object % workload_.objects]](
            const Result<ReadResult>& result) {
          PICKET_CHECK(result->record || workload_.delete_fraction > 0);
          PICKET_CHECK(!result->record || (result->record->sequence() >= min_sequence &&
                                           result->body.value().view() ==
                                               make_body(result->record->sequence()).view()));
          finish_operation(read_latencies_us_, due_time);
        });
  }

  [[nodiscard]] Buffer make_body(uint64_t sequence) const {
    return body_source_.slice(sequence * 4099 % kBodyOffsetCount, workload_.size);
  }

  // Copies it as the transport does.
  static Buffer receive_body(const Buffer& body) {
    if (body.size() < kMinBulkBodyBytes) return Buffer::copy_from(body.view());
    const std::shared_ptr<char> memory = allocate_aligned(body.size());
    return {memory, {memory.get(), body.view().copy(memory.get(), body.size())}};
  }

  void start_write(Write write, const std::string& key, bool is_delete) {
    const uint64_t sequence = ++last_sequences_[to_number(write.group)];
    write.entry.set_type(is_delete ? proto::ENTRY_DELETE : proto::ENTRY_PUT);
    write.entry.set_client_id(random_());
    write.entry.set_request_sequence(started_count_);
    proto::ObjectRecord& object = *write.entry.mutable_object();
    object.set_key(key);
    set_version(object, {Epoch{1}, sequence});
    if (!is_delete) {
      write.body = receive_body(make_body(sequence));
      object.set_size(workload_.size);
      object.set_checksum(compute_checksum(write.body.view()));
    }
    write.position = store_->append(write.group, write.entry, write.body, 0);
    writes_.push_back(std::move(write));
  }

  void apply_writes() {
    while (!writes_.empty() && writes_.front().position <= store_->get_durable_position()) {
      const Write& write = writes_.front();
      store_->apply(write.group, write.entry, write.body);
      applied_sequences_[write.object % workload_.objects] = write.entry.object().sequence();
      finish_operation(write_latencies_us_, write.start_time);
      writes_.pop_front();
    }
  }

  void finish_operation(std::vector<uint32_t>& latencies_us, TimePoint start_time) {
    if (workload_.rate != 0 || started_count_ % 16 == 0) {
      latencies_us.push_back((loop_->get_time() - start_time) / 1us);
    }
    --running_count_;
    if (!std::exchange(is_scheduled_, true)) loop_->start_timer(0s, [this] { start_operations(); });
  }

  void add_counter(std::string_view name, std::string_view, double value,
                   std::string_view) override {
    metrics_[std::string(name)] = value;
  }
  void add_gauge(std::string_view name, std::string_view help, double value,
                 std::string_view labels) override {
    add_counter(name, help, value, labels);
  }

  static Buffer make_body_source() {
    std::string bytes(kMaxBodyBytes + kBodyOffsetCount, '\0');
    std::ranges::generate(bytes, std::mt19937(1));
    return Buffer::from_string(std::move(bytes));
  }

  static constexpr size_t kBodyOffsetCount = size_t{1} << 20;

  std::string directory_;
  Workload workload_;
  DiskSettings disk_settings_;
  StoreSettings settings_;
  SettingRegistry registry_;
  std::unique_ptr<EventLoop> loop_ = *EventLoop::create({});
  std::unique_ptr<FileDisk> disk_;
  std::unique_ptr<Store> store_;
  Buffer body_source_ = make_body_source();
  std::mt19937_64 random_{std::random_device()()};
  std::map<std::string, double> metrics_;
  std::vector<uint64_t> last_sequences_;     // By group.
  std::vector<uint32_t> applied_sequences_;  // By object.
  std::deque<std::vector<uint64_t>> sequence_history_;
  std::deque<Write> writes_;
  std::vector<uint32_t> read_latencies_us_;
  std::vector<uint32_t> write_latencies_us_;
  std::vector<uint32_t> stalls_us_;
  TimerId stall_timer_{};
  TimerId operation_timer_{};
  double timer_cpu_s_ = 0;
  TimePoint start_time_;
  uint64_t started_count_ = 0;
  uint64_t running_count_ = 0;
  double max_space_ratio_ = 0;
  bool is_fill_ = false;
  bool is_scheduled_ = false;
};

}  // namespace
}  // namespace picket

int main(int argument_count, char** arguments) {
  try {
    if (argument_count < 3) throw std::runtime_error("usage: store_benchmark DIRECTORY STEP...");
    picket::Benchmark benchmark(arguments[1]);
    for (int index = 2; index < argument_count; ++index) benchmark.execute_step(arguments[index]);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
  return 0;
}
