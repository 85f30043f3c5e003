// Any XML body or policy is either accepted or refused with an S3Error, and escaped text stays
// text.
#include "base/check.h"
#include "base/utf8.h"
#include "gateway/auth/bucket_policy.h"
#include "gateway/configuration/cors.h"
#include "gateway/lifecycle/lifecycle_rules.h"
#include "gateway/operations/part_selection.h"
#include "gateway/protocol/s3_error.h"
#include "gateway/protocol/tags.h"
#include "gateway/protocol/text.h"

namespace picket::gateway {
namespace {

void check_document(const std::function<void()>& parse_document) {
  try {
    parse_document();
  } catch (const S3Error& error) {
    PICKET_CHECK(is_header_value(error.what()));
  }
}

// UTF-8 returns unchanged, and any other text is refused.
void check_round_trip(const std::string& text) {
  std::optional<std::string> parsed_text;
  check_document(
      [&] { parsed_text = parse_xml(XmlWriter("a").add_text(text).finish_document(), "a").text; });
  PICKET_CHECK(is_valid_utf8(text) ? parsed_text == text : !parsed_text);
}

void check_bytes(std::string bytes) {
  check_document([&] { parse_xml(bytes, "a"); });
  check_document([&] {
    const std::string stored = format_cors_rules(parse_cors_rules(
        "<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>" + bytes +
        "</AllowedOrigin></CORSRule></CORSConfiguration>"));
    PICKET_CHECK(format_cors_rules(parse_cors_rules(stored)) == stored);
  });
  check_document([&] {
    const std::string stored = format_lifecycle_rules(parse_lifecycle_rules(
        "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Prefix>" + bytes +
        "</Prefix></Filter><Expiration><Days>1</Days></Expiration></Rule></"
        "LifecycleConfiguration>"));
    PICKET_CHECK(format_lifecycle_rules(parse_lifecycle_rules(stored)) == stored);
  });
  check_document([&] {
    const Tags tags = parse_tagging(
        "<Tagging><TagSet><Tag><Value/><Key>" + bytes + "</Key></Tag></TagSet></Tagging>",
        kMaxBucketTagCount);
    PICKET_CHECK(parse_tagging(format_tagging(tags), kMaxBucketTagCount) == tags);
  });
  if (const std::optional<IpRange> range = IpRange::parse(bytes))
    PICKET_CHECK(range->contains(range->address));
  check_document([&] { parse_bucket_policy(bytes); });
  check_document([&] {
    parse_bucket_policy(R"({"Statement": {"Effect": "Allow", "Principal": "*", "Action": )"
                        R"("s3:GetObject", "Resource": "arn:aws:s3:::)" +
                        bytes + "\"}}");
  });
  check_document([&] {
    const XmlElement root =
        parse_part_list("<CompleteMultipartUpload><Part><ETag>e</ETag><PartNumber>" + bytes +
                        "</PartNumber></Part></CompleteMultipartUpload>");
    select_parts(root, {{.number = 1, .etag = "e"}}, {});
  });
  std::erase(bytes, '\0');
  check_round_trip(bytes);
  // Random bytes are seldom UTF-8, so this is what exercises the escaping.
  std::erase_if(bytes, [](unsigned char byte) { return byte >= 0x80; });
  check_round_trip(bytes);
}

}  // namespace
}  // namespace picket::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  picket::gateway::check_bytes({data, data + size});
  return 0;
}
