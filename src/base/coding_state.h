// Reads the Coding of an ObjectRecord or an ObjectRow.
#pragma once

#include "proto/object.pb.h"

namespace picket {

// Whether only the fragments of the body exist. A pending body has fragments and full copies.
template <class Row>
bool is_coded(const Row& row) {
  return row.has_coding() && row.coding().state() == proto::CODING_CODED;
}

}  // namespace picket
