// Formats results for people and for scripts.
#pragma once

#include <chrono>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "http/units.h"
#include "picket/client.h"

namespace google::protobuf {
class Message;
}

namespace picket {

using Json = nlohmann::ordered_json;

// Bytes that are not UTF-8 become U+FFFD.
std::string format_json(const Json& value);
void print_json(const Json& value);
// Includes every field, under its name in the schema. An absent optional field is null.
Json convert_to_json(const google::protobuf::Message& message);
Json convert_object_info(const ObjectInfo& info);

// Quotes and escapes text that could forge a line or control a terminal; returns other text as is.
std::string escape_text(std::string_view text);
// RFC 3339, in UTC.
std::string format_time(std::chrono::system_clock::time_point time);
// The same, with microseconds.
std::string format_exact_time(std::chrono::system_clock::time_point time);

using TableRow = std::vector<std::string>;
// Aligns the columns. Every row has as many cells as the first.
void print_table(const std::vector<TableRow>& rows);

// Shows the progress of a transfer on standard error, if that is a terminal.
class ProgressMeter {
 public:
  ProgressMeter();
  ProgressMeter(const ProgressMeter&) = delete;
  ProgressMeter& operator=(const ProgressMeter&) = delete;
  ~ProgressMeter();

  // `total_bytes` is 0 if it is unknown.
  void add_bytes(uint64_t bytes, uint64_t total_bytes);
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }

 private:
  bool is_terminal_;
  std::chrono::steady_clock::time_point start_time_;
  std::chrono::steady_clock::time_point print_time_;
  uint64_t byte_count_ = 0;
};

}  // namespace picket
