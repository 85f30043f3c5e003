// Delivers arbitrary messages to the monitors of a running cluster. Whatever they accept, what they
// write must read back as undamaged.
#include <fuzzer/FuzzedDataProvider.h>

#include <array>

#include "base/check.h"
#include "raft/log_recovery.h"
#include "raft_fuzz_monitor.h"

namespace {

using namespace picket;

constexpr uint32_t kMonitorCount = 3;
constexpr size_t kMaxMessageCount = 32;

// Fills in the boots and the term, which the fuzzer cannot guess.
void complete_message(proto::RaftMessage& message, const proto::RaftMessage& sent_by_receiver) {
  message.set_term(message.term() + sent_by_receiver.term());
  message.set_boot(message.boot() + 1);
  if (message.has_progress()) {
    message.mutable_progress()->set_requester_boot(sent_by_receiver.boot());
  } else if (message.has_vote_grant()) {
    message.mutable_vote_grant()->set_requester_boot(sent_by_receiver.boot());
  } else if (message.has_append()) {
    message.mutable_append()->set_receiver_boot(sent_by_receiver.boot());
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  std::array<proto::RaftMessage, kMonitorCount> last_messages;
  sim::World world(1);
  world.get_network().set_observer([&](const sim::MessageView& view) {
    last_messages.at(view.sender.id) = view.envelope.raft();
  });
  const std::vector<std::string> addresses = {"monitor0:1", "monitor1:1", "monitor2:1"};
  std::array<FuzzMonitor*, kMonitorCount> monitors{};
  for (uint32_t id = 0; id < kMonitorCount; ++id) {
    monitors.at(id) = FuzzMonitor::start(world.add_host(addresses[id]), id, addresses);
  }
  for (size_t index = 0; index < kMaxMessageCount && input.remaining_bytes() > 0; ++index) {
    world.run_for(std::chrono::milliseconds(input.ConsumeIntegral<uint8_t>()));
    const auto receiver = input.ConsumeIntegralInRange<uint32_t>(0, kMonitorCount - 1);
    const Endpoint sender{Role::kMonitor, input.ConsumeIntegralInRange<uint64_t>(0, kMonitorCount)};
    proto::Envelope envelope;
    if (envelope.mutable_raft()->ParseFromString(input.ConsumeRandomLengthString())) {
      complete_message(*envelope.mutable_raft(), last_messages.at(receiver));
      monitors.at(receiver)->on_message(sender, envelope, {});
    }
  }
  world.run_for(std::chrono::milliseconds(100));
  for (const std::string& address : addresses) {
    PICKET_CHECK(!raft::recover_log(world.find_host(address)->get_disk())->directory.is_damaged);
  }
  return 0;
}
