// The destination of a replication in a simulated world: an S3 server with one bucket.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "gateway/feed/http_client.h"
#include "gateway/protocol/text.h"
#include "support/world.h"

namespace picket::gateway {

class SimulatedStore {
 public:
  enum class Fate : uint8_t {
    kServed,
    kForbidden,
    kIntercepted,  // A load balancer answers with `intercept_response`.
    kRefused,      // Nothing is sent.
    kDelayed,      // The sender gets no response, and the request joins `delayed_requests`.
    kBodyDelayed,  // The same, but its header arrives at once.
  };

  explicit SimulatedStore(sim::World& world) : world_(world) {}

  std::unique_ptr<HttpClient> create_client(Runtime& runtime);
  HttpResponse serve_request(const HttpRequest& request);
  void delay_request(HttpRequest request, bool has_sent_header);
  void serve_delayed_requests();

  std::map<std::string, std::string> bodies;
  std::map<std::string, std::string> tags;  // As in x-amz-tagging, with one tag at most.
  std::vector<HttpRequest> delayed_requests;
  std::function<Fate(const HttpRequest&)> choose_fate = [](const auto&) { return Fate::kServed; };
  // Runs after each change of an object. A delete has no `body`.
  std::function<void(const std::string& key, const std::string* body)> on_write;
  std::function<Duration(const HttpRequest&)> get_latency = [](const auto&) {
    return std::chrono::milliseconds(20);
  };
  WallTime start_time;  // What its clock showed when the world began.
  bool checks_expiry = true;
  bool is_picket = false;  // It reports that, and checks the expiry after the body too.
  bool lists_uploads = true;
  bool has_tags = true;
  uint64_t cluster_id = 0;
  HttpResponse intercept_response;
  std::map<std::string, WallSeconds> modified_times;
  bool has_expiry_rule = false;
  // As SeaweedFS does, it deletes "a" for "a/", and stores an upload of "a/" as "a/a".
  bool maps_keys_to_paths = false;
  // As a versioned MinIO does, it lists no "a/b" while "a" has an object or a delete marker.
  bool hides_nested_keys = false;
  std::set<std::string> delete_markers;

 private:
  struct Upload {
    std::string key;
    std::string tags;
    std::map<uint64_t, std::string> parts;
  };

  [[nodiscard]] WallSeconds get_time() const;
  [[nodiscard]] bool is_expired(const Request& head) const;
  [[nodiscard]] HttpResponse serve_listing(const FieldList& query) const;
  [[nodiscard]] bool is_hidden(const std::string& key) const;
  [[nodiscard]] HttpResponse serve_read(const Request& head, const std::string& key) const;
  void write_object(std::string key, std::string body, std::string new_tags);
  void delete_object(std::string key);
  HttpResponse serve_tag_request(const Request& head, const std::string& key,
                                 const std::string& body);
  HttpResponse serve_object_request(const Request& head, const std::string& key, std::string body);

  sim::World& world_;
  std::map<std::string, Upload> uploads_;
  uint64_t upload_count_ = 0;
};

// Whether `request` can change an object.
inline bool is_object_write(const HttpRequest& request) {
  return request.head.method != "GET" && request.head.query.contains("X-Amz-Expires");
}

}  // namespace picket::gateway
