// What the groups of one node know besides their own state.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "group/echo_table.h"
#include "group/group_settings.h"
#include "group/key_stamps.h"
#include "group/output.h"
#include "map/members.h"

namespace picket {

// The node's clock, and the levels that limit what a group takes on.
class Gauges {
 public:
  virtual ~Gauges() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  [[nodiscard]] virtual std::chrono::system_clock::time_point get_wall_time() const = 0;
  // The bytes that wait for the disk.
  [[nodiscard]] virtual uint64_t get_queued_bytes() const = 0;
  // The free space of this node, or what a peer last reported; unlimited if it has not.
  [[nodiscard]] virtual uint64_t get_available_bytes(NodeId node) const = 0;
  // The part of it below kMaxFill.
  [[nodiscard]] virtual uint64_t get_headroom_bytes(NodeId node) const = 0;
  [[nodiscard]] virtual bool has_index_headroom() const = 0;  // As in Store.
  // That of this node, or what a peer last reported.
  [[nodiscard]] virtual proto::SpaceLevel get_space_level(NodeId node) const = 0;
  // The bytes on this node that count towards feed_max_bytes.
  [[nodiscard]] virtual uint64_t get_outbox_bytes(SubscriptionId subscription) const = 0;
  // Whether the heartbeats of `node` are missing, so that its available bytes are outdated.
  [[nodiscard]] virtual bool is_suspect(NodeId node) const = 0;
  [[nodiscard]] virtual uint64_t get_missing_body_count(GroupId group) const = 0;
  [[nodiscard]] virtual bool has_every_body(GroupId group) const = 0;
  // The group's archive holds the applied entries after this sequence.
  [[nodiscard]] virtual std::optional<uint64_t> find_archive_start(GroupId group) const = 0;
  // Whether a body of this size travels ahead of its entry.
  [[nodiscard]] virtual bool is_staged_size(uint64_t size_bytes) const = 0;
  [[nodiscard]] virtual bool can_stage_to(const std::vector<NodeId>& receivers) const = 0;
  [[nodiscard]] virtual BulkProgress get_bulk_progress(NodeId peer) const = 0;
  // Charges the background budget for a snapshot, or returns false if it must wait.
  virtual bool admit_snapshot() = 0;
};

struct GroupCounters {
  uint64_t activation_count = 0;
  uint64_t installed_snapshot_count = 0;
  uint64_t failed_check_count = 0;
  uint64_t stale_message_count = 0;
  uint64_t duplicate_write_count = 0;
  uint64_t quorum_read_count = 0;
};

// The bodies that the groups of this node have sent to one peer.
struct PeerWindow {
  uint64_t unacknowledged_bytes = 0;
  std::optional<TimePoint> overflow_time;  // Since when it exceeds replication_window_bytes.
};

struct Environment {
  const GroupSettings& settings;
  const ClusterMap& map;
  Member self;
  BootId boot_id;
  EchoTable& echoes;
  Gauges& gauges;
  TimePoint boot_time;

  // Reservations hold these six.
  std::map<NodeId, PeerWindow> peer_windows;
  uint64_t uncommitted_bytes = 0;  // Of the groups that this node is primary for.
  uint64_t snapshot_transfer_count = 0;
  uint64_t queued_entry_bytes =
      0;  // The memory of the entries that are not durable, without bodies.
  uint64_t replica_count = 0;
  uint64_t retained_entry_count = 0;  // The applied entries in all logs.
  Ticket last_ticket{};
  GroupCounters counters;
  KeyStamps key_stamps;

  Ticket make_ticket() { return last_ticket = Ticket{to_number(last_ticket) + 1}; }
  [[nodiscard]] bool is_up(Member member) const { return is_member_up(map, member); }
};

}  // namespace picket
