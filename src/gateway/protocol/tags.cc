#include "gateway/protocol/tags.h"

#include <cctype>

#include "base/utf8.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

constexpr size_t kMaxKeyLength = 128;
constexpr size_t kMaxValueLength = 256;
constexpr std::string_view kAllowedSymbols = " +-=._:/@";

// As in S3, the length is counted in UTF-16 code units.
void check_tag_text(std::string_view name, std::string_view text, size_t max_length) {
  size_t length = 0;
  bool is_valid = is_valid_utf8(text) && is_xml_text(text);
  for (const char character : text) {
    const auto byte = static_cast<uint8_t>(character);
    if (byte >= 0x80) {
      length += (byte >= 0xc0 ? 1 : 0) + (byte >= 0xf0 ? 1 : 0);
      continue;
    }
    ++length;
    is_valid = is_valid && (std::isalnum(byte) != 0 ||
                            kAllowedSymbols.find(character) != std::string_view::npos);
  }
  if (length > max_length) {
    throw_s3_error(kInvalidTag, "a tag's {} has {} characters; the limit is {}", name, length,
                   max_length);
  }
  if (!is_valid) {
    throw_s3_error(kInvalidTag, "the tag {} {:?} may have only letters, digits and {:?}", name,
                   text, kAllowedSymbols);
  }
}

void add_tag(Tags& tags, std::string_view key, std::string_view value, size_t max_tag_count) {
  check_tag_text("key", key, kMaxKeyLength);
  check_tag_text("value", value, kMaxValueLength);
  if (key.empty() || to_lower_case(key).starts_with("aws:")) {
    throw_s3_error(kInvalidTag, "the tag key {:?} is empty or has the reserved prefix aws:", key);
  }
  if (!tags.emplace(key, value).second) {
    throw_s3_error(kInvalidTag, "the tag key {:?} is repeated", key);
  }
  if (tags.size() > max_tag_count) {
    throw_s3_error(kInvalidTag, "the request has more than the limit of {} tags", max_tag_count);
  }
}

}  // namespace

Tags parse_tags(const XmlElement& list, size_t max_tag_count) {
  list.check_children({}, {"Tag"});
  Tags tags;
  for (const XmlElement& tag : list.children) {
    tag.check_children({"Key", "Value"});
    add_tag(tags, tag.get_text("Key"), tag.get_text("Value"), max_tag_count);
  }
  return tags;
}

Tags parse_tagging_header(const FieldList& headers) {
  Tags tags;
  for (std::string_view query = headers.get_value("x-amz-tagging"); !query.empty();) {
    std::string_view value = take_until(query, '&');
    if (value.empty()) continue;
    const std::string key = decode_uri(take_until(value, '='));
    add_tag(tags, key, decode_uri(value), kMaxTagCount);
  }
  return tags;
}

Tags parse_tagging(std::string_view document, size_t max_tag_count) {
  const XmlElement root = parse_xml(document, "Tagging");
  root.check_children({"TagSet"});
  if (root.children.empty()) throw_s3_error(kMalformedXml, "Tagging needs a TagSet");
  return parse_tags(root.children.front(), max_tag_count);
}

std::string format_tagging(const Tags& tags) {
  XmlWriter document("Tagging");
  document.open_element("TagSet");
  for (const auto& [key, value] : tags) {
    document.open_element("Tag")
        .add_parsable_key("Key", key)
        .add_parsable_key("Value", value)
        .close_element();
  }
  return document.finish_document();
}

}  // namespace picket::gateway
