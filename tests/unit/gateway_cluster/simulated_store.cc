#include "unit/gateway_cluster/simulated_store.h"

#include "gateway/protocol/digest.h"
#include "gateway/protocol/xml.h"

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
    if (fate == SimulatedStore::Fate::kRefused) co_return Status(StatusCode::kUnavailable, "down");
    store_.delayed_requests.push_back(request);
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

}  // namespace

std::unique_ptr<HttpClient> SimulatedStore::create_client(Runtime& runtime) {
  return std::make_unique<StoreClient>(*this, runtime);
}

void SimulatedStore::serve_delayed_requests() {
  for (const HttpRequest& request : std::exchange(delayed_requests, {})) serve_request(request);
}

HttpResponse SimulatedStore::serve_request(const HttpRequest& request) {
  const FieldList& query = request.head.query;
  const auto now = std::chrono::floor<std::chrono::seconds>(start_time + world_.get_time());
  const auto lifetime_s = query.find_number("X-Amz-Expires");
  const WallSeconds time = parse_compact_time(query.get_value("X-Amz-Date")).value_or(now);
  // Like other stores, it drops the leading slashes of a key.
  std::string key = decode_uri(request.head.encoded_path).substr(std::string("/copies").size());
  key.erase(0, key.find_first_not_of('/'));
  HttpResponse response{.status = 403};
  if (!checks_expiry || !lifetime_s || now <= time + std::chrono::seconds(*lifetime_s)) {
    std::string body;
    for (const Buffer& piece : request.body) body += piece.view();
    XmlWriter listing("ListBucketResult");
    listing.add_flag("IsTruncated", false);
    for (auto entry = bodies.begin(); key.empty() && entry != bodies.end(); ++entry) {
      if (!entry->first.starts_with(query.get_value("prefix"))) continue;
      listing.open_element("Contents").add_element("Key", entry->first).close_element();
    }
    response = key.empty() ? make_document_response(listing)
                           : serve_object_request(request.head, key, std::move(body));
  }
  response.headers.add_field("date", format_http_time(now));
  return response;
}

HttpResponse SimulatedStore::serve_object_request(const Request& head, const std::string& key,
                                                  std::string body) {
  HttpResponse response{.status = 200};
  XmlWriter document("Result");
  const std::string upload_id(head.query.get_value("uploadId"));
  if (head.query.contains("tagging")) return {.status = 501};
  if (head.query.contains("uploads")) {
    uploads_[std::to_string(++upload_count_)];
    return make_document_response(document.add_number("UploadId", upload_count_));
  }
  if (!upload_id.empty()) {
    if (!uploads_.contains(upload_id)) return {.status = 404};
    if (head.method == "PUT") {
      uploads_[upload_id][head.query.find_number("partNumber").value_or(0)] = body;
      response.headers.add_field("etag", "part");
      return response;
    }
    body.clear();
    for (const auto& [number, part] : uploads_[upload_id]) body += part;
    uploads_.erase(upload_id);
    if (head.method == "DELETE") return response;
    response = make_document_response(document.add_element("ETag", "whole"));
  } else if (head.method == "HEAD") {
    if (!bodies.contains(key)) return {.status = 404};
    response.headers.add_field("content-length", std::to_string(bodies[key].size()));
    response.headers.add_field("content-type", "binary/octet-stream");
    response.headers.add_field("etag", encode_hex(compute_digest(Algorithm::kMd5, bodies[key])));
    return response;
  }
  const bool is_delete = head.method == "DELETE";
  if (on_write) on_write(key, is_delete ? nullptr : &body);
  bodies[key] = key.ends_with('/') ? "" : std::move(body);  // It makes that key a directory.
  if (is_delete) bodies.erase(key);
  return response;
}

}  // namespace picket::gateway
