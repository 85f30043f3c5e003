// F1 and F3: what a log entry does to the outbox rows of its group. It follows from the entry
// alone.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/outbox_key.h"
#include "proto/object.pb.h"

namespace picket {

struct OutboxWrite {
  OutboxKey key;
  Version version;  // Of the row. A trim removes only a row that has it.
  // The row's serialized FeedEvent. Empty for a trim.
  std::optional<std::string> event;
};

// Lists the trims first. Omits whatever is malformed.
std::vector<OutboxWrite> list_outbox_writes(const proto::LogEntry& entry);

}  // namespace picket
