// Changes of erasure_code, and faults that are aimed at the steps of a round.
#include <fmt/format.h>

#include "map/fragment_sets.h"
#include "simulation/cluster/erasure.h"
#include "simulation/random/fault_injector.h"

namespace picket::sim {
namespace {

using namespace std::chrono_literals;

proto::AdminRequest make_code_command(ErasureCode code) {
  return make_erasure_command(fmt::format("{}+{}", code.data_count, code.parity_count));
}

}  // namespace

// The monitors refuse it before feature version 5, and while too few nodes are in.
void FaultInjector::start_coding() {
  if (plan_.erasure_codes.empty() || !cluster_.get_map().sets.empty()) return;
  send_command(make_code_command(plan_.erasure_codes.front()));
  schedule(1s, [this] { start_coding(); });
}

bool FaultInjector::change_erasure_code(const Target& /*target*/) {
  if (cluster_.get_map().erasure_mode == ErasureMode::kCoding) {
    send_command(make_erasure_command(random_.draw_bool(0.8) ? "replicas" : "off"));
    if (random_.draw_bool(0.3)) return true;
  }
  schedule(draw_fault_duration(),
           [this] { send_command(make_code_command(random_.draw_element(plan_.erasure_codes))); });
  return true;
}

bool FaultInjector::inject_holder_fault(const Target& target) {
  const SetRecord* set = find_set(cluster_.get_map(), target.group);
  if (set == nullptr || set->holders.empty()) return false;
  schedule({}, [this, group = target.group, node = random_.draw_element(set->holders).node] {
    inject_fault({group, cluster_.get_node(node)});
  });
  return true;
}

// Hits the sender or the receiver of a request to a holder, of its reply, or of a state change.
void FaultInjector::aim_at_round(const MessageView& message) {
  const proto::Envelope& envelope = message.envelope;
  const proto::FragmentRequest& request = envelope.fragment_request();
  double probability = request.has_merge() || envelope.fragment_reply().has_state() ? 0.01
                       : request.has_store()                                        ? 0.002
                                                                                    : 0;
  for (const proto::GroupMessage& group_message : envelope.peer().messages()) {
    for (const proto::LogEntry& entry : group_message.append().entries()) {
      if (entry.has_coding_change()) probability = 0.03;
    }
  }
  if (probability == 0 || !random_.draw_bool(probability)) return;
  const NodeId node{
      static_cast<uint32_t>(random_.draw_choice({message.sender.id, message.receiver.id}))};
  schedule(random_.draw_duration({0ms, random_.draw_choice<Duration>({2ms, 50ms})}),
           [this, node] { inject_fault({draw_group(), cluster_.get_node(node)}); });
}

}  // namespace picket::sim
