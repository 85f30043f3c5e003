#include "gateway/replication/remote_bucket.h"

#include <pugixml.hpp>

#include "base/log.h"
#include "base/test_hooks.h"
#include "config/config_file.h"
#include "config/status_error.h"
#include "gateway/operations/replica_requests.h"
#include "gateway/protocol/xml.h"

namespace picket::gateway {
namespace {

using std::chrono::seconds;

constexpr seconds kSignatureLifetime{300};
// It covers the offsets among the clocks of the destination's servers.
constexpr Duration kMaxExpiryMargin = seconds(5);
constexpr Duration kIdentificationLifetime = seconds(60);
constexpr Duration kFailureCheckInterval = seconds(1);
constexpr size_t kMaxListingBytes = size_t{8} << 20;
constexpr size_t kMaxErrorMessageBytes = 300;

// A server that keeps a connection alive sends spaces before the document.
pugi::xml_node parse_response(const HttpResponse& response, pugi::xml_document& document) {
  constexpr unsigned kOptions = pugi::parse_escapes | pugi::parse_cdata | pugi::parse_ws_pcdata;
  if (response.is_truncated ||
      !document.load_buffer(response.body.data(), response.body.size(), kOptions)) {
    return {};
  }
  return document.document_element();
}

std::string parse_listed_key(const pugi::xml_node& root, const std::string& text) {
  return std::string_view(root.child_value("EncodingType")) == "url" ? decode_uri(text, false)
                                                                     : text;
}

uint64_t parse_cluster_id(const HttpResponse& response) {
  return parse_unsigned<uint64_t>(response.headers.get_value(kClusterIdHeader)).value_or(0);
}

bool has_s3_form(const HttpRequest& request, const HttpResponse& response) {
  const Request& head = request.head;
  if (response.is_success()) {
    if (head.method == "DELETE") return response.status == 204;
    if (head.method == "PUT" || head.method == "HEAD" || head.headers.contains("range")) {
      return response.headers.contains("etag");
    }
  }
  pugi::xml_document document;
  const pugi::xml_node root = parse_response(response, document);
  return std::ranges::any_of(
      std::to_array<const char*>({"Code", "IsTruncated", "UploadId", "ETag", "TagSet"}),
      [&](const char* name) { return !root.child(name).empty(); });
}

// Any other error may come from a proxy that has passed the request on.
bool is_definite_outcome(const HttpRequest& request, const HttpResponse& response) {
  if (response.is_success()) {
    // CompleteMultipartUpload reports its outcome in the body.
    return request.head.method != "POST" || find_response_text(response, "ETag");
  }
  return response.status < 500 || response.status == 501 ||
         (response.status != 500 && response.headers.contains(kReplicationHeader)) ||
         find_response_text(response, "Code") == "SlowDown";
}

}  // namespace

std::optional<std::string> find_response_text(const HttpResponse& response, const char* name) {
  pugi::xml_document document;
  const pugi::xml_node element = parse_response(response, document).child(name);
  return element ? std::optional<std::string>(element.child_value()) : std::nullopt;
}

bool is_invalid_key_error(const HttpResponse& response) {
  const std::string code = find_response_text(response, "Code").value_or("");
  return code == "KeyTooLongError" || code.ends_with("InvalidObjectName") ||
         code.ends_with("InvalidResourceName");
}

std::optional<Tags> parse_response_tags(const HttpResponse& response) {
  pugi::xml_document document;
  const pugi::xml_node root = parse_response(response, document);
  if (!root) return std::nullopt;
  Tags tags;
  for (const pugi::xml_node& tag : root.child("TagSet").children("Tag")) {
    tags.emplace(tag.child_value("Key"), tag.child_value("Value"));
  }
  return tags;
}

RemoteBucket::RemoteBucket(Runtime& runtime, HttpClient& client, RequestSigner& signer,
                           std::string bucket)
    : runtime_(runtime), client_(client), signer_(signer), bucket_(std::move(bucket)) {}

HttpRequest RemoteBucket::make_request(std::string_view method, std::string_view key) const {
  HttpRequest request;
  request.head.method = method;
  request.head.encoded_path =
      key.empty() ? "/" + bucket_ : fmt::format("/{}/{}", bucket_, encode_uri(key, UriPart::kPath));
  return request;
}

HttpRequest RemoteBucket::make_part_request(std::string_view key, const std::string& upload_id,
                                            size_t part_number) const {
  HttpRequest request = make_request("PUT", key);
  request.head.query.add_field("partNumber", fmt::to_string(part_number));
  request.head.query.add_field("uploadId", upload_id);
  return request;
}

HttpRequest RemoteBucket::make_completion_request(std::string_view key,
                                                  const std::string& upload_id,
                                                  const std::vector<std::string>& etags) const {
  XmlWriter document("CompleteMultipartUpload");
  for (size_t index = 0; index < etags.size(); ++index) {
    document.open_element("Part")
        .add_number("PartNumber", index + 1)
        .add_element("ETag", etags[index])
        .close_element();
  }
  HttpRequest request = make_request("POST", key);
  request.head.query.add_field("uploadId", upload_id);
  request.body = {Buffer::from_string(document.finish_document())};
  return request;
}

WallSeconds RemoteBucket::get_remote_time(TimePoint time) const {
  if (!clock_ || PICKET_WEAKENED("replica_expiry_by_local_clock")) {
    return std::chrono::floor<seconds>(runtime_.get_wall_time() + (time - runtime_.get_time()));
  }
  return clock_->remote_time + std::chrono::floor<seconds>(time - clock_->arrival_time);
}

void RemoteBucket::presign_request(HttpRequest& request, WallSeconds last_second) {
  request.head.headers.add_field(std::string(kReplicationHeader),
                                 fmt::to_string(last_second.time_since_epoch().count()));
  signer_.presign_request(request.head, client_.get_url().authority,
                          last_second - kSignatureLifetime, kSignatureLifetime);
}

std::optional<Duration> RemoteBucket::find_age(const HttpResponse& response) const {
  const auto time = parse_http_time(response.headers.get_value("last-modified"));
  if (!time) return std::nullopt;
  return get_remote_time(runtime_.get_time()) - *time;
}

bool RemoteBucket::is_store_response(const HttpRequest& request,
                                     const HttpResponse& response) const {
  if (PICKET_WEAKENED("replica_trusts_any_response")) return true;
  const bool is_picket = response.headers.contains(kReplicationHeader);
  // Picket adds its headers only after it has authenticated the request.
  if (expected_cluster_id_ != 0 && (is_picket || response.is_success())) {
    return parse_cluster_id(response) == expected_cluster_id_;
  }
  return is_picket || has_s3_form(request, response);
}

Task<Result<HttpResponse>> RemoteBucket::exchange_messages(const HttpRequest& request) {
  Result<HttpResponse> response = co_await client_.send_request(request);
  if (!response.ok()) co_return response;
  if (!response->is_success() && identification_time_ &&
      runtime_.get_time() - *identification_time_ > kFailureCheckInterval) {
    identification_time_.reset();
  }
  if (!is_store_response(request, *response)) {
    const uint64_t cluster_id = parse_cluster_id(*response);
    if (!response->is_success() && cluster_id == 0) co_return response;
    identification_time_.reset();
    co_return Status(
        StatusCode::kOutcomeUnknown,
        fmt::format("{} {}", describe_failure(request, *response).message(),
                    cluster_id == 0 ? "from a server that is not the destination's store"
                                    : "from another cluster: run `picket replication sync`"));
  }
  if (const auto time = parse_http_time(response->headers.get_value("date"))) {
    clock_ = {*time, runtime_.get_time()};
    if (response->is_success()) {
      is_picket_ = response->headers.contains(kReplicationHeader);
      cluster_id_ = parse_cluster_id(*response);
      identification_time_ = runtime_.get_time();
    }
  }
  co_return response;
}

Task<HttpResponse> RemoteBucket::send_request(HttpRequest& request) {
  request.head.headers.add_field(std::string(kReplicationHeader), "0");
  signer_.sign_request(request.head, client_.get_url().authority,
                       get_remote_time(runtime_.get_time()));
  Result<HttpResponse> response = co_await exchange_messages(request);
  co_return get_or_throw(std::move(response));
}

Task<HttpResponse> RemoteBucket::send_write(HttpRequest& request, WriteLease& lease) {
  const TimePoint now = runtime_.get_time();
  TimePoint end_time = std::min(lease.get_end_time(), now + kMaxReplicaWriteTime);
  if (PICKET_WEAKENED("replica_write_outlives_lease")) end_time += std::chrono::minutes(15);
  const TimePoint deadline = end_time - std::min((end_time - now) / 4, kMaxExpiryMargin);
  if (deadline <= now) throw_error(StatusCode::kUnavailable, "the lease has not been renewed");
  // A server accepts the request throughout its last second.
  presign_request(request, get_remote_time(deadline) - seconds(1));
  if (request.head.method == "PUT") request.deadline = deadline;
  Result<HttpResponse> response = co_await exchange_messages(request);
  if (response.ok() ? is_definite_outcome(request, *response)
                    : response.status().code() != StatusCode::kOutcomeUnknown) {
    co_return get_or_throw(std::move(response));
  }
  PICKET_COVER("replica_write_outcome_unknown");
  lease.has_unknown_outcome = !PICKET_WEAKENED("replica_write_retried_before_expiry");
  throw StatusError(response.ok() ? describe_failure(request, *response) : response.status());
}

Status RemoteBucket::describe_failure(const HttpRequest& request,
                                      const HttpResponse& response) const {
  std::string text = fmt::format("{} in bucket {:?} at {} got {}", request.head.method, bucket_,
                                 client_.get_url().format_origin(), response.status);
  const std::optional<std::string> code = find_response_text(response, "Code");
  if (code) {
    const std::string detail = *code + ": " + find_response_text(response, "Message").value_or("");
    text += fmt::format(" {:?}", detail.substr(0, kMaxErrorMessageBytes));
  }
  // kInvalidArgument may concern only the key. If not, the next identify_server() fails.
  const bool is_overload = response.status == 429 || code.value_or("").starts_with("SlowDown");
  return {is_overload ? StatusCode::kOverloaded : StatusCode::kInvalidArgument, text};
}

void RemoteBucket::require_success(const HttpRequest& request, const HttpResponse& response) const {
  if (!response.is_success())
    throw ResponseError(describe_failure(request, response), response.status);
}

Task<> RemoteBucket::identify_server() {
  if (identification_time_ && runtime_.get_time() - *identification_time_ < kIdentificationLifetime)
    co_return;
  const std::string no_token;
  try {
    co_await list_keys(no_token, 0);
  } catch (const StatusError& error) {
    throw StatusError({StatusCode::kUnavailable, error.what()});
  }
  if (!identification_time_) {
    throw_error(StatusCode::kUnavailable, "the responses of {} have no Date header",
                client_.get_url().format_origin());
  }
}

Task<RemotePage> RemoteBucket::list_keys(const std::string& token, uint32_t limit,
                                         std::string_view prefix) {
  HttpRequest request = make_request("GET", "");
  FieldList& query = request.head.query;
  query.add_field("list-type", "2");
  query.add_field("encoding-type", "url");
  query.add_field("max-keys", fmt::to_string(limit));
  if (!prefix.empty()) query.add_field("prefix", std::string(prefix));
  if (!token.empty()) query.add_field("continuation-token", token);
  request.max_response_bytes = kMaxListingBytes;
  const HttpResponse response = co_await send_request(request);
  require_success(request, response);
  pugi::xml_document document;
  const pugi::xml_node root = parse_response(response, document);
  RemotePage page;
  for (const pugi::xml_node& entry : root.children("Contents")) {
    page.keys.push_back(parse_listed_key(root, entry.child_value("Key")));
  }
  if (std::string_view(root.child_value("IsTruncated")) != "false" && limit > 0) {
    page.next_token = root.child_value("NextContinuationToken");
    if (page.next_token.empty() || page.next_token == token) {
      throw_error(StatusCode::kUnavailable, "the listing of {:?} at {} is incomplete", bucket_,
                  client_.get_url().format_origin());
    }
  }
  co_return page;
}

// The response to a HEAD has no error code, so its 404 may be a proxy's.
Task<KeyPresence> RemoteBucket::find_key(const std::string& key) {
  if (key.ends_with('/')) {
    // A store that maps keys to paths may answer for the directory, or for the key without the '/'.
    const std::string no_token;
    const RemotePage page = co_await list_keys(no_token, 1, key);
    co_return std::ranges::count(page.keys, key) > 0 ? KeyPresence::kPresent : KeyPresence::kAbsent;
  }
  HttpRequest request = make_request("GET", key);
  request.head.headers.add_field("range", "bytes=0-0");
  const HttpResponse response = co_await send_request(request);
  const std::string code = find_response_text(response, "Code").value_or("");
  if (code == "NoSuchKey" || is_invalid_key_error(response)) {
    co_return response.headers.get_value("x-amz-delete-marker") == "true"
        ? KeyPresence::kDeleteMarker
        : KeyPresence::kAbsent;
  }
  // These are the answers for an empty object, and for an archived one.
  if (response.status != 416 && code != "InvalidObjectState") require_success(request, response);
  co_return KeyPresence::kPresent;
}

Task<std::string> RemoteBucket::create_upload(const std::string& key, const FieldList& headers) {
  HttpRequest request = make_request("POST", key);
  request.head.query.add_field("uploads", "");
  request.head.headers = headers;
  const HttpResponse response = co_await send_request(request);
  require_success(request, response);
  std::string upload_id = find_response_text(response, "UploadId").value_or("");
  // Without an id, a part would be a put of the object, and an abort its delete.
  if (upload_id.empty()) throw_error(StatusCode::kUnavailable, "the response has no UploadId");
  co_return upload_id;
}

Task<> RemoteBucket::abort_upload(const std::string& key, const std::string& upload_id) {
  HttpRequest request = make_request("DELETE", key);
  request.head.query.add_field("uploadId", upload_id);
  try {
    co_await send_request(request);
  } catch (const StatusError& error) {
    log(LogLevel::kDebug, "aborting the upload of {:?}: {}", key, error.what());
  }
}

Task<std::vector<std::string>> RemoteBucket::list_uploads(const std::string& key) {
  std::vector<std::string> upload_ids;
  for (std::pair<std::string, std::string> markers;;) {
    HttpRequest request = make_request("GET", "");
    FieldList& query = request.head.query;
    query.add_field("uploads", "");
    query.add_field("encoding-type", "url");
    query.add_field("prefix", key);
    if (!markers.first.empty()) query.add_field("key-marker", markers.first);
    if (!markers.second.empty()) query.add_field("upload-id-marker", markers.second);
    request.max_response_bytes = kMaxListingBytes;
    const HttpResponse response = co_await send_request(request);
    if (is_invalid_key_error(response)) co_return upload_ids;
    require_success(request, response);
    pugi::xml_document document;
    const pugi::xml_node root = parse_response(response, document);
    for (const pugi::xml_node& entry : root.children("Upload")) {
      // SeaweedFS reports an encoding that it does not apply.
      const std::string text = entry.child_value("Key");
      if (text == key || parse_listed_key(root, text) == key) {
        upload_ids.emplace_back(entry.child_value("UploadId"));
      }
    }
    if (std::string_view(root.child_value("IsTruncated")) == "false") co_return upload_ids;
    const auto previous =
        std::exchange(markers, {parse_listed_key(root, root.child_value("NextKeyMarker")),
                                root.child_value("NextUploadIdMarker")});
    if (!root || markers == previous) {
      throw_error(StatusCode::kUnavailable,
                  "the listing of the uploads in {:?} at {} is incomplete", bucket_,
                  client_.get_url().format_origin());
    }
  }
}

Task<> RemoteBucket::abort_all_uploads(const std::string& key) {
  const std::vector<std::string> upload_ids = co_await list_uploads(key);
  for (const std::string& upload_id : upload_ids) {
    if (upload_id.empty()) throw_error(StatusCode::kUnavailable, "the listing has no UploadId");
    PICKET_COVER("replica_earlier_upload_aborted");
    HttpRequest request = make_request("DELETE", key);
    request.head.query.add_field("uploadId", upload_id);
    const HttpResponse response = co_await send_request(request);
    if (find_response_text(response, "Code") != "NoSuchUpload") require_success(request, response);
  }
}

Task<> RemoteBucket::check_upload_abort(const std::string& key) {
  if (is_picket_ || PICKET_WEAKENED("replica_abort_unchecked")) co_return;
  const FieldList no_headers;
  const std::string upload_id = co_await create_upload(key, no_headers);
  co_await abort_all_uploads(key);
  HttpRequest request = make_part_request(key, upload_id, 1);
  request.body = {Buffer::from_string("probe")};
  const HttpResponse response = co_await send_request(request);
  if (response.status == 404) co_return;
  co_await abort_upload(key, upload_id);
  require_success(request, response);
  throw_error(StatusCode::kInvalidArgument,
              "{} does not list and abort open uploads, so a late one could undo a delete",
              client_.get_url().format_origin());
}

Task<> RemoteBucket::check_expiry() {
  if (client_.get_url().target != "/") {
    throw_error(StatusCode::kInvalidArgument, "the URL of an S3 server must have no path");
  }
  co_await identify_server();
  for (const seconds remaining_time : std::to_array({seconds(60), seconds(-5)})) {
    HttpRequest request = make_request("GET", "");
    request.head.query.add_field("list-type", "2");
    request.head.query.add_field("max-keys", "1");
    presign_request(request, get_remote_time(runtime_.get_time()) + remaining_time);
    Result<HttpResponse> result = co_await exchange_messages(request);
    const HttpResponse response = get_or_throw(std::move(result));
    if (remaining_time > seconds(0) || response.status >= 500) {
      require_success(request, response);
    } else if (response.is_success() && !PICKET_WEAKENED("replica_expiry_unchecked")) {
      throw_error(StatusCode::kInvalidArgument,
                  "{} accepts expired requests, so a late one could undo a delete",
                  client_.get_url().format_origin());
    }
  }
}

}  // namespace picket::gateway
