// Carries out the commands of a node's groups with its store, outboxes and timers, and gives each
// answer to its group in a later event.
#pragma once

#include <functional>
#include <map>

#include "group/group.h"
#include "node/node_context.h"
#include "node/peer_watcher.h"

namespace picket {

class HostedGroups;

class GroupDriver final : public Output, public Gauges {
 public:
  GroupDriver(NodeContext& context, HostedGroups& groups, const PeerWatcher& watcher)
      : context_(context), groups_(groups), watcher_(watcher) {}

  proto::GroupMessage& add_message(NodeId receiver, Delivery delivery, GroupId group,
                                   Epoch interval_epoch, std::span<const Buffer> bodies,
                                   size_t size_bytes) override;
  void request_echo(NodeId peer) override;
  void wait_for_echo(GroupId group) override;
  void stage_body(GroupId group, Ticket ticket, const Buffer& body, uint64_t transfer_key,
                  const std::vector<NodeId>& receivers) override;
  void send_result(const ClientCall& call, Epoch interval_epoch,
                   const WriteResult& result) override;
  void send_status(const ClientCall& call, proto::ReplyStatus status) override;
  void send_feed_full(const ClientCall& call) override { context_.clients.send_feed_full(call); }
  void send_stale_epoch(const ClientCall& call, GroupId group) override;
  void persist_entry(GroupId group, Ticket ticket, const proto::LogEntry& entry,
                     const std::optional<Buffer>& body, uint64_t commit_sequence) override;
  void clear_rolled_back(GroupId group, Ticket ticket) override;
  void persist_needs_snapshot(GroupId group) override;
  void apply_entry(GroupId group, const proto::LogEntry& entry, const Buffer& body) override;
  void trim_requests(GroupId group, uint64_t sequence) override;
  void find_version(GroupId group, Ticket ticket, const std::string& history_key,
                    uint32_t max_newer_count) override;
  void look_up_version(GroupId group, Ticket ticket, const std::string& key) override;
  void compute_digest(GroupId group, uint64_t sequence) override;
  void accept_scan(GroupId group) override;
  void start_archive(GroupId group, Version base,
                     std::span<const proto::LogEntry> entries) override;
  void stop_archive(GroupId group) override;
  void read_archive(GroupId group, Ticket ticket, uint64_t sequence, bool is_urgent) override;
  void open_snapshot(GroupId group, Ticket snapshot) override;
  void read_snapshot(GroupId group, Ticket snapshot, const std::string& start_after) override;
  void close_snapshot(Ticket snapshot) override;
  void reset_staging(GroupId group) override;
  void stage_records(GroupId group, Ticket ticket,
                     std::vector<proto::ObjectRecord> records) override;
  void install_snapshot(GroupId group, const proto::LogBase& base,
                        std::vector<proto::RequestRecord> requests) override;
  void start_timer(GroupId group, Duration delay) override;
  void report_trust_change(GroupId group) override;
  void report_activation() override;
  void report_change() override;
  void record_commit_latency(Duration latency) override;

  [[nodiscard]] TimePoint get_time() const override { return context_.runtime.get_time(); }
  [[nodiscard]] std::chrono::system_clock::time_point get_wall_time() const override {
    return context_.runtime.get_wall_time();
  }
  [[nodiscard]] uint64_t get_queued_bytes() const override;
  [[nodiscard]] uint64_t get_available_bytes(NodeId node) const override;
  [[nodiscard]] uint64_t get_headroom_bytes(NodeId node) const override {
    return node == context_.self.node ? context_.store.get_headroom_bytes()
                                      : watcher_.get_headroom_bytes(node);
  }
  [[nodiscard]] bool has_index_headroom() const override {
    return context_.store.has_index_headroom();
  }
  [[nodiscard]] proto::SpaceLevel get_space_level(NodeId node) const override;
  [[nodiscard]] uint64_t get_outbox_bytes(SubscriptionId subscription) const override;
  [[nodiscard]] bool is_suspect(NodeId node) const override;
  [[nodiscard]] uint64_t get_missing_body_count(GroupId group) const override;
  [[nodiscard]] bool has_every_body(GroupId group) const override;
  [[nodiscard]] std::optional<uint64_t> find_archive_start(GroupId group) const override {
    return context_.store.find_archive_start(group);
  }
  [[nodiscard]] bool is_staged_size(uint64_t size_bytes) const override;
  [[nodiscard]] bool can_stage_to(const std::vector<NodeId>& receivers) const override;
  [[nodiscard]] BulkProgress get_bulk_progress(NodeId peer) const override {
    return context_.runtime.get_bulk_progress(make_endpoint(peer));
  }
  bool admit_snapshot() override { return context_.budget.admit_snapshot(); }

 private:
  // Returns a callback that calls `event(Group&, arguments...)` if the group still exists.
  template <class Event>
  auto bind_event(GroupId id, Event event);

  NodeContext& context_;
  HostedGroups& groups_;
  const PeerWatcher& watcher_;
  std::map<Ticket, SnapshotId> snapshots_;
};

}  // namespace picket
