#include "gateway/auth/public_access_block.h"

#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/text.h"
#include "gateway/protocol/xml.h"

namespace picket::gateway {
namespace {

constexpr std::string_view kRootName = "PublicAccessBlockConfiguration";

bool parse_flag(const XmlElement& root, std::string_view name) {
  const std::string value = to_lower_case(trim_whitespace(root.find_text(name).value_or("false")));
  if (value != "true" && value != "false") {
    throw_s3_error(kMalformedXml, "{} must be true or false, not {:?}", name, value);
  }
  return value == "true";
}

}  // namespace

PublicAccessBlock parse_public_access_block(std::string_view document) {
  const XmlElement root = parse_xml(document, kRootName);
  root.check_children(
      {"BlockPublicAcls", "IgnorePublicAcls", "BlockPublicPolicy", "RestrictPublicBuckets"});
  return {.blocks_public_acls = parse_flag(root, "BlockPublicAcls"),
          .ignores_public_acls = parse_flag(root, "IgnorePublicAcls"),
          .blocks_public_policy = parse_flag(root, "BlockPublicPolicy"),
          .restricts_public_buckets = parse_flag(root, "RestrictPublicBuckets")};
}

std::string format_public_access_block(const PublicAccessBlock& block) {
  return XmlWriter(kRootName)
      .add_flag("BlockPublicAcls", block.blocks_public_acls)
      .add_flag("IgnorePublicAcls", block.ignores_public_acls)
      .add_flag("BlockPublicPolicy", block.blocks_public_policy)
      .add_flag("RestrictPublicBuckets", block.restricts_public_buckets)
      .finish_document();
}

}  // namespace picket::gateway
