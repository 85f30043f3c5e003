// Confirms the answers of primaries with their backups' map epochs (S9). See
// journal/witness-reads.md.
//
// A primary and one backup are a quorum, and a node's epoch never decreases. So if the backup had
// no map of a later interval at some instant after a read began, no later interval had finished
// peering when the read began. Every reply carries its node's epoch, so the reply to any request
// that was sent after that beginning is such a proof, for all of the node's groups. The reads of
// one loop iteration therefore share at most one query for each node.
//
// Requests are ordered by their tags, and not by a clock. A read's `start_tag` must come from
// Dispatcher::allocate_tag().
#pragma once

#include <array>
#include <boost/circular_buffer.hpp>
#include <boost/container/static_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <deque>
#include <functional>
#include <vector>

#include "base/lifetime.h"
#include "base/runtime.h"
#include "proto/client.pb.h"

namespace picket {

using BackupNodes = boost::container::static_vector<NodeId, kReplicaCount - 1>;

// What an answer needs before it counts. It needs nothing if `witnesses` is empty.
struct Confirmation {
  Confirmation() = default;
  explicit Confirmation(const proto::ClientReply& answer);

  boost::container::static_vector<std::pair<NodeId, BootId>, kReplicaCount - 1> witnesses;
  Epoch max_epoch{};  // The answer's interval lasted at least until this map.
};

class WitnessTable {
 public:
  // It stops waiting when it is destroyed.
  class Waiter {
   public:
    virtual ~Waiter() = default;
    // A witness has answered a request of after the read's start. It may destroy this waiter.
    virtual void on_witness_reply() = 0;

   private:
    friend class WitnessTable;
    struct Link : boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
      Waiter* waiter = nullptr;
      uint64_t start_tag = 0;
    };
    std::array<Link, kReplicaCount - 1> links_;
  };

  WitnessTable(Runtime& runtime, std::function<void(NodeId)> send_query)
      : runtime_(runtime), send_query_(std::move(send_query)) {}

  // For every request and reply, also through a forwarder. Tags must increase.
  void on_request(NodeId node, uint64_t tag) { get_state(node).sent_tag = last_tag_ = tag; }
  void on_reply(NodeId node, const proto::ClientReply& reply);

  // The latest reads and queries, oldest first. A gateway counts on their replies for its key
  // check.
  struct RecentRead {
    NodeId node{};
    uint64_t tag = 0;
  };
  // Call it right after on_request().
  void add_recent_read(NodeId node) { recent_reads_.push_back({node, last_tag_}); }
  [[nodiscard]] const boost::circular_buffer<RecentRead>& get_recent_reads() const {
    return recent_reads_;
  }

  // Of the last on_request().
  [[nodiscard]] uint64_t get_last_tag() const { return last_tag_; }
  // `node` counts as late until it replies, or for a second.
  void suspect_node(NodeId node);
  // The time that a recent query has been unanswered for, or that both of the last two took. One
  // late reply has met a stall, and two have met a queue.
  [[nodiscard]] Duration estimate_queueing_delay(NodeId node, TimePoint now);
  // Asks one of `backups` at the end of this loop iteration. Returns false if the delay of each
  // exceeds `max_delay`.
  bool request_witness(const BackupNodes& backups, Duration max_delay);
  // Asks each witness that has not been asked since `start_tag`.
  void repeat_queries(const Confirmation& confirmation, uint64_t start_tag);
  [[nodiscard]] bool is_confirmed(const Confirmation& confirmation, uint64_t start_tag);
  // Calls the waiter once for each witness that has not answered yet.
  void add_waiter(Waiter& waiter, const Confirmation& confirmation, uint64_t start_tag);
  // Call after on_reply(), when the reply has reached its operation.
  void notify_waiters(NodeId node);

 private:
  static constexpr size_t kMaxRecentReadCount = 8;

  struct State {
    uint64_t sent_tag = 0;
    uint64_t query_tag = 0;
    // The latest request that the node has answered, and that reply's values.
    uint64_t answered_tag = 0;
    BootId boot_id{};
    Epoch epoch{};
    // One query at a time is timed. `timed_tag` is 0 once it is answered.
    uint64_t timed_tag = 0;
    TimePoint timed_send_time = TimePoint::min();
    Duration round_trip{};
    std::array<Duration, 2> last_round_trips{};  // Unlike `round_trip`, they do not expire.
    TimePoint suspicion_end = TimePoint::min();
    // In the order of their start tags.
    boost::intrusive::list<Waiter::Link, boost::intrusive::constant_time_size<false>> waiters;
  };

  State& get_state(NodeId node);
  [[nodiscard]] Duration estimate_delay(NodeId node, TimePoint now);
  void schedule_query(const BackupNodes& candidates);
  void send_queries();
  [[nodiscard]] NodeId choose_witness(const BackupNodes& candidates, TimePoint now);

  Runtime& runtime_;
  const std::function<void(NodeId)> send_query_;
  std::deque<State> states_;  // Indexed by NodeId. References stay valid when it grows.
  uint64_t last_tag_ = 0;
  boost::circular_buffer<RecentRead> recent_reads_{kMaxRecentReadCount};
  std::vector<BackupNodes> batch_;  // Each element needs a query to one of its nodes.
  uint64_t batch_start_tag_ = 0;
  Lifetime lifetime_;
};

}  // namespace picket
