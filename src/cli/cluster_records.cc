#include "cli/cluster_records.h"

#include <algorithm>
#include <future>

#include "client/objects/attributes.h"
#include "client/records/dispatcher.h"
#include "config/status_error.h"

namespace picket {
namespace {

template <class Value>
Result<Value> call_dispatcher(ThreadedClient& client,
                              const std::function<void(Dispatcher&, Callback<Value>)>& start) {
  const auto outcome = std::make_shared<std::promise<Result<Value>>>();
  std::future<Result<Value>> future = outcome->get_future();
  client.post([start, outcome](ClientCore& core) {
    start(core.get_dispatcher(),
          [outcome](Result<Value> result) { outcome->set_value(std::move(result)); });
  });
  return future.get();
}

}  // namespace

KeySpace choose_scan_key_space(const ClusterMap& map) {
  const bool has_versioning = std::ranges::any_of(
      map.buckets, [](const auto& bucket) { return bucket.second.versioning != Versioning::kOff; });
  return has_versioning ? KeySpace::kHistory : KeySpace::kObject;
}

ObjectInfo decode_object_info(const proto::ObjectRecord& record) {
  ObjectInfo info =
      make_object_info(std::string(get_user_key(record.key())), get_version(record), record.size(),
                       get_or_throw(decode_attributes(record.attributes())));
  throw_if_failed(add_version_state(record.version_state(), is_current_object(record), info));
  return info;
}

Result<Record> read_cluster_record(ThreadedClient& client, std::string storage_key,
                                   bool include_body) {
  const ReadSpec spec{.key = std::move(storage_key), .include_body = include_body};
  return call_dispatcher<Record>(client, [&](Dispatcher& dispatcher, Callback<Record> done) {
    read_record(dispatcher, spec, dispatcher.make_deadline(), std::move(done));
  });
}

// Each page has a deadline of its own.
Status scan_cluster_records(ThreadedClient& client, const std::string& prefix,
                            std::optional<std::vector<GroupId>> groups,
                            const std::function<bool(const proto::ObjectRecord&)>& visit,
                            const std::string& start_after) {
  std::vector<proto::ObjectRecord> page;
  ScanSpec spec{.prefix = prefix,
                .start_after = start_after,
                .groups = std::move(groups),
                .visit = [&](const proto::ObjectRecord& record) {
                  page.push_back(record);
                  return ScanStep{.stop = page.size() == kMaxListLimit};
                }};
  while (true) {
    const Result<ScanEnd> end =
        call_dispatcher<ScanEnd>(client, [&](Dispatcher& dispatcher, Callback<ScanEnd> done) {
          scan_records(dispatcher, spec, dispatcher.make_deadline(), std::move(done));
        });
    if (!std::ranges::all_of(page, visit)) return {};
    if (!end.ok() || *end == ScanEnd::kExhausted) return end.status();
    spec.start_after = page.back().key();
    page.clear();
  }
}

}  // namespace picket
