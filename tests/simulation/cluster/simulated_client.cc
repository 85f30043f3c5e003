#include "simulation/cluster/simulated_client.h"

#include "base/check.h"
#include "base/log.h"

namespace picket::sim {
namespace {

// Longer than any request timeout, so that only a lost callback exceeds it.
constexpr Duration kCallTimeout = std::chrono::minutes(5);

}  // namespace

SimulatedClient::SimulatedClient(Host& host, uint32_t index, History& history,
                                 ClientSettings settings,
                                 std::vector<std::string> monitor_addresses)
    : host_(host),
      index_(index),
      history_(history),
      settings_(settings),
      process_(host.start_process({.role = Role::kClient, .is_admin = true})),
      core_(process_.adopt(ClientCore::create(process_, settings_, std::move(monitor_addresses)))) {
}

Call& SimulatedClient::begin_call(Call call) {
  call.client = index_;
  call.start_time = host_.get_world().get_time();
  ++pending_count_;
  if (is_log_enabled(LogLevel::kDebug)) {
    log(LogLevel::kDebug, "begin {}", describe_call(call));
  }
  return history_.add_call(std::move(call));
}

void SimulatedClient::finish_call(Call& call, const Status& status) {
  PICKET_CHECK(!call.is_finished());
  call.end_time = host_.get_world().get_time();
  call.code = status.code();
  call.error = status.message();
  --pending_count_;
  if (is_log_enabled(LogLevel::kDebug)) {
    log(LogLevel::kDebug, "end {}", describe_call(call));
  }
  if (const auto callback = callbacks_.extract(&call)) {
    callback.mapped()(call);
  }
}

WriteOptions SimulatedClient::make_write_options(const Call& call) const {
  WriteOptions options;
  if (call.type == CallType::kPut) {
    options.etag = make_etag(call.value);
  }
  if (call.expected_value == kAbsent) {
    options.if_absent = true;
  } else if (call.expected_value) {
    options.if_version = history_.get_put(*call.expected_value).version.value();
  }
  return options;
}

const Call& SimulatedClient::start_put(const std::string& key, PutOptions options) {
  Call& call = begin_call({.type = CallType::kPut,
                           .key = key,
                           .expected_value = options.expected_value,
                           .value = history_.add_put(key, options.size)});
  core_.put(kBucket, key, Buffer::from_string(make_body(call.value, options.size)),
            make_write_options(call), [this, &call](const Result<Version>& version) {
              if (version.ok()) {
                history_.record_version(call.value, *version);
              }
              finish_call(call, version.status());
            });
  return call;
}

const Call& SimulatedClient::start_remove(const std::string& key,
                                          std::optional<Value> expected_value) {
  Call& call =
      begin_call({.type = CallType::kRemove, .key = key, .expected_value = expected_value});
  core_.remove(kBucket, key, make_write_options(call),
               [this, &call](const Status& status) { finish_call(call, status); });
  return call;
}

const Call& SimulatedClient::start_get(const std::string& key, std::optional<ByteRange> range) {
  Call& call = begin_call({.type = CallType::kGet, .key = key});
  core_.get(kBucket, key, {.range = range}, [this, &call, range](const Result<Object>& object) {
    if (object.ok()) {
      record_body(call, *object, range.value_or(ByteRange{0, object->info.size}));
    }
    finish_call(call, object.status());
  });
  return call;
}

void SimulatedClient::record_body(Call& call, const Object& object, ByteRange range) {
  call.value = history_.record_object(call.key, object.info);
  const std::string body = make_body(call.value, object.info.size);
  if (range.offset > body.size() || object.body.view() != body.substr(range.offset, range.length)) {
    history_.report_violation("P2: wrong bytes for " + describe_call(call));
  }
}

const Call& SimulatedClient::start_stat(const std::string& key) {
  Call& call = begin_call({.type = CallType::kStat, .key = key});
  core_.stat(kBucket, key, [this, &call](const Result<ObjectInfo>& info) {
    if (info.ok()) {
      call.value = history_.record_object(call.key, *info);
    }
    finish_call(call, info.status());
  });
  return call;
}

const Call& SimulatedClient::start_list(ListOptions options) {
  Call& call = begin_call({.type = CallType::kList, .list_options = options});
  core_.list(kBucket, std::move(options), [this, &call](const Result<ListPage>& page) {
    if (page.ok()) {
      record_page(call, *page);
    }
    finish_call(call, page.status());
  });
  return call;
}

void SimulatedClient::record_page(Call& call, const ListPage& page) {
  call.next_start_after = page.next_start_after;
  std::string previous_key = call.list_options.start_after;
  for (const ObjectInfo& info : page.objects) {
    if (info.key <= previous_key || !info.key.starts_with(call.list_options.prefix) ||
        info.key > page.next_start_after.value_or(info.key)) {
      history_.report_violation("P2: a listing has key " + info.key + " out of order or range");
    }
    previous_key = info.key;
    call.listed_values[info.key] = history_.record_object(info.key, info);
  }
  if (page.objects.size() > call.list_options.limit) {
    history_.report_violation("a listing exceeds its limit");
  }
}

const Call& SimulatedClient::wait_for(const Call& call) {
  PICKET_CHECK(host_.get_world().run_until([&] { return call.is_finished(); }, kCallTimeout));
  return call;  // NOLINT(bugprone-return-const-ref-from-parameter): the history owns it.
}

Result<proto::AdminResult> SimulatedClient::run_command(const proto::AdminRequest& request) {
  std::optional<Result<proto::AdminResult>> outcome;
  core_.run_command(request,
                    [&](Result<proto::AdminResult> result) { outcome = std::move(result); });
  PICKET_CHECK(host_.get_world().run_until([&] { return outcome.has_value(); }, kCallTimeout));
  return *outcome;
}

}  // namespace picket::sim
