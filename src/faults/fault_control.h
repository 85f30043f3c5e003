// The faults that are injected into one process. They live in a small file that the process and
// `picket local fault` both map, so a change applies at once, also to a paused process, and lasts
// across restarts. One writer at a time.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "faults/partition.h"
#include "io/fault_source.h"
#include "picket/result.h"

namespace picket {

class MappedFile;

class FaultControl final : public FaultSource {
 public:
  // Creates the file, with no faults, if it does not exist.
  static Result<std::unique_ptr<FaultControl>> open(const std::string& path);
  explicit FaultControl(std::unique_ptr<MappedFile> file);
  ~FaultControl() override;

  void set_disk_faults(const DiskFaults& faults, DiskDevice device = DiskDevice::kData);
  [[nodiscard]] DiskFaults get_disk_faults(DiskDevice device) const override;

  void set_send_delay(std::chrono::milliseconds delay);
  [[nodiscard]] Duration get_send_delay() const override;

  // The substitute for install_packet_filter() where that is not permitted: the process at
  // `own_address` discards whole messages itself. Replaces the previous partitions.
  Status set_partitions(const std::string& own_address, std::span<const Partition> partitions);
  [[nodiscard]] bool is_inbound_dropped(uint32_t peer_address) const override;
  [[nodiscard]] bool is_outbound_dropped(uint32_t peer_address) const override;

 private:
  struct State;

  std::unique_ptr<MappedFile> file_;
  State* state_;
};

}  // namespace picket
