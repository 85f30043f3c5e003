#include "gateway/configuration/bucket_document.h"

#include <algorithm>

#include "gateway/protocol/s3_error.h"

namespace picket::gateway {
namespace {

AgeOrigins resolve_age_origins(const proto::BucketDocument& stored, const LifecycleRules& rules) {
  const Epoch store_epoch{stored.epoch_before_suspension() != 0 ? stored.epoch_before_suspension()
                                                                : stored.epoch()};
  AgeOrigins origins;
  for (const proto::AgeOrigin& origin : stored.age_origins()) {
    origins[origin.scope_hash()] = {origin.epoch() != 0 ? Epoch{origin.epoch()} : store_epoch,
                                    origin.has_gateway_ages()};
  }
  for (const LifecycleRule& rule : rules) {
    for (const uint64_t hash : list_age_scopes(rule)) origins.insert({hash, {store_epoch, true}});
  }
  return origins;
}

}  // namespace

DocumentPointer parse_document(const proto::BucketDocument& stored) {
  const proto::DocumentKind kind = stored.kind();
  const std::string& text = stored.text();
  static const auto kAbsentDocument = std::make_shared<const Document>();
  if (text.empty()) return kAbsentDocument;
  const auto document = std::make_shared<Document>();
  document->is_suspended = stored.is_suspended();
  document->is_blocked = stored.is_blocked();
  document->has_varying_transition_size = stored.has_varying_transition_size();
  try {
    if (kind == proto::DOCUMENT_CORS) document->cors_rules = parse_cors_rules(text);
    if (kind == proto::DOCUMENT_POLICY) document->policy = parse_stored_policy(text);
    if (kind == proto::DOCUMENT_LIFECYCLE) document->lifecycle_rules = parse_lifecycle_rules(text);
    if (kind == proto::DOCUMENT_PUBLIC_ACCESS_BLOCK) {
      document->public_access_block = parse_public_access_block(text);
    }
    document->age_origins = resolve_age_origins(stored, document->lifecycle_rules);
    if (stored.is_suspended()) {
      for (LifecycleRule& rule : document->lifecycle_rules) rule.is_enabled = false;
      document->cors_rules.clear();
    }
  } catch (const S3Error& error) {
    document->parse_error = error.what();
  }
  document->text = text;
  return document;
}

DocumentPointer parse_document(proto::DocumentKind kind, std::string text) {
  proto::BucketDocument stored;
  stored.set_kind(kind);
  stored.set_text(std::move(text));
  return parse_document(stored);
}

void require_document_support(const ClusterMap& map, proto::DocumentKind kind,
                              const Document& document) {
  constexpr uint32_t kPublicAccessFeatureVersion = 5;
  const bool is_new =
      kind > proto::DOCUMENT_LIFECYCLE || document.has_varying_transition_size ||
      std::ranges::any_of(document.lifecycle_rules, &LifecycleRule::has_new_elements) ||
      std::ranges::any_of(document.policy.statements, &BucketPolicy::Statement::has_condition);
  if (!is_new || map.feature_version >= kPublicAccessFeatureVersion) return;
  throw_s3_error(kServiceUnavailable,
                 "this configuration needs feature version {}, and the cluster has {}: finish the "
                 "upgrade of its monitors and nodes",
                 kPublicAccessFeatureVersion, map.feature_version);
}

proto::DocumentChange make_document_change(DocumentKey key, const Document& document) {
  proto::DocumentChange change;
  proto::BucketDocument& encoded = *change.mutable_document();
  encoded.set_bucket_id(to_number(key.first));
  encoded.set_kind(key.second);
  encoded.set_text(document.text);
  for (const BucketPolicy::Statement& statement : document.policy.statements) {
    for (const BucketPolicy::Resource& resource : statement.resources) {
      encoded.add_public_keys(resource.is_prefix ? resource.key + '*' : resource.key);
    }
  }
  encoded.set_has_fixed_sources(!document.policy.statements.empty() &&
                                !document.policy.is_public());
  encoded.set_blocks_public_policy(document.public_access_block.blocks_public_policy);
  encoded.set_restricts_public_buckets(document.public_access_block.restricts_public_buckets);
  encoded.set_has_varying_transition_size(document.has_varying_transition_size);
  change.set_needs_current_gateways(
      std::ranges::any_of(document.lifecycle_rules, &LifecycleRule::has_new_elements));
  return change;
}

std::optional<BucketId> find_bucket_id(const ClientCore& client, std::string_view name) {
  const auto& ids = client.get_map().bucket_ids;
  const auto found = ids.find(name);
  return found == ids.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace picket::gateway
