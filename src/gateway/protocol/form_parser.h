// Parses the multipart/form-data body of a browser upload in bounded memory: first the fields, then
// the content of the field `file` as a stream. As in S3, fields after the file are ignored, and
// a second file is an error. Every function throws S3Error for bad input.
#pragma once

#include <string>
#include <string_view>

#include "gateway/protocol/request.h"

namespace picket::gateway {

class FormParser {
 public:
  static constexpr size_t kMaxFieldBytes = size_t{32} << 10;  // All that precedes the file.

  // `content_type` is the request's, with the boundary.
  explicit FormParser(std::string_view content_type);

  // Invalidates the result of take_file_bytes().
  void add_bytes(std::string_view bytes);

  // The fields and the file's name are known.
  [[nodiscard]] bool has_reached_file() const { return state_ >= State::kFile; }
  // With lower-case names.
  [[nodiscard]] const FieldList& get_fields() const { return fields_; }
  [[nodiscard]] const std::string& get_file_name() const { return file_name_; }

  // Returns the next bytes of the file, or nothing if more input is needed or the file is complete.
  std::string_view take_file_bytes();
  [[nodiscard]] bool is_file_complete() const { return state_ >= State::kAfterFile; }

 private:
  enum class State : uint8_t { kPreamble, kPartHeader, kFieldValue, kFile, kAfterFile, kComplete };

  bool parse_next_section();
  void parse_part_header(std::string_view header);
  void skip_parts_after_file();

  std::string delimiter_;
  State state_ = State::kPreamble;
  std::string buffer_ = "\r\n";  // The first delimiter may lack its line break.
  size_t offset_ = 0;
  size_t search_offset_ = 0;
  std::string field_name_;
  std::string file_name_;
  FieldList fields_;
};

}  // namespace picket::gateway
