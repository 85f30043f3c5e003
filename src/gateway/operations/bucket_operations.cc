// The operations on buckets themselves.
#include <algorithm>

#include "base/bucket_id.h"
#include "gateway/auth/authorization.h"
#include "gateway/configuration/bucket_configuration.h"
#include "gateway/operations/document_calls.h"
#include "gateway/operations/feature_check.h"
#include "gateway/operations/object_lookup.h"
#include "gateway/operations/operations.h"
#include "gateway/protocol/tags.h"
#include "proto/admin.pb.h"

namespace picket::gateway {
namespace {

CommandAuthor make_author(const Exchange& exchange) {
  return {exchange.access_key->get_id(), exchange.make_write_options().is_cancelled};
}

// Clients probe a bucket before they use it, so the nodes answer while the monitors are
// unreachable.
Task<Status> probe_bucket(Exchange& exchange) {
  const std::string& bucket = exchange.request.bucket;
  if (!exchange.services.cache.are_monitors_reachable() &&
      exchange.client.get_map().bucket_ids.contains(bucket)) {
    // They report a key as absent only in a bucket that is neither deleted nor marked.
    const std::string key = fmt::format("probe-{:x}", exchange.services.runtime.get_random());
    Completion<Result<ObjectInfo>> probe;
    exchange.client.stat(bucket, key, probe.get_callback());
    const Result<ObjectInfo> object = co_await probe;
    if (object.status().code() == StatusCode::kNotFound) co_return Status();
    co_return object.status();
  }
  Completion<Result<BucketInfo>> lookup;
  exchange.client.stat_bucket(bucket, lookup.get_callback());
  const Result<BucketInfo> info = co_await lookup;
  co_return info.status();
}

// Ends a deletion that the map shows, which may have timed out and could still remove the bucket.
// Returns whether there was one.
Task<bool> cancel_deletion(Exchange& exchange) {
  const std::optional<BucketId> id = find_bucket_id(exchange.client, exchange.request.bucket);
  if (!id) co_return false;
  const BucketRecord& record = exchange.client.get_map().buckets.at(*id);
  if (!record.deleting) co_return false;
  proto::AdminRequest request;
  request.set_author_key_id(exchange.access_key->get_id());
  request.mutable_unmark_bucket()->set_bucket_id(to_number(*id));
  request.mutable_unmark_bucket()->set_mark_epoch(to_number(record.mark_epoch));
  Completion<Result<proto::AdminResult>> command;
  exchange.client.run_command(request, command.get_callback());
  const Result<proto::AdminResult> result = co_await command;
  if (!result.ok()) {
    throw_s3_error(kServiceUnavailable,
                   "the bucket is being deleted, and the monitors did not end that: {}",
                   result.status().message());
  }
  co_return true;
}

// The native API allows these names, so a bucket that has one keeps working.
void check_new_bucket_name(std::string_view name) {
  const auto is_in_name = [&](std::string_view text) {
    return name.find(text) != std::string_view::npos;
  };
  if (IpAddress::parse(name) || is_in_name("..") || is_in_name(".-") || is_in_name("-.")) {
    throw_s3_error(kInvalidBucketName,
                   "bucket name {:?} is an IP address, or has a dot beside a dot or a hyphen",
                   name);
  }
}

// Any region is accepted.
Tags parse_creation_tags(std::string_view text) {
  if (text.empty()) return {};
  const XmlElement root = parse_xml(text, "CreateBucketConfiguration");
  root.check_children({"LocationConstraint", "Tags"});
  static_cast<void>(root.find_text("LocationConstraint"));
  const auto list = std::ranges::find(root.children, "Tags", &XmlElement::name);
  return list == root.children.end() ? Tags() : parse_tags(*list, kMaxBucketTagCount);
}

Task<> store_creation_tags(Exchange& exchange, const Tags& tags) {
  const std::string text = format_tagging(tags);
  try {
    co_await store_text(exchange, proto::DOCUMENT_TAGS, text);
  } catch (const S3Error& error) {
    // Any other status would promise that the call had no effect.
    throw_s3_error(kInternalError, "the bucket is created, but may lack its tags: {}",
                   error.what());
  }
}

Versioning parse_versioning(std::string_view text) {
  const XmlElement root = parse_xml(text, "VersioningConfiguration");
  root.check_children({"Status", "MfaDelete"});
  const std::string_view mfa_delete = root.find_text("MfaDelete").value_or("Disabled");
  if (mfa_delete != "Disabled") {
    throw_s3_error(mfa_delete == "Enabled" ? kNotImplemented : kMalformedXml,
                   "MfaDelete {:?} is not supported; only Disabled is", mfa_delete);
  }
  const std::optional<std::string_view> status = root.find_text("Status");
  if (status == "Enabled") return Versioning::kEnabled;
  if (status == "Suspended") return Versioning::kSuspended;
  throw_s3_error(status ? kMalformedXml : kIllegalVersioning,
                 "Status must be Enabled or Suspended");
}

}  // namespace

Task<> require_bucket(Exchange& exchange) {
  const Status status = co_await probe_bucket(exchange);
  check_status(status, kNoSuchBucket);
}

Task<> list_buckets(Exchange& exchange) {
  const FieldList& query = exchange.request.query;
  const std::string& region = exchange.services.shared.settings.region;
  const uint64_t limit =
      std::max<uint64_t>(query.find_number("max-buckets").value_or(UINT64_MAX), 1);
  Completion<Result<std::vector<BucketInfo>>> listing;
  exchange.client.list_buckets(listing.get_callback());
  Result<std::vector<BucketInfo>> result = co_await listing;
  std::vector<BucketInfo> buckets = take_value(std::move(result));
  std::erase_if(buckets, [&](const BucketInfo& bucket) {
    return !exchange.access_key->has_rights_for_some_prefix(kAnyRight, bucket.name) ||
           !bucket.name.starts_with(query.get_value("prefix")) ||
           bucket.name <= query.get_value("continuation-token") ||
           query.find_value("bucket-region").value_or(region) != region;
  });
  std::ranges::sort(buckets, {}, &BucketInfo::name);
  XmlWriter document("ListAllMyBucketsResult");
  add_owner_element(exchange, document, "Owner");
  if (const auto prefix = query.find_value("prefix"); prefix && is_header_name(*prefix)) {
    document.add_element("Prefix", *prefix);
  }
  if (buckets.size() > limit) {
    buckets.resize(limit);
    document.add_element("ContinuationToken", buckets.back().name);
  }
  document.open_element("Buckets");
  for (const BucketInfo& bucket : buckets) {
    document.open_element("Bucket")
        .add_element("Name", bucket.name)
        .add_element("CreationDate", format_iso_time(bucket.creation_time))
        .add_element("BucketRegion", region)
        .close_element();
  }
  exchange.set_xml_body(document.finish_document());
}

// As in S3's us-east-1, creating an existing bucket succeeds. rclone does so before each upload.
// With tags it fails, because it would either drop them or replace the bucket's.
Task<> create_bucket(Exchange& exchange) {
  const std::string& bucket = exchange.request.bucket;
  for (const auto& [name, value] : exchange.request.headers)
    check_acl_field(name, value, kInvalidBucketAcl);
  const std::string text = co_await receive_text(exchange, kMaxTaggingBytes);
  const Tags tags = parse_creation_tags(text);
  exchange.add_header("Location", "/" + bucket);
  Status existence = co_await probe_bucket(exchange);
  if (existence.ok()) {
    const bool was_marked = co_await cancel_deletion(exchange);
    if (was_marked) existence = co_await probe_bucket(exchange);
  }
  if (existence.ok() && tags.empty()) co_return;
  if (existence.ok())
    throw_s3_error(kBucketExists, "bucket {:?} exists, and keeps its tags", bucket);
  if (existence.code() != StatusCode::kNoBucket) check_status(existence);
  require_rights(exchange, kConfigureRight, kEveryBucket, "");
  check_new_bucket_name(bucket);
  if (!tags.empty()) require_document_support(exchange.client.get_map(), proto::DOCUMENT_TAGS, {});
  exchange.require_connected_client();
  Completion<Status> creation;
  exchange.client.create_bucket_with_key(bucket, make_author(exchange), creation.get_callback());
  const Status status = co_await creation;
  if (status.code() != StatusCode::kAlreadyExists || !tags.empty()) check_status(status);
  if (!tags.empty()) co_await store_creation_tags(exchange, tags);
}

Task<> head_bucket(Exchange& exchange) {
  co_await require_bucket(exchange);
  exchange.add_header("x-amz-bucket-region", exchange.services.shared.settings.region);
  const std::optional<BucketId> id = find_bucket_id(exchange.client, exchange.request.bucket);
  if (!id) co_return;
  exchange.add_header(
      "x-picket-bucket-id",
      fmt::format("{:016x}-{}", exchange.client.get_map().cluster_id, to_number(*id)));
  if (const uint32_t depth = get_partition_depth(*id); depth != 0) {
    exchange.add_header("x-picket-partition-depth", std::to_string(depth));
  }
}

Task<> delete_bucket(Exchange& exchange) {
  require_rights(exchange, kConfigureRight, kEveryBucket, "");
  exchange.require_connected_client();
  Completion<Status> deletion;
  exchange.client.delete_bucket_with_key(exchange.request.bucket, make_author(exchange),
                                         deletion.get_callback());
  const Status status = co_await deletion;
  check_status(status, kNoSuchBucket);
  exchange.status = 204;
}

Task<> get_bucket_location(Exchange& exchange) {
  co_await require_bucket(exchange);
  const std::string& region = exchange.services.shared.settings.region;
  exchange.set_xml_body(XmlWriter("LocationConstraint")
                            .add_text(region == "us-east-1" ? "" : region)
                            .finish_document());
}

Task<> get_bucket_versioning(Exchange& exchange) {
  co_await require_bucket(exchange);
  XmlWriter document("VersioningConfiguration");
  if (const Versioning versioning = get_versioning(exchange, exchange.request.bucket);
      versioning != Versioning::kOff) {
    document.add_element("Status", versioning == Versioning::kEnabled ? "Enabled" : "Suspended");
  }
  exchange.set_xml_body(document.finish_document());
}

Task<> put_bucket_versioning(Exchange& exchange) {
  constexpr size_t kMaxDocumentBytes = size_t{8} << 10;
  const std::string& bucket = exchange.request.bucket;
  const std::string text = co_await receive_text(exchange, kMaxDocumentBytes);
  const Versioning versioning = parse_versioning(text);
  // While it is suspended, every write destroys the null version.
  if (versioning == Versioning::kSuspended) require_rights(exchange, kPurgeRight, bucket, "");
  co_await resolve_bucket(exchange);
  require_version_support(exchange);
  exchange.require_connected_client();
  Completion<Status> change;
  exchange.client.set_versioning_with_key(bucket, versioning, make_author(exchange),
                                          change.get_callback());
  const Status status = co_await change;
  check_status(status, kNoSuchBucket);
}

Task<> get_bucket_encryption(Exchange& exchange) {
  co_await require_bucket(exchange);
  throw_s3_error(kNoEncryption, "objects are not encrypted at rest");
}

Task<> get_object_lock_configuration(Exchange& exchange) {
  co_await require_bucket(exchange);
  throw_s3_error(kNoObjectLock, "buckets have no object lock");
}

}  // namespace picket::gateway
