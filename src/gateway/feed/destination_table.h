// F5: the destinations, as the monitors last returned them. Use it only on the feed's loop.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "client/client_core.h"
#include "gateway/auth/request_signer.h"
#include "gateway/feed/http_client.h"
#include "proto/destination.pb.h"

namespace picket::gateway {

// A change of the record replaces the object, so hold it only for one delivery or one page.
struct Destination {
  proto::Destination record;
  std::unique_ptr<HttpClient> http;
  RequestSigner signer;  // With the record's access key, secret and region.
};

class DestinationTable {
 public:
  DestinationTable(Runtime& runtime, ClientCore& client, HttpContext& http)
      : runtime_(runtime), client_(client), http_(http) {}

  // Call it periodically. It asks the monitors only if the cluster has had a subscription, and the
  // map shows a change.
  void follow_map();
  // False until the first reply, and while a change has not arrived for several seconds.
  [[nodiscard]] bool is_usable() const;
  // Fails unless the table is usable, and has a destination `name` that is not suspended and
  // permits `bucket_name`.
  [[nodiscard]] Result<std::shared_ptr<Destination>> find_destination(
      const std::string& name, const std::string& bucket_name) const;

 private:
  using Entry = Result<std::shared_ptr<Destination>>;

  [[nodiscard]] Entry make_entry(const proto::Destination& record) const;

  Runtime& runtime_;
  ClientCore& client_;
  HttpContext& http_;
  std::map<std::string, Entry> entries_;
  std::optional<uint64_t> version_;  // The map's access_key_version when the last query began.
  TimePoint confirmation_time_;      // When `version_` was last known to be the map's.
  TimePoint next_query_time_;
};

}  // namespace picket::gateway
