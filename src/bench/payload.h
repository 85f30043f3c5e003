// Unique, incompressible payloads that any reader can verify without shared state.
//
// A body is a random stream seeded by the key, the size and the put's value. Its first 8 bytes
// encode that value. Where a response lacks them (a head, a range, a tiny object), the value comes
// from the tag, which the put stored as user metadata.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "bench/history/checker.h"
#include "bench/request.h"

namespace picket::bench {

// Shorter bodies cannot both name their value and prove it.
inline constexpr uint64_t kMinUntaggedBytes = 16;
inline constexpr uint32_t kMaxRunId = (1U << 20) - 1;

// `run_id` is from 1 to kMaxRunId, and `client` is below kMaxClientCount.
history::Value make_value(uint32_t run_id, uint32_t client, uint32_t sequence);
uint32_t get_run_id(history::Value value);
// Returns "RUN-CLIENT-SEQUENCE".
std::string format_value(history::Value value);

Buffer make_payload(std::string_view key, uint64_t size, history::Value value);
std::string make_tag(std::string_view key, uint64_t size, history::Value value);

// Verifies the successful response to a get, get_range or head. Returns the value that was read,
// or nothing if the response holds neither a tag nor the start of a body that could name one.
Result<std::optional<history::Value>> verify_read(const Request& request, const Response& response);
Status verify_listing(const Request& request, const Response& response);

}  // namespace picket::bench
