#include "monitor/commands/destination_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/http_url.h"
#include "monitor_client/destination_rules.h"

namespace picket {
namespace {

constexpr size_t kMaxNameBytes = 63;
constexpr size_t kMaxFieldBytes = 256;
constexpr size_t kMaxDestinationCount = 200;
// One reply lists them all.
constexpr size_t kMaxTotalBytes = size_t{400} << 10;
// Equals no valid URL. An empty checked_url would mean that `replication create` has not finished.
constexpr const char* kInvalidatedUrl = "invalidated";

bool is_name(std::string_view text) {
  return !text.empty() && text.size() <= kMaxNameBytes && std::ranges::all_of(text, [](char byte) {
    return std::isalnum(static_cast<unsigned char>(byte)) != 0 || byte == '-' || byte == '_' ||
           byte == '.';
  });
}

Status validate_destination(const proto::Destination& destination) {
  const auto refuse = [](std::string message) {
    return Status(StatusCode::kInvalidArgument, std::move(message));
  };
  if (!is_name(destination.name())) {
    return refuse(fmt::format("the name {:?} must have 1 to {} letters, digits, '-', '_' and '.'",
                              destination.name().substr(0, kMaxFieldBytes), kMaxNameBytes));
  }
  const Result<HttpUrl> url = HttpUrl::parse(destination.url());
  if (!url.ok()) return url.status();
  if (!url->uses_tls && !destination.ca_certificates().empty()) {
    return refuse("CA certificates need a URL that starts with https://");
  }
  if (destination.secret().empty() ||
      std::max(destination.secret().size(), destination.access_key().size()) > kMaxFieldBytes) {
    return refuse(
        fmt::format("a destination needs a secret; it and the access key may have {} bytes each",
                    kMaxFieldBytes));
  }
  if (!is_name(destination.region())) {
    return refuse(fmt::format("the region {:?} is not a name such as us-east-1",
                              destination.region().substr(0, kMaxFieldBytes)));
  }
  if (destination.buckets().empty()) return refuse("a destination needs at least one bucket");
  for (const std::string& bucket : destination.buckets()) {
    if (bucket == "*") continue;
    if (Status status = check_bucket_name(bucket); !status.ok()) return status;
  }
  return {};
}

Status check_capacity(const MonitorTables& tables, const proto::Destination& destination) {
  size_t count = 1;
  size_t total_bytes = destination.ByteSizeLong();
  for (const auto& [name, other] : tables.destinations) {
    if (name == destination.name()) continue;
    ++count;
    total_bytes += other.ByteSizeLong();
  }
  if (count <= kMaxDestinationCount && total_bytes <= kMaxTotalBytes) return {};
  return {StatusCode::kNoSpace,
          fmt::format("that would make {} destinations with {} bytes, and the limits are {} and {}",
                      count, total_bytes, kMaxDestinationCount, kMaxTotalBytes)};
}

// Fails if a bucket has a subscription that `replacement` would not permit.
Status check_subscribers(const ClusterMap& map, const proto::Destination& replacement) {
  for (const auto& [id, subscription] : list_subscriptions(map)) {
    if (subscription.destination != replacement.name() ||
        permits_bucket(replacement, subscription.bucket_name)) {
      continue;
    }
    return {
        StatusCode::kConditionFailed,
        fmt::format("bucket {} uses destination {}; first remove its {} {:?}",
                    subscription.bucket_name, replacement.name(),
                    subscription.is_replication() ? "replication" : "notification configuration",
                    subscription.name)};
  }
  return {};
}

// While a destination has another URL, a second replication can take its remote bucket. So a check
// must not become valid again when the URL is restored. The new revision fails a running check.
void invalidate_checks(Draft& draft, const std::string& destination_name) {
  for (const auto& [id, subscription] : list_subscriptions(draft.get_map())) {
    const auto& states = draft.get_tables().replications;
    const auto stored = states.find(id);
    if (subscription.destination != destination_name || stored == states.end()) continue;
    proto::ReplicationState state = stored->second;
    invalidate_check(state);
    state.set_revision(state.revision() + 1);
    draft.put_replication(state);
  }
}

}  // namespace

void invalidate_check(proto::ReplicationState& state) {
  if (!state.checked_url().empty()) state.set_checked_url(kInvalidatedUrl);
}

CommandResult put_destination(ClusterView& view, proto::Destination destination) {
  Draft& draft = view.get_draft();
  if (draft.get_map().feature_version < kFeedFeatureVersion) {
    return Status(StatusCode::kConditionFailed,
                  fmt::format("destinations need feature version {}: upgrade every server first",
                              kFeedFeatureVersion));
  }
  const auto& destinations = draft.get_tables().destinations;
  const auto stored = destinations.find(destination.name());
  const bool is_new = stored == destinations.end();
  if (!is_new && destination.secret().empty()) {
    if (destination.access_key() != stored->second.access_key()) {
      return Status(StatusCode::kInvalidArgument,
                    fmt::format("destination {} has the access key {:?}; a change needs a secret",
                                destination.name(), stored->second.access_key()));
    }
    destination.set_secret(stored->second.secret());
  }
  destination.clear_is_suspended();
  Status status = validate_destination(destination);
  if (status.ok()) status = check_capacity(draft.get_tables(), destination);
  if (status.ok()) status = check_subscribers(draft.get_map(), destination);
  if (!status.ok()) return status;
  if (is_new || stored->second.url() != destination.url()) {
    invalidate_checks(draft, destination.name());
  }
  draft.put_destination(destination);
  const std::string text =
      fmt::format("{} destination {} at {}", is_new ? "added" : "replaced", destination.name(),
                  HttpUrl::parse(destination.url())->format_origin());
  draft.add_event(text);
  return make_message_result(text);
}

CommandResult remove_destination(ClusterView& view, const std::string& name) {
  Draft& draft = view.get_draft();
  if (!draft.get_tables().destinations.contains(name)) {
    return Status(StatusCode::kNotFound,
                  fmt::format("destination {:?} does not exist", name.substr(0, kMaxFieldBytes)));
  }
  proto::Destination removal;
  removal.set_name(name);
  if (Status status = check_subscribers(draft.get_map(), removal); !status.ok()) return status;
  draft.put_destination(removal);
  const std::string text = fmt::format("removed destination {}", name);
  draft.add_event(text);
  return make_message_result(text);
}

proto::AdminResult list_destinations(const MonitorTables& tables,
                                     const proto::DestinationQuery& query) {
  proto::AdminResult result;
  for (const auto& [name, destination] : tables.destinations) {
    proto::Destination& entry = *result.add_destinations() = destination;
    if (!query.includes_secrets()) entry.clear_secret();
  }
  return result;
}

Status check_destination(const MonitorTables& tables, const std::string& name,
                         const std::string& bucket_name) {
  const auto found = tables.destinations.find(name);
  return check_destination_use(found == tables.destinations.end() ? nullptr : &found->second,
                               std::string_view(name).substr(0, kMaxFieldBytes), bucket_name);
}

std::string suspend_destinations(MonitorTables& tables) {
  for (auto& [name, destination] : tables.destinations) destination.set_is_suspended(true);
  if (tables.destinations.empty()) return "";
  return fmt::format(
      "; {} destinations from a backup are suspended: check `picket destination list`, and add "
      "each "
      "again",
      tables.destinations.size());
}

void add_destination_problems(const Draft& draft, proto::ClusterStatus& status) {
  std::set<std::string> names;
  for (const auto& [id, subscription] : list_subscriptions(draft.get_map())) {
    const Status use =
        check_destination(draft.get_tables(), subscription.destination, subscription.bucket_name);
    if (!use.ok() && names.insert(subscription.destination).second) {
      status.add_problems(fmt::format("events cannot be delivered: {}", use.message()));
    }
  }
}

}  // namespace picket
