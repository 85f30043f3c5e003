#include "simulation/scenarios/erasure_scenario.h"

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/storage_key.h"
#include "erasure/codec.h"
#include "map/members.h"
#include "simulation/cluster/payload.h"

namespace picket::sim {
namespace {

template <class T>
T require_value(Result<T> result) {
  if (!result.ok()) throw std::runtime_error(result.status().message());
  return *std::move(result);
}

}  // namespace

void ErasureScenario::start_with_objects() {
  start_cluster(options);
  values = put_objects("key", kObjectCount, kBodyBytes);
}

void ErasureScenario::start_with_coded_objects(const std::string& code) {
  start_with_objects();
  set_erasure_code(code);
  wait_until([&] { return count_rows(proto::CODING_CODED) == kObjectCount; });
  wait_until_settled();
}

void ErasureScenario::set_erasure_code(const std::string& value) {
  require_value(cluster->get_admin().run_command(make_erasure_command(value)));
}

void ErasureScenario::wait_until_settled(Duration timeout, std::source_location location) {
  Status status;
  const auto is_settled = [&] {
    status = check_coding(*cluster);
    return status.ok() && cluster->is_clean() && are_fragments_complete(*cluster);
  };
  if (cluster->wait_until(is_settled, timeout, 200ms)) return;
  throw std::runtime_error(fmt::format("{}:{}: the coding did not settle: {}\n{}",
                                       location.file_name(), location.line(), status.message(),
                                       get_problems()));
}

void ErasureScenario::scrub_cluster() {
  proto::AdminRequest request;
  request.mutable_start_scrub();
  require_value(client->run_command(request));
  request.mutable_get_scrub();
  wait_until([&] { return require_value(client->run_command(request)).scrub().finished(); }, 10min);
}

size_t ErasureScenario::count_rows(proto::CodingState state) {
  return std::ranges::count_if(require_value(read_all_rows(*cluster)), [state](const auto& row) {
    return row.size() >= 1000 && row.coding().state() == state;
  });
}

proto::ObjectRecord ErasureScenario::get_row(const std::string& key) {
  for (const proto::ObjectRecord& row : require_value(read_all_rows(*cluster))) {
    if (get_key_space(row.key()) == KeySpace::kObject && get_user_key(row.key()) == key) return row;
  }
  throw std::runtime_error("no primary has a row of " + key);
}

double ErasureScenario::sum_metric(std::string_view name) {
  double sum = 0;
  for (const NodeServer& node : cluster->get_nodes()) {
    if (node.is_running() && node.get_node().is_booted()) sum += node.get_metric(name);
  }
  return sum;
}

NodeServer& ErasureScenario::get_outside_holder() {
  for (const Member holder : get_set().holders) {
    if (!contains_node(get_record().members, holder.node)) return cluster->get_node(holder.node);
  }
  throw std::runtime_error("every holder is a member");
}

std::vector<Buffer> ErasureScenario::make_fragments(const std::string& key) {
  const Buffer body = Buffer::from_string(make_body(values.at(key), kBodyBytes));
  return require_value(
      Codec(cluster->get_map().erasure_code).encode_body(body, get_checksum(body)));
}

// A member's freed copy may still contain a data fragment's bytes, which does no harm.
void ErasureScenario::corrupt_fragment(const std::string& key, uint32_t index) {
  const Buffer fragment = make_fragments(key).at(index);
  if (get_holder(index).get_disk().corrupt_occurrences(fragment.view()) == 0) {
    throw std::runtime_error(fmt::format("the holder lacks fragment {} of {}", index, key));
  }
}

}  // namespace picket::sim
