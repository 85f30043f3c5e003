#include "faults/fault_control.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <set>

#include "io/mapped_file.h"

namespace picket {
namespace {

constexpr size_t kMaxAddressCount = 2000;

// A reader may see a mix of the old and the new addresses while they are replaced.
struct AddressList {
  std::atomic<uint32_t> size;
  std::array<std::atomic<uint32_t>, kMaxAddressCount> addresses;

  void assign(const std::set<uint32_t>& values) {
    std::copy(values.begin(), values.end(), addresses.begin());
    size = static_cast<uint32_t>(values.size());
  }
  [[nodiscard]] bool contains(uint32_t address) const {
    const auto used = std::span(addresses).first(std::min<size_t>(size, kMaxAddressCount));
    return std::binary_search(used.begin(), used.end(), address);
  }
};

struct DiskDelays {
  std::atomic<uint32_t> fsync_delay_ms;
  std::atomic<uint32_t> read_delay_ms;
  std::atomic<double> probability;
};

struct DiskSpeed {
  std::atomic<uint32_t> seek_ms;
  std::atomic<uint32_t> megabytes_per_s;
};

void insert_addresses(const std::vector<std::string>& addresses, std::set<uint32_t>& result) {
  for (const std::string& address : addresses) result.insert(inet_addr(address.c_str()));
}

}  // namespace

// All zeros means no fault.
struct FaultControl::State {
  DiskDelays data_delays;
  std::atomic<uint32_t> fail_data_syncs;
  AddressList dropped_inbound;
  AddressList dropped_outbound;
  std::atomic<uint32_t> send_delay_ms;
  DiskDelays body_delays;
  std::atomic<uint32_t> fail_body_syncs;
  std::array<DiskSpeed, 2> speeds;  // By DiskDevice.
};

Result<std::unique_ptr<FaultControl>> FaultControl::open(const std::string& path) {
  auto file = MappedFile::open(path, sizeof(State));
  if (!file.ok()) return file.status();
  return std::make_unique<FaultControl>(*std::move(file));
}

FaultControl::FaultControl(std::unique_ptr<MappedFile> file)
    : file_(std::move(file)), state_(reinterpret_cast<State*>(file_->get_bytes().data())) {}

FaultControl::~FaultControl() = default;

void FaultControl::set_disk_faults(const DiskFaults& faults, DiskDevice device) {
  const bool is_data = device == DiskDevice::kData;
  DiskDelays& delays = is_data ? state_->data_delays : state_->body_delays;
  delays.probability = 0;
  delays.fsync_delay_ms = faults.fsync_delay_ms;
  delays.read_delay_ms = faults.read_delay_ms;
  (is_data ? state_->fail_data_syncs : state_->fail_body_syncs) = faults.fail_syncs ? 1 : 0;
  delays.probability = faults.probability;
  DiskSpeed& speed = state_->speeds.at(to_number(device));
  speed.seek_ms = faults.seek_ms;
  speed.megabytes_per_s = faults.megabytes_per_s;
}

DiskFaults FaultControl::get_disk_faults(DiskDevice device) const {
  const bool is_data = device == DiskDevice::kData;
  const DiskDelays& delays = is_data ? state_->data_delays : state_->body_delays;
  const DiskSpeed& speed = state_->speeds.at(to_number(device));
  return {delays.fsync_delay_ms, delays.read_delay_ms,
          delays.probability,    (is_data ? state_->fail_data_syncs : state_->fail_body_syncs) != 0,
          speed.seek_ms,         speed.megabytes_per_s};
}

void FaultControl::set_send_delay(std::chrono::milliseconds delay) {
  state_->send_delay_ms = static_cast<uint32_t>(delay.count());
}

Duration FaultControl::get_send_delay() const {
  return std::chrono::milliseconds(state_->send_delay_ms);
}

Status FaultControl::set_partitions(const std::string& own_address,
                                    std::span<const Partition> partitions) {
  if (Status status = validate_partitions(partitions); !status.ok()) return status;
  std::set<uint32_t> inbound;
  std::set<uint32_t> outbound;
  // Every pair has one end inside, so that end alone drops the messages of both directions.
  for (const Partition& partition : partitions) {
    if (std::ranges::count(partition.inside, own_address) == 0) continue;
    if (partition.drop_inbound) insert_addresses(partition.outside, inbound);
    if (partition.drop_outbound) insert_addresses(partition.outside, outbound);
  }
  if (std::max(inbound.size(), outbound.size()) > kMaxAddressCount) {
    return {StatusCode::kInvalidArgument,
            fmt::format("a process can be cut off from at most {} addresses", kMaxAddressCount)};
  }
  state_->dropped_inbound.assign(inbound);
  state_->dropped_outbound.assign(outbound);
  return {};
}

bool FaultControl::is_inbound_dropped(uint32_t peer_address) const {
  return state_->dropped_inbound.contains(peer_address);
}

bool FaultControl::is_outbound_dropped(uint32_t peer_address) const {
  return state_->dropped_outbound.contains(peer_address);
}

}  // namespace picket
