// Reads the body of a pending or coded row, or a range of it, from the fragments' holders.
//
// A range comes from the data fragments that it overlaps. If one of those is unavailable or late,
// the whole body is assembled, because only its checksum can verify a decode (E1). A whole body
// takes any k fragments, data fragments first, and each one that fails or is late is replaced by
// another. A node with a late request is asked last until it answers.
//
// No `done` runs at once. A client's read fails with kUnavailable, and no failure means that the
// object is absent.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "base/metrics.h"
#include "node/erasure/fragment_client.h"
#include "store/store.h"

namespace picket {

class BodyAssembler {
 public:
  using Done = std::function<void(Result<Buffer>)>;

  BodyAssembler(Runtime& runtime, const ClusterMap& map, FragmentClient& client)
      : runtime_(runtime), map_(map), client_(client) {}

  // Reads the whole body for background work. The caller bounds the bytes in flight. It fails with
  // kNotFound if every source that has failed has answered that it lacks its fragment.
  void assemble_body(const proto::ObjectRecord& record, Done done);
  // For a client. The result is the part of `range` within the object, or else the whole body.
  // Concurrent reads of one whole body share its fragments. A read with a `ticket` also waits while
  // the holders' disks have queues, because it can be dropped here at no cost.
  void read_range(const proto::ObjectRecord& record, BodyRange range, Done done,
                  const ReadTicketPointer& ticket = nullptr);

  // The time within which a read ends, although it has to hedge.
  [[nodiscard]] Duration estimate_delay() const;
  [[nodiscard]] uint64_t get_read_count() const { return read_count_; }
  void collect_metrics(MetricSink& sink) const;

 private:
  struct Assembly;
  struct RangeRead;
  using AssemblyPointer = std::shared_ptr<Assembly>;
  using BodyKey = std::tuple<uint64_t, Version, uint64_t>;  // Placement hash, version, checksum.

  // One request for a fragment. It may outlive the read that has sent it.
  struct Request {
    NodeId node{};
    bool is_late = false;
    bool is_answered = false;
    TimePoint queued_time = TimePoint::min();  // Of its last FRAGMENT_QUEUED.
  };
  using RequestPointer = std::shared_ptr<Request>;

  struct Waiter {
    uint64_t size_bytes = 0;
    TimePoint arrival_time;
    ReadTicketPointer ticket;
    std::function<void(bool is_admitted)> start;
  };

  // Returns the assembly if it is new, and so has to be started.
  AssemblyPointer join_assembly(const proto::ObjectRecord& record, const ReadTicketPointer& ticket,
                                Done done);
  void read_whole_body(const proto::ObjectRecord& record, const ReadTicketPointer& ticket,
                       Done done);
  [[nodiscard]] AssemblyPointer create_assembly(const proto::ObjectRecord& record) const;
  void request_fragments(const AssemblyPointer& assembly);
  void on_fragment(const AssemblyPointer& assembly, uint32_t index, Result<Buffer> fragment);
  void start_hedge_timer(const AssemblyPointer& assembly);
  void on_hedge_time(const AssemblyPointer& assembly);
  void finish_assembly(Assembly& assembly, const Result<Buffer>& body);

  void request_pieces(const std::shared_ptr<RangeRead>& read);
  void request_piece(const std::shared_ptr<RangeRead>& read, size_t index);
  void on_piece(const std::shared_ptr<RangeRead>& read, size_t index, Result<Buffer> bytes);
  void fall_back(const std::shared_ptr<RangeRead>& read);

  // The holder of one index, then its former holders.
  [[nodiscard]] std::vector<NodeId> list_sources(const proto::ObjectRecord& record,
                                                 uint32_t index) const;
  // 0 for a node that is expected to answer in time, and higher the less likely that is.
  [[nodiscard]] int rank_source(NodeId node) const;
  RequestPointer send_request(FragmentAddress holder, FragmentRead read, Done done);
  void mark_late(Request& request);
  [[nodiscard]] Duration get_hedge_delay() const;
  void add_latency(Duration latency);

  void acquire_bytes(uint64_t size_bytes, ReadTicketPointer ticket,
                     std::function<void(bool is_admitted)> start);
  void release_bytes(uint64_t size_bytes);
  [[nodiscard]] bool has_room(const Waiter& waiter) const;
  void admit_waiters();

  Runtime& runtime_;
  const ClusterMap& map_;
  FragmentClient& client_;
  std::map<BodyKey, AssemblyPointer> shared_assemblies_;
  std::map<NodeId, uint32_t> request_counts_;  // Of the unanswered requests.
  std::map<NodeId, uint32_t> late_counts_;     // Of those that are late.
  std::deque<Waiter> waiters_;
  uint64_t in_flight_bytes_ = 0;
  size_t in_flight_count_ = 0;
  std::deque<TimePoint> end_times_;  // Of the reads that have ended lately.
  TimePoint queue_end_time_;         // Until then, the holders count as having queues.
  TimePoint progress_time_;          // Of the last fragment for a client.
  Duration mean_latency_ = std::chrono::milliseconds(20);  // Of clients' fragment requests.
  Duration latency_deviation_ = std::chrono::milliseconds(20);
  uint64_t read_count_ = 0;
  uint64_t decode_count_ = 0;
  uint64_t hedge_count_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace picket
