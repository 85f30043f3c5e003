// The listings of a bucket: objects in three formats, and multipart uploads.
#include "base/utf8.h"
#include "gateway/auth/authorization.h"
#include "gateway/operations/object_attributes.h"
#include "gateway/operations/object_lookup.h"
#include "gateway/operations/operations.h"
#include "gateway/operations/scan_reservation.h"

namespace picket::gateway {
namespace {

// Where NextKeyMarker cannot be exact, NextUploadIdMarker carries the key after this character.
constexpr char kExactKeySeparator = '.';

// Writes the parts that all listings share, with keys encoded as the request asks.
class ListingWriter : public XmlWriter {
 public:
  ListingWriter(std::string_view root_name, const Request& request)
      : XmlWriter(root_name), lists_uploads_(request.query.contains("uploads")) {
    const std::optional<std::string_view> encoding = request.query.find_value("encoding-type");
    if (encoding.value_or("url") != "url") {
      throw_s3_error(kInvalidArgument, "encoding-type must be url, not {:?}", *encoding);
    }
    is_url_encoded_ = encoding.has_value();
    if (is_url_encoded_) add_element("EncodingType", "url");
    add_key("Prefix", request.query.get_value("prefix"));
    const std::string_view delimiter = request.query.get_value("delimiter");
    if (!delimiter.empty()) add_key("Delimiter", delimiter);
  }

  void add_key(std::string_view name, std::string_view key) {
    if (is_url_encoded_) {
      add_element(name, encode_uri(key, UriPart::kPath));
    } else {
      // An object's key must be exact even if the client cannot parse it: any other text names
      // another object. No client asks for the URL encoding of uploads.
      lists_uploads_ ? add_parsable_key(name, key) : add_element(name, key);
    }
  }

  void add_common_prefixes(const std::vector<std::string>& prefixes) {
    for (const std::string& prefix : prefixes) {
      open_element("CommonPrefixes");
      add_key("Prefix", prefix);
      close_element();
    }
  }

  void start_page(const Request& request, size_t entry_count, bool is_truncated) {
    constexpr size_t kTypicalEntryBytes = 320;
    reserve_bytes(kTypicalEntryBytes * entry_count);
    add_element("Name", request.bucket);
    add_number("MaxKeys", get_page_limit(request.query, "max-keys"));
    add_flag("IsTruncated", is_truncated);
  }

  void add_object_fields(const ObjectInfo& object) {
    add_key("Key", object.key);
    add_markup("<LastModified>").add_text(format_iso_time(object.modified_time));
    add_markup("</LastModified>");
    if (object.is_delete_marker) return;
    add_markup("<ETag>").add_text(get_etag(object));
    add_markup("</ETag><Size>").add_text(fmt::format_int(object.size).c_str());
    add_markup("</Size><StorageClass>STANDARD</StorageClass>");
  }

  void add_page(const Exchange& exchange, const ListPage& page, bool has_owner) {
    start_page(exchange.request, page.objects.size(), page.next_start_after.has_value());
    for (const ObjectInfo& object : page.objects) {
      open_element("Contents");
      add_object_fields(object);
      if (has_owner) add_owner_element(exchange, *this, "Owner");
      close_element();
    }
    add_common_prefixes(page.common_prefixes);
  }

 private:
  bool lists_uploads_;
  bool is_url_encoded_ = false;
};

// Listings have their own share of the budget, so that a bucket's transfers leave them some.
std::string get_listing_account(const Exchange& exchange) {
  return exchange.request.bucket + "/listings";
}

Task<ListPage> read_page(Exchange& exchange, std::string_view start_after) {
  const FieldList& query = exchange.request.query;
  const uint32_t limit = get_page_limit(query, "max-keys");
  ListOptions options;
  options.prefix = query.get_value("prefix");
  options.start_after = start_after;
  options.delimiter = query.get_value("delimiter");
  options.limit = std::max(limit, 1U);
  Completion<Result<ListPage>> listing;
  ScanReservation reservation(exchange, get_listing_account(exchange));
  exchange.client.list_within_budget(exchange.request.bucket, std::move(options),
                                     reservation.get_reserver(), listing.get_callback());
  Result<ListPage> result = co_await listing;
  ListPage page = take_value(std::move(result));
  if (limit == 0) page = {};
  co_return page;
}

Task<VersionPage> read_versions(Exchange& exchange) {
  const FieldList& query = exchange.request.query;
  const uint32_t limit = get_page_limit(query, "max-keys");
  VersionListOptions options;
  options.prefix = query.get_value("prefix");
  options.delimiter = query.get_value("delimiter");
  options.start_after_key = query.get_value("key-marker");
  options.start_after_version_id = query.get_value("version-id-marker");
  options.limit = std::max(limit, 1U);
  if (options.start_after_key.empty() && !options.start_after_version_id.empty()) {
    throw_s3_error(kInvalidArgument, "version-id-marker needs a key-marker");
  }
  Completion<Result<VersionPage>> listing;
  ScanReservation reservation(exchange, get_listing_account(exchange));
  exchange.client.list_versions_within_budget(exchange.request.bucket, std::move(options),
                                              reservation.get_reserver(), listing.get_callback());
  Result<VersionPage> result = co_await listing;
  VersionPage page = take_value(std::move(result));
  if (limit == 0) page = {};
  co_return page;
}

// Tools empty a bucket with a listing of versions, so one that never had versioning needs only the
// right list.
Task<VersionPage> read_null_versions(Exchange& exchange) {
  const Request& request = exchange.request;
  const std::string_view marker = request.query.get_value("key-marker");
  ListPage page = co_await read_page(exchange, marker);
  if (get_versioning(exchange, request.bucket) != Versioning::kOff) {
    require_rights(exchange, kHistoryRight, request.bucket, request.query.get_value("prefix"));
    // The map has changed since the listing was chosen.
    VersionPage versions = co_await read_versions(exchange);
    co_return versions;
  }
  VersionPage versions{.versions = std::move(page.objects),
                       .common_prefixes = std::move(page.common_prefixes),
                       .truncated = page.next_start_after.has_value(),
                       .next_key = page.next_start_after.value_or(""),
                       .next_version_id = kNullVersionId};
  co_return versions;
}

}  // namespace

Task<> list_objects(Exchange& exchange) {
  const std::string_view marker = exchange.request.query.get_value("marker");
  const ListPage page = co_await read_page(exchange, marker);
  ListingWriter document("ListBucketResult", exchange.request);
  document.add_key("Marker", marker);
  if (page.next_start_after) document.add_key("NextMarker", *page.next_start_after);
  document.add_page(exchange, page, true);
  exchange.set_xml_body(document.finish_document());
}

Task<> list_objects_v2(Exchange& exchange) {
  const FieldList& query = exchange.request.query;
  if (query.get_value("list-type") != "2") throw_s3_error(kInvalidArgument, "list-type must be 2");
  const std::optional<std::string_view> token = query.find_value("continuation-token");
  const std::optional<std::string> token_key = decode_hex(token.value_or(""));
  if (!token_key) throw_s3_error(kInvalidArgument, "continuation-token is not from a listing");
  // The response repeats it, also where the token takes precedence.
  if (!is_valid_utf8(query.get_value("start-after"))) {
    throw_s3_error(kInvalidArgument, "start-after is not valid UTF-8");
  }
  const std::string_view start_after =
      token_key->empty() ? query.get_value("start-after") : *token_key;
  const ListPage page = co_await read_page(exchange, start_after);
  ListingWriter document("ListBucketResult", exchange.request);
  if (token) document.add_element("ContinuationToken", *token);
  if (query.contains("start-after")) document.add_key("StartAfter", query.get_value("start-after"));
  if (page.next_start_after) {
    document.add_element("NextContinuationToken", encode_hex(*page.next_start_after));
  }
  document.add_number("KeyCount", page.objects.size() + page.common_prefixes.size());
  document.add_page(exchange, page, query.get_value("fetch-owner") == "true");
  exchange.set_xml_body(document.finish_document());
}

Task<> list_object_versions(Exchange& exchange) {
  const Request& request = exchange.request;
  const FieldList& query = request.query;
  const bool lists_history =
      supports_versions(exchange) &&
      has_rights(exchange, kHistoryRight, request.bucket, query.get_value("prefix"));
  Task<VersionPage> listing =
      lists_history ? read_versions(exchange) : read_null_versions(exchange);
  const VersionPage page = co_await listing;
  ListingWriter document("ListVersionsResult", request);
  document.add_key("KeyMarker", query.get_value("key-marker"));
  document.add_element("VersionIdMarker",
                       encode_uri(query.get_value("version-id-marker"), UriPart::kQuery));
  if (page.truncated) {
    document.add_key("NextKeyMarker", page.next_key);
    if (!page.next_version_id.empty()) {
      document.add_element("NextVersionIdMarker", page.next_version_id);
    }
  }
  document.start_page(request, page.versions.size(), page.truncated);
  for (const ObjectInfo& version : page.versions) {
    document.open_element(version.is_delete_marker ? "DeleteMarker" : "Version");
    document.add_object_fields(version);
    document.add_element("VersionId", version.version_id).add_flag("IsLatest", version.is_latest);
    add_owner_element(exchange, document, "Owner");
    document.close_element();
  }
  document.add_common_prefixes(page.common_prefixes);
  exchange.set_xml_body(document.finish_document());
}

Task<> list_multipart_uploads(Exchange& exchange) {
  const FieldList& query = exchange.request.query;
  UploadListOptions options;
  options.prefix = query.get_value("prefix");
  options.delimiter = query.get_value("delimiter");
  options.start_after_key = query.get_value("key-marker");
  if (!options.start_after_key.empty()) {
    std::string_view marker = query.get_value("upload-id-marker");
    options.start_after_upload_id = take_until(marker, kExactKeySeparator);
    if (!marker.empty()) options.start_after_key = decode_uri(marker);
  }
  const uint32_t limit = get_page_limit(query, "max-uploads");
  options.limit = std::max(limit, 1U);
  Completion<Result<UploadPage>> listing;
  ScanReservation reservation(exchange, get_listing_account(exchange));
  exchange.client.list_uploads_within_budget(exchange.request.bucket, options,
                                             reservation.get_reserver(), listing.get_callback());
  Result<UploadPage> result = co_await listing;
  UploadPage page = take_value(std::move(result));
  if (limit == 0) page = {};
  ListingWriter document("ListMultipartUploadsResult", exchange.request);
  document.add_key("KeyMarker", options.start_after_key);
  document.add_element("Bucket", exchange.request.bucket)
      .add_parsable_key("UploadIdMarker", options.start_after_upload_id)
      .add_number("MaxUploads", limit)
      .add_flag("IsTruncated", page.truncated);
  if (page.truncated) {
    document.add_key("NextKeyMarker", page.next_key);
    document.add_element("NextUploadIdMarker", is_xml_text(page.next_key)
                                                   ? page.next_upload_id
                                                   : page.next_upload_id + kExactKeySeparator +
                                                         encode_uri(page.next_key, UriPart::kPath));
  }
  for (const UploadInfo& upload : page.uploads) {
    document.open_element("Upload");
    document.add_key("Key", upload.key);
    document.add_element("UploadId", upload.upload_id)
        .add_element("Initiated", format_iso_time(upload.creation_time))
        .add_element("StorageClass", "STANDARD");
    add_owner_element(exchange, document, "Initiator");
    add_owner_element(exchange, document, "Owner");
    document.close_element();
  }
  document.add_common_prefixes(page.common_prefixes);
  exchange.set_xml_body(document.finish_document());
}

}  // namespace picket::gateway
