#include "deploy/domain_numbers.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <set>

#include "config/status_error.h"

namespace picket {
namespace {

using HostCounts = std::map<uint64_t, size_t>;  // By the hosts' previous domain number.

void update_domain_spellings(const DomainKey& key, DomainNumbers& named_domains,
                             const Inventory& inventory) {
  for (const InventoryHost& host : inventory.hosts) {
    if ((host.*key.field).empty() || named_domains.contains(host.*key.field)) continue;
    const auto old = std::ranges::find_if(named_domains, [&](const auto& item) {
      return boost::iequals(item.first, host.*key.field);
    });
    if (old == named_domains.end()) continue;
    const uint64_t number = named_domains.extract(old).mapped();
    named_domains[host.*key.field] = number;
  }
}

// A domain is renamed if none of its hosts had its number, and some had one that no other domain
// keeps.
void update_renamed_domains(const DomainKey& key, DomainNumbers& named_domains,
                            const DomainNumbers& previous_host_domains,
                            const Inventory& inventory) {
  std::map<std::string, HostCounts> domains;
  for (const InventoryHost& host : inventory.hosts) {
    if (host.node_data_dirs.empty() || (host.*key.field).empty() ||
        !previous_host_domains.contains(host.name))
      continue;
    ++domains[host.*key.field][previous_host_domains.at(host.name)];
  }
  std::set<uint64_t> kept_numbers;
  std::erase_if(domains, [&](const auto& domain) {
    const std::optional<uint64_t> number = find_domain_number(named_domains, domain.first);
    if (!number || !domain.second.contains(*number)) return false;
    kept_numbers.insert(*number);
    return true;
  });
  for (auto& [domain, host_counts] : domains) {
    std::erase_if(host_counts, [&](const auto& item) { return kept_numbers.contains(item.first); });
    if (host_counts.empty()) continue;
    const uint64_t number =
        std::ranges::max_element(host_counts, {}, &HostCounts::value_type::second)->first;
    if (parse_unsigned<uint16_t>(domain)) {
      throw_error(StatusCode::kInvalidArgument,
                  "the hosts of {0} {1} were deployed in {0} {2}, and a {0}'s number cannot "
                  "change: keep that number, or give the {0} a name",
                  key.name, domain, number);
    }
    std::erase_if(named_domains, [&](const auto& item) { return item.second == number; });
    named_domains[domain] = number;
    kept_numbers.insert(number);
  }
}

}  // namespace

// A new named domain gets the lowest number that is free.
void number_domains(const DomainKey& key, DomainNumbers& named_domains,
                    const DomainNumbers& previous_host_domains, const Inventory& inventory) {
  update_domain_spellings(key, named_domains, inventory);
  update_renamed_domains(key, named_domains, previous_host_domains, inventory);
  std::set<uint64_t> numbers;
  for (const InventoryHost& host : inventory.hosts) {
    if (const auto number = parse_unsigned<uint16_t>(host.*key.field)) numbers.insert(*number);
  }
  for (const auto& [name, number] : named_domains) {
    if (numbers.insert(number).second) continue;
    if (std::ranges::count(inventory.hosts, name, key.field) == 0) continue;
    throw_error(StatusCode::kInvalidArgument, "{0} {1} is the number that {0} {2} has been given",
                key.name, number, name);
  }
  uint64_t number = 0;
  for (const InventoryHost& host : inventory.hosts) {
    if (host.node_data_dirs.empty() || (host.*key.field).empty() ||
        find_domain_number(named_domains, host.*key.field))
      continue;
    while (!numbers.insert(number).second) ++number;
    named_domains[host.*key.field] = number;
  }
}

std::optional<uint64_t> find_domain_number(const DomainNumbers& named_domains,
                                           const std::string& domain) {
  if (const auto entry = named_domains.find(domain); entry != named_domains.end())
    return entry->second;
  return parse_unsigned<uint16_t>(domain);
}

}  // namespace picket
