// The destination of a replication in a simulated world: an S3 server with one bucket.
#pragma once

#include <functional>
#include <map>

#include "gateway/feed/http_client.h"
#include "gateway/protocol/text.h"
#include "support/world.h"

namespace picket::gateway {

class SimulatedStore {
 public:
  enum class Fate : uint8_t {
    kServed,
    kForbidden,
    kRefused,  // Nothing is sent.
    kDelayed,  // The sender gets no response, and the request joins `delayed_requests`.
  };

  explicit SimulatedStore(sim::World& world) : world_(world) {}

  std::unique_ptr<HttpClient> create_client(Runtime& runtime);
  HttpResponse serve_request(const HttpRequest& request);
  void serve_delayed_requests();

  std::map<std::string, std::string> bodies;
  std::vector<HttpRequest> delayed_requests;
  std::function<Fate(const HttpRequest&)> choose_fate = [](const auto&) { return Fate::kServed; };
  // Runs after each change of an object. A delete has no `body`.
  std::function<void(const std::string& key, const std::string* body)> on_write;
  std::function<Duration(const HttpRequest&)> get_latency = [](const auto&) {
    return std::chrono::milliseconds(20);
  };
  WallTime start_time;  // What its clock showed when the world began.
  bool checks_expiry = true;

 private:
  HttpResponse serve_object_request(const Request& head, const std::string& key, std::string body);

  sim::World& world_;
  std::map<std::string, std::map<uint64_t, std::string>> uploads_;
  uint64_t upload_count_ = 0;
};

// Whether `request` can change an object.
inline bool is_object_write(const HttpRequest& request) {
  return request.head.method != "GET" && request.head.query.contains("X-Amz-Expires");
}

}  // namespace picket::gateway
