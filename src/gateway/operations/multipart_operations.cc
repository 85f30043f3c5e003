// The calls of one multipart upload. Its state is in the cluster, so any gateway can serve any
// call.
#include "client/objects/gateway_metadata.h"
#include "client/objects/validation.h"
#include "gateway/lifecycle/expiration_header.h"
#include "gateway/operations/document_calls.h"
#include "gateway/operations/native_metadata.h"
#include "gateway/operations/object_lookup.h"
#include "gateway/operations/operations.h"
#include "gateway/operations/part_selection.h"
#include "gateway/operations/replica_requests.h"
#include "gateway/operations/scan_reservation.h"
#include "gateway/protocol/tags.h"
#include "gateway/transfer/storage.h"

namespace picket::gateway {
namespace {

UploadRef get_upload(const Request& request) {
  return {request.bucket, request.key, std::string(request.query.get_value("uploadId"))};
}

// The upload's metadata holds the type in place of the checksum's value.
void store_plan(const ChecksumPlan& plan, Metadata& metadata) {
  store_checksum({plan.kind, std::string(plan.get_type())}, metadata);
}

ChecksumPlan load_plan(const Metadata& metadata) {
  const Checksum checksum = load_checksum(metadata);
  return ChecksumPlan::create(checksum.kind, checksum.value);
}

// The upload's metadata holds its tags in place of its id, with a newline after each key and value.
void store_tags(const Tags& tags, Metadata& metadata) {
  for (const auto& [key, value] : tags)
    metadata[kUploadIdName] += fmt::format("{}\n{}\n", key, value);
  if (tags.empty() || validate_metadata(metadata, "").ok()) return;
  throw_s3_error(kMetadataTooLarge, "a multipart upload's metadata and tags exceed {} bytes",
                 kMaxMetadataBytes);
}

Tags load_tags(const Metadata& metadata) {
  Tags tags;
  const auto entry = metadata.find(kUploadIdName);
  if (entry == metadata.end()) return tags;
  for (std::string_view text = entry->second; text.ends_with('\n');) {
    const std::string_view key = take_until(text, '\n');
    tags.emplace(key, take_until(text, '\n'));
  }
  return tags;
}

// CreateMultipartUpload has no body, and does not store a digest for the completion.
void reject_object_digests(const FieldList& headers) {
  const std::optional<std::string_view> md5 = headers.find_value("content-md5");
  if (find_checksum(headers).kind != nullptr ||
      (md5 && parse_md5(*md5) != compute_digest(Algorithm::kMd5, ""))) {
    throw_s3_error(kNotImplemented,
                   "CreateMultipartUpload takes no checksum value or Content-MD5 of the object: "
                   "send checksums with UploadPart or CompleteMultipartUpload");
  }
}

Task<PayloadDigests> store_part(Exchange& exchange, ByteSource& source,
                                const ExpectedDigests& expected) {
  const UploadRef upload = get_upload(exchange.request);
  StoreRequest request;
  request.expected = expected;
  request.upload_id = upload.upload_id;
  request.part_number = find_part_number(exchange.request.query).value_or(0);
  if (request.part_number == 0) throw_s3_error(kInvalidArgument, "partNumber is required");
  Completion<Result<UploadInfo>> lookup;
  exchange.client.stat_upload(upload, lookup.get_callback());
  Result<UploadInfo> info = co_await lookup;
  const ChecksumKind* kind = load_plan(take_value(std::move(info), kNoSuchUpload).metadata).kind;
  Checksum& checksum = request.expected.checksum;
  if (kind != nullptr && checksum.kind != kind) {
    if (!checksum.value.empty() || expected.has_trailer) {
      throw_s3_error(kInvalidRequest, "the upload was created for {} checksums, not {}", kind->name,
                     checksum.kind->name);
    }
    checksum.kind = kind;
  }
  const StoredPayload stored = co_await store_payload(exchange, source, request);
  co_return stored.digests;
}

// `reservation` must last as long as the page.
Task<Result<PartPage>> read_parts(Exchange& exchange, ScanReservation& reservation,
                                  uint32_t start_after_number, uint32_t limit) {
  Completion<Result<PartPage>> listing;
  exchange.client.list_parts_within_budget(get_upload(exchange.request), start_after_number, limit,
                                           reservation.get_reserver(), listing.get_callback());
  Result<PartPage> page = co_await listing;
  co_return page;
}

PartSelection check_completion(const FieldList& headers, const XmlElement& root,
                               const PartPage& page) {
  const Checksum expected = find_checksum(headers);
  const std::optional<std::string_view> type = headers.find_value("x-amz-checksum-type");
  ChecksumPlan plan = load_plan(page.upload.metadata);
  if (plan.kind == nullptr && expected.kind != nullptr) {
    plan = ChecksumPlan::create(expected.kind, type.value_or(expected.get_type()));
  }
  PartSelection selection = select_parts(root, page.parts, plan);
  const Checksum& actual = selection.digests.checksum;
  const bool is_same_value = expected.value == actual.value ||
                             expected.value == actual.value.substr(0, actual.value.find('-'));
  if ((expected.kind != nullptr && (expected.kind != actual.kind || !is_same_value)) ||
      (plan.kind != nullptr && type && type != plan.get_type())) {
    throw_s3_error(kBadDigest, "the object's checksum is {} {} {}, and the request states another",
                   plan.get_type(), plan.kind->name, actual.value);
  }
  if (headers.find_number("x-amz-mp-object-size").value_or(selection.size) != selection.size) {
    throw_s3_error(kInvalidRequest, "the parts have {} bytes, which is not x-amz-mp-object-size",
                   selection.size);
  }
  return selection;
}

void report_completion(Exchange& exchange, const PayloadDigests& digests,
                       const std::string& version_id) {
  report_written_version(exchange, version_id);
  XmlWriter document("CompleteMultipartUploadResult");
  document.add_element("Location", get_object_url(exchange))
      .add_element("Bucket", exchange.request.bucket)
      .add_parsable_key("Key", exchange.request.key)
      .add_element("ETag", quote_etag(digests.etag));
  add_checksum_elements(document, digests.checksum);
  exchange.set_xml_body(document.finish_document());
}

// Returns the object that `upload` has made, if it is current or among its key's newest versions.
Task<std::optional<ObjectInfo>> find_completed_object(Exchange& exchange, const UploadRef& upload) {
  constexpr uint32_t kPageSize = 32;
  constexpr int kMaxPageCount = 32;
  Completion<Result<ObjectInfo>> lookup;
  exchange.client.stat(upload.bucket, upload.key, lookup.get_callback());
  Result<ObjectInfo> current = co_await lookup;
  if (current.status().code() != StatusCode::kNotFound) check_status(current.status());
  if (current.ok() && current->metadata[kUploadIdName] == upload.upload_id) co_return *current;
  const BucketId bucket = co_await resolve_bucket(exchange);
  if (exchange.client.get_map().buckets.at(bucket).versioning == Versioning::kOff)
    co_return std::nullopt;
  VersionListOptions options{.prefix = upload.key, .is_whole_key = true, .limit = kPageSize};
  for (int page_count = 0; page_count < kMaxPageCount; ++page_count) {
    Completion<Result<VersionPage>> listing;
    exchange.client.list_versions(upload.bucket, options, listing.get_callback());
    Result<VersionPage> result = co_await listing;
    VersionPage page = take_value(std::move(result));
    for (ObjectInfo& info : page.versions) {
      if (info.metadata[kUploadIdName] == upload.upload_id) co_return std::move(info);
    }
    if (!page.truncated) break;
    options.start_after_key = page.next_key;
    options.start_after_version_id = page.next_version_id;
  }
  co_return std::nullopt;
}

// For an upload that has ended: an earlier attempt, whose response was lost, may have completed it.
Task<> report_earlier_completion(Exchange& exchange, const XmlElement& root) {
  const UploadRef upload = get_upload(exchange.request);
  const std::optional<ObjectInfo> info = co_await find_completed_object(exchange, upload);
  if (!info || upload.upload_id.empty()) {
    throw_s3_error(kNoSuchUpload, "the upload does not exist, or has ended");
  }
  if (info->etag != compute_multipart_etag(root)) {
    throw_s3_error(kNoSuchUpload, "the upload was completed with other parts");
  }
  report_completion(exchange, {info->etag, load_checksum(info->metadata)}, info->version_id);
}

}  // namespace

Task<> create_multipart_upload(Exchange& exchange) {
  const Request& request = exchange.request;
  reject_object_digests(request.headers);
  const ChecksumPlan plan = ChecksumPlan::create(
      parse_checksum_kind(request.headers.get_value("x-amz-checksum-algorithm")),
      request.headers.get_value("x-amz-checksum-type"));
  Metadata metadata = make_metadata(request.headers);
  store_plan(plan, metadata);
  const Tags tags = parse_tagging_header(request.headers);
  if (!tags.empty()) require_version_support(exchange);
  store_tags(tags, metadata);
  exchange.require_connected_client();
  Completion<Result<UploadInfo>> creation;
  exchange.client.create_upload_unless_cancelled(request.bucket, request.key, metadata,
                                                 exchange.make_write_options().is_cancelled,
                                                 creation.get_callback());
  Result<UploadInfo> result = co_await creation;
  const UploadInfo upload = take_value(std::move(result));
  if (plan.kind != nullptr) {
    exchange.add_header("x-amz-checksum-algorithm", plan.kind->name);
    exchange.add_header("x-amz-checksum-type", plan.get_type());
  }
  XmlWriter document("InitiateMultipartUploadResult");
  document.add_element("Bucket", request.bucket)
      .add_parsable_key("Key", request.key)
      .add_element("UploadId", upload.upload_id);
  exchange.set_xml_body(document.finish_document());
}

Task<> upload_part(Exchange& exchange) {
  require_content_length(exchange.request);
  const ExpectedDigests expected = ExpectedDigests::from_request(exchange.request);
  Payload payload(exchange);
  const PayloadDigests digests = co_await store_part(exchange, payload, expected);
  exchange.add_header("ETag", quote_etag(digests.etag));
  const Checksum& checksum = digests.checksum;
  if (checksum.kind != nullptr) exchange.add_header(checksum.kind->header, checksum.value);
}

Task<> upload_part_copy(Exchange& exchange) {
  CopySource source = co_await CopySource::open(exchange);
  // In a multipart copy, the client carries the metadata over.
  require_readable_metadata(exchange, source.get_info());
  const ExpectedDigests expected{
      .checksum = ExpectedDigests::from_fields(exchange.request.headers).checksum};
  const PayloadDigests digests = co_await store_part(exchange, source, expected);
  XmlWriter document("CopyPartResult");
  document.add_element("LastModified", format_iso_time(exchange.services.runtime.get_wall_time()))
      .add_element("ETag", quote_etag(digests.etag));
  const Checksum& checksum = digests.checksum;
  if (checksum.kind != nullptr) document.add_element(checksum.kind->element, checksum.value);
  exchange.set_xml_body(document.finish_document());
}

Task<> list_parts(Exchange& exchange) {
  const Request& request = exchange.request;
  const uint32_t limit = get_page_limit(request.query, "max-parts");
  const auto marker = static_cast<uint32_t>(std::min<uint64_t>(
      request.query.find_number("part-number-marker").value_or(0), kMaxPartCount));
  ScanReservation reservation(exchange, request.bucket);
  Result<PartPage> result = co_await read_parts(exchange, reservation, marker, std::max(limit, 1U));
  PartPage page = take_value(std::move(result), kNoSuchUpload);
  if (limit == 0) {
    page.parts.clear();
    page.truncated = false;
  }
  XmlWriter document("ListPartsResult");
  document.add_element("Bucket", request.bucket)
      .add_parsable_key("Key", request.key)
      .add_element("UploadId", page.upload.upload_id)
      .add_element("StorageClass", "STANDARD")
      .add_number("PartNumberMarker", marker)
      .add_number("MaxParts", limit)
      .add_flag("IsTruncated", page.truncated);
  // The JavaScript SDK's paginator continues as long as this element is present.
  if (page.truncated) {
    document.add_number("NextPartNumberMarker",
                        page.parts.empty() ? marker : page.parts.back().number);
  }
  add_owner_element(exchange, document, "Initiator");
  add_owner_element(exchange, document, "Owner");
  if (const ChecksumPlan plan = load_plan(page.upload.metadata); plan.kind != nullptr) {
    document.add_element("ChecksumAlgorithm", plan.kind->name)
        .add_element("ChecksumType", plan.get_type());
  }
  for (const PartInfo& part : page.parts) {
    document.open_element("Part")
        .add_number("PartNumber", part.number)
        .add_element("LastModified", format_iso_time(part.modified_time))
        .add_element("ETag", quote_etag(part.etag))
        .add_number("Size", part.size);
    if (const Checksum checksum = load_checksum(part.metadata); checksum.kind != nullptr) {
      document.add_element(checksum.kind->element, checksum.value);
    }
    document.close_element();
  }
  exchange.set_xml_body(document.finish_document());
}

Task<> complete_multipart_upload(Exchange& exchange) {
  const Request& request = exchange.request;
  const UploadRef upload = get_upload(request);
  const WriteCondition condition = WriteCondition::from_headers(request.headers);
  authorize_condition(exchange, upload.key, condition);
  ExpectedDigests expected;  // The checksum headers describe the object, not this body.
  if (const auto md5 = request.headers.find_value("content-md5")) expected.md5 = parse_md5(*md5);
  const std::string text = co_await read_document(exchange, expected, kMaxXmlBytes);
  const XmlElement root = parse_part_list(text);
  start_write_keep_alive(exchange);
  // An earlier attempt to complete this upload also changes the ETag. So a failed If-Match counts
  // only if the upload still exists afterwards.
  WriteOptions options = exchange.make_write_options();
  std::exception_ptr condition_failure;
  try {
    co_await resolve_condition(exchange, upload.key, condition, options);
  } catch (const S3Error&) {
    condition_failure = std::current_exception();
  }
  // A late duplicate of a part changes its version but not its ETag, so the parts are read again.
  Status status;
  std::vector<PartRef> refused_parts;
  while (status.ok() || status.code() == StatusCode::kInvalidArgument) {
    ScanReservation reservation(exchange, request.bucket);
    const Result<PartPage> page = co_await read_parts(exchange, reservation, 0, kMaxPartCount);
    if (!page.ok()) {
      status = page.status();
      break;
    }
    PartSelection selection = check_completion(request.headers, root, *page);
    if (!status.ok() && std::ranges::equal(selection.parts, refused_parts, {}, &PartRef::version,
                                           &PartRef::version)) {
      throw S3Error(kInvalidPart, status.message());
    }
    if (condition_failure) std::rethrow_exception(condition_failure);
    options.etag = selection.digests.etag;
    apply_replica_etag(exchange, options.etag);
    options.metadata = page->upload.metadata;
    options.tags = load_tags(options.metadata);
    erase_gateway_metadata(options);
    options.metadata[kUploadIdName] = upload.upload_id;
    store_checksum(selection.digests.checksum, options.metadata);
    remove_excess_attributes(options);
    const WallTime commit_time = exchange.services.runtime.get_wall_time();
    Completion<Result<WriteInfo>> completion;
    exchange.client.complete_upload(upload, selection.parts, options, completion.get_callback());
    const Result<WriteInfo> version = co_await completion;
    if (version.ok()) {
      selection.digests.etag = get_stored_etag(options, *version);
      add_expiration_header(exchange, commit_time, options.tags, selection.size);
      co_return report_completion(exchange, selection.digests, version->version_id);
    }
    status = version.status();
    refused_parts = selection.parts;
  }
  if (status.code() == StatusCode::kNotFound) {
    co_await report_earlier_completion(exchange, root);
  } else {
    co_await check_write(exchange, upload.key, condition, status, kNoSuchUpload);
  }
}

Task<> abort_multipart_upload(Exchange& exchange) {
  exchange.require_connected_client();
  Completion<Status> abortion;
  exchange.client.abort_upload_unless_cancelled(get_upload(exchange.request),
                                                exchange.make_write_options().is_cancelled,
                                                abortion.get_callback());
  const Status status = co_await abortion;
  check_status(status, kNoSuchUpload);
  exchange.status = 204;
}

}  // namespace picket::gateway
