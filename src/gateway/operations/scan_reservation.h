// The memory of one request's scan, as a share of gateway_buffer_bytes.
#pragma once

#include <string>

#include "gateway/server/exchange.h"

namespace picket::gateway {

// Charges the nodes' pages, which a scan holds for as long as one group does not answer, and the
// records that it has collected.
class ScanReservation {
 public:
  ScanReservation(const Exchange& exchange, std::string account)
      : account_(std::move(account)),
        reservation_(exchange.services.shared.transfer_budget, account_) {}

  MemoryReserver get_reserver() {
    return [this](size_t byte_count) {
      return reservation_.try_resize(byte_count <= kUnreservedBytes ? 0 : byte_count);
    };
  }

 private:
  const std::string account_;
  MemoryReservation reservation_;
};

}  // namespace picket::gateway
