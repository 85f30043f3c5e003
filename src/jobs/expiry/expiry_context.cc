#include "jobs/expiry/expiry_context.h"

#include "base/log.h"

namespace picket::expiry {

void ExpiryContext::count_failure(std::string_view message) const {
  ++counters.failure_count;
  log(LogLevel::kInfo, "a step of the lifecycle rules will be repeated: {}", message);
}

Task<> ExpiryContext::wait_for_budget(uint64_t size_bytes) const {
  Completion<bool> grant;
  acquire_budget(size_bytes, [&grant] { grant.complete(true); });
  co_await grant;
}

Task<proto::AdminResult> ExpiryContext::run_command(const proto::AdminRequest& request) const {
  Completion<Result<proto::AdminResult>> command;
  dispatcher.run_command(request, command.get_callback());
  Result<proto::AdminResult> result = co_await command;
  co_return gateway::take_value(std::move(result));
}

Task<std::optional<Record>> ExpiryContext::find_record(const ReadSpec& spec) const {
  Completion<Result<Record>> read;
  read_record(dispatcher, spec, dispatcher.make_deadline(), read.get_callback());
  Result<Record> record = co_await read;
  if (record.status().code() == StatusCode::kNotFound) co_return std::nullopt;
  co_return gateway::take_value(std::move(record));
}

Task<std::vector<proto::ObjectRecord>> ExpiryContext::scan_page(const ScanSpec& spec,
                                                                uint32_t limit) const {
  std::vector<proto::ObjectRecord> records;
  ScanSpec page_spec = spec;
  page_spec.expected_count = limit;
  page_spec.visit = [&](const proto::ObjectRecord& record) {
    records.push_back(record);
    return ScanStep{.stop = records.size() == limit};
  };
  Completion<Result<ScanEnd>> scan;
  scan_records(dispatcher, std::move(page_spec), dispatcher.make_deadline(), scan.get_callback());
  const Result<ScanEnd> end = co_await scan;
  gateway::check_status(end.status());
  co_return records;
}

}  // namespace picket::expiry
