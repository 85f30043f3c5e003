#include "gateway/replication/copy_comparison.h"

#include "base/test_hooks.h"
#include "config/status_error.h"
#include "gateway/operations/object_attributes.h"
#include "gateway/operations/replica_requests.h"
#include "gateway/protocol/tags.h"
#include "gateway/replication/copy_attributes.h"

namespace picket::gateway {
namespace {

// A Picket cluster adds the digest of `range`.
Task<HttpResponse> stat_copy(RemoteBucket& remote, const std::string& key, ByteRange range) {
  HttpRequest request = remote.make_request("HEAD", key);
  FieldList& headers = request.head.headers;
  headers.add_field("x-picket-metadata-mode", "native");
  if (remote.is_picket() && range.length > 0) {
    headers.add_field(std::string(kDigestHeader), "compute");
    headers.add_field("range",
                      fmt::format("bytes={}-{}", range.offset, range.offset + range.length - 1));
  }
  co_return co_await remote.send_request(request);
}

std::string_view get_object_size(const FieldList& headers) {
  const std::string_view text =
      headers.find_value("content-range").value_or(headers.get_value("content-length"));
  return text.substr(text.find('/') + 1);
}

bool has_same_attributes(const ObjectInfo& info, bool is_picket, const HttpResponse& response) {
  return response.is_success() && get_object_size(response.headers) == fmt::to_string(info.size) &&
         has_same_metadata(info, is_picket, response.headers);
}

// `response` is that for the first range.
Task<bool> compare_range_digests(SourceObject& source, RemoteBucket& remote,
                                 HttpResponse& response) {
  const ObjectInfo& info = source.get_info();
  const std::vector<ByteRange> ranges = divide_bytes(info.size, kMaxDigestBytes);
  for (const ByteRange& range : ranges) {
    if (range.length == 0) break;
    if (range.offset > 0) response = co_await stat_copy(remote, info.key, range);
    const std::string digest = co_await source.digest_range(range, Algorithm::kSha256);
    if (response.headers.get_value(kDigestHeader) != encode_base64(digest)) co_return false;
  }
  co_return true;
}

Task<bool> compare_computed_etag(SourceObject& source, std::string_view etag) {
  if (etag.find('-') == std::string_view::npos) {
    const ByteRange whole_object{0, source.get_info().size};
    const std::string md5 = co_await source.digest_range(whole_object, Algorithm::kMd5);
    co_return etag == encode_hex(md5);
  }
  const PartLayout layout = co_await source.plan_parts();
  const std::string suffix = fmt::format("-{}", layout.ranges.size());
  if (!etag.ends_with(suffix)) co_return false;
  Digest digest(Algorithm::kMd5);
  for (const ByteRange& range : layout.ranges) {
    const std::string md5 = co_await source.digest_range(range, Algorithm::kMd5);
    digest.add_bytes(md5);
  }
  co_return etag == encode_hex(digest.finish_digest()) + suffix;
}

// Not every store counts the tags in the response to a HEAD.
Task<bool> compare_tags(RemoteBucket& remote, const ObjectInfo& info, const FieldList& headers) {
  if (remote.is_picket() && !headers.contains("x-amz-tagging-count")) co_return info.tags.empty();
  HttpRequest request = remote.make_request("GET", info.key);
  request.head.query.add_field("tagging", "");
  request.max_response_bytes = kMaxTaggingBytes;
  const HttpResponse response = co_await remote.send_request(request);
  if (response.status == 501 && info.tags.empty()) co_return true;
  remote.require_success(request, response);
  co_return parse_response_tags(response) == info.tags;
}

}  // namespace

Task<bool> read_back_copy(const ObjectInfo& info, const std::string& etag, RemoteBucket& remote) {
  const ByteRange no_range;
  const HttpResponse response = co_await stat_copy(remote, info.key, no_range);
  const FieldList& headers = response.headers;
  if (!response.is_success() || get_object_size(headers) != fmt::to_string(info.size) ||
      remove_quotes(headers.get_value("etag")) != remove_quotes(etag)) {
    throw_error(StatusCode::kInvalidArgument,
                "the destination has accepted the object, but a HEAD got {} without it",
                response.status);
  }
  co_return contains_metadata(info, headers);
}

Task<> require_tags(const ObjectInfo& info, RemoteBucket& remote) {
  const FieldList no_headers;
  const bool has_same_tags = co_await compare_tags(remote, info, no_headers);
  if (!has_same_tags) throw_error(StatusCode::kInvalidArgument, "the destination drops the tags");
}

Task<CopyComparison> compare_copy(SourceObject& source, RemoteBucket& remote) {
  const ObjectInfo& info = source.get_info();
  const ByteRange first_range{0, std::min(info.size, kMaxDigestBytes)};
  HttpResponse response = co_await stat_copy(remote, info.key, first_range);
  const FieldList& headers = response.headers;
  const std::string_view etag = remove_quotes(headers.get_value("etag"));
  const std::string expected_etag = get_copy_etag(info);
  const bool is_picket = remote.is_picket();
  if (!has_same_attributes(info, is_picket, response) ||
      (is_picket && is_printable_etag(expected_etag) && etag != expected_etag)) {
    co_return CopyComparison();
  }
  bool has_same_bytes = false;
  if (PICKET_WEAKENED("replica_compared_by_etag")) {
    has_same_bytes = etag == info.etag;
  } else if (is_picket) {
    has_same_bytes = co_await compare_range_digests(source, remote, response);
  } else {
    has_same_bytes = co_await compare_computed_etag(source, etag);
  }
  if (!has_same_bytes) co_return CopyComparison();
  const bool has_same_tags = co_await compare_tags(remote, info, headers);
  co_return CopyComparison{
      has_same_tags ? CopyState::kEqual : CopyState::kHasOtherTags, remote.find_age(response),
      headers.contains("x-amz-expiration") || headers.contains("x-picket-may-expire")};
}

}  // namespace picket::gateway
