#include "support/world.h"

#include "base/check.h"

namespace picket::sim {

World::~World() {
  for (const auto& [address, host] : hosts_) {
    host->on_exit = nullptr;
    host->cut_power();
  }
  clear();
}

Host& World::add_host(const std::string& address) {
  const auto index = static_cast<uint32_t>(hosts_.size());
  const auto [entry, is_new] =
      hosts_.emplace(address, std::make_unique<Host>(*this, index, address));
  PICKET_CHECK(is_new);
  return *entry->second;
}

Host* World::find_host(const std::string& address) const {
  const auto entry = hosts_.find(address);
  return entry == hosts_.end() ? nullptr : entry->second.get();
}

}  // namespace picket::sim
