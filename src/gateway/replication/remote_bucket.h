// Calls the destination's bucket. The tasks throw StatusError.
//
// F8: a write must not take effect after its gateway's lease has ended, because another gateway may
// by then have sent a newer copy or a delete. So each write is a presigned request that expires
// before the lease does. The expiry is computed from the destination's own Date header, which is a
// lower bound of its clock, so the clocks of the two sites need not agree.
//
// Another store checks the expiry only when the header arrives, and would accept a late body. So a
// request that changes its objects either has no body, or completes a multipart upload, which the
// key's next delivery aborts first.
//
// F10: a load balancer may answer instead of the store, even with a 2xx status. So a success counts
// only if it has the destination's cluster id or, from another store, the form that S3 specifies.
#pragma once

#include <functional>
#include <optional>

#include "config/status_error.h"
#include "gateway/auth/request_signer.h"
#include "gateway/feed/http_client.h"
#include "picket/client.h"

namespace picket::gateway {

// A write expires within this time, however long a lease lasts.
inline constexpr Duration kMaxReplicaWriteTime = std::chrono::seconds(30);

// The right to write one key.
struct WriteLease {
  std::function<TimePoint()> get_end_time;
  bool has_unknown_outcome = false;  // A write got no definite answer.
};

// The destination has answered with a status that is no success.
struct ResponseError : StatusError {
  ResponseError(const Status& status, unsigned code) : StatusError(status), http_status(code) {}

  unsigned http_status;
};

struct RemotePage {
  std::vector<std::string> keys;
  std::string next_token;  // Empty on the last page.
};

enum class KeyPresence : uint8_t { kAbsent, kDeleteMarker, kPresent };

// Returns the text of a child of the root element of the response's body, if there is one.
std::optional<std::string> find_response_text(const HttpResponse& response, const char* name);
// Whether the destination has answered that no object can have the request's key.
bool is_invalid_key_error(const HttpResponse& response);
// For the response to GetObjectTagging. Returns nothing if that is malformed.
std::optional<Tags> parse_response_tags(const HttpResponse& response);

class RemoteBucket {
 public:
  RemoteBucket(Runtime& runtime, HttpClient& client, RequestSigner& signer, std::string bucket);

  // An empty `key` addresses the bucket.
  [[nodiscard]] HttpRequest make_request(std::string_view method, std::string_view key) const;
  // The caller adds the body.
  [[nodiscard]] HttpRequest make_part_request(std::string_view key, const std::string& upload_id,
                                              size_t part_number) const;
  [[nodiscard]] HttpRequest make_completion_request(std::string_view key,
                                                    const std::string& upload_id,
                                                    const std::vector<std::string>& etags) const;
  // Learns the destination's time and kind, unless a recent response has shown them.
  Task<> identify_server();
  [[nodiscard]] bool is_picket() const { return is_picket_; }
  // 0 for another store.
  [[nodiscard]] uint64_t get_cluster_id() const { return cluster_id_; }
  // Unless `cluster_id` is 0, only that cluster's responses count from now on.
  void expect_cluster(uint64_t cluster_id) { expected_cluster_id_ = cluster_id; }
  // The time since the Last-Modified of `response`, by the destination's clock.
  [[nodiscard]] std::optional<Duration> find_age(const HttpResponse& response) const;

  // For a request that changes no object. Returns a response with any status.
  Task<HttpResponse> send_request(HttpRequest& request);
  // Returns a response with any status that is a definite outcome. Otherwise it fails and marks
  // `lease`, under which nothing more may be written.
  Task<HttpResponse> send_write(HttpRequest& request, WriteLease& lease);
  void require_success(const HttpRequest& request, const HttpResponse& response) const;

  Task<RemotePage> list_keys(const std::string& token, uint32_t limit,
                             std::string_view prefix = {});
  // Of exactly `key`. It fails unless the store itself has answered.
  Task<KeyPresence> find_key(const std::string& key);
  // Returns the upload's id.
  Task<std::string> create_upload(const std::string& key, const FieldList& headers);
  // It does not fail, because the destination's own expiry also removes the upload.
  Task<> abort_upload(const std::string& key, const std::string& upload_id);
  // Returns the ids of the open uploads of `key`.
  Task<std::vector<std::string>> list_uploads(const std::string& key);
  // After a success, no upload of `key` that was open before the call can be completed.
  Task<> abort_all_uploads(const std::string& key);
  // Fails unless the destination refuses an expired request, and accepts a valid one.
  Task<> check_expiry();
  // Fails unless abort_all_uploads() ends a new upload of `key`, or the destination is Picket.
  Task<> check_upload_abort(const std::string& key);

 private:
  struct ClockSample {
    WallSeconds remote_time;
    TimePoint arrival_time;
  };

  [[nodiscard]] WallSeconds get_remote_time(TimePoint time) const;
  void presign_request(HttpRequest& request, WallSeconds last_second);
  [[nodiscard]] bool is_store_response(const HttpRequest& request,
                                       const HttpResponse& response) const;
  Task<Result<HttpResponse>> exchange_messages(const HttpRequest& request);
  [[nodiscard]] Status describe_failure(const HttpRequest& request,
                                        const HttpResponse& response) const;

  Runtime& runtime_;
  HttpClient& client_;
  RequestSigner& signer_;
  std::string bucket_;
  std::optional<ClockSample> clock_;
  bool is_picket_ = false;
  uint64_t cluster_id_ = 0;
  uint64_t expected_cluster_id_ = 0;
  std::optional<TimePoint> identification_time_;
};

}  // namespace picket::gateway
