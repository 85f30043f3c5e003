// PutObject, CopyObject, DeleteObject and DeleteObjects.
#include <algorithm>

#include "gateway/auth/authorization.h"
#include "gateway/operations/feature_check.h"
#include "gateway/operations/operations.h"
#include "gateway/transfer/storage.h"

namespace picket::gateway {
namespace {

constexpr size_t kMaxDeleteCount = 1000;
constexpr size_t kDeleteConcurrency = 64;

struct Deletion {
  std::string key;
  std::optional<std::string> version_id;
  WriteCondition condition;
  std::optional<S3Error> error;
};

Task<> remove_key(Exchange& exchange, const Deletion& deletion) {
  check_key_length(deletion.key);
  check_version_id(deletion.version_id);
  require_rights(exchange, kDeleteRight, exchange.request.bucket, deletion.key);
  // As in S3, a delete may test for existence without the right to get.
  if (deletion.condition.if_match != "*") {
    authorize_condition(exchange, deletion.key, deletion.condition);
  }
  WriteOptions options = exchange.make_write_options();
  co_await resolve_condition(exchange, deletion.key, deletion.condition, options);
  Completion<Status> removal;
  exchange.client.remove(exchange.request.bucket, deletion.key, options, removal.get_callback());
  const Status status = co_await removal;
  co_await check_write(exchange, deletion.key, deletion.condition, status, kNoSuchKey);
}

void log_deletion(const Exchange& exchange, const Deletion& deletion) {
  AccessRecord record = exchange.make_access_record();
  record.operation = "DeleteObject";
  record.key = deletion.key;
  record.status = deletion.error ? deletion.error->get_kind().status : 204;
  record.error = deletion.error ? deletion.error->get_kind().code : "";
  record.received_bytes = 0;
  exchange.services.shared.access_log.add_record(record);
}

// Several of these share `next_index`.
Task<> remove_keys(Exchange& exchange, std::vector<Deletion>& deletions, size_t& next_index) {
  while (next_index < deletions.size()) {
    Deletion& deletion = deletions[next_index++];
    try {
      co_await remove_key(exchange, deletion);
    } catch (const S3Error& error) {
      deletion.error = error;
    }
    log_deletion(exchange, deletion);
  }
}

std::vector<Deletion> parse_deletions(const XmlElement& root) {
  root.check_children({"Quiet"}, {"Object"});
  std::vector<Deletion> deletions;
  for (const XmlElement& object : root.children) {
    if (object.name != "Object") continue;
    object.check_children({"Key", "VersionId", "ETag"});
    Deletion& deletion = deletions.emplace_back();
    deletion.key = object.get_text("Key");
    deletion.version_id = object.find_text("VersionId");
    deletion.condition.if_match = object.find_text("ETag");
  }
  if (deletions.empty() || deletions.size() > kMaxDeleteCount) {
    throw_s3_error(kMalformedXml, "the request names {} objects; 1 to {} are allowed",
                   deletions.size(), kMaxDeleteCount);
  }
  return deletions;
}

bool parse_quiet_flag(const XmlElement& root) {
  const std::string text =
      to_lower_case(trim_whitespace(root.find_text("Quiet").value_or("false")));
  if (!is_listed("true false 1 0", text)) {
    throw_s3_error(kMalformedXml, "Quiet must be true or false");
  }
  return text == "true" || text == "1";
}

std::string format_deletions(const std::vector<Deletion>& deletions, bool is_quiet) {
  XmlWriter document("DeleteResult");
  for (const Deletion& deletion : deletions) {
    if (is_quiet && !deletion.error) continue;
    document.open_element(deletion.error ? "Error" : "Deleted")
        .add_parsable_key("Key", deletion.key);
    if (deletion.version_id) document.add_element("VersionId", *deletion.version_id);
    if (deletion.error) {
      document.add_element("Code", deletion.error->get_kind().code)
          .add_element("Message", deletion.error->what());
    }
    document.close_element();
  }
  return document.finish_document();
}

StoreRequest make_copy_request(const FieldList& headers, const CopySource& source) {
  const std::string_view directive =
      headers.find_value("x-amz-metadata-directive").value_or("COPY");
  if (directive != "COPY" && directive != "REPLACE") {
    throw_s3_error(kInvalidArgument, "x-amz-metadata-directive must be COPY or REPLACE");
  }
  const Metadata& source_metadata = source.get_info().metadata;
  StoreRequest request{
      .metadata = directive == "COPY" ? copy_metadata(source_metadata) : make_metadata(headers),
      .condition = WriteCondition::from_headers(headers)};
  request.expected.checksum = ExpectedDigests::from_fields(headers).checksum;
  const ChecksumKind* kind = request.expected.checksum.kind;
  if (kind == nullptr) request.expected.checksum.kind = load_checksum(source_metadata).kind;
  if (!source.is_destination()) return request;
  if (directive == "COPY" && kind == nullptr) {
    throw_s3_error(kInvalidRequest, "copying an object to itself must replace its metadata");
  }
  // It must not bring back content or metadata that another write has replaced meanwhile.
  WriteCondition& condition = request.condition;
  if (condition.if_absent || !matches_etag(condition.if_match.value_or("*"), source.get_info())) {
    throw_s3_error(kPreconditionFailed, "If-Match or If-None-Match does not hold");
  }
  condition.if_version = source.get_info().version;
  return request;
}

}  // namespace

Task<> put_object(Exchange& exchange) {
  const FieldList& headers = exchange.request.headers;
  require_content_length(exchange.request);
  StoreRequest request;
  request.expected = ExpectedDigests::from_request(exchange.request);
  request.metadata = make_metadata(headers);
  request.condition = WriteCondition::from_headers(headers);
  Payload payload(exchange);
  const StoredPayload stored = co_await store_payload(exchange, payload, request);
  exchange.add_header("ETag", quote_etag(stored.digests.etag));
  add_checksum_headers(exchange, stored.digests.checksum);
}

Task<> copy_object(Exchange& exchange) {
  CopySource source = co_await CopySource::open(exchange);
  StoreRequest request = make_copy_request(exchange.request.headers, source);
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

Task<> delete_object(Exchange& exchange) {
  Deletion deletion;
  deletion.key = exchange.request.key;
  deletion.version_id = exchange.request.query.find_value("versionId");
  deletion.condition = WriteCondition::from_headers(exchange.request.headers);
  co_await remove_key(exchange, deletion);
  exchange.status = 204;
}

Task<> delete_objects(Exchange& exchange) {
  const ExpectedDigests expected = ExpectedDigests::from_request(exchange.request);
  const std::string text = co_await read_document(exchange, expected, kMaxXmlBytes);
  const XmlElement root = parse_xml(text, "Delete");
  const bool is_quiet = parse_quiet_flag(root);
  std::vector<Deletion> deletions = parse_deletions(root);
  size_t next_index = 0;
  std::vector<Task<>> tasks;
  tasks.reserve(kDeleteConcurrency);
  while (tasks.size() < kDeleteConcurrency && next_index < deletions.size()) {
    tasks.push_back(remove_keys(exchange, deletions, next_index));
  }
  co_await wait_for_all(tasks);
  const auto lacks_bucket = [](const Deletion& deletion) {
    return deletion.error && deletion.error->get_kind().code == kNoSuchBucket.code;
  };
  if (std::ranges::all_of(deletions, lacks_bucket)) throw S3Error(*deletions.front().error);
  exchange.set_xml_body(format_deletions(deletions, is_quiet));
}

}  // namespace picket::gateway
