// The fixture of the scenarios of erasure coding. Its teardown also requires that every row reaches
// the state that erasure_code asks for, and that no fragment is missing or surplus.
#pragma once

#include "map/fragment_sets.h"
#include "simulation/cluster/erasure.h"
#include "simulation/scenarios/scenario.h"

namespace picket::sim {

inline bool is_fragment_store(const MessageView& message) {
  return message.envelope.fragment_request().has_store();
}

inline bool is_fragment_read(const MessageView& message) {
  return message.envelope.fragment_request().has_read();
}

inline bool is_list_merge(const MessageView& message) {
  return message.envelope.fragment_request().has_merge();
}

class ErasureScenario : public Scenario {
 protected:
  static constexpr size_t kBodyBytes = 3000;
  static constexpr size_t kObjectCount = 10;

  // Starts the cluster of `options`, and puts the objects "key0" and so on into `values`. Only
  // bodies of 1000 bytes or more are due for coding, at any age, unless the options say otherwise.
  void start_with_objects();
  // Also sets `code`, and waits until the objects are coded.
  void start_with_coded_objects(const std::string& code = "2+2");

  void set_erasure_code(const std::string& value);
  // Waits until check_coding() succeeds, and the leader knows that.
  void wait_until_settled(Duration timeout = 2min,
                          std::source_location location = std::source_location::current());
  void scrub_cluster();

  // Among the primaries' rows of at least 1000 bytes.
  size_t count_rows(proto::CodingState state);
  proto::ObjectRecord get_row(const std::string& key);
  // The sum over the running nodes.
  double sum_metric(std::string_view name);

  const SetRecord& get_set() { return *find_set(cluster->get_map(), kGroup); }
  NodeServer& get_holder(uint32_t index) {
    return cluster->get_node(get_set().holders.at(index).node);
  }
  // A holder that is no member of the group.
  NodeServer& get_outside_holder();
  // The bytes of each fragment of an object of `values`, in the map's code.
  std::vector<Buffer> make_fragments(const std::string& key);
  // Flips a bit of that fragment on its holder's disk.
  void corrupt_fragment(const std::string& key, uint32_t index);

  ClusterOptions options{.node_racks = {0, 1, 2, 3, 4, 5},
                         .settings = {{"erasure_min_age_ms", "0"},
                                      {"erasure_min_body_bytes", "1000"},
                                      {"store_cache_bytes", "0"}}};
  std::map<std::string, Value> values;
};

}  // namespace picket::sim
