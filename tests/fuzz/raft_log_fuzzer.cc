// Starts a monitor on arbitrary files and an arbitrary marker. Most parts get a valid frame, so
// that the input reaches the code behind the checksum.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "raft/frame.h"
#include "raft/log_recovery.h"
#include "raft_fuzz_monitor.h"

namespace {

constexpr uint64_t kLogId = 1;
constexpr size_t kMaxRecordCount = 8;

std::string consume_frame(FuzzedDataProvider& input) {
  const std::string payload = input.ConsumeRandomLengthString(picket::kDiskBlockBytes);
  return input.ConsumeBool() ? payload : picket::raft::encode_frame({kLogId, payload});
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace picket;
  FuzzedDataProvider input(data, size);
  sim::World world(1);
  sim::Host& host = world.add_host("monitor0:1");
  host.start_process({Role::kMonitor, 0});
  const auto write_file = [&](const std::string& name, std::string bytes) {
    host.get_disk().replace_file(name, Buffer::from_string(std::move(bytes)), [](const Status&) {});
  };
  write_file(raft::kCheckpointFileName, consume_frame(input));
  std::ranges::copy(consume_frame(input), host.get_disk().get_marker().begin());
  std::string log_file;
  for (size_t index = 0; index < kMaxRecordCount && input.remaining_bytes() > 0; ++index) {
    log_file.resize(round_up_to_block(log_file.size()));
    log_file += consume_frame(input);
  }
  write_file(raft::make_log_file_name(kLogId), std::move(log_file));
  world.run_for(std::chrono::milliseconds(10));
  host.kill_process();

  FuzzMonitor::start(host, 0, {host.get_address()});
  world.run_for(std::chrono::milliseconds(200));
  return 0;
}
