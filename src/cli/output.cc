#include "cli/output.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <google/protobuf/descriptor.h>
#include <google/protobuf/message.h>
#include <unistd.h>

#include <algorithm>

#include "cli/arguments.h"

namespace picket {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr std::chrono::milliseconds kProgressInterval{200};
constexpr std::string_view kClearLine = "\r\x1b[K";

// Converts a singular field, or with `index` of 0 or more one item of a repeated field.
Json convert_field(const Message& message, const FieldDescriptor* field, int index) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
#define PICKET_GET_FIELD(Type)                      \
  (index < 0 ? reflection.Get##Type(message, field) \
             : reflection.GetRepeated##Type(message, field, index))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return PICKET_GET_FIELD(Int32);
    case FieldDescriptor::CPPTYPE_INT64:
      return PICKET_GET_FIELD(Int64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return PICKET_GET_FIELD(UInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return PICKET_GET_FIELD(UInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return PICKET_GET_FIELD(Double);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return PICKET_GET_FIELD(Float);
    case FieldDescriptor::CPPTYPE_BOOL:
      return PICKET_GET_FIELD(Bool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return PICKET_GET_FIELD(Enum)->name();
    case FieldDescriptor::CPPTYPE_STRING:
      return PICKET_GET_FIELD(String);
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return convert_to_json(PICKET_GET_FIELD(Message));
  }
#undef PICKET_GET_FIELD
  return nullptr;
}

}  // namespace

std::string format_json(const Json& value) {
  std::string text;
  // dump() leaves the control characters U+007F to U+009F unescaped.
  for (const unsigned char byte : value.dump(-1, ' ', false, Json::error_handler_t::replace)) {
    const bool ends_control_character = text.ends_with('\xc2') && byte < 0xa0;
    if (ends_control_character) text.pop_back();
    if (ends_control_character || byte == 0x7f) {
      text += fmt::format("\\u{:04x}", byte);
    } else {
      text += static_cast<char>(byte);
    }
  }
  return text;
}

void print_json(const Json& value) { fmt::print("{}\n", format_json(value)); }

Json convert_to_json(const Message& message) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  Json object = Json::object();
  for (int field_index = 0; field_index < message.GetDescriptor()->field_count(); ++field_index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(field_index);
    Json& value = object[field->name()];
    if (field->is_repeated()) {
      value = Json::array();
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        value.push_back(convert_field(message, field, index));
      }
    } else if (!field->has_optional_keyword() || reflection.HasField(message, field)) {
      value = convert_field(message, field, -1);
    }
  }
  return object;
}

Json convert_object_info(const ObjectInfo& info) {
  return {{"key", info.key},
          {"version", format_version(info.version)},
          {"size", info.size},
          {"modified_time", format_time(info.modified_time)},
          {"etag", info.etag},
          {"metadata", info.metadata},
          {"version_id", info.version_id},
          {"tags", info.tags}};
}

std::string escape_text(std::string_view text) {
  bool needs_quotes = text.starts_with('"');
  unsigned char previous = 0;
  for (const unsigned char byte : text) {
    // In UTF-8, the control characters U+0080 to U+009F start with 0xc2.
    needs_quotes |= byte < 0x20 || byte == 0x7f || (previous == 0xc2 && byte < 0xa0);
    previous = byte;
  }
  return needs_quotes ? fmt::format("{:?}", text) : std::string(text);
}

std::string format_time(std::chrono::system_clock::time_point time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

std::string format_exact_time(std::chrono::system_clock::time_point time) {
  std::string text = format_time(time);
  const auto fraction = time - std::chrono::floor<std::chrono::seconds>(time);
  return text.insert(text.size() - 1,
                     fmt::format(".{:06}", fraction / std::chrono::microseconds(1)));
}

void print_table(const std::vector<TableRow>& rows) {
  if (rows.empty()) return;
  std::vector<size_t> widths(rows.front().size());
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < widths.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const TableRow& row : rows) {
    for (size_t column = 0; column + 1 < widths.size(); ++column) {
      fmt::print("{:<{}}  ", row[column], widths[column]);
    }
    fmt::print("{}\n", row.back());
  }
}

ProgressMeter::ProgressMeter()
    : is_terminal_(isatty(STDERR_FILENO) != 0),
      start_time_(std::chrono::steady_clock::now()),
      print_time_(start_time_) {}

ProgressMeter::~ProgressMeter() {
  if (print_time_ != start_time_) std::fwrite(kClearLine.data(), 1, kClearLine.size(), stderr);
}

void ProgressMeter::add_bytes(uint64_t bytes, uint64_t total_bytes) {
  byte_count_ += bytes;
  const auto now = std::chrono::steady_clock::now();
  if (!is_terminal_ || now - print_time_ < kProgressInterval) return;
  print_time_ = now;
  const double rate = byte_count_ / std::chrono::duration<double>(now - start_time_).count();
  std::string line = fmt::format("{} at {}/s", format_bytes(byte_count_), format_bytes(rate));
  if (byte_count_ > 0 && total_bytes >= byte_count_) {
    line +=
        fmt::format(", {}% of {}, {} left", 100 * byte_count_ / total_bytes,
                    format_bytes(total_bytes), format_duration((total_bytes - byte_count_) / rate));
  }
  fmt::print(stderr, "{}{}", kClearLine, line);
}

}  // namespace picket
