// The start of a node process (S3, S14): get a boot id from the monitors, wait for its map, decide
// how far the disk can be trusted, and record that durably. The node answers nothing before.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "monitor_client/monitor_client.h"
#include "node/bucket_lister.h"
#include "node/host_marker.h"
#include "node/node.h"

namespace picket {

struct BootResult {
  BootRecord boot;
  std::vector<RecoveredGroup> groups;  // HostMarker::is_verified() has their flags.
};

class Boot {
 public:
  Boot(Runtime& runtime, Store& store, MonitorClient& monitors, HostMarker& marker,
       const NodeIdentity& identity, RecoveredState recovered);

  // Call it again until the reply arrives.
  void send_request();
  void on_reply(const Endpoint& sender, const proto::BootReply& reply);
  // Call it after each reply, map and sync, until it returns the result.
  std::optional<BootResult> advance();

 private:
  [[nodiscard]] bool is_disk_behind(const proto::BootReply& reply) const;
  [[nodiscard]] bool is_disk_of_boot(const proto::BootReply& reply, BootId boot_id) const;
  [[nodiscard]] bool is_marker_current(const proto::BootReply& reply) const;
  [[nodiscard]] const proto::StopRecord& get_stop_record(const proto::BootReply& reply) const;
  [[nodiscard]] bool was_verified(const proto::BootReply& reply, GroupId group) const;
  [[nodiscard]] std::optional<HostMarker::Contents> read_own_marker() const;
  [[nodiscard]] bool is_reply_of_lost_monitors(const proto::BootReply& reply) const;
  // Empty if the map has all groups of the disk (S20j).
  [[nodiscard]] std::string find_layout_error() const;
  void record_boot(const proto::BootReply& reply);
  void mark_groups_rolled_back(bool include_recovered);

  Runtime& runtime_;
  Store& store_;
  MonitorClient& monitors_;
  HostMarker& marker_;
  const NodeIdentity& identity_;
  RecoveredState recovered_;
  proto::BootDetails stored_details_;
  uint64_t nonce_;
  uint64_t start_token_;
  BucketLister bucket_lister_;
  TimePoint listing_start_time_;
  std::optional<proto::BootReply> reply_;
  BootRecord boot_;
  std::vector<GroupId> verified_groups_;
  std::optional<StorePosition> boot_position_;
};

}  // namespace picket
