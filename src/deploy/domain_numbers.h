// Gives each named rack or zone its number. Hosts that keep an earlier run's files and hosts that
// get new ones must agree on that number, or their rack or zone would be two failure domains.
#pragma once

#include <map>

#include "deploy/inventory.h"

namespace picket {

using DomainNumbers = std::map<std::string, uint64_t>;

// Updates `named_domains`, which is keyed by a domain's name. `previous_host_domains` is keyed by a
// host's name. Throws StatusError.
void number_domains(const DomainKey& key, DomainNumbers& named_domains,
                    const DomainNumbers& previous_host_domains, const Inventory& inventory);

// `domain` is a number or a name.
std::optional<uint64_t> find_domain_number(const DomainNumbers& named_domains,
                                           const std::string& domain);

}  // namespace picket
