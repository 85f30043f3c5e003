#include "gateway/feed/destination_table.h"

#include <fmt/format.h>

#include "base/test_hooks.h"
#include "monitor_client/destination_rules.h"
#include "proto/admin.pb.h"

namespace picket::gateway {
namespace {

constexpr Duration kMaxOutdatedTime = std::chrono::seconds(3);
constexpr Duration kQueryInterval = std::chrono::milliseconds(200);

}  // namespace

void DestinationTable::follow_map() {
  const ClusterMap& map = client_.get_map();
  const TimePoint now = runtime_.get_time();
  if (version_ == map.access_key_version) confirmation_time_ = now;
  if (version_ == map.access_key_version || map.last_subscription_id == SubscriptionId{} ||
      now < next_query_time_) {
    return;
  }
  next_query_time_ = TimePoint::max();
  proto::AdminRequest request;
  request.mutable_list_destinations()->set_includes_secrets(true);
  client_.run_command(request, [this, now, version = map.access_key_version](
                                   const Result<proto::AdminResult>& result) {
    next_query_time_ = runtime_.get_time() + kQueryInterval;
    if (!result.ok()) return;
    std::map<std::string, Entry> entries;
    for (const proto::Destination& record : result->destinations()) {
      entries.emplace(record.name(), make_entry(record));
    }
    entries_ = std::move(entries);
    version_ = version;
    confirmation_time_ = now;
  });
}

DestinationTable::Entry DestinationTable::make_entry(const proto::Destination& record) const {
  // An unchanged destination keeps its connections.
  if (const auto found = entries_.find(record.name());
      found != entries_.end() && found->second.ok() &&
      (*found->second)->record.SerializeAsString() == record.SerializeAsString()) {
    return found->second;
  }
  const Result<HttpUrl> url = HttpUrl::parse(record.url());
  if (!url.ok()) return url.status();
  Result<std::unique_ptr<HttpClient>> client = http_.create_client(*url, record.ca_certificates());
  if (!client.ok()) return client.status();
  return std::make_shared<Destination>(Destination{
      record, *std::move(client), {record.access_key(), record.secret(), record.region()}});
}

bool DestinationTable::is_usable() const {
  return version_ && (version_ == client_.get_map().access_key_version ||
                      runtime_.get_time() - confirmation_time_ < kMaxOutdatedTime ||
                      PICKET_WEAKENED("feed_uses_outdated_destinations"));
}

Result<std::shared_ptr<Destination>> DestinationTable::find_destination(
    const std::string& name, const std::string& bucket_name) const {
  if (!is_usable()) {
    return Status(StatusCode::kUnavailable, "the gateway waits for the monitors' destinations");
  }
  const auto found = entries_.find(name);
  if (found != entries_.end() && !found->second.ok()) return found->second;
  const Status status = check_destination_use(
      found == entries_.end() ? nullptr : &(*found->second)->record, name, bucket_name);
  if (!status.ok()) return status;
  return found->second;
}

}  // namespace picket::gateway
