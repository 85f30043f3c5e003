#include "monitor/commands/public_access.h"

#include "base/test_hooks.h"

namespace picket {
namespace {

// Returns an empty document if the bucket has none of `kind`.
const proto::BucketDocument& get_document(const MonitorTables& tables, BucketId bucket,
                                          proto::DocumentKind kind) {
  const auto found = tables.documents.find({bucket, kind});
  return found == tables.documents.end() ? proto::BucketDocument::default_instance()
                                         : found->second;
}

bool is_public_policy(const proto::BucketDocument& document) {
  return document.kind() == proto::DOCUMENT_POLICY && !document.text().empty() &&
         !document.has_fixed_sources();
}

}  // namespace

Status check_public_access(const MonitorTables& tables, const proto::BucketDocument& document) {
  const proto::BucketDocument& block =
      get_document(tables, BucketId{document.bucket_id()}, proto::DOCUMENT_PUBLIC_ACCESS_BLOCK);
  if (!is_public_policy(document)) return {};
  if (block.is_suspended()) {
    return {StatusCode::kPermissionDenied,
            "the policy is public, and a rebuild of the monitors may have lost the bucket's "
            "public-access block: first put that block again, or delete it"};
  }
  if (!block.blocks_public_policy()) return {};
  return {StatusCode::kPermissionDenied,
          "the policy is public, and the bucket has BlockPublicPolicy"};
}

proto::BucketDocument make_suspended_block(const MonitorTables& tables, BucketId bucket,
                                           Epoch epoch) {
  proto::BucketDocument block = get_document(tables, bucket, proto::DOCUMENT_PUBLIC_ACCESS_BLOCK);
  block.set_bucket_id(to_number(bucket));
  block.set_kind(proto::DOCUMENT_PUBLIC_ACCESS_BLOCK);
  block.set_epoch(to_number(epoch));
  block.set_is_suspended(true);
  return block;
}

std::string close_buckets(const ClusterMap& map, Epoch epoch, MonitorTables& tables) {
  constexpr uint32_t kBlockFeatureVersion = 5;
  if (map.buckets.empty() || map.feature_version < kBlockFeatureVersion) return "";
  for (const auto& [id, bucket] : map.buckets) {
    tables.put_document(make_suspended_block(tables, id, epoch));
  }
  return "; no bucket accepts a public policy until its public-access block is put again or "
         "deleted";
}

void apply_public_access_block(Draft& draft, BucketId bucket) {
  const MonitorTables& tables = draft.get_tables();
  proto::BucketDocument policy = get_document(tables, bucket, proto::DOCUMENT_POLICY);
  const bool is_blocked =
      is_public_policy(policy) &&
      get_document(tables, bucket, proto::DOCUMENT_PUBLIC_ACCESS_BLOCK).restricts_public_buckets();
  if (is_blocked == policy.is_blocked()) return;
  policy.set_is_blocked(is_blocked);
  // A gateway keeps its copy of a document whose epoch is unchanged.
  if (!PICKET_WEAKENED("block_keeps_policy_epoch"))
    policy.set_epoch(to_number(draft.get_next_epoch()));
  draft.put_document(policy);
}

}  // namespace picket
