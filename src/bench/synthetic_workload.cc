// The generated workloads.
//
// In an open loop, the time of each client's n-th cinderlane upload is a function of the options
// alone. Any client on any host can therefore name the uploads of the last minute, with no
// messages between the generators. A read that overtakes its upload finds the object absent.
#include <fmt/compile.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <deque>
#include <numbers>

#include "bench/payload.h"
#include "bench/random.h"
#include "bench/workload.h"

namespace picket::bench {
namespace {

constexpr double kCinderlaneReadFraction = 180.0 / 205;
constexpr double kCinderlaneUploadFraction = (1 - kCinderlaneReadFraction) * 0.9;
constexpr double kCinderlaneDeleteFraction = (1 - kCinderlaneReadFraction) * 0.05;
constexpr double kRecentReadFraction = 0.7;
constexpr double kOriginalFraction = 0.27;
// Originals are from 1 to 8 MiB. This skew makes the mean of all objects 1.2 MB.
constexpr double kOriginalSizeExponent = 1.17;
constexpr size_t kRecentSeconds = 60;
// The reads during BenchOptions::cache_loss_s. The others are uniform over the preloaded objects.
constexpr double kCacheLossAbsentFraction = 1.0 / 7;
constexpr double kCacheLossHotFraction = 0.2;
constexpr uint64_t kCacheLossHotCount = 256;
constexpr uint64_t kListPageSize = 1000;

// Converts between time and the expected number of requests that all hosts have sent by then.
class RateSchedule {
 public:
  explicit RateSchedule(const BenchOptions& options) : segments_{{0, 0, options.rate}} {
    for (const auto& [second, rate] : options.rate_steps) {
      const double start_s = options.warmup_s + second;
      segments_.push_back({start_s, get_request_count(start_s), rate});
    }
  }

  [[nodiscard]] double get_request_count(double time_s) const {
    const Segment& segment = std::ranges::upper_bound(segments_, time_s, {}, &Segment::start_s)[-1];
    return segment.request_count + ((time_s - segment.start_s) * segment.rate);
  }
  [[nodiscard]] double get_time_s(double request_count) const {
    const Segment& segment =
        std::ranges::upper_bound(segments_, request_count, {}, &Segment::request_count)[-1];
    return segment.start_s + ((request_count - segment.request_count) / segment.rate);
  }

 private:
  struct Segment {
    double start_s = 0;
    double request_count = 0;
    double rate = 0;
  };
  std::vector<Segment> segments_;
};

class SyntheticWorkload final : public Workload {
 public:
  SyntheticWorkload(const BenchOptions& options, uint32_t run_id)
      : options_(options),
        upload_prefix_(fmt::format("{}upload/{:x}/", options.key_prefix, run_id)),
        has_originals_(options.workload == "cinderlane-media"),
        is_cinderlane_(options.workload == "cinderlane" || has_originals_),
        upload_fraction_(is_cinderlane_ ? kCinderlaneUploadFraction : 0),
        read_fraction_(is_cinderlane_ ? kCinderlaneReadFraction : options.read_fraction),
        delete_fraction_(is_cinderlane_ ? kCinderlaneDeleteFraction : options.delete_fraction),
        objects_must_exist_(
            (options.is_preloaded || (options.phase == "all" && options.host_count == 1)) &&
            (is_cinderlane_ || delete_fraction_ == 0)),
        zipf_(options.object_count, options.zipf_exponent),
        schedule_(options) {
    for (uint32_t index = 0; index < options.client_count; ++index) {
      const uint32_t id = (options.host_index * options.client_count) + index;
      clients_.emplace_back(id, combine_seeds(options.seed, id));
    }
  }

  [[nodiscard]] uint64_t get_preload_count() const override { return options_.object_count; }
  [[nodiscard]] bool needs_tags() const override {
    return !is_cinderlane_ && options_.object_bytes < kMinUntaggedBytes;
  }
  [[nodiscard]] bool may_be_deleted_remotely(std::string_view key) const override {
    if (options_.host_count == 1 || delete_fraction_ == 0) return false;
    if (!key.starts_with(upload_prefix_)) return !is_cinderlane_;
    uint32_t owner = 0;
    std::from_chars(key.begin() + upload_prefix_.size(), key.end(), owner);
    return owner / options_.client_count != options_.host_index;
  }

  [[nodiscard]] Request make_preload_request(uint64_t index) const override {
    Random random(combine_seeds(options_.seed, ~index));
    Request request{.kind = RequestKind::kPut};
    set_object_key(request, index);
    request.size = get_size(request.key_class, random.draw_fraction());
    return request;
  }

  ClientLoad make_load(uint32_t id) override {
    const uint32_t index = id % options_.client_count;
    ClientState& client = clients_[index];
    ClientLoad load;
    if (options_.rate > 0) {
      load.open_loop_sources.emplace_back(
          [this, &client](Request& request) { return schedule_request(client, request); });
      if (is_cinderlane_) {
        load.open_loop_sources.emplace_back(
            [this, &client](Request& request) { return schedule_upload(client, request); });
      }
    } else {
      load.concurrency = (options_.concurrency + index) / options_.client_count;
      load.think_time_s = options_.think_time_s;
      load.closed_loop_source = [this, &client](Request& request) {
        return make_closed_loop_request(client, request);
      };
    }
    if (options_.list_rate > 0) {
      load.open_loop_sources.emplace_back(
          [this, &client](Request& request) { return schedule_listing(client, request); });
    }
    return load;
  }

 private:
  struct ClientState {
    ClientState(uint32_t client_id, uint64_t seed)
        : id(client_id),
          random(seed),
          upload_random(combine_seeds(seed, 1)),
          list_random(combine_seeds(seed, 2)) {}

    uint32_t id;
    // One generator for each source, so that requests do not depend on how the sources interleave.
    Random random;
    Random upload_random;
    Random list_random;
    double request_position = 0;  // In the units of RateSchedule.
    uint64_t list_count = 0;
    std::vector<uint64_t> upload_counts_by_second;  // For the closed loop.
    alignas(64) std::atomic<uint64_t> upload_count = 0;
  };

  [[nodiscard]] bool set_time(Request& request, double time_s) const {
    if (time_s >= options_.warmup_s + options_.duration_s) return false;
    request.time_ns = to_nanoseconds(time_s);
    return true;
  }

  [[nodiscard]] std::string make_object_key(uint64_t index) const {
    return fmt::format(FMT_COMPILE("{}object/{}"), options_.key_prefix, index);
  }
  void set_object_key(Request& request, uint64_t index) const {
    request.key = make_object_key(index);
    request.key_class =
        index == 0 && options_.hot_fraction > 0 ? KeyClass::kHot : get_size_class(index);
  }
  void set_upload_key(Request& request, uint32_t client, uint64_t index) const {
    request.key = fmt::format(FMT_COMPILE("{}{}/{}"), upload_prefix_, client, index);
    request.key_class = get_size_class(client + index);
  }
  // The key determines the class, so a reader knows it and a replace keeps it. Multiples of the
  // golden ratio spread the originals evenly, also over the few most popular objects.
  [[nodiscard]] KeyClass get_size_class(uint64_t index) const {
    if (!has_originals_) return KeyClass::kUnaffected;
    const double fraction = std::fmod(static_cast<double>(index + 1) * std::numbers::phi, 1);
    return fraction < kOriginalFraction ? KeyClass::kOriginal : KeyClass::kThumbnail;
  }
  // `fraction` is uniform in [0, 1). Thumbnails are from 1 to 16 KiB, with a mean of 6.
  [[nodiscard]] uint64_t get_size(KeyClass key_class, double fraction) const {
    if (!is_cinderlane_) return options_.object_bytes;
    if (key_class == KeyClass::kOriginal) {
      return static_cast<uint64_t>((1 << 20) *
                                   (1 + (7 * std::pow(fraction, kOriginalSizeExponent))));
    }
    return 1024 + static_cast<uint64_t>(15 * 1024 * fraction * fraction);
  }

  bool schedule_request(ClientState& client, Request& request) {
    client.request_position += client.random.draw_exponential() *
                               options_.get_total_client_count() / (1 - upload_fraction_);
    if (!set_time(request, schedule_.get_time_s(client.request_position))) return false;
    choose_request(client, request);
    return true;
  }

  // Upload n falls at a random point of the client's n-th share of the schedule.
  bool schedule_upload(ClientState& client, Request& request) {
    const double uploads =
        static_cast<double>(client.upload_count) + client.upload_random.draw_fraction();
    const double position = uploads * options_.get_total_client_count() / upload_fraction_;
    if (!set_time(request, schedule_.get_time_s(position))) return false;
    make_upload(client, request);
    return true;
  }

  bool schedule_listing(ClientState& client, Request& request) {
    const uint64_t index = (client.list_count++ * options_.get_total_client_count()) + client.id;
    request.kind = RequestKind::kList;
    request.key = make_object_key(1 + client.list_random.draw_below(9));
    request.size = kListPageSize;
    return set_time(request, static_cast<double>(index) / options_.list_rate);
  }

  bool make_closed_loop_request(ClientState& client, Request& request) {
    if (to_seconds(request.time_ns) >= options_.warmup_s + options_.duration_s) return false;
    client.upload_counts_by_second.resize((request.time_ns / kNsPerSecond) + 1,
                                          client.upload_count);
    if (is_cinderlane_ && client.random.draw_fraction() < upload_fraction_) {
      make_upload(client, request);
    } else {
      choose_request(client, request);
    }
    return true;
  }

  void make_upload(ClientState& client, Request& request) {
    request.kind = RequestKind::kPut;
    set_upload_key(request, client.id, client.upload_count++);
    request.size = get_size(request.key_class, client.upload_random.draw_fraction());
  }

  // Chooses anything but a cinderlane upload.
  void choose_request(ClientState& client, Request& request) {
    Random& random = client.random;
    const double choice = random.draw_fraction() * (1 - upload_fraction_);
    if (choice < read_fraction_) {
      request.kind = RequestKind::kGet;
    } else if (choice < read_fraction_ + delete_fraction_) {
      request.kind = RequestKind::kDelete;
    } else {
      request.kind = RequestKind::kPut;
    }
    choose_key(client, request);
    if (request.kind == RequestKind::kPut) {
      request.size = get_size(request.key_class, random.draw_fraction());
    }
  }

  // A request for a recent upload becomes a get of a preloaded object while there is no upload.
  void choose_key(ClientState& client, Request& request) {
    Random& random = client.random;
    const double time_s = to_seconds(request.time_ns) - options_.warmup_s;
    if (request.kind == RequestKind::kGet && time_s >= options_.cache_loss_s.first &&
        time_s < options_.cache_loss_s.second) {
      return choose_uncached_key(random, request);
    }
    uint64_t index = 0;
    if (request.kind != RequestKind::kGet || random.draw_fraction() >= options_.hot_fraction) {
      if (is_cinderlane_ &&
          (request.kind == RequestKind::kDelete || random.draw_fraction() < kRecentReadFraction)) {
        if (choose_recent_upload(client, request)) return;
        request.kind = RequestKind::kGet;
      }
      index = zipf_.draw_index(random);
    }
    set_object_key(request, index);
    request.must_exist = objects_must_exist_;
  }

  void choose_uncached_key(Random& random, Request& request) const {
    const uint64_t count = options_.object_count;
    const double choice = random.draw_fraction();
    if (choice < kCacheLossAbsentFraction) {
      return set_object_key(request, count + random.draw_below(count));
    }
    const bool is_hot = choice < kCacheLossAbsentFraction + kCacheLossHotFraction;
    set_object_key(request,
                   random.draw_below(is_hot ? std::min(count, kCacheLossHotCount) : count));
    request.must_exist = objects_must_exist_;
  }

  // A client deletes only its own uploads, so it knows which of them must exist at the end.
  bool choose_recent_upload(ClientState& client, Request& request) {
    const bool is_own = request.kind == RequestKind::kDelete;
    uint32_t owner = client.id;
    uint64_t first = 0;
    uint64_t end = 0;
    if (options_.rate > 0) {
      const auto count_uploads = [&](double time_s) {
        return static_cast<uint64_t>(schedule_.get_request_count(std::max(time_s, 0.0)) *
                                     upload_fraction_ / options_.get_total_client_count());
      };
      if (!is_own) owner = client.random.draw_below(options_.get_total_client_count());
      first = count_uploads(to_seconds(request.time_ns) - kRecentSeconds);
      end = count_uploads(to_seconds(request.time_ns));
    } else {
      // A closed loop has no schedule, so only this host's uploads are known.
      const ClientState& other =
          is_own ? client : clients_[client.random.draw_below(clients_.size())];
      const std::vector<uint64_t>& counts = client.upload_counts_by_second;
      const uint64_t recent_count =
          client.upload_count - counts[counts.size() - std::min(counts.size(), kRecentSeconds)];
      owner = other.id;
      end = other.upload_count;
      first = end - std::min(end, recent_count);
    }
    if (first == end) return false;
    set_upload_key(request, owner, first + client.random.draw_below(end - first));
    return true;
  }

  BenchOptions options_;
  std::string upload_prefix_;
  bool has_originals_;
  bool is_cinderlane_;
  double upload_fraction_;
  double read_fraction_;
  double delete_fraction_;
  bool objects_must_exist_;
  ZipfDistribution zipf_;
  RateSchedule schedule_;
  std::deque<ClientState> clients_;
};

}  // namespace

std::unique_ptr<Workload> create_synthetic_workload(const BenchOptions& options, uint32_t run_id) {
  return std::make_unique<SyntheticWorkload>(options, run_id);
}

}  // namespace picket::bench
