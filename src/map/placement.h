// Computes where each group's replicas and its primary should be. The result is a pure function of
// the input, and changes as little of the current assignment as the goals allow:
//
//   - the replicas of a group are in different zones (racks, if fewer than three zones remain;
//     hosts, if fewer than three racks do; nodes, if fewer than three hosts do);
//   - each node's replicas and primaries are within 5% of its weighted share;
//   - each node shares groups with about 32 peers, and with at most kMaxPeerCount;
//   - a node's peers are spread over the racks, so that all nodes share the re-copy of a rack.
//
// An assignment that meets the goals is returned unchanged. See journal/placement.md.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"

namespace picket {

inline constexpr NodeId kNoNode{std::numeric_limits<uint32_t>::max()};
inline constexpr size_t kMaxPeerCount = 64;
inline constexpr int64_t kUnlimitedCount = std::numeric_limits<int32_t>::max();
// A node with this affinity is primary for all of its groups.
inline constexpr double kMaxPrimaryAffinity = 100;

struct PlacementNode {
  double weight = 0;  // 0 for a node that is out, and for an unused id.
  uint32_t rack = 0;
  std::string host;
  bool can_receive = true;  // False while it is down: it keeps its replicas and gets no more.
  double primary_affinity = 1;
  std::optional<uint32_t> zone = std::nullopt;  // Ignored unless every node with weight has one.
  int64_t max_replica_count = kUnlimitedCount;  // Beyond this count it only fills vacancies.
};

struct GroupPlacement {
  std::array<NodeId, kReplicaCount> nodes{kNoNode, kNoNode, kNoNode};  // kNoNode is a vacancy.
  NodeId primary = kNoNode;

  bool operator==(const GroupPlacement&) const = default;
};

// A replica on a node that is not among its group's nodes. Placing it there again copies only the
// writes that it has missed.
struct ReusableReplica {
  GroupId group{};
  NodeId node{};
  NodeId replacement = kNoNode;  // The node that is being filled in its place, if one is.
  bool is_member = false;        // Its move is under way, so reusing it cancels that move.
};

struct PlacementOptions {
  std::span<const ReusableReplica> reusable_replicas;
  // No further replica moves only to spread peers over the racks once this many have. None does
  // in a run that replaces lost replicas.
  int64_t max_spread_move_count = kUnlimitedCount;
};

// Updates `groups`. A replica stays on a node of weight 0 only if no other node can take it.
// `nodes` is indexed by NodeId. Returns the number of replicas that moved only to spread peers.
int64_t place_replicas(std::span<const PlacementNode> nodes, std::span<GroupPlacement> groups,
                       const PlacementOptions& options = {});
enum class DomainKind : uint8_t { kZone, kRack, kHost, kNode };

struct PlacementDomains {
  DomainKind kind = DomainKind::kNode;
  std::vector<uint32_t> indexes;  // Of each node's domain. They are below the number of nodes.
};

// Returns the failure domains of the coarsest kind of which at least three can hold replicas.
PlacementDomains assign_domains(std::span<const PlacementNode> nodes);
// Returns the number of replicas that place_replicas() aims to give each node.
std::vector<double> compute_replica_shares(std::span<const PlacementNode> nodes,
                                           size_t group_count);
// Chooses each group's primary among its nodes. It ignores can_receive, so that a failure does not
// change the primaries of unaffected groups.
void place_primaries(std::span<const PlacementNode> nodes, std::span<GroupPlacement> groups);

}  // namespace picket
