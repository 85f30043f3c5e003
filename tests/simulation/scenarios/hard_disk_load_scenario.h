// The fixture of the scenarios that load hard disks with reads.
#pragma once

#include "simulation/scenarios/operator_scenario.h"

namespace picket::sim {

class HardDiskLoadScenario : public OperatorScenario {
 protected:
  using Calls = std::vector<const Call*>;

  static constexpr size_t kPhotoBytes = 70'000;

  void start_with_photos(size_t count, size_t size, Duration seek_time) {
    options.body_directory_mask = UINT64_MAX;
    options.settings["client_cache_bytes"] = "0";
    start_cluster(options);
    put_objects("photo", count, size);
    photo_count_ = count;
    run_for(2s);
    set_seek_time(seek_time);
  }

  void set_seek_time(Duration seek_time) {
    for (NodeServer& node : cluster->get_nodes()) {
      node.get_body_disk().conditions.seek_time = seek_time;
    }
  }

  void add_readers(size_t count, const SettingValues& settings = {}) {
    while (readers.size() < count) readers.push_back(&add_client(settings));
  }

  const Call& start_read(SimulatedClient& reader, std::optional<ByteRange> range) {
    const size_t index = has_random_keys
                             ? cluster->get_world().get_random().draw_index(photo_count_)
                             : read_count_++ % photo_count_;
    return reader.start_get("photo" + std::to_string(index), range);
  }

  Calls run_closed_loop(size_t caller_count, Duration duration, std::optional<ByteRange> range) {
    if (readers.empty()) readers = {client};
    Calls calls;
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(10ms)) {
      for (SimulatedClient* reader : readers) {
        while (reader->get_pending_count() < caller_count / readers.size()) {
          calls.push_back(&start_read(*reader, range));
        }
      }
    }
    return calls;
  }

  Calls run_open_loop(Duration interval, Duration duration, std::optional<ByteRange> range = {}) {
    Calls calls;
    for (int index = 0; index < duration / interval; ++index) {
      Random& random = cluster->get_world().get_random();
      calls.push_back(&start_read(*random.draw_element(readers), range));
      run_for(interval);
    }
    return calls;
  }

  uint64_t count_disk_operations() {
    uint64_t count = 0;
    for (NodeServer& node : cluster->get_nodes()) {
      count += node.get_body_disk().get_operation_count();
    }
    return count;
  }

  static double get_success_fraction(const Calls& calls) {
    return static_cast<double>(std::ranges::count_if(calls, &Call::is_ok)) /
           static_cast<double>(calls.size());
  }

  std::vector<SimulatedClient*> readers;
  bool has_random_keys = false;  // Otherwise they take turns, so that no cache helps.

 private:
  size_t photo_count_ = 0;
  size_t read_count_ = 0;
};

}  // namespace picket::sim
