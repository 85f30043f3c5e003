// What a group asks its node to do. A group does no I/O: events go in through Group, and these
// commands come out. No command calls back into a group before it returns. One that takes a Ticket
// is answered by a later event with that ticket, unless the group has been erased by then.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "group/request_table.h"
#include "proto/client.pb.h"
#include "proto/peer.pb.h"

namespace picket {

// Unique in one process, and increasing.
enum class Ticket : uint64_t {};

// The first three are the lanes. kWithHeartbeat waits for the next heartbeat, and costs no packet.
enum class Delivery : uint8_t { kControl, kData, kBackground, kWithHeartbeat };

// Who waits for the reply to one request.
struct ClientCall {
  Endpoint client;
  uint64_t tag = 0;
  TimePoint arrival_stamp;
  proto::ClientRequest::OperationCase operation = proto::ClientRequest::OPERATION_NOT_SET;
  bool is_unthrottled = false;
};

class Output {
 public:
  virtual ~Output() = default;

  // Peers.

  // Returns a message to fill at once, so that it is built in its batch. `bodies` travel with it;
  // `size_bytes` estimates the rest.
  virtual proto::GroupMessage& add_message(NodeId receiver, Delivery delivery, GroupId group,
                                           Epoch interval_epoch, std::span<const Buffer> bodies,
                                           size_t size_bytes) = 0;
  virtual void request_echo(NodeId peer) = 0;
  // Asks for Group::on_echo() after the next message from any peer.
  virtual void wait_for_echo(GroupId group) = 0;
  // Sends a large body ahead of its entry. Answered by Group::on_body_staged().
  virtual void stage_body(GroupId group, Ticket ticket, const Buffer& body, uint64_t transfer_key,
                          const std::vector<NodeId>& receivers) = 0;

  // Clients' writes.

  virtual void send_result(const ClientCall& call, Epoch interval_epoch,
                           const WriteResult& result) = 0;
  virtual void send_status(const ClientCall& call, proto::ReplyStatus status) = 0;
  virtual void send_feed_full(const ClientCall& call) = 0;
  virtual void send_stale_epoch(const ClientCall& call, GroupId group) = 0;

  // The log and the index, as in Store. Group::on_durable() covers every lower ticket too.

  virtual void persist_entry(GroupId group, Ticket ticket, const proto::LogEntry& entry,
                             const std::optional<Buffer>& body, uint64_t commit_sequence) = 0;
  virtual void clear_rolled_back(GroupId group, Ticket ticket) = 0;
  virtual void persist_needs_snapshot(GroupId group) = 0;
  virtual void apply_entry(GroupId group, const proto::LogEntry& entry, const Buffer& body) = 0;
  virtual void trim_requests(GroupId group, uint64_t sequence) = 0;
  // Answered by Group::on_lookup().
  virtual void look_up_version(GroupId group, Ticket ticket, const std::string& key) = 0;
  // Answered by Group::on_version_found().
  virtual void find_version(GroupId group, Ticket ticket, const std::string& history_key,
                            uint32_t max_newer_count) = 0;
  // Of the index as it is now, which is at `sequence`. Answered by Group::on_digest().
  virtual void compute_digest(GroupId group, uint64_t sequence) = 0;
  virtual void accept_scan(GroupId group) = 0;

  // The archive, as in Store.

  virtual void start_archive(GroupId group, Version base,
                             std::span<const proto::LogEntry> entries) = 0;
  virtual void stop_archive(GroupId group) = 0;
  // Answered by Group::on_archive_read(), within the background budget unless `is_urgent`.
  virtual void read_archive(GroupId group, Ticket ticket, uint64_t sequence, bool is_urgent) = 0;

  // Snapshots, as in Store.

  virtual void open_snapshot(GroupId group, Ticket snapshot) = 0;
  // Answered by Group::on_snapshot_read().
  virtual void read_snapshot(GroupId group, Ticket snapshot, const std::string& start_after) = 0;
  virtual void close_snapshot(Ticket snapshot) = 0;
  virtual void reset_staging(GroupId group) = 0;
  // Answered by Group::on_records_staged().
  virtual void stage_records(GroupId group, Ticket ticket,
                             std::vector<proto::ObjectRecord> records) = 0;
  // Answered by Group::on_snapshot_installed().
  virtual void install_snapshot(GroupId group, const proto::LogBase& base,
                                std::vector<proto::RequestRecord> requests) = 0;

  // The node.

  // Asks for Group::on_timer().
  virtual void start_timer(GroupId group, Duration delay) = 0;
  // Replica::is_verified() changed.
  virtual void report_trust_change(GroupId group) = 0;
  virtual void report_activation() = 0;
  // Something that the monitors act on changed in this node's report.
  virtual void report_change() = 0;
  virtual void record_commit_latency(Duration latency) = 0;
};

}  // namespace picket
