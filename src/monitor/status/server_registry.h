// What the servers have said about themselves in their pings. Every monitor keeps its own, in
// memory, so a new leader knows the gateways and the recent load. The leader also replicates which
// gateways exist.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "base/runtime.h"
#include "map/cluster_map.h"
#include "proto/monitor_state.pb.h"

namespace picket {

class ServerRegistry {
 public:
  static constexpr Duration kSampleInterval = std::chrono::seconds(2);

  explicit ServerRegistry(Runtime& runtime) : runtime_(runtime) {}

  // `outdated_epoch` is that of the sender's map, if this monitor has a newer one.
  void on_report(const Endpoint& sender, const proto::ServerReport& report,
                 std::optional<Epoch> outdated_epoch = std::nullopt);
  void on_foreign_node(uint64_t id);
  // Adopts the gateways that are down in the leader's `status`, and forgets the others.
  void on_leader_status(const proto::ClusterStatus& status);
  // Adds the gateways and processes of an earlier leader's `list` that this monitor does not know.
  void adopt_gateway_list(const proto::GatewayList& list);
  // Adds those of another monitor's `gateways` that this one does not know.
  void adopt_gateways(const google::protobuf::RepeatedPtrField<proto::GatewayStatus>& gateways);
  // Returns how many gateways and unlisted processes were down.
  size_t forget_gateways();
  // Removes the gateways that are down and not in `list`, since an earlier leader forgot them.
  void forget_unlisted_gateways(const proto::GatewayList& list);
  // Returns the gateways in the form in which the leader replicates them. Their epochs are limited
  // to `max_epoch`, so that the list does not change with every map.
  [[nodiscard]] proto::GatewayList list_gateways(Epoch max_epoch) const;
  [[nodiscard]] size_t get_gateway_count() const { return gateways_.size(); }
  // Returns the newest epoch that every gateway process has reported, or nothing if there is none.
  [[nodiscard]] std::optional<Epoch> find_gateway_epoch() const;
  // Sums the load of the nodes that are up in `map`. Call every kSampleInterval. A late call
  // first adds an empty sample for each interval that it has missed.
  void sample_load(const ClusterMap& map);

  // Adds the versions, the gateways and the related problems. `status` has its monitors and nodes.
  void add_servers(proto::ClusterStatus& status) const;
  void add_load_history(proto::ClusterStatus& status) const;

 private:
  struct Entry {
    proto::ServerReport report;
    TimePoint time;
    bool is_adopted = false;  // It has not called this monitor.
    std::optional<Epoch> outdated_epoch;
    TimePoint outdated_time;  // Of the first report with `outdated_epoch`.
  };

  // Cloned hosts have equal names and listen on the same wildcard address. On the other hand, one
  // gateway may call each monitor from another source address.
  struct GatewayKey {
    std::pair<std::string, std::string> name;  // Its host and its listen address.
    std::string source_address;

    auto operator<=>(const GatewayKey&) const = default;
    [[nodiscard]] std::string describe_gateway() const;
  };

  struct UnlistedProcess {
    Epoch epoch{};
    TimePoint report_time;
  };

  void add_unlisted_process(uint64_t token, const UnlistedProcess& process);
  void add_unlisted_process(const Entry& gateway);
  [[nodiscard]] bool is_recent(TimePoint time) const;
  void add_gateways(proto::ClusterStatus& status) const;
  // Empty if it has none.
  [[nodiscard]] std::string describe_problem(const Entry& gateway) const;
  void add_certificate_problem(proto::ClusterStatus& status) const;

  Runtime& runtime_;
  std::map<uint64_t, Entry> monitors_;
  std::map<uint64_t, Entry> nodes_;
  std::map<GatewayKey, Entry> gateways_;
  // By listener token. A restart looks like a second gateway with the same key beside one that is
  // cut off, as behind a NAT. So a process that loses its entry without having stopped still counts
  // for withdrawals. Token 0 stands for any number of processes.
  std::map<uint64_t, UnlistedProcess> unlisted_processes_;
  std::map<uint64_t, TimePoint> foreign_node_times_;
  std::deque<proto::LoadSample> load_history_;
  TimePoint load_sample_time_;
};

}  // namespace picket
