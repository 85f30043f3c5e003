#include "gateway/configuration/bucket_document.h"

#include "gateway/protocol/s3_error.h"

namespace picket::gateway {

DocumentPointer parse_document(proto::DocumentKind kind, std::string text, bool is_suspended) {
  static const auto kAbsentDocument = std::make_shared<const Document>();
  if (text.empty()) return kAbsentDocument;
  const auto document = std::make_shared<Document>();
  document->is_suspended = is_suspended;
  try {
    if (kind == proto::DOCUMENT_CORS) document->cors_rules = parse_cors_rules(text);
    if (kind == proto::DOCUMENT_POLICY) document->policy = parse_stored_policy(text);
    if (kind == proto::DOCUMENT_LIFECYCLE) document->lifecycle_rules = parse_lifecycle_rules(text);
    if (is_suspended) {
      for (LifecycleRule& rule : document->lifecycle_rules) rule.is_enabled = false;
    }
  } catch (const S3Error& error) {
    document->parse_error = error.what();
  }
  document->text = std::move(text);
  return document;
}

proto::DocumentChange make_document_change(DocumentKey key, const Document& document) {
  proto::DocumentChange change;
  proto::BucketDocument& encoded = *change.mutable_document();
  encoded.set_bucket_id(to_number(key.first));
  encoded.set_kind(key.second);
  encoded.set_text(document.text);
  for (const BucketPolicy::Resource& resource : document.policy.resources) {
    encoded.add_public_keys(resource.is_prefix ? resource.key + '*' : resource.key);
  }
  return change;
}

std::optional<BucketId> find_bucket_id(const ClientCore& client, std::string_view name) {
  const auto& ids = client.get_map().bucket_ids;
  const auto found = ids.find(name);
  return found == ids.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace picket::gateway
