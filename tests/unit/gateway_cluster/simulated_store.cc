#include "unit/gateway_cluster/simulated_store.h"

#include "gateway/operations/replica_requests.h"
#include "gateway/protocol/digest.h"
#include "gateway/protocol/tags.h"
#include "gateway/protocol/xml.h"
#include "gateway/replication/copy_attributes.h"
#include "gateway/replication/remote_bucket.h"

namespace picket::gateway {
namespace {

class StoreClient final : public HttpClient {
 public:
  StoreClient(SimulatedStore& store, Runtime& runtime) : store_(store), runtime_(runtime) {}

  [[nodiscard]] const HttpUrl& get_url() const override { return url_; }

  Task<Result<HttpResponse>> send_request(const HttpRequest& request) override {
    const Duration latency = store_.get_latency(request);
    const Duration wait_time = std::min(latency, request.deadline - runtime_.get_time());
    co_await sleep_for(runtime_, wait_time);
    if (wait_time < latency) co_return Status(StatusCode::kOutcomeUnknown, "timed out");
    const SimulatedStore::Fate fate = store_.choose_fate(request);
    if (fate == SimulatedStore::Fate::kServed) co_return store_.serve_request(request);
    if (fate == SimulatedStore::Fate::kForbidden) co_return HttpResponse{.status = 403};
    if (fate == SimulatedStore::Fate::kIntercepted) co_return store_.intercept_response;
    if (fate == SimulatedStore::Fate::kRefused) co_return Status(StatusCode::kUnavailable, "down");
    store_.delay_request(request, fate == SimulatedStore::Fate::kBodyDelayed);
    co_return Status(StatusCode::kOutcomeUnknown, "the connection was reset");
  }

 private:
  SimulatedStore& store_;
  Runtime& runtime_;
  HttpUrl url_ = *HttpUrl::parse("http://store");
};

HttpResponse make_document_response(XmlWriter& document) {
  return {.status = 200, .body = document.finish_document()};
}

HttpResponse make_absence_response(std::string_view code) {
  XmlWriter document("Error");
  return {.status = 404, .body = document.add_element("Code", code).finish_document()};
}

std::string compute_etag(const std::string& body) {
  return encode_hex(compute_digest(Algorithm::kMd5, body));
}

}  // namespace

std::unique_ptr<HttpClient> SimulatedStore::create_client(Runtime& runtime) {
  return std::make_unique<StoreClient>(*this, runtime);
}

void SimulatedStore::serve_delayed_requests() {
  for (const HttpRequest& request : std::exchange(delayed_requests, {})) serve_request(request);
}

WallSeconds SimulatedStore::get_time() const {
  return std::chrono::floor<std::chrono::seconds>(start_time + world_.get_time());
}

bool SimulatedStore::is_expired(const Request& head) const {
  const auto lifetime_s = head.query.find_number("X-Amz-Expires");
  const auto time = parse_compact_time(head.query.get_value("X-Amz-Date"));
  return checks_expiry && lifetime_s && time &&
         get_time() > *time + std::chrono::seconds(*lifetime_s);
}

void SimulatedStore::delay_request(HttpRequest request, bool has_sent_header) {
  if (has_sent_header && !is_picket && !request.body.empty() && !is_expired(request.head)) {
    FieldList query;
    for (const Field& field : request.head.query) {
      if (field.name != "X-Amz-Expires") query.add_field(field.name, field.value);
    }
    request.head.query = query;
  }
  delayed_requests.push_back(std::move(request));
}

HttpResponse SimulatedStore::serve_request(const HttpRequest& request) {
  // Like other stores, it drops the leading slashes of a key.
  std::string key = decode_uri(request.head.encoded_path).substr(std::string("/copies").size());
  key.erase(0, key.find_first_not_of('/'));
  HttpResponse response{.status = 403};
  if (!is_expired(request.head)) {
    std::string body;
    for (const Buffer& piece : request.body) body += piece.view();
    response = key.empty() ? serve_listing(request.head.query)
                           : serve_object_request(request.head, key, std::move(body));
  }
  response.headers.add_field("date", format_http_time(get_time()));
  if (is_picket) response.headers.add_field(std::string(kReplicationHeader), "1");
  if (cluster_id != 0) {
    response.headers.add_field(std::string(kClusterIdHeader), std::to_string(cluster_id));
  }
  return response;
}

bool SimulatedStore::is_hidden(const std::string& key) const {
  const std::string parent = key.substr(0, key.rfind('/'));
  return hides_nested_keys && parent != key &&
         (bodies.contains(parent) || delete_markers.contains(parent));
}

// A page of uploads has one entry.
HttpResponse SimulatedStore::serve_listing(const FieldList& query) const {
  XmlWriter listing("Result");
  const std::string_view prefix = query.get_value("prefix");
  if (!query.contains("uploads")) {
    for (const auto& [key, body] : bodies) {
      if (key.starts_with(prefix) && !is_hidden(key))
        listing.open_element("Contents").add_element("Key", key).close_element();
    }
  } else if (lists_uploads) {
    for (const auto& [id, upload] : uploads_) {
      if (id <= query.get_value("upload-id-marker") || !upload.key.starts_with(prefix)) continue;
      listing.open_element("Upload")
          .add_element("Key", upload.key)
          .add_element("UploadId", id)
          .close_element();
      listing.add_element("NextKeyMarker", upload.key).add_element("NextUploadIdMarker", id);
      return make_document_response(listing.add_flag("IsTruncated", true));
    }
  }
  return make_document_response(listing.add_flag("IsTruncated", false));
}

HttpResponse SimulatedStore::serve_tag_request(const Request& head, const std::string& key,
                                               const std::string& body) {
  if (!bodies.contains(key)) return {.status = 404};
  std::string& text = tags[key];
  if (head.method != "GET")
    text = format_tagging_header(parse_response_tags({.body = body}).value_or(Tags()));
  if (head.method == "DELETE") return {.status = 204};
  const size_t separator = text.find('=');
  Tags tag_set;
  if (!text.empty()) tag_set[text.substr(0, separator)] = text.substr(separator + 1);
  return {.status = 200, .body = format_tagging(tag_set)};
}

HttpResponse SimulatedStore::serve_read(const Request& head, const std::string& key) const {
  const auto object = bodies.find(key);
  if (object == bodies.end()) {
    HttpResponse response = make_absence_response("NoSuchKey");
    if (head.method == "HEAD") response.body.clear();
    if (delete_markers.contains(key)) response.headers.add_field("x-amz-delete-marker", "true");
    return response;
  }
  HttpResponse response{.status = 200};
  response.headers.add_field("content-length", std::to_string(object->second.size()));
  response.headers.add_field("content-type", "binary/octet-stream");
  response.headers.add_field("etag", compute_etag(object->second));
  if (modified_times.contains(key)) {
    response.headers.add_field("last-modified", format_http_time(modified_times.at(key)));
  }
  if (has_expiry_rule) response.headers.add_field("x-amz-expiration", "a date");
  return response;
}

void SimulatedStore::write_object(std::string key, std::string body, std::string new_tags) {
  if (maps_keys_to_paths && key.ends_with('/') && !body.empty()) key += 'a';
  if (on_write) on_write(key, &body);
  bodies[key] = key.ends_with('/') ? "" : std::move(body);  // It makes that key a directory.
  tags[key] = std::move(new_tags);
  modified_times[key] = get_time();
  delete_markers.erase(key);
}

void SimulatedStore::delete_object(std::string key) {
  if (maps_keys_to_paths && key.ends_with('/') && !bodies.contains(key)) key.pop_back();
  if (on_write) on_write(key, nullptr);
  bodies.erase(key);
  tags.erase(key);
  delete_markers.insert(key);
}

HttpResponse SimulatedStore::serve_object_request(const Request& head, const std::string& key,
                                                  std::string body) {
  HttpResponse response{.status = 200};
  XmlWriter document("Result");
  const std::string upload_id(head.query.get_value("uploadId"));
  std::string new_tags(head.headers.get_value("x-amz-tagging"));
  if (!has_tags && (head.query.contains("tagging") || !new_tags.empty())) return {.status = 501};
  if (head.query.contains("tagging")) return serve_tag_request(head, key, body);
  if (head.query.contains("uploads")) {
    uploads_[std::to_string(++upload_count_)] = {key, new_tags};
    return make_document_response(document.add_number("UploadId", upload_count_));
  }
  if (!upload_id.empty()) {
    if (!uploads_.contains(upload_id)) return make_absence_response("NoSuchUpload");
    if (head.method == "GET") {
      return make_document_response(document.add_element("UploadId", upload_id));
    }
    if (head.method == "PUT") {
      uploads_[upload_id].parts[head.query.find_number("partNumber").value_or(0)] = body;
      response.headers.add_field("etag", "part");
      return response;
    }
    body.clear();
    for (const auto& [number, part] : uploads_[upload_id].parts) body += part;
    new_tags = uploads_[upload_id].tags;
    uploads_.erase(upload_id);
    if (head.method == "DELETE") return {.status = 204};
    response = make_document_response(document.add_element("ETag", compute_etag(body)));
  } else if (head.method == "HEAD" || head.method == "GET") {
    return serve_read(head, key);
  } else if (head.method == "DELETE") {
    delete_object(key);
    return {.status = 204};
  }
  response.headers.add_field("etag", compute_etag(body));
  write_object(key, std::move(body), std::move(new_tags));
  return response;
}

}  // namespace picket::gateway
