// The primary's side of replication in one interval, from the activation entry on: it streams
// entries to each backup and learner, and commits what a quorum holds durably (S4).
//
// Only an entry of this interval is committed by counting replicas; its predecessors follow. The
// primary's own disk is one voter among three, so it delays nothing when it is slow.
//
// A follower that has been behind by more than replication_window_bytes, while the others commit
// without it, is bypassed: it gets only committed entries, without their bodies (S5).
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "group/log_source.h"
#include "group/replica.h"
#include "group/reservation.h"
#include "group/retry_timer.h"

namespace picket {

class Replicator {
 public:
  struct Follower {
    Member member;
    BootId boot_id{};
    uint64_t round = 0;
    // Everything up to here has been sent. Empty while the follower needs the archive or a
    // snapshot.
    std::optional<uint64_t> sent_sequence;
    bool is_paused = false;  // After a rejection, until the first batch is acknowledged.
    uint64_t catch_up_sequence = 0;
    TimePoint progress_time;  // When it last advanced, or had nothing outstanding.
    // A probe carries no entry. Entries are sent again only after the follower has rejected one.
    RetryTimer probe_timer{1, 8};
    // The share of its PeerWindow of each append with bodies, by the append's last sequence.
    std::vector<std::pair<uint64_t, Reservation>> sent_bodies;
    TimePoint notice_time;
    proto::Progress progress;
    // Its last report was below `progress`. Either that report was delayed, or it is a learner that
    // was removed and added again by maps that this primary skipped. A probe tells which.
    bool has_regressed = false;
    bool caught_up = false;  // These two are what the monitors were told.
    bool complete = false;
    bool needs_notice = false;

    [[nodiscard]] bool needs_snapshot() const { return !sent_sequence; }
  };

  // Appends the activation entry.
  explicit Replicator(Replica& replica);

  // Assigns the next version to `entry`, stores it and sends it. Returns its sequence.
  uint64_t append_entry(proto::LogEntry entry, std::optional<Buffer> body);
  [[nodiscard]] bool is_active() const {
    return replica_.get_log().get_commit_sequence() >= activation_sequence_;
  }

  // F8: returns whether replicated keys with rows of earlier intervals may be leased. The first
  // call appends the entry that tells later primaries so.
  bool start_inherited_leases();

  void on_map();
  void on_message(Member sender, const proto::GroupMessage& message);
  void on_durable();
  void on_tick();
  // Whether every replica that is up is complete, and knows that the whole log is committed.
  [[nodiscard]] bool is_idle() const;
  // Counts the replicas that are up and hold every body, this one included.
  [[nodiscard]] size_t count_complete_replicas() const;
  LogSource& get_source() { return source_; }

  // The replicas that are up, other than this one.
  [[nodiscard]] const std::vector<Follower>& get_followers() const { return followers_; }
  // The followers that a new entry's body should be sent to.
  [[nodiscard]] std::vector<NodeId> list_body_receivers();
  // Makes every follower report its progress, and its digest, with its next heartbeat.
  void request_progress();
  // Makes `member` replace its state with a snapshot.
  void rebuild_follower(Member member);
  // Tells the followers that the scans at the scrub point `sequence` agree (S21).
  void accept_scans(uint64_t sequence);
  void fill_report(proto::GroupReport& report) const;

 private:
  Follower* find_follower(Member member);
  void update_followers();
  void send_new_entries(Follower& follower);
  [[nodiscard]] uint64_t get_backlog_bytes(NodeId node) const;
  [[nodiscard]] bool is_commit_late() const;
  [[nodiscard]] bool is_bypassed(const Follower& follower);
  uint64_t send_append(Follower& follower, uint64_t previous_sequence, uint64_t last_sequence,
                       bool omits_bodies = false);
  void send_notice(Follower& follower);
  void fill_watermarks(const Follower& follower, proto::Watermarks& watermarks) const;
  void on_progress(Follower& follower, const proto::Progress& progress);
  void on_rejection(Follower& follower, const proto::AppendRejected& rejection);
  [[nodiscard]] bool is_needed_for_quorum(const Follower& follower);
  void restart_stream(Follower& follower);
  void update_commit();
  void update_flags(Follower& follower, TimePoint now);
  void update_own_flags();
  void note_flag_change();

  Replica& replica_;
  Environment& environment_ = replica_.get_environment();
  Output& output_ = replica_.get_output();
  LogSource source_;
  uint64_t activation_sequence_;
  // Of that entry. Empty until it is appended, and 0 if the activation has not announced it.
  std::optional<uint64_t> inherited_lease_sequence_;
  uint64_t last_round_ = 0;
  uint64_t accepted_scan_sequence_ = 0;
  uint64_t replicated_sequence_ = 0;  // Durable on every replica that is not retired.
  size_t replica_count_ = 0;          // Of those replicas, up or not.
  TimePoint commit_time_;  // When the commit position last advanced, or was at the log's end.
  TimePoint durable_time_ = replica_.get_time();  // The same for this replica's durable position.
  std::vector<Follower> followers_;
  bool caught_up_ = false;
  bool complete_ = false;
};

}  // namespace picket
