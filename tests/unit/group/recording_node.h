// One replica of group 0 with no I/O behind it. It records each command as a line of text, and
// queues the messages and the answers for a test to deliver.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "group/group.h"

namespace picket {

struct SentMessage {
  NodeId sender{};
  NodeId receiver{};
  proto::PeerMessage batch;  // With at most one message.
  std::vector<Buffer> bodies;
};

// What the nodes of one test share.
struct Recording {
  TimePoint time{std::chrono::seconds(100)};
  std::deque<SentMessage> messages;
  std::string text;
};

class RecordingNode final : public Output, public Gauges {
 public:
  RecordingNode(Recording& recording, const GroupSettings& settings, ClusterMap initial_map,
                NodeId id, RecoveredGroup recovered, InitialTrust trust);

  void receive_message(const SentMessage& message);
  // Makes everything durable, and answers the other commands.
  void finish_commands();

  ClusterMap map;
  EchoTable echoes;
  Environment environment;
  std::map<std::string, proto::ObjectRecord> index;
  std::function<void(RecordPage&)> alter_snapshot_page;  // Runs after the store's own check.
  std::optional<Group> group;

  proto::GroupMessage& add_message(NodeId receiver, Delivery delivery, GroupId id,
                                   Epoch interval_epoch, std::span<const Buffer> bodies,
                                   size_t size_bytes) override;
  void request_echo(NodeId peer) override { add_batch(peer).batch.set_reply_requested(true); }
  void send_result(const ClientCall& call, Epoch interval_epoch,
                   const WriteResult& result) override;
  void send_status(const ClientCall& call, proto::ReplyStatus status) override;
  void send_feed_full(const ClientCall& call) override { send_status(call, proto::REPLY_NO_SPACE); }
  void send_stale_epoch(const ClientCall& call, GroupId /*id*/) override {
    send_status(call, proto::REPLY_STALE_EPOCH);
  }
  void persist_entry(GroupId id, Ticket ticket, const proto::LogEntry& entry,
                     const std::optional<Buffer>& body, uint64_t commit_sequence) override;
  void clear_rolled_back(GroupId id, Ticket ticket) override;
  void persist_needs_snapshot(GroupId /*id*/) override { add_line("marks its index as wrong"); }
  void apply_entry(GroupId id, const proto::LogEntry& entry, const Buffer& body) override;
  void find_version(GroupId, Ticket, const std::string&, uint32_t) override {
    ADD_FAILURE() << "no transcript has a write of one version";
  }
  void look_up_version(GroupId id, Ticket ticket, const std::string& key) override;
  void read_snapshot(GroupId id, Ticket snapshot, const std::string& start_after) override;
  void stage_records(GroupId id, Ticket ticket, std::vector<proto::ObjectRecord> records) override;
  void install_snapshot(GroupId id, const proto::LogBase& base,
                        std::vector<proto::RequestRecord> requests) override;
  void report_activation() override { add_line("is active"); }
  [[nodiscard]] TimePoint get_time() const override { return recording_.time; }
  [[nodiscard]] std::chrono::system_clock::time_point get_wall_time() const override {
    return std::chrono::system_clock::time_point(get_time().time_since_epoch());
  }

  // The tests call on_echo() and on_timer() unasked, and have no large body and no limit.
  void wait_for_echo(GroupId /*id*/) override {}
  void stage_body(GroupId /*id*/, Ticket /*ticket*/, const Buffer& /*body*/,
                  uint64_t /*transfer_key*/, const std::vector<NodeId>& /*receivers*/) override {}
  void trim_requests(GroupId /*id*/, uint64_t /*sequence*/) override {}
  void compute_digest(GroupId /*id*/, uint64_t /*sequence*/) override {}
  void accept_scan(GroupId /*id*/) override {}
  void start_archive(GroupId /*id*/, Version /*base*/,
                     std::span<const proto::LogEntry> /*entries*/) override {}
  void stop_archive(GroupId /*id*/) override {}
  void read_archive(GroupId /*id*/, Ticket /*ticket*/, uint64_t /*sequence*/,
                    bool /*is_urgent*/) override {}
  void open_snapshot(GroupId /*id*/, Ticket /*snapshot*/) override {}
  void close_snapshot(Ticket /*snapshot*/) override {}
  void reset_staging(GroupId /*id*/) override { staged_records_.clear(); }
  void start_timer(GroupId /*id*/, Duration /*duration*/) override {}
  void report_trust_change(GroupId /*id*/) override {}
  void report_change() override {}
  void record_commit_latency(Duration /*duration*/) override {}
  [[nodiscard]] uint64_t get_queued_bytes() const override { return 0; }
  [[nodiscard]] uint64_t get_available_bytes(NodeId /*node*/) const override { return UINT64_MAX; }
  [[nodiscard]] uint64_t get_headroom_bytes(NodeId /*node*/) const override { return UINT64_MAX; }
  [[nodiscard]] bool has_index_headroom() const override { return true; }
  [[nodiscard]] proto::SpaceLevel get_space_level(NodeId /*node*/) const override {
    return proto::SPACE_NORMAL;
  }
  [[nodiscard]] uint64_t get_outbox_bytes(SubscriptionId /*id*/) const override { return 0; }
  [[nodiscard]] bool is_suspect(NodeId /*node*/) const override { return false; }
  [[nodiscard]] uint64_t get_missing_body_count(GroupId /*id*/) const override { return 0; }
  [[nodiscard]] bool has_every_body(GroupId /*id*/) const override { return true; }
  [[nodiscard]] bool is_staged_size(uint64_t /*size_bytes*/) const override { return false; }
  [[nodiscard]] bool can_stage_to(const std::vector<NodeId>& /*receivers*/) const override {
    return true;
  }
  [[nodiscard]] BulkProgress get_bulk_progress(NodeId /*peer*/) const override { return {}; }
  [[nodiscard]] std::optional<uint64_t> find_archive_start(GroupId /*id*/) const override {
    return {};
  }
  bool admit_snapshot() override { return true; }

 private:
  SentMessage& add_batch(NodeId receiver);
  void add_line(const std::string& text);

  Recording& recording_;
  std::vector<std::function<void()>> answers_;
  std::vector<proto::ObjectRecord> staged_records_;
};

// Such as "append after 5.1: 5.2".
std::string describe_message(const proto::GroupMessage& message);

}  // namespace picket
