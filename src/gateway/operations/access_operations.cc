// The calls on a bucket's policy, public-access block, ownership controls and ACLs.
//
// Making an object public needs the rights to publish and to get it, whether a policy is put or a
// block is lifted. ACLs are disabled, as by S3's BucketOwnerEnforced.
#include "gateway/auth/authorization.h"
#include "gateway/operations/document_calls.h"
#include "gateway/operations/operations.h"

namespace picket::gateway {
namespace {

constexpr size_t kMaxSmallDocumentBytes = size_t{8} << 10;
constexpr std::string_view kEnforcedOwnership = "BucketOwnerEnforced";

void require_publish_rights(const Exchange& exchange, const BucketPolicy& policy) {
  for (const BucketPolicy::Statement& statement : policy.statements) {
    for (const BucketPolicy::Resource& resource : statement.resources) {
      if (resource.bucket != exchange.request.bucket) {
        throw_s3_error(kMalformedPolicy, "a Resource names the bucket {:?}, and not {:?}",
                       resource.bucket, exchange.request.bucket);
      }
      require_rights(exchange, kPublishRight, resource.bucket, resource.key);
      require_rights(exchange, kGetRight, resource.bucket, resource.key);
    }
  }
}

// Returns an empty document if the bucket has none.
Task<DocumentPointer> find_document(Exchange& exchange, proto::DocumentKind kind) {
  const BucketId id = co_await resolve_bucket(exchange);
  DocumentPointer document = co_await exchange.services.configuration.get_document(id, kind);
  co_return document;
}

Task<> authorize_lifting_block(Exchange& exchange, BucketId bucket) {
  const DocumentPointer document =
      co_await exchange.services.configuration.get_document(bucket, proto::DOCUMENT_POLICY);
  if (document->is_blocked) require_publish_rights(exchange, document->policy);
}

void send_owner_acl(Exchange& exchange) {
  const std::string& owner_id = exchange.services.shared.settings.owner_id;
  XmlWriter document("AccessControlPolicy");
  add_owner_element(exchange, document, "Owner");
  document.open_element("AccessControlList")
      .open_element("Grant")
      .add_markup(R"(<Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" )"
                  R"(xsi:type="CanonicalUser">)")
      .add_element("ID", owner_id)
      .add_element("DisplayName", owner_id)
      .add_markup("</Grantee>")
      .add_element("Permission", "FULL_CONTROL");
  exchange.set_xml_body(document.finish_document());
}

}  // namespace

Task<> get_bucket_policy(Exchange& exchange) {
  const DocumentPointer document =
      co_await load_document(exchange, proto::DOCUMENT_POLICY, kNoSuchPolicy);
  exchange.set_body("application/json", document->text);
}

Task<> get_bucket_policy_status(Exchange& exchange) {
  const DocumentPointer document =
      co_await load_document(exchange, proto::DOCUMENT_POLICY, kNoSuchPolicy);
  exchange.set_xml_body(XmlWriter("PolicyStatus")
                            .add_flag("IsPublic", document->policy.is_public())
                            .finish_document());
}

Task<> put_bucket_policy(Exchange& exchange) {
  const std::string text = co_await receive_text(exchange, kMaxPolicyBytes);
  const BucketPolicy policy = parse_bucket_policy(text);
  require_publish_rights(exchange, policy);
  // The monitors check this again, but their refusal is status 503.
  const DocumentPointer block =
      co_await find_document(exchange, proto::DOCUMENT_PUBLIC_ACCESS_BLOCK);
  if (block->public_access_block.blocks_public_policy && policy.is_public()) {
    throw_s3_error(kAccessDenied, "the policy is public, and the bucket has BlockPublicPolicy");
  }
  co_await store_text(exchange, proto::DOCUMENT_POLICY, text);
  exchange.status = 204;
}

Task<> delete_bucket_policy(Exchange& exchange) {
  return delete_document(exchange, proto::DOCUMENT_POLICY);
}

Task<> get_public_access_block(Exchange& exchange) {
  return send_xml_document(exchange, proto::DOCUMENT_PUBLIC_ACCESS_BLOCK, kNoSuchPublicAccessBlock);
}

Task<> put_public_access_block(Exchange& exchange) {
  const std::string text = co_await receive_text(exchange, kMaxSmallDocumentBytes);
  const PublicAccessBlock block = parse_public_access_block(text);
  const Authorizer authorize = block.restricts_public_buckets ? nullptr : authorize_lifting_block;
  const std::string normalized_text = format_public_access_block(block);
  co_await store_text(exchange, proto::DOCUMENT_PUBLIC_ACCESS_BLOCK, normalized_text, authorize);
}

Task<> delete_public_access_block(Exchange& exchange) {
  return delete_document(exchange, proto::DOCUMENT_PUBLIC_ACCESS_BLOCK, authorize_lifting_block);
}

Task<> get_ownership_controls(Exchange& exchange) {
  const DocumentPointer deletion =
      co_await find_document(exchange, proto::DOCUMENT_OWNERSHIP_DELETION);
  if (!deletion->text.empty()) {
    throw_s3_error(kNoOwnershipControls, "the bucket's ownership controls were deleted");
  }
  exchange.set_xml_body(XmlWriter("OwnershipControls")
                            .open_element("Rule")
                            .add_element("ObjectOwnership", kEnforcedOwnership)
                            .finish_document());
}

Task<> put_ownership_controls(Exchange& exchange) {
  const std::string text = co_await receive_text(exchange, kMaxSmallDocumentBytes);
  const XmlElement root = parse_xml(text, "OwnershipControls");
  root.check_children({"Rule"});
  if (root.children.empty()) throw_s3_error(kMalformedXml, "OwnershipControls needs a Rule");
  root.children.front().check_children({"ObjectOwnership"});
  const std::string_view ownership = root.children.front().get_text("ObjectOwnership");
  if (ownership != kEnforcedOwnership) {
    const bool is_known = ownership == "BucketOwnerPreferred" || ownership == "ObjectWriter";
    throw_s3_error(is_known ? kNotImplemented : kMalformedXml,
                   "ObjectOwnership {:?} is not supported; only {} is", ownership,
                   kEnforcedOwnership);
  }
  const std::string no_deletion;
  co_await store_text(exchange, proto::DOCUMENT_OWNERSHIP_DELETION, no_deletion);
}

// ACLs stay disabled. The deletion is recorded because tools wait until a get confirms it.
Task<> delete_ownership_controls(Exchange& exchange) {
  const std::string deletion = "deleted";
  co_await store_text(exchange, proto::DOCUMENT_OWNERSHIP_DELETION, deletion);
  exchange.status = 204;
}

Task<> get_bucket_acl(Exchange& exchange) {
  co_await require_bucket(exchange);
  send_owner_acl(exchange);
}

Task<> get_object_acl(Exchange& exchange) {
  co_await require_object(exchange);
  send_owner_acl(exchange);
}

Task<> put_acl(Exchange& exchange) {
  co_await require_bucket(exchange);
  throw_s3_error(kAclNotSupported, "the bucket does not allow ACLs; use a bucket policy");
}

}  // namespace picket::gateway
