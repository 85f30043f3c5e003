// What the parts of one node's expiry share.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string_view>

#include "client/client_core.h"
#include "client/records/dispatcher.h"
#include "client/records/record.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/server/access_log.h"
#include "gateway/server/task.h"

namespace picket::expiry {

// Every task of this namespace throws S3Error.
using gateway::Completion;
using gateway::S3Error;
using gateway::Task;

// Other threads may read them.
struct ExpiryCounters {
  std::atomic<uint64_t> object_count = 0;
  std::atomic<uint64_t> version_count = 0;
  std::atomic<uint64_t> upload_count = 0;
  std::atomic<uint64_t> scanned_row_count = 0;
  std::atomic<uint64_t> failure_count = 0;
};

// As BackgroundBudget::acquire(). `start` must run on the dispatcher's thread.
using BudgetAcquirer = std::function<void(uint64_t size_bytes, std::function<void()> start)>;

struct ExpiryContext {
  ClientCore& client;
  NodeId node{};
  Duration interval{};
  Duration day{};
  gateway::AccessLog& access_log;
  ExpiryCounters& counters;
  BudgetAcquirer acquire_budget;
  Dispatcher& dispatcher = client.get_dispatcher();

  [[nodiscard]] const ClusterMap& get_map() const { return dispatcher.get_map(); }
  [[nodiscard]] uint64_t get_day_ms() const { return to_milliseconds(day); }
  void count_failure(std::string_view message) const;

  Task<> wait_for_budget(uint64_t size_bytes) const;
  Task<proto::AdminResult> run_command(const proto::AdminRequest& request) const;
  // Returns nothing if the key has no record.
  Task<std::optional<Record>> find_record(const ReadSpec& spec) const;
  // Returns the first `limit` records of a scan.
  Task<std::vector<proto::ObjectRecord>> scan_page(const ScanSpec& spec, uint32_t limit) const;
};

}  // namespace picket::expiry
