// A seeded, single-threaded world of hosts. The same seed and calls give the same execution.
//
//   sim::World world(seed);
//   sim::Host& host = world.add_host("node0:7000");
//   sim::Process& process = host.start_process({Role::kNode, 0});    // A Runtime.
//   Foo& foo = process.adopt(std::make_unique<Foo>(process, host.get_disk()));
//   world.run_for(1s);
//   host.cut_power();                                                // Destroys `foo`.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "support/host.h"
#include "support/network.h"
#include "support/process.h"
#include "support/random.h"
#include "support/scheduler.h"

namespace picket::sim {

class World : public Scheduler {
 public:
  explicit World(uint64_t seed) : random_(seed), network_(*this) {}
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  // `address` is what others pass to Runtime::set_address(), and names the host in logs.
  Host& add_host(const std::string& address);
  [[nodiscard]] Host* find_host(const std::string& address) const;
  Network& get_network() { return network_; }
  Random& get_random() { return random_; }
  uint64_t allocate_process_id() { return ++process_count_; }

 private:
  Random random_;
  Network network_;
  std::map<std::string, std::unique_ptr<Host>> hosts_;
  uint64_t process_count_ = 0;
};

}  // namespace picket::sim
