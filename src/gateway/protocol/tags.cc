#include "gateway/protocol/tags.h"

#include "client/objects/validation.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

void add_tag(Tags& tags, std::string_view key, std::string_view value, size_t max_tag_count) {
  if (const Status status = validate_tag(key, value); !status.ok()) {
    throw S3Error(kInvalidTag, status.message());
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
        .add_element("Key", key)
        .add_element("Value", value)
        .close_element();
  }
  return document.finish_document();
}

}  // namespace picket::gateway
