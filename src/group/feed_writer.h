// Adds the change feed to a primary's entries: the events of a write (F1), the trims of delivered
// rows (F3), and the bound (F4).
#pragma once

#include <deque>
#include <optional>

#include "base/outbox_key.h"
#include "group/replica.h"

namespace picket {

class FeedWriter {
 public:
  static constexpr size_t kMaxTrimsPerEntry = 512;

  explicit FeedWriter(const Replica& replica) : replica_(replica) {}

  // Whether a webhook that would get the write's event has reached feed_max_bytes.
  [[nodiscard]] bool is_webhook_full(const proto::WriteRequest& request) const;
  // Whether the write needs an outbox row that a full file system cannot take.
  [[nodiscard]] bool lacks_index_space(const proto::WriteRequest& request) const;
  // `entry` is otherwise complete.
  void add_events(const proto::WriteRequest& request, proto::LogEntry& entry) const;

  // A later entry removes the row, if it still has `version`. A change of primary forgets this.
  void queue_trim(const OutboxKey& key, Version version);
  void move_trims(proto::LogEntry& entry);
  [[nodiscard]] size_t get_trim_count() const { return trims_.size(); }
  // Requires a queued trim.
  [[nodiscard]] TimePoint get_first_trim_time() const { return trims_.front().time; }

 private:
  struct Trim {
    OutboxKey key;
    Version version;
    TimePoint time;
  };

  [[nodiscard]] const BucketRecord* find_subscribed_bucket(std::string_view storage_key) const;
  [[nodiscard]] bool is_full(SubscriptionId subscription) const;
  template <class Predicate>
  [[nodiscard]] bool has_matching_webhook(const proto::WriteRequest& request,
                                          const Predicate& predicate) const;

  const Replica& replica_;
  const Environment& environment_ = replica_.get_environment();
  std::deque<Trim> trims_;
};

// For a write with a key in KeySpace::kOutbox, which enqueues an object's key.
proto::ReplyStatus check_enqueued_key(const ClusterMap& map, const proto::ObjectRecord& object);

}  // namespace picket
