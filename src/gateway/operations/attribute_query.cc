// GetObjectAttributes. All of its response describes one version.
#include <algorithm>

#include "client/objects/object_reader.h"
#include "gateway/operations/feature_check.h"
#include "gateway/operations/object_attributes.h"
#include "gateway/operations/object_lookup.h"
#include "gateway/operations/operations.h"

namespace picket::gateway {
namespace {

constexpr int kMaxAttemptCount = 10;

// Returns nothing if the object no longer has the version of `info`.
Task<std::optional<std::vector<uint64_t>>> find_part_sizes(Exchange& exchange,
                                                           const ObjectInfo& info) {
  const std::optional<BucketId> bucket = find_bucket_id(exchange.client, exchange.request.bucket);
  if (!bucket) co_return std::nullopt;
  Completion<Result<std::vector<uint64_t>>> read;
  read_part_sizes(exchange.client.get_dispatcher(), *bucket, info, read.get_callback());
  Result<std::vector<uint64_t>> sizes = co_await read;
  if (sizes.status().code() == StatusCode::kConditionFailed) co_return std::nullopt;
  co_return take_value(std::move(sizes));
}

// Parts have no checksums once their upload is complete.
void add_parts(XmlWriter& document, const FieldList& headers, const std::vector<uint64_t>& sizes) {
  const uint32_t limit = get_page_limit(headers, "x-amz-max-parts");
  const uint64_t marker = headers.find_number("x-amz-part-number-marker").value_or(0);
  const uint64_t first_index = std::min<uint64_t>(marker, sizes.size());
  const uint64_t end_index = std::min<uint64_t>(first_index + limit, sizes.size());
  document.open_element("ObjectParts")
      .add_number("PartsCount", sizes.size())
      .add_number("PartNumberMarker", marker)
      .add_number("NextPartNumberMarker", end_index)
      .add_number("MaxParts", limit)
      .add_flag("IsTruncated", end_index < sizes.size());
  for (uint64_t index = first_index; index < end_index; ++index) {
    document.open_element("Part")
        .add_number("PartNumber", index + 1)
        .add_number("Size", sizes[index])
        .close_element();
  }
  document.close_element();
}

}  // namespace

Task<> get_object_attributes(Exchange& exchange) {
  constexpr std::string_view kNames = "ETag Checksum ObjectParts StorageClass ObjectSize";
  const FieldList& headers = exchange.request.headers;
  const std::vector<std::string_view> names =
      split_items(headers.get_value("x-amz-object-attributes"), ',');
  if (names.empty() ||
      !std::ranges::all_of(names, [&](std::string_view name) { return is_listed(kNames, name); })) {
    throw_s3_error(kInvalidArgument, "x-amz-object-attributes must list some of: {}", kNames);
  }
  const auto is_requested = [&](std::string_view name) {
    return std::ranges::count(names, name) > 0;
  };
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    const ObjectInfo info = co_await require_object(exchange);
    XmlWriter document("GetObjectAttributesResponse");
    if (is_requested("ETag")) document.add_element("ETag", remove_quotes(get_etag(info)));
    if (const Checksum checksum = load_object_checksum(info);
        is_requested("Checksum") && checksum.kind != nullptr) {
      // Here a composite checksum has no part count.
      document.open_element("Checksum")
          .add_element(checksum.kind->element, checksum.value.substr(0, checksum.value.find('-')))
          .add_element("ChecksumType", checksum.get_type())
          .close_element();
    }
    if (is_requested("ObjectParts") && info.part_count > 0) {
      const std::optional<std::vector<uint64_t>> sizes = co_await find_part_sizes(exchange, info);
      if (!sizes) continue;
      add_parts(document, headers, *sizes);
    }
    if (is_requested("StorageClass")) document.add_element("StorageClass", "STANDARD");
    if (is_requested("ObjectSize")) document.add_number("ObjectSize", info.size);
    report_read_version(exchange, info.version_id);
    exchange.add_header("Last-Modified", format_http_time(info.modified_time));
    exchange.set_xml_body(document.finish_document());
    co_return;
  }
  throw_s3_error(kSlowDown, "the object was replaced during each of {} attempts to read its parts",
                 kMaxAttemptCount);
}

}  // namespace picket::gateway
