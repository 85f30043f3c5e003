// What all parts of one store share. Except for `index`, it is used only on the loop.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/disk.h"
#include "base/runtime.h"
#include "store/body_device/body_queue.h"
#include "store/fragment_store.h"
#include "store/index/key_value_index.h"
#include "store/latency_window.h"
#include "store/segments/segment_format.h"
#include "store/store_settings.h"

namespace picket {

// Background queues. Lookups use the unordered one.
inline constexpr uint32_t kIndexWriteQueue = 1;
inline constexpr uint32_t kIndexFlushQueue = 2;
inline constexpr uint32_t kMaintenanceQueue = 3;
inline constexpr uint32_t kListingQueue = 4;

// Hashing or copying this much takes 15 to 70 us, about as long as a handoff to another thread.
inline constexpr uint64_t kMaxLoopBodyBytes = uint64_t{1} << 20;

struct StoreContext {
  Runtime& runtime;
  Disk& disk;
  std::shared_ptr<KeyValueIndex> index;
  const StoreSettings& settings;
  std::function<void(const Status&)> on_index_corruption;
  std::function<void(const Status&)> on_index_io_error;
  // As stop_on_failure(), after the state file has recorded any I/O error of the index.
  std::function<void(const std::string& operation, const Status&)> stop_on_index_failure;
  std::unique_ptr<BodyQueue> body_queue;  // Null without a body directory.
  LatencyWindow sync_latency{runtime};
  LatencyWindow read_latency{runtime};
  bool is_started = false;  // Until then, nothing asynchronous begins.
  // S33: whether the body directory may yet supply a missing body of that table.
  std::function<bool(uint64_t table)> may_find_bodies = [](uint64_t /*table*/) { return false; };
  // Of all tables. The index has a second row for each missing body.
  uint64_t object_row_count = 0;
  uint64_t missing_row_count = 0;
  bool has_failed = false;  // From then on, nothing is confirmed.

  // Whether a body of this size gets an extent.
  [[nodiscard]] bool is_large_body(uint64_t size) const {
    return body_queue ? size >= settings.body_dir_min_bytes : settings.is_large_body(size);
  }

  // Likewise for a copy of a body. A fragment of the widest code is smaller than any large body,
  // and would otherwise fill the device of the index.
  [[nodiscard]] bool is_large_body(uint64_t size, GroupId group) const {
    return is_large_body(body_queue && is_fragment_group(group) ? 2 * size : size);
  }

  [[nodiscard]] bool is_in_body_directory(uint64_t segment) const {
    return body_queue && is_extent_segment(segment);
  }

  void stop_on_failure(const std::string& operation, const Status& status) {
    if (!std::exchange(has_failed, true)) stop_runtime(operation, status);
  }

  void stop_runtime(const std::string& operation, const Status& status) const {
    runtime.stop("the store cannot " + operation + ": " + status.message());
  }

  // Passes the result of `work`, which hashes or copies `bytes`, to `done`. Both may run at once.
  template <class Work, class Done>
  void process_body(uint64_t bytes, Work work, Done done) {
    if (bytes <= kMaxLoopBodyBytes) return done(work());
    run_job(Runtime::kUnorderedQueue, std::move(work), std::move(done));
  }

  // Runs `work`, which uses the index, in the background and passes its Result to `done`.
  template <class Work, class Done>
  void run_index_job(uint32_t queue, Work work, Done done) {
    run_job(queue, std::move(work), [this, done = std::move(done)](auto result) {
      if (result.status().code() == StatusCode::kCorruption) on_index_corruption(result.status());
      if (result.status().code() == StatusCode::kIoError) on_index_io_error(result.status());
      done(std::move(result));
    });
  }

  template <class Work, class Done>
  void run_job(uint32_t queue, Work work, Done done) {
    auto result = std::make_shared<std::optional<decltype(work())>>();
    runtime.run_in_background(
        queue, [result, work = std::move(work)] { result->emplace(work()); },
        [result, done = std::move(done)] { done(std::move(result->value())); });
  }
};

}  // namespace picket
