#include "map/quota.h"

#include <cmath>
#include <map>
#include <set>

namespace picket {
namespace {

// Numbers the distinct results of `get_key` in the order of the nodes.
template <class GetKey>
std::vector<uint32_t> number_keys(std::span<const PlacementNode> nodes, const GetKey& get_key) {
  std::map<decltype(get_key(0)), uint32_t> numbers;
  std::vector<uint32_t> indexes(nodes.size());
  for (uint32_t node = 0; node < nodes.size(); ++node) {
    indexes[node] = numbers.try_emplace(get_key(node), numbers.size()).first->second;
  }
  return indexes;
}

}  // namespace

Quota make_quota(double share, double tolerance) {
  constexpr double kRoundingError = 1e-6;
  const double minimum =
      std::min(std::floor(share + kRoundingError), std::ceil(share * (1 - tolerance)));
  const double maximum =
      std::max(std::ceil(share - kRoundingError), std::floor(share * (1 + tolerance)));
  return {share, static_cast<int64_t>(minimum), static_cast<int64_t>(maximum)};
}

std::vector<double> divide_with_limits(double total, std::span<const double> weights,
                                       std::span<const double> limits) {
  std::vector<size_t> order;
  for (size_t index = 0; index < weights.size(); ++index) {
    if (weights[index] > 0) order.push_back(index);
  }
  // The entries that reach their limit first come first.
  std::ranges::stable_sort(order, {}, [&](size_t index) { return limits[index] / weights[index]; });
  std::vector<double> remaining_weights(order.size() + 1);
  for (size_t rank = order.size(); rank-- > 0;) {
    remaining_weights[rank] = remaining_weights[rank + 1] + weights[order[rank]];
  }
  std::vector<double> shares(weights.size());
  for (size_t rank = 0; rank < order.size(); ++rank) {
    const size_t index = order[rank];
    shares[index] =
        std::clamp(total * weights[index] / remaining_weights[rank], 0.0, limits[index]);
    total -= shares[index];
  }
  return shares;
}

PlacementDomains assign_domains(std::span<const PlacementNode> nodes) {
  PlacementDomains domains;
  const auto assign_by = [&](DomainKind kind, const auto& get_key) {
    domains = {kind, number_keys(nodes, get_key)};
    std::set<uint32_t> used_domains;
    for (uint32_t node = 0; node < nodes.size(); ++node) {
      if (nodes[node].weight > 0) used_domains.insert(domains.indexes[node]);
    }
    return used_domains.size() >= kReplicaCount;
  };
  // While zones are being assigned, the first three would each get a replica of every group.
  const bool has_zones = std::ranges::all_of(
      nodes, [](const PlacementNode& node) { return node.zone || node.weight <= 0; });
  if (!(has_zones && assign_by(DomainKind::kZone, [&](uint32_t id) { return nodes[id].zone; })) &&
      !assign_by(DomainKind::kRack, [&](uint32_t id) { return nodes[id].rack; }) &&
      !assign_by(DomainKind::kHost, [&](uint32_t id) { return nodes[id].host; })) {
    assign_by(DomainKind::kNode, [](uint32_t id) { return id; });
  }
  return domains;
}

std::vector<Quota> compute_replica_quotas(std::span<const PlacementNode> nodes,
                                          std::span<const uint32_t> domains, size_t group_count) {
  std::vector<std::vector<uint32_t>> domain_nodes(nodes.size());
  std::vector<double> domain_weights(nodes.size());
  std::vector<double> domain_limits(nodes.size());
  for (uint32_t node = 0; node < nodes.size(); ++node) {
    if (nodes[node].weight <= 0) continue;
    const uint32_t domain = domains[node];
    domain_nodes[domain].push_back(node);
    domain_weights[domain] += nodes[node].weight;
    domain_limits[domain] =
        std::min(domain_limits[domain] + static_cast<double>(nodes[node].max_replica_count),
                 static_cast<double>(group_count));
  }
  const std::vector<double> domain_shares = divide_with_limits(
      static_cast<double>(group_count * kReplicaCount), domain_weights, domain_limits);
  std::vector<Quota> quotas(nodes.size());
  for (size_t domain = 0; domain < nodes.size(); ++domain) {
    std::vector<double> weights;
    std::vector<double> limits;
    for (const uint32_t node : domain_nodes[domain]) {
      weights.push_back(nodes[node].weight);
      limits.push_back(static_cast<double>(nodes[node].max_replica_count));
    }
    const std::vector<double> shares = divide_with_limits(domain_shares[domain], weights, limits);
    for (size_t index = 0; index < shares.size(); ++index) {
      const uint32_t node = domain_nodes[domain][index];
      quotas[node] = make_quota(shares[index]);
      quotas[node].maximum = std::min(quotas[node].maximum, nodes[node].max_replica_count);
    }
  }
  return quotas;
}

std::vector<double> compute_replica_shares(std::span<const PlacementNode> nodes,
                                           size_t group_count) {
  std::vector<double> shares(nodes.size());
  std::ranges::transform(compute_replica_quotas(nodes, assign_domains(nodes).indexes, group_count),
                         shares.begin(), &Quota::share);
  return shares;
}

RackLimits::RackLimits(std::span<const PlacementNode> nodes, const PlacementDomains& domains,
                       std::span<const Quota> quotas, size_t group_count, int64_t batch_size)
    : racks_(number_keys(nodes, [&](uint32_t node) { return nodes[node].rack; })),
      rack_fractions_(std::ranges::max(racks_) + 1),
      limits_(nodes.size() * get_rack_count(), kUnlimitedCount) {
  // The busiest source of a re-copy should serve at most 1.5 times the mean.
  constexpr double kMaxRatio = 1.45;
  constexpr int64_t kMinSlackCount = 8;
  if (domains.kind != DomainKind::kZone && domains.kind != DomainKind::kRack) return;
  std::vector<double> domain_fractions(nodes.size());
  for (size_t node = 0; node < nodes.size(); ++node) {
    const double fraction = quotas[node].share / static_cast<double>(group_count);
    rack_fractions_[racks_[node]] += fraction;
    domain_fractions[domains.indexes[node]] += fraction;
  }
  const auto slack_count = static_cast<double>(std::max(batch_size, kMinSlackCount));
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (quotas[node].share <= 0) continue;
    // The two other replicas of each of its groups are in the other domains.
    const double factor =
        (kReplicaCount - 1) / (kReplicaCount - domain_fractions[domains.indexes[node]]);
    for (size_t rack = 0; rack < get_rack_count(); ++rack) {
      const double fraction = rack_fractions_[rack];
      if (fraction <= 0) continue;
      // A rack with a replica of nearly every group is not limited by that factor.
      const double expected_count = quotas[node].share * fraction * std::max(factor, fraction);
      limits_[node * get_rack_count() + rack] =
          static_cast<int32_t>(std::max(kMaxRatio * expected_count, expected_count + slack_count));
    }
  }
}

}  // namespace picket
