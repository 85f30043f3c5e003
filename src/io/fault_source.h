// How the disk and the transport learn of injected faults. src/faults implements it.
#pragma once

#include <cstdint>

#include "base/types.h"

namespace picket {

// The device of a server's data_dir, and that of a node's body_dir.
enum class DiskDevice : uint8_t { kData, kBody };

struct DiskFaults {
  // A delayed sync also holds up the syncs behind it.
  uint32_t fsync_delay_ms = 0;
  uint32_t read_delay_ms = 0;
  double probability = 1;   // That one operation is delayed, or fails.
  bool fail_syncs = false;  // With EIO.
  // With either, the device serves one request at a time, like a hard disk. 0 costs no time.
  uint32_t seek_ms = 0;
  uint32_t megabytes_per_s = 0;
};

// Every method is thread-safe.
class FaultSource {
 public:
  virtual ~FaultSource() = default;

  [[nodiscard]] virtual DiskFaults get_disk_faults(DiskDevice device) const = 0;
  // The process holds each message that it sends for this long.
  [[nodiscard]] virtual Duration get_send_delay() const = 0;
  // `peer_address` is an IPv4 address in network byte order.
  [[nodiscard]] virtual bool is_inbound_dropped(uint32_t peer_address) const = 0;
  [[nodiscard]] virtual bool is_outbound_dropped(uint32_t peer_address) const = 0;
};

}  // namespace picket
