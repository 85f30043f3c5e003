// F2: receives the events of the change feed. It keeps one long poll at each node, renews its
// leases and acknowledges them. Use it only on its client's thread, with the credential of a
// gateway or an administrator. A client has at most one consumer, which it must outlive.
//
// Each event is delivered at least once. A key's next event goes to any consumer only after this
// one's outcome is FEED_DELIVERED. Without subscriptions, it sends nothing.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "client/client_core.h"
#include "proto/feed.pb.h"

namespace picket {

enum class DeliveryId : uint64_t {};

struct FeedDelivery {
  DeliveryId id{};
  std::shared_ptr<const BucketSubscription> subscription;
  Version version;  // Of the entry. It increases with a key's events, and is the same in a repeat.
  proto::FeedEvent event;
  uint32_t failure_count = 0;  // Of its earlier attempts. A change of primary resets it.
  bool may_be_repeat = false;
};

class FeedConsumer {
 public:
  struct Options {
    // How many deliveries of the subscription may run at once. With 0, none of its events is
    // leased. It is called before each delivery, and several times a second.
    std::function<size_t(const BucketSubscription&)> get_concurrency;
    // The client's map is then as new as that of the node. Must lead to one call of
    // finish_delivery(), which may be made at once.
    std::function<void(FeedDelivery)> start_delivery;
  };

  static std::unique_ptr<FeedConsumer> create(ClientCore& client, Options options);
  virtual ~FeedConsumer() = default;

  // After a failure, the event is offered again once `retry_delay` has passed. For replication,
  // FEED_OUTCOME_UNKNOWN also blocks the key until the lease's end, and holds the row (F8).
  // The cluster's status shows `error` while the event is pending.
  virtual void finish_delivery(DeliveryId id, proto::FeedOutcome outcome, Duration retry_delay = {},
                               std::string_view error = {}) = 0;
  // Before this time of the runtime, no other delivery of a replicated key starts. It advances with
  // each renewal, which is due after a third of the lease. Empty once the lease is lost or over.
  [[nodiscard]] virtual std::optional<TimePoint> find_lease_end(DeliveryId id) const = 0;
  // Starts no more deliveries, and returns the leases of those that have not started.
  virtual void stop_polling() = 0;
  // Whether no delivery runs, and the nodes have confirmed all outcomes.
  [[nodiscard]] virtual bool is_idle() const = 0;
};

}  // namespace picket
