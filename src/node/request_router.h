// Admits clients' requests: checks each stamp against its group's interval (S2), and holds a
// request for a bounded time while it waits for a newer map or for its group to activate.
//
// A read or write whose stamp is newer than this node's map is served at once if the older map
// allows it. That equals serving the same request with the older stamp, which is not stale.
#pragma once

#include <cstdint>
#include <deque>
#include <span>

#include "node/hosted_groups.h"
#include "node/listing_handler.h"
#include "node/node_settings.h"
#include "node/peer_watcher.h"
#include "node/read_handler.h"
#include "node/read_relay.h"

namespace picket {

class RequestRouter {
 public:
  RequestRouter(NodeContext& context, const NodeSettings& settings, HostedGroups& groups,
                BodyRecovery& recovery, PeerWatcher& watcher, HotKeyDetector& detector,
                ReadRelay& relay, BodyAssembler& assembler, const StreamTable& streams)
      : context_(context),
        settings_(settings),
        groups_(groups),
        watcher_(watcher),
        relay_(relay),
        streams_(streams),
        reads_(context, settings, groups, recovery, detector, assembler),
        listings_(context, settings, groups, streams) {}

  void on_request(const Endpoint& client, const proto::ClientRequest& request,
                  std::span<const Buffer> bodies);
  // Routes the held requests again, in a later event.
  void schedule_retry();
  // `tick_delay` is how late this call is.
  void on_tick(Duration tick_delay);

  void collect_metrics(MetricSink& sink) const { reads_.collect_metrics(sink); }
  [[nodiscard]] uint64_t get_request_count(proto::ClientRequest::OperationCase operation) const {
    return request_counts_.at(operation);
  }
  [[nodiscard]] uint64_t get_eligible_read_count() const { return reads_.get_eligible_count(); }
  [[nodiscard]] size_t get_held_count() const { return held_.size(); }
  [[nodiscard]] uint64_t get_pending_read_count() const {
    return reads_.get_pending_count() + listings_.get_pending_count();
  }
  // Whether max_pending_reads has admitted no read for longer than a surge would explain.
  [[nodiscard]] bool is_refusing_all_reads() const {
    constexpr Duration kMinRefusalTime = std::chrono::seconds(3);
    return reads_.get_pending_count() >= settings_.max_pending_reads &&
           context_.runtime.get_time() > reads_.get_last_arrival_time() + kMinRefusalTime;
  }

 private:
  struct HeldRequest {
    ClientCall call;
    proto::ClientRequest request;
    Buffer body;
    size_t size_bytes = 0;
  };

  struct HeldTotals {
    uint64_t request_count = 0;
    uint64_t size_bytes = 0;
  };

  HeldTotals& get_held_totals(const proto::ClientRequest& request) {
    return request.has_list() ? held_listings_ : held_keyed_requests_;
  }
  void hold_request(HeldRequest held);
  // Each returns false if the request must wait.
  bool route_request(const ClientCall& call, const proto::ClientRequest& request,
                     const Buffer& body);
  bool route_keyed_request(const ClientCall& call, const proto::ClientRequest& request,
                           const Buffer& body);
  bool route_listing(const ClientCall& call, const proto::ClientRequest& request);
  // Returns whether it has refused the read or listing of `storage_key`.
  bool refuse_deleted_bucket(const ClientCall& call, std::string_view storage_key);
  bool refuse_request(const ClientCall& call, Epoch stamp, GroupId group);

  void send_positions(const ClientCall& call, const proto::ListRequest& list);

  // `group` has a replica here.
  [[nodiscard]] const GroupLog& get_log(GroupId group) const;
  [[nodiscard]] bool is_stale(Epoch stamp, GroupId group) const;
  [[nodiscard]] const BucketRecord* find_bucket(std::string_view storage_key) const;
  void retry_requests();

  NodeContext& context_;
  const NodeSettings& settings_;
  HostedGroups& groups_;
  PeerWatcher& watcher_;
  ReadRelay& relay_;
  const StreamTable& streams_;
  ReadHandler reads_;
  ListingHandler listings_;
  std::deque<HeldRequest> held_;
  // Of `held_`. Listings have their own limits, so that they displace no other request.
  HeldTotals held_keyed_requests_;
  HeldTotals held_listings_;
  bool is_retry_scheduled_ = false;
  std::array<uint64_t, proto::ClientRequest::kList + 1> request_counts_{};
};

}  // namespace picket
