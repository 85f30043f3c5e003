// A node from the end of its boot on: it wires the parts together, drives their timers and reports
// to the monitors.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "monitor_client/monitor_client.h"
#include "node/body_recovery.h"
#include "node/boot.h"
#include "node/erasure/coding_scheduler.h"
#include "node/erasure/fragment_server.h"
#include "node/feed/feed_server.h"
#include "node/hosted_groups.h"
#include "node/hot_key_detector.h"
#include "node/partition_survey.h"
#include "node/peer_router.h"
#include "node/read_relay.h"
#include "node/report_pacer.h"
#include "node/request_forwarder.h"
#include "node/request_router.h"
#include "node/scrubber.h"

namespace picket {

class BootedNode {
 public:
  BootedNode(Runtime& runtime, Store& store, MonitorClient& monitors, HostMarker& marker,
             const NodeSettings& settings, BootResult result);

  void on_map(const MapChange& change);
  void on_leader_change();
  void on_replica_release(const proto::ReplicaRelease& release) {
    groups_.erase_stray_groups(release);
  }
  void on_fragment_release(const proto::FragmentRelease& release) {
    fragment_server_.on_release(release);
  }
  void on_fragment_message(const Endpoint& sender, const proto::Envelope& envelope,
                           std::span<const Buffer> bodies);
  void on_durable() { groups_.on_durable(); }
  void on_missing_bodies_change() { recovery_.request_count(); }
  [[nodiscard]] bool is_committed(GroupId id, Version version) const;
  void on_peer_message(NodeId sender, const proto::PeerMessage& message,
                       std::span<const Buffer> bodies);
  void on_detour_message(NodeId sender, const proto::PeerMessage& message,
                         std::span<const Buffer> bodies) {
    peer_router_.on_detour_message(sender, message, bodies);
  }
  void on_client_request(const Endpoint& client, const proto::ClientRequest& request,
                         std::span<const Buffer> bodies);
  void on_forward_request(const Endpoint& client, const proto::ForwardRequest& request,
                          std::span<const Buffer> bodies);
  void on_comparison(NodeId sender, const proto::Comparison& message) {
    scrubber_.on_comparison(sender, message);
  }
  void on_probe_request(const proto::ProbeRequest& request) { watcher_.on_probe_request(request); }
  void test_large_packets() { watcher_.test_large_packets(); }
  void on_link_test(NodeId sender, const proto::ProbeRequest& message) {
    watcher_.on_link_test(sender, message);
  }
  void on_hot_keys(const proto::Envelope& envelope) {
    hot_keys_.merge_hints(envelope, context_.runtime.get_time());
  }
  // A reply to a request that this node has forwarded, to its probe, or to its relay's read.
  void on_node_reply(NodeId sender, const proto::Envelope& envelope,
                     std::span<const Buffer> bodies);
  void on_connection_lost(NodeId node) {
    forwarder_.on_connection_lost(node);
    relay_.on_connection_lost(node);
    fragment_client_.on_connection_lost(node);
  }
  void on_connection_refused(NodeId node) { watcher_.on_connection_refused(node); }
  FeedServer& get_feed() { return feed_; }
  BackgroundBudget& get_budget() { return budget_; }
  void shut_down();
  // The node only waits for the monitors to store its StopRecord. It must get no more events.
  [[nodiscard]] bool has_stopped() const { return stop_record_.has_value(); }

  [[nodiscard]] std::vector<ReplicaStatus> get_replica_statuses() const;
  void collect_metrics(MetricSink& sink) const;

 private:
  [[nodiscard]] bool check_identity();
  [[nodiscard]] bool check_layout();
  [[nodiscard]] Duration get_time_to_multiple(Duration interval) const;
  void run_periodically(Duration interval, void (BootedNode::*task)());
  void on_split();
  void schedule_tick();
  void on_tick();
  void send_heartbeats();
  void update_background_work();
  void send_report_if_due();
  void send_report(bool include_groups, bool is_periodic = false);
  void exit_if_safe();
  void finish_shutdown();
  void repeat_stop_notice();
  void send_stop_record();

  const NodeSettings& settings_;
  MonitorClient& monitors_;
  EchoTable echoes_;
  DelayTracker delays_;
  HotKeyTable hot_keys_;
  PeerOutbox peers_;
  ClientOutbox clients_;
  PeerWatcher watcher_;
  BackgroundBudget budget_;
  NodeContext context_;
  FragmentClient fragment_client_{context_.runtime, context_.map};
  BodyAssembler assembler_{context_.runtime, context_.map, fragment_client_};
  FragmentServer fragment_server_{
      {context_.runtime, context_.store, context_.map, context_.self, context_.boot_id}};
  HostedGroups groups_;
  FeedServer feed_{context_, groups_};
  BodyRecovery recovery_;
  CodingScheduler coding_{{context_, settings_, groups_, recovery_, fragment_client_, assembler_}};
  Scrubber scrubber_;
  PeerRouter peer_router_;
  HotKeyDetector detector_{context_, settings_, delays_, hot_keys_};
  ReadRelay relay_{context_, monitors_};
  RequestRouter request_router_;
  RequestForwarder forwarder_;
  PartitionSurvey partition_survey_{context_, groups_};
  ReportPacer report_pacer_{settings_.timings, context_.map};

  const TimePoint start_time_ = context_.runtime.get_time();
  GroupLayout layout_ = context_.map.get_layout();
  uint64_t report_index_ = 0;
  TimePoint tick_due_time_;
  uint64_t report_sequence_ = 0;
  TimePoint group_report_time_;
  bool has_unreported_groups_ = true;
  std::optional<TimePoint> exit_deadline_;
  bool is_exiting_ = false;
  std::optional<proto::StopRecord> stop_record_;
};

}  // namespace picket
