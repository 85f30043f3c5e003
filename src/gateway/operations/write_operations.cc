// PutObject and CopyObject.
#include "client/objects/gateway_metadata.h"
#include "gateway/operations/object_lookup.h"
#include "gateway/operations/operations.h"
#include "gateway/protocol/tags.h"
#include "gateway/transfer/storage.h"

namespace picket::gateway {
namespace {

// Returns whether the header `name` asks to replace the source's attributes.
bool is_replaced(const FieldList& headers, std::string_view name) {
  const std::string_view directive = headers.find_value(name).value_or("COPY");
  if (directive != "COPY" && directive != "REPLACE") {
    throw_s3_error(kInvalidArgument, "{} must be COPY or REPLACE", name);
  }
  return directive == "REPLACE";
}

StoreRequest make_copy_request(const FieldList& headers, const CopySource& source) {
  const bool replaces_metadata = is_replaced(headers, "x-amz-metadata-directive");
  const Metadata& source_metadata = source.get_info().metadata;
  StoreRequest request{
      .metadata = replaces_metadata ? make_metadata(headers) : copy_metadata(source_metadata),
      .tags = is_replaced(headers, "x-amz-tagging-directive") ? parse_tagging_header(headers)
                                                              : source.get_info().tags,
      .condition = WriteCondition::from_headers(headers)};
  request.expected.checksum = ExpectedDigests::from_fields(headers).checksum;
  const ChecksumKind* kind = request.expected.checksum.kind;
  if (kind == nullptr) request.expected.checksum.kind = load_checksum(source_metadata).kind;
  if (source.is_destination() && !replaces_metadata && kind == nullptr) {
    throw_s3_error(kInvalidRequest, "copying an object to itself must replace its metadata");
  }
  const std::optional<ObjectInfo>& base = source.get_base_version();
  if (!base) return request;
  // It must not bring back content, metadata or tags that another write has replaced meanwhile.
  WriteCondition& condition = request.condition;
  if (base->is_delete_marker && condition.if_match) {
    throw_s3_error(kNoSuchKey, "If-Match does not hold, because the object does not exist");
  }
  if (!base->is_delete_marker && !condition.holds_for(*base)) {
    throw_s3_error(kPreconditionFailed, "If-Match or If-None-Match does not hold");
  }
  condition.if_version = base->change_version;
  if (!source.get_info().is_latest) condition.if_null_version = source.get_info().change_version;
  return request;
}

}  // namespace

Task<> put_object(Exchange& exchange) {
  const FieldList& headers = exchange.request.headers;
  require_content_length(exchange.request);
  StoreRequest request;
  request.expected = ExpectedDigests::from_request(exchange.request);
  request.metadata = make_metadata(headers);
  request.tags = parse_tagging_header(headers);
  request.condition = WriteCondition::from_headers(headers);
  Payload payload(exchange);
  const StoredPayload stored = co_await store_payload(exchange, payload, request);
  exchange.add_header("ETag", quote_etag(stored.digests.etag));
  add_checksum_headers(exchange, stored.digests.checksum);
}

Task<> copy_object(Exchange& exchange) {
  const WriteCondition condition = WriteCondition::from_headers(exchange.request.headers);
  authorize_condition(exchange, exchange.request.key, condition);
  CopySource source = co_await CopySource::open(exchange);
  StoreRequest request = make_copy_request(exchange.request.headers, source);
  request.call_name = kCopyCall;
  const StoredPayload stored = co_await store_payload(exchange, source, request);
  // The primary assigns the time. Any other could validate a later version in If-Modified-Since, so
  // none is reported if the lookup fails or finds that the copy has been replaced.
  Completion<Result<ObjectInfo>> lookup;
  exchange.client.stat(exchange.request.bucket, exchange.request.key, lookup.get_callback());
  const Result<ObjectInfo> info = co_await lookup;
  XmlWriter document("CopyObjectResult");
  if (info.ok() && info->version == stored.version) {
    document.add_element("LastModified", format_iso_time(info->modified_time));
  }
  document.add_element("ETag", quote_etag(stored.digests.etag));
  add_checksum_elements(document, stored.digests.checksum);
  exchange.set_xml_body(document.finish_document());
}

}  // namespace picket::gateway
