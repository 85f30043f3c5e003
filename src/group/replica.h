// The state of one group on one node that outlives intervals: its log, its request-id table and
// its trust flags, kept in step with the store.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "group/activation_history.h"
#include "group/environment.h"
#include "group/group_log.h"
#include "group/quorum.h"
#include "group/request_table.h"
#include "group/reservation.h"
#include "store/store.h"

namespace picket {

enum class InitialTrust : uint8_t { kUnverified, kVerified };

class Replica {
 public:
  Replica(Environment& environment, Output& output, RecoveredGroup recovered, InitialTrust trust);

  [[nodiscard]] Environment& get_environment() const { return environment_; }
  [[nodiscard]] Output& get_output() const { return output_; }
  [[nodiscard]] GroupId get_id() const { return group_; }
  [[nodiscard]] const GroupRecord& get_record() const { return environment_.map.get_group(group_); }
  [[nodiscard]] const GroupLog& get_log() const { return log_; }
  [[nodiscard]] RequestTable& get_requests() { return requests_; }
  [[nodiscard]] const RequestTable& get_requests() const { return requests_; }
  // Of the intervals before the current one. A loss may have removed entries of those before it.
  [[nodiscard]] ActivationHistory get_earlier_activations() const;
  [[nodiscard]] const Lifetime& get_lifetime() const { return lifetime_; }
  [[nodiscard]] TimePoint get_time() const { return environment_.gauges.get_time(); }
  void start_timer(Duration delay) { output_.start_timer(group_, delay); }
  void check_invariants() const;

  // Returns a message of the current interval, to fill at once.
  proto::GroupMessage& add_message(NodeId receiver, Delivery delivery,
                                   std::span<const Buffer> bodies = {}, size_t size_bytes = 0);

  // The log.

  // Replaces any uncommitted entries at and after the entry's sequence. `commit_sequence` is what
  // the sender knows to be committed; it covers a put that has no body.
  void append_entry(proto::LogEntry entry, std::optional<Buffer> body, uint64_t commit_sequence);
  void advance_commit(uint64_t sequence);
  void on_durable(Ticket ticket);
  // Whether so many entries wait for the disk that a backup must refuse even those without a body.
  [[nodiscard]] bool is_entry_queue_full() const;
  // Forgets old requests, and the entries up to `replicated_sequence` or beyond the retention.
  // Entries after `pinned_sequence` are retained for longer. Starts and stops the archive.
  void trim_history(uint64_t replicated_sequence, std::optional<uint64_t> pinned_sequence);
  // The log is known to equal that of the position's receiver up to `matched_sequence`.
  void fill_position(proto::LogPosition& position, uint64_t matched_sequence) const;

  // Replaces everything with the staged snapshot. Until finish_install(), is_installing() is true
  // and the log must not change.
  void install_snapshot(const proto::LogBase& base, std::vector<proto::RequestRecord> requests);
  void finish_install();
  [[nodiscard]] bool is_installing() const { return installed_base_.has_value(); }

  // The index's checks (S21).

  void on_digest(uint64_t sequence, const GroupDigest& digest);
  // The digest of the index at the newest scrub point; sequence 0 if there is none.
  [[nodiscard]] const proto::IndexDigest& get_digest() const { return digest_; }
  // Whether the scan of get_digest() returned fewer rows than the table's stored count.
  [[nodiscard]] bool is_scan_short() const { return is_scan_short_; }
  void record_check(const IndexCheck& check);
  // If true, the replica is the source of no snapshot, and has no vote in a scrub. That lasts until
  // it is rebuilt or its scan is accepted.
  [[nodiscard]] bool has_failed_check() const { return has_failed_check_; }
  // The members' scans at the scrub point `sequence` agree.
  void accept_scan(uint64_t sequence);

  // Trust (S14).

  [[nodiscard]] bool is_verified() const { return verified_; }
  [[nodiscard]] bool is_rolled_back() const { return rolled_back_; }
  void mark_caught_up();
  // The committed state is wrong. The replica counts as rolled back, and takes only a snapshot.
  void request_rebuild();
  [[nodiscard]] bool needs_snapshot() const { return needs_snapshot_; }
  // A scrub logged at `version` that this replica's index is wrong. Returns false if a snapshot has
  // replaced the index since.
  bool accept_verdict(Version version);
  // An operator chose this copy for lack of another, so its index counts as right.
  void accept_own_index() { needs_snapshot_ = false; }
  // Whether every body up to `sequence`, and of every later entry in the log, is here, and a
  // restart would not find the replica rolled back.
  [[nodiscard]] bool is_complete(uint64_t sequence) const;

  // Losses (S17).

  // Call before entries are truncated or replaced. If it returns false, the copy is kept instead.
  [[nodiscard]] bool allow_overwrite();
  // Whether the log ends in entries that an operator let the group continue without.
  [[nodiscard]] bool exceeds_loss() const;
  [[nodiscard]] bool has_refused_overwrite() const { return has_refused_overwrite_; }

  // S20e: the state from which both children start. If a snapshot is being installed, that is the
  // state after it.
  [[nodiscard]] RecoveredGroup export_state() const;

  // Returns this replica's state as a peering reply.
  [[nodiscard]] proto::QueryReply describe_state() const;

 private:
  void apply_entries();
  [[nodiscard]] uint64_t get_queued_entry_bytes() const;
  void count_queued_entries();
  [[nodiscard]] uint64_t get_retention() const;
  void update_archive(uint64_t replicated_sequence, uint64_t trim_sequence);

  Environment& environment_;
  Output& output_;
  GroupId group_;
  GroupLog log_;
  RequestTable requests_;
  ActivationHistory activations_;
  bool verified_;
  bool rolled_back_;
  bool needs_snapshot_;
  bool has_failed_check_;
  bool is_scan_short_ = false;
  bool has_refused_overwrite_ = false;
  uint64_t installed_sequence_ = 0;  // Digests up to here are of an index that has been replaced.
  Version verdict_version_;          // The newest verdict that this process has acted on.
  Epoch repair_epoch_{};   // Of the interval in which this process last began to repair the index.
  Ticket trust_ticket_{};  // Of the record that cleared `rolled_back_`.
  std::optional<proto::LogBase> installed_base_;
  Ticket durable_ticket_{};
  uint64_t bodiless_sequence_ = 0;  // The newest put that arrived without its body.
  // S10: until then, an earlier process of release 0.4.0 may hold or honor a read lease.
  TimePoint lease_expiry_;
  proto::IndexDigest digest_;
  Reservation replica_share_{environment_.replica_count, 1};
  Reservation queued_entries_;
  Reservation retained_entries_;
  Lifetime lifetime_;
};

}  // namespace picket
