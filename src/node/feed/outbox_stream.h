// One subscription's outbox rows in one group, for one interval of its primary. It decides which
// rows may be leased (F2) and trimmed (F3, F8). It does no I/O.
//
// Only a window of the rows is in memory. A cursor advances through the index, and once it has
// reached the end, new rows come from the applied entries without a scan.
//
// A webhook's key offers its rows one at a time, in order. A row that waits for a retry is
// *parked*: it leaves the window, and the cursor *skips* the key's later rows, as it does those of
// a key with many rows. A separate scan fetches them when the key has no row left.
//
// A replication reads the key's present state, so a row that is not leased stands for the key's
// later ones, which are trimmed at once. A row is *held* while an earlier request may still reach
// the destination. It is then delivered at once, and again as a *recheck* when the hold ends. Every
// row of an earlier interval is held. Those leave the memory between their deliveries.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "group/activation_history.h"
#include "group/group_settings.h"
#include "store/outbox_rows.h"
#include "store/store.h"

namespace picket {

// What the streams of one node share.
struct StreamContext {
  Runtime& runtime;
  const GroupSettings& settings;
  size_t window_size = 0;  // Rows for each stream.
  size_t parked_count = 0;
};

class OutboxStream {
 public:
  // kRemoved: the subscription no longer exists, so every row is trimmed.
  enum class Kind : uint8_t { kWebhook, kReplication, kRemoved };
  struct Trim {
    OutboxKey key;
    Version version;
  };
  struct Lease {
    Version version;  // Of the row.
    bool is_gap = false;
    bool has_successor = false;  // A later row of its key waits for it.
    TimePoint start_time;
    TimePoint end_time;
  };

  // Every entry of an earlier interval must have been applied, so that none trims a loaded row.
  OutboxStream(StreamContext& context, SubscriptionId id, Kind kind, Epoch interval_epoch,
               ActivationHistory earlier_activations);
  OutboxStream(const OutboxStream&) = delete;
  ~OutboxStream() { context_.parked_count -= parked_count_; }

  // An applied entry has made `write`.
  void on_write(const OutboxWrite& write);

  [[nodiscard]] bool needs_scan() const { return choose_scan().has_value(); }
  // Requires needs_scan(). The caller adds the group, and passes the result to on_page().
  ScanRequest start_scan();
  void on_page(const Result<RecordPage>& page);

  // A replication's row of an earlier interval is due, and waits for allow_inherited_leases().
  [[nodiscard]] bool awaits_inherited_leases() const { return first_inherited_time_ <= get_time(); }
  void allow_inherited_leases() {
    allows_inherited_leases_ = true;
    first_inherited_time_ = TimePoint::max();
  }

  // A gap row is offered only with `offers_gap`.
  [[nodiscard]] bool has_ready_row(bool offers_gap) const;
  // Requires has_ready_row(). Fills all of `output` but its id.
  Lease lease_row(bool offers_gap, proto::FeedLease& output);
  void finish_lease(const Lease& lease, proto::FeedOutcome outcome, Duration retry_delay);
  void set_last_error(std::string error) { last_error_ = std::move(error); }
  std::vector<Trim> take_trims() { return std::exchange(trims_, {}); }

  // `totals` are those of the stream's rows in the index.
  void add_backlog(const OutboxTotals& totals, proto::FeedBacklog& backlog) const;
  // Of the rows that are still in the index.
  [[nodiscard]] uint64_t count_delivered_rows() const;
  [[nodiscard]] bool is_delivered(Version version) const;
  [[nodiscard]] bool is_deep() const { return get_window_count() * 2 >= context_.window_size; }
  // Whether it knows of no row in the index.
  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] Kind get_kind() const { return kind_; }

 private:
  struct Row {
    proto::FeedEvent event;
    uint64_t placement_hash = 0;
    uint32_t failure_count = 0;
    bool may_be_repeat = false;
    bool is_leased = false;
    bool is_parked = false;
    TimePoint ready_time = TimePoint::min();
    TimePoint block_end = TimePoint::min();  // Until then, an earlier lease of its key may last.
    TimePoint hold_end = TimePoint::min();
  };
  // The key's rows after `after`, through `last`, are not in memory.
  struct Skip {
    Version after;
    Version last;
    int64_t time_us = 0;  // About that of the first.
  };
  struct Key {
    boost::container::small_vector<Version, 2> versions;  // Only the first is ever offered.
    std::optional<Skip> skip;
  };
  using Keys = std::map<std::string, Key>;
  struct Gap {
    uint64_t placement_hash = 0;
    Version version;
    bool is_leased = false;
  };
  enum class ScanKind : uint8_t { kSkipped, kMain, kRecheck };
  struct Scan {
    ScanKind kind = ScanKind::kMain;
    Version start;
    Version cursor;                      // `cursor_` at the start.
    std::vector<OutboxWrite> new_rows;   // Applied since then.
    bool has_dropped_new_rows = false;   // They were too many.
    std::vector<Version> applied_trims;  // The page may still have these rows.
  };

  [[nodiscard]] TimePoint get_time() const { return context_.runtime.get_time(); }
  [[nodiscard]] Duration get_inherited_lease_time() const;
  [[nodiscard]] size_t get_window_count() const { return rows_.size() - parked_count_; }
  [[nodiscard]] bool has_room() const { return get_window_count() < context_.window_size; }
  [[nodiscard]] bool is_due(TimePoint ready_time) const {
    return ready_time <= get_time() && ready_time < first_inherited_time_;
  }
  [[nodiscard]] bool has_due_row() const {
    return !waiting_rows_.empty() && is_due(waiting_rows_.begin()->first);
  }
  [[nodiscard]] bool accepts_rows(const Key& key) const;

  // Scans (outbox_scans.cc).
  [[nodiscard]] std::optional<ScanKind> choose_scan() const;
  void on_main_page(const RecordPage& page, const Scan& scan);
  void on_skipped_page(const RecordPage& page, const Scan& scan);
  void on_recheck_page(const RecordPage& page);
  // Returns false if the window is full.
  bool advance_cursor(const OutboxKey& key, const std::string& event);

  [[nodiscard]] Row make_row(const OutboxKey& key, const std::string& event) const;
  void add_gap(uint64_t placement_hash, Version version);
  void add_row(Version version, Row row);
  void append_row(Key& key, Version version, Row row);
  void merge_last_rows(Key& key);
  void offer_row(Version version);
  void withdraw_row(Version version);
  void erase_row(Version version);
  void queue_trim(const OutboxKey& key, Version version);
  void trim_row(Version version);
  void advance_key(Keys::iterator key);
  void finish_gap_lease(const Lease& lease, proto::FeedOutcome outcome, Duration retry_delay);
  void on_delivered(Keys::iterator key, const Lease& lease);
  void skip_queued_rows(Key& key);

  StreamContext& context_;
  const SubscriptionId id_;
  const Kind kind_;
  const Epoch interval_epoch_;
  // Every lease of an earlier primary has ended by then.
  const TimePoint inherited_lease_end_ = get_time() + get_inherited_lease_time();
  const TimePoint inherited_hold_end_ = inherited_lease_end_ + context_.settings.feed_recheck_delay;
  const ActivationHistory earlier_activations_;
  bool allows_inherited_leases_ = false;
  // Until that is true: the earliest `ready_time` of a replication's row of an earlier interval.
  TimePoint first_inherited_time_ = TimePoint::max();

  std::map<Version, Row> rows_;
  size_t parked_count_ = 0;
  Keys keys_;
  size_t starved_count_ = 0;  // Of the keys without a row in memory.
  // With whether a sync has enqueued them, so that the application's writes go first.
  std::set<std::pair<bool, Version>> ready_rows_;
  uint64_t lease_count_ = 0;
  std::string last_error_;
  std::set<std::pair<TimePoint, Version>> waiting_rows_;  // By `ready_time`, which may have passed.
  std::optional<Gap> gap_;
  TimePoint gap_ready_time_ = TimePoint::min();

  std::optional<Version> cursor_;  // Empty before the first page, which starts with the gap row.
  bool is_at_end_ = false;
  std::optional<Scan> scan_;
  TimePoint next_scan_time_ = TimePoint::min();

  // The rows of earlier intervals that wait for their recheck are in this range.
  Version recheck_cursor_;
  Version recheck_last_;
  uint64_t unloaded_recheck_count_ = 0;

  std::vector<Trim> trims_;
  std::set<Version> untrimmed_rows_;  // Their trims are not yet applied.
};

}  // namespace picket
