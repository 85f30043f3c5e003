#include "cli/expiry_history.h"

#include <algorithm>

#include "config/status_error.h"
#include "gateway/configuration/bucket_document.h"

namespace picket {
namespace {

// From this one on, every monitor maintains BucketDocument::replacement_epoch.
constexpr uint32_t kReplacementEpochFeatureVersion = 6;

bool has_equal_expiry(const gateway::LifecycleRule& first, const gateway::LifecycleRule& second) {
  constexpr auto kAction = gateway::ExpiryAction::kObjects;
  return first.ages.object_days == second.ages.object_days &&
         gateway::hash_age_scope(first, kAction) == gateway::hash_age_scope(second, kAction);
}

}  // namespace

bool ExpiryHistory::has_rule(const std::string& key) const {
  return may_have_expired(key, complete_since);
}

bool ExpiryHistory::may_have_expired(const std::string& key, Epoch epoch,
                                     const gateway::LifecycleRules& ignored_rules) const {
  return complete_since > epoch ||
         std::ranges::any_of(rules, [&](const gateway::LifecycleRule& rule) {
           return key.starts_with(rule.prefix) &&
                  std::ranges::none_of(ignored_rules, [&](const gateway::LifecycleRule& ignored) {
                    return has_equal_expiry(rule, ignored);
                  });
         });
}

ExpiryHistory fetch_expiry_history(ThreadedClient& client, BucketId bucket) {
  proto::AdminRequest request;
  proto::ConfigurationQuery& query = *request.mutable_list_lifecycle_rules();
  query.mutable_start_after_document()->set_bucket_id(to_number(bucket));
  query.set_includes_deleted_documents(true);
  const proto::AdminResult result = get_or_throw(client.run_command(request));
  const auto& documents = result.documents().documents();
  ExpiryHistory history;
  if (!documents.empty() && documents[0].bucket_id() == to_number(bucket)) {
    history = {
        gateway::parse_document(proto::DOCUMENT_LIFECYCLE, documents[0].text())->lifecycle_rules,
        Epoch{documents[0].replacement_epoch()}};
  }
  std::erase_if(history.rules, [](const gateway::LifecycleRule& rule) {
    return !rule.is_enabled || !rule.ages.object_days;
  });
  if (client.copy_map().feature_version < kReplacementEpochFeatureVersion) {
    history.complete_since = Epoch{UINT64_MAX};
  }
  return history;
}

}  // namespace picket
