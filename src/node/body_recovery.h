// Fetches the bodies that this node's index names but its disk lacks.
//
// A few groups at a time walk their missing bodies in batches, those with the fewest other copies
// first. Both ends pay their node's background budget. A body is immutable and is checked against
// the index's checksum, so any holder may supply it, in any interval.
//
// A pending body that no replica supplies is read from its fragments (E8).
//
// A batch holds its part of the fetch window until it is durable. A request that is overdue gives
// that up, and other holders are then preferred, so one slow source cannot fill the window.
//
// Without space, a pass instead repeats the reads of the bodies that were unreadable. It fetches
// only those whose copies let the store release a segment.
//
// A request times out only after its source has stopped answering that it waits for the budget.
// The timeout follows how long replies take on the link, so a slow link causes few repeats.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "node/background_budget.h"
#include "node/body_server.h"
#include "node/erasure/body_assembler.h"
#include "node/hosted_groups.h"
#include "node/lost_bodies.h"

namespace picket {

class BodyRecovery {
 public:
  BodyRecovery(NodeContext& context, const RecoverySettings& settings, HostedGroups& groups,
               BackgroundBudget& budget, BodyAssembler& assembler)
      : context_(context),
        settings_(settings),
        groups_(groups),
        budget_(budget),
        assembler_(assembler),
        server_(context, groups, budget) {}

  // Fetches one body that a client waits for, outside the slots and the budget.
  void fetch_urgently(GroupId group, const proto::ObjectRecord& record);
  // Likewise, but passes the body to `done` instead of storing it. It fails with kNotFound if
  // every replica that is up has answered without it.
  void fetch_copy(GroupId group, const proto::ObjectRecord& record,
                  std::function<void(Result<Buffer>)> done);
  void on_request(NodeId sender, GroupId group, const proto::BodyRequest& request) {
    server_.on_request(sender, group, request);
  }
  void on_reply(NodeId sender, const proto::BodyReply& reply, std::span<const Buffer> bodies);
  // Call when a group's missing bodies, or this node's role in it, may have changed.
  void request_count() { schedule_tick(); }
  void fill_report(proto::NodeReport& report) const;
  // Adds to the report's `groups`.
  void fill_groups(proto::NodeReport& report) const;
  // As LostBodies::encode_list(). Fails unless this node is the primary of `group`.
  [[nodiscard]] Result<Buffer> encode_lost_bodies(GroupId group) const;

  [[nodiscard]] uint64_t get_missing_count() const { return missing_count_; }
  [[nodiscard]] uint64_t get_recovered_bytes() const { return recovered_bytes_; }

 private:
  // One pass over a group's missing bodies, or one urgent body.
  struct Fetch {
    GroupId group{};
    bool is_urgent = false;
    std::optional<std::string> cursor;         // Where the next batch starts; empty at the end.
    std::vector<proto::ObjectRecord> records;  // What the current batch still lacks.
    size_t source_index = 0;                   // 0 or 1, until has_missed_bodies.
    bool has_missed_bodies = false;            // Some source did not supply a whole batch.
    size_t attempt_count = 0;                  // Sources asked for the current batch.
    NodeId source{};
    uint64_t request_id = 0;   // Set while a reply is awaited.
    uint64_t unpaid_cost = 0;  // What the current batch still owes the budget's rate.
    ByteWindow::Slot slot;
    bool is_overdue = false;
    bool is_preempted = false;
    TimePoint progress_time;  // When the request was sent, or last reported as queued.
    TimePoint poll_time;
    size_t restore_count = 0;  // Bodies on their way to the disk, or from it.
    bool has_restored = false;
    std::optional<TimePoint> reread_start_time;  // Of the first batch that had no space.
    uint64_t released_segment = 0;  // If not 0, `records` are unreadable bodies of this segment.
    bool is_assembling = false;
    bool has_silent_source = false;
    bool has_installing_source = false;
    std::optional<LostBodies> lost_bodies;        // Only for a pass.
    std::function<void(Result<Buffer>)> on_copy;  // Only for fetch_copy().
    Lifetime lifetime;
  };

  [[nodiscard]] std::vector<NodeId> list_sources(GroupId group) const;
  [[nodiscard]] bool needs_bodies(GroupId group) const;
  [[nodiscard]] bool is_needed(const Fetch& fetch) const {
    return fetch.on_copy || needs_bodies(fetch.group);
  }
  [[nodiscard]] size_t count_fetches(bool is_urgent) const;
  [[nodiscard]] size_t count_requests(NodeId source) const;
  [[nodiscard]] bool is_overdue(NodeId source) const;
  void schedule_tick();
  void on_tick();
  void check_requests();
  void count_missing_bodies();
  void adjust_reply_timeout(TimePoint progress_time);
  proto::BodyRequest& add_request(const Fetch& fetch);
  // Groups of a lower rank go first. It is the number of complete copies, unless no source helps.
  [[nodiscard]] size_t get_rank(GroupId id) const;
  void preempt_pass(size_t rank);
  void start_passes();
  Fetch& add_fetch(GroupId group, bool is_urgent);
  void list_batch(Fetch& fetch);
  void on_batch_listed(Fetch& fetch, RecordPage page);
  void reread_bodies(Fetch& fetch, std::vector<proto::ObjectRecord> records);
  void skip_readable_bodies(Fetch& fetch);
  void start_attempt(Fetch& fetch);
  void send_request(Fetch& fetch);
  void assemble_next_body(Fetch& fetch);
  void restore_body(Fetch& fetch, const proto::ObjectRecord& record, const Buffer& body,
                    const std::function<void()>& done);
  void continue_fetch(Fetch& fetch);
  void finish_fetch(Fetch& fetch);

  NodeContext& context_;
  const RecoverySettings& settings_;
  HostedGroups& groups_;
  BackgroundBudget& budget_;
  BodyAssembler& assembler_;
  BodyServer server_;
  std::vector<std::unique_ptr<Fetch>> fetches_;
  Duration reply_timeout_ = kBodyRequestTimeout;
  std::map<uint64_t, TimePoint> expired_requests_;  // The latest ones' progress times, by id.
  std::map<GroupId, TimePoint> retry_times_;        // Of groups whose last pass restored nothing.
  std::map<GroupId, TimePoint> reread_times_;  // Until then, the group's passes repeat no read.
  // No source supplied a body in their last pass. They go last while no replica is complete.
  std::set<GroupId> stalled_groups_;
  std::map<GroupId, LostBodies> lost_bodies_;   // Of the last pass, if every source answered it.
  TimePoint no_space_time_ = TimePoint::min();  // When a batch last exceeded the available bytes.
  bool is_tick_scheduled_ = false;
  uint64_t last_request_id_ = 0;
  uint64_t missing_count_ = 0;
  // Of the bodies listed since none was missing. Their mean estimates the size of the others.
  uint64_t listed_count_ = 0;
  uint64_t listed_cost_ = 0;
  uint64_t recovered_count_ = 0;
  uint64_t recovered_bytes_ = 0;
};

}  // namespace picket
