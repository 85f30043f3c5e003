#include "gateway/protocol/form_parser.h"

#include <algorithm>

#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

constexpr size_t kMaxBoundaryBytes = 70;
constexpr std::string_view kHeaderTerminator = "\r\n\r\n";

// Parses `type; name=value; name="value"`. Browsers escape a quote as %22, never with a backslash.
std::optional<std::string_view> find_parameter(std::string_view header, std::string_view name) {
  take_until(header, ';');
  while (!header.empty()) {
    const std::string current_name = to_lower_case(trim_whitespace(take_until(header, '=')));
    std::string_view value;
    if (header.starts_with('"')) {
      header.remove_prefix(1);
      value = take_until(header, '"');
      take_until(header, ';');
    } else {
      value = trim_whitespace(take_until(header, ';'));
    }
    if (current_name == name) return value;
  }
  return std::nullopt;
}

std::string_view find_disposition(std::string_view part_header) {
  while (!part_header.empty()) {
    std::string_view line = take_until(part_header, '\n');
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (to_lower_case(take_until(line, ':')) == "content-disposition") return line;
  }
  return {};
}

}  // namespace

FormParser::FormParser(std::string_view content_type) {
  const std::string_view boundary = find_parameter(content_type, "boundary").value_or("");
  if (!to_lower_case(content_type).starts_with("multipart/form-data") || boundary.empty() ||
      boundary.size() > kMaxBoundaryBytes) {
    throw_s3_error(kMalformedForm,
                   "Content-Type must be multipart/form-data with a boundary of 1 to {} bytes",
                   kMaxBoundaryBytes);
  }
  delimiter_ = std::string("\r\n--").append(boundary);
}

void FormParser::add_bytes(std::string_view bytes) {
  if (state_ == State::kComplete) return;
  if (has_reached_file()) buffer_.erase(0, std::exchange(offset_, 0));
  buffer_ += bytes;
  if (has_reached_file()) return skip_parts_after_file();
  while (!has_reached_file() && parse_next_section()) {
  }
  if ((has_reached_file() ? offset_ : buffer_.size()) > kMaxFieldBytes) {
    throw_s3_error(kFormFieldsTooLong, "the fields before the file exceed {} bytes",
                   kMaxFieldBytes);
  }
}

bool FormParser::parse_next_section() {
  const std::string_view terminator = state_ == State::kPartHeader ? kHeaderTerminator : delimiter_;
  const size_t end = buffer_.find(terminator, search_offset_);
  if (end == std::string::npos) {
    search_offset_ = std::max(offset_ + terminator.size(), buffer_.size()) - terminator.size();
    return false;
  }
  const std::string_view section = std::string_view(buffer_).substr(offset_, end - offset_);
  search_offset_ = offset_ = end + terminator.size();
  if (state_ == State::kPartHeader) {
    parse_part_header(section);
    return true;
  }
  if (state_ == State::kFieldValue) fields_.add_field(field_name_, std::string(section));
  state_ = State::kPartHeader;
  return true;
}

void FormParser::parse_part_header(std::string_view header) {
  if (!trim_whitespace(header).starts_with("\r\n")) {
    throw_s3_error(kMalformedForm, "the form ends before the field \"file\"");
  }
  const std::string_view disposition = find_disposition(header);
  field_name_ = to_lower_case(find_parameter(disposition, "name").value_or(""));
  if (field_name_.empty()) {
    throw_s3_error(kMalformedForm, "a part of the form has no Content-Disposition with a name");
  }
  state_ = field_name_ == "file" ? State::kFile : State::kFieldValue;
  // Some browsers send the whole path.
  const std::string_view path = find_parameter(disposition, "filename").value_or("");
  file_name_ = path.substr(path.find_last_of("/\\") + 1);
}

void FormParser::skip_parts_after_file() {
  while (state_ == State::kAfterFile) {
    const size_t start = buffer_.find(delimiter_, offset_);
    if (start == std::string::npos) {
      offset_ = std::max(offset_ + delimiter_.size(), buffer_.size()) - delimiter_.size();
      return;
    }
    offset_ = start;
    const std::string_view part = std::string_view(buffer_).substr(start + delimiter_.size());
    if (part.starts_with("--")) {
      state_ = State::kComplete;
      return;
    }
    const std::string_view header = part.substr(0, part.find(kHeaderTerminator));
    if (header.size() > kMaxHeaderBytes) {
      throw_s3_error(kMalformedForm, "the header of a part exceeds {} bytes", kMaxHeaderBytes);
    }
    if (header.size() == part.size()) return;
    // For an input without a selected file, browsers send an empty filename.
    const std::string_view disposition = find_disposition(header);
    const std::optional<std::string_view> file_name = find_parameter(disposition, "filename");
    const std::string name = to_lower_case(find_parameter(disposition, "name").value_or(""));
    if (file_name ? !file_name->empty() : name == "file") {
      throw_s3_error(kInvalidArgument, "the field {:?} has a second file; a form stores only one",
                     name);
    }
    offset_ += delimiter_.size() + header.size();
  }
}

std::string_view FormParser::take_file_bytes() {
  if (state_ != State::kFile) return {};
  const std::string_view bytes = std::string_view(buffer_).substr(offset_);
  size_t size = bytes.find(delimiter_);
  if (size != std::string_view::npos) {
    state_ = State::kAfterFile;
  } else {
    // The end may be the start of a delimiter.
    size = bytes.size() - std::min(bytes.size(), delimiter_.size() - 1);
  }
  offset_ += size;
  skip_parts_after_file();
  return bytes.substr(0, size);
}

}  // namespace picket::gateway
