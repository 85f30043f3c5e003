#include <google/protobuf/text_format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <boost/algorithm/string/replace.hpp>

#include "gateway/auth/form_policy.h"
#include "gateway/auth/signature.h"
#include "gateway/configuration/bucket_configuration.h"
#include "unit/gateway/expect_error.h"

namespace picket::gateway {
namespace {

using namespace std::chrono_literals;

const WallSeconds kNow = std::chrono::sys_days(std::chrono::year(2030) / 1 / 31);

AccessKey parse_key(const std::string& text) {
  proto::AccessKey key;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &key));
  return AccessKey(key);
}

TEST(AccessKeyTest, PermissionsAreByBucketAndKind) {
  const AccessKey key =
      parse_key("permissions {bucket: '*' read: true} permissions {bucket: 'photos' write: true}");
  for (const Rights right : {kGetRight, kListRight})
    EXPECT_TRUE(key.has_rights(right, "other", ""));
  for (const Rights right : {kPutRight, kDeleteRight, kConfigureRight}) {
    EXPECT_TRUE(key.has_rights(right, "photos", ""));
    EXPECT_FALSE(key.has_rights(right, "photos2", ""));
    EXPECT_FALSE(key.has_rights(right, kEveryBucket, ""));
  }
  EXPECT_FALSE(key.has_rights(kPublishRight, "photos", ""));
  EXPECT_FALSE(key.has_rights(kAnyRight, kConfigurationBucket, ""));
}

TEST(AccessKeyTest, GrantsAreByPrefixAndUnknownRightsGrantNothing) {
  const AccessKey key = parse_key(
      "grants {right: RIGHT_PUT bucket: 'photos' prefix: 'new/'} grants {right: 33 bucket: '*'} "
      "grants {bucket: '*'}");
  EXPECT_TRUE(key.has_rights(kPutRight, "photos", "new/1"));
  EXPECT_FALSE(key.has_rights(kAnyRight, "photos", "new"));
  EXPECT_FALSE(key.has_rights(~kPutRight, "photos", "new/1"));
}

TEST(BucketPolicyTest, RefusesEveryStatementThatItDoesNotUnderstand) {
  const std::string valid =
      R"({"Version": "2012-10-17", "Statement": {"Sid": "a", "Effect": "Allow", )"
      R"("Principal": {"AWS": ["*"]}, "Action": ["s3:GetObject"], "Resource": "arn:aws:s3:::b/a/*"}})";
  const BucketPolicy policy = parse_bucket_policy(valid);
  EXPECT_TRUE(policy.allows_read("b", "a/1", std::nullopt));
  EXPECT_FALSE(policy.allows_read("b", "a", std::nullopt));
  EXPECT_FALSE(policy.allows_read("c", "a/1", std::nullopt));
  const std::vector<std::pair<std::string, std::string>> edits{
      {"Allow", "Deny"},
      {R"("Sid": "a")", R"("Effect": "Deny")"},
      {"Sid", "Condition"},
      {R"("a")", R"({"Effect": "Deny"})"},
      {valid, valid + '\0' + valid},
      {"Principal", "NotPrincipal"},
      {"AWS", "Service"},
      {R"(["*"])", R"(["*", "123"])"},
      {R"(["*"])", "[]"},
      {"s3:GetObject", "s3:*"},
      {R"(Object")", R"(Object", "s3:PutObject")"},
      {"b/a/*", "b"},
      {"b/a/*", "b/*.jpg"},
      {"b/a/*", "b/?/*"},
      {"b/a/*", "b/${aws:userid}/*"},
      {"arn:aws:s3:::", ""},
      {"2012", "2030"},
      {"Version", "Other"},
      {"}}", "}"},
      {R"("a")", std::string(100, '[') + std::string(100, ']')},
      {valid, "[]"},
      {valid, ""}};
  for (const auto& [original, replacement] : edits) {
    const std::string text = boost::replace_first_copy(valid, original, replacement);
    EXPECT_EQ(get_error_code([&] { parse_bucket_policy(text); }), "MalformedPolicy") << text;
  }
}

BucketPolicy parse_condition(std::string_view condition) {
  return parse_bucket_policy(fmt::format(
      R"({{"Statement": {{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", )"
      R"("Resource": "arn:aws:s3:::b/*", "Condition": {{{}}}}}}})",
      condition));
}

BucketPolicy parse_allowed_sources(std::string_view ranges) {
  return parse_condition(fmt::format(R"("IpAddress": {{"aws:SourceIp": {}}})", ranges));
}

TEST(BucketPolicyTest, ConditionAllowsOnlyItsAddresses) {
  const BucketPolicy policy = parse_condition(
      R"("IpAddress": {"AWS:SourceIP": ["192.0.2.7/25", "198.51.100.1", "2001:db8::/33"]}, )"
      R"("NotIpAddress": {"aws:SourceIp": "192.0.2.64/31"})");
  for (const char* source : {"192.0.2.0", "192.0.2.127", "192.0.2.66", "198.51.100.1",
                             "::ffff:192.0.2.1", "2001:db8:7fff::1"}) {
    EXPECT_TRUE(policy.allows_read("b", "a", IpAddress::parse(source))) << source;
  }
  for (const char* source : {"192.0.2.128", "192.0.2.65", "::ffff:192.0.2.64", "198.51.100.0",
                             "2001:db8:8000::", "c000:200::", "32.1.13.184", "unknown"}) {
    EXPECT_FALSE(policy.allows_read("b", "a", IpAddress::parse(source))) << source;
  }
  const BucketPolicy exclusion = parse_condition(R"("NotIpAddress": {"aws:SourceIp": "::/0"})");
  EXPECT_TRUE(exclusion.allows_read("b", "a", IpAddress::parse("192.0.2.1")));
  EXPECT_FALSE(exclusion.allows_read("b", "a", IpAddress::parse("::1")));
  EXPECT_FALSE(exclusion.allows_read("b", "a", std::nullopt));
}

TEST(BucketPolicyTest, RefusesEveryConditionThatItDoesNotUnderstand) {
  for (const char* ranges : {"[]", "1", R"("")", R"("10.0.0/8")", R"("10.0.0.0/33")", R"("::/129")",
                             R"("10.0.0.0/")", R"("10.0.0.0/-1")", R"("::ffff:10.0.0.0/8")",
                             R"("10.0.0.1\u0000")", R"("::1", "aws:sourceip": "::2")"}) {
    EXPECT_EQ(get_error_code([&] { parse_allowed_sources(ranges); }), "MalformedPolicy") << ranges;
  }
  for (const char* condition : {R"("IpAddress": {})", R"("IpAddress": ["::1"])",
                                R"("IpAddress": {"aws:VpcSourceIp": "::1"})",
                                R"("IpAddressIfExists": {"aws:SourceIp": "::1"})",
                                R"("StringLike": {"aws:Referer": "*"})"}) {
    EXPECT_EQ(get_error_code([&] { parse_condition(condition); }), "MalformedPolicy") << condition;
  }
}

TEST(BucketPolicyTest, IsPublicUnlessItAllowsOnlyNarrowRanges) {
  EXPECT_FALSE(parse_allowed_sources(R"(["10.0.0.0/8", "2001:db8::/32"])").is_public());
  EXPECT_TRUE(parse_allowed_sources(R"(["10.0.0.0/8", "12.0.0.0/7"])").is_public());
  EXPECT_TRUE(parse_allowed_sources(R"("2001:db8::/31")").is_public());
  EXPECT_TRUE(parse_condition(R"("NotIpAddress": {"aws:SourceIp": "::1"})").is_public());
  EXPECT_TRUE(parse_condition("").is_public());
}

TEST(SourceAddressTest, OnlyEntriesOfTrustedProxiesCount) {
  const std::vector<IpRange> proxies =
      *parse_ip_ranges("gateway_trusted_proxies", "10.0.0.0/24, fe80::1");
  for (const auto& [peer, forwarded_for, expected] : std::vector<std::array<const char*, 3>>{
           {"192.0.2.1", "192.0.2.2", "192.0.2.1"},
           {"10.0.0.1", "192.0.2.2", "192.0.2.2"},
           {"10.0.0.1", "192.0.2.2, 192.0.2.3", "192.0.2.3"},
           {"fe80::1%eth0", "forged,2001:db8::1 , 10.0.0.2", "2001:db8::1"},
           {"10.0.0.1", "10.0.0.2", "unknown"},
           {"10.0.0.1", "", "unknown"},
           {"10.0.0.1", "192.0.2.2,", "unknown"},
           {"10.0.0.1", "192.0.2.2, hidden", "unknown"}}) {
    EXPECT_EQ(find_source_address(peer, forwarded_for, proxies), IpAddress::parse(expected))
        << peer << " " << forwarded_for;
  }
  EXPECT_FALSE(parse_trusted_proxies("proxy.example").ok());
}

TEST(SourceAddressTest, TrustedProxyIsNeverTheSource) {
  const TrustedProxies proxies = *parse_trusted_proxies("10.0.0.0/24");
  EXPECT_EQ(find_source_address("10.0.0.1", "10.0.0.2", proxies), std::nullopt);
  EXPECT_EQ(find_source_address("10.0.0.1", "10.0.0.3, 10.0.0.2", proxies), std::nullopt);
}

TEST(SourceAddressTest, KnownIssueUnstatedPublicBalancerIsNotTheSource) {
  const auto source = find_source_address("203.0.113.1", "192.0.2.2", *parse_trusted_proxies(""));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(source, IpAddress::parse("203.0.113.1")), "source");
}

TEST(SourceAddressTest, PrivateAddressIsTheSourceOnlyIfTheProxiesAreStated) {
  const TrustedProxies unstated = *parse_trusted_proxies("");
  const TrustedProxies none = *parse_trusted_proxies("none");
  for (const char* peer : {"10.0.0.1", "127.0.0.1", "172.31.0.1", "192.168.0.1", "100.64.0.1",
                           "169.254.0.1", "::1", "::ffff:10.0.0.1", "fd00::1", "fe80::1"}) {
    EXPECT_EQ(find_source_address(peer, "192.0.2.2", unstated), std::nullopt) << peer;
    EXPECT_EQ(find_source_address(peer, "192.0.2.2", none), IpAddress::parse(peer)) << peer;
  }
  for (const char* peer : {"203.0.113.1", "172.32.0.1", "2001:db8::1"}) {
    EXPECT_EQ(find_source_address(peer, "192.0.2.2", unstated), IpAddress::parse(peer)) << peer;
  }
}

TEST(SignatureTest, PresignedUrlIsValidOnlyWithinItsLifetime) {
  const auto check_url = [](const std::string& lifetime_s, std::chrono::seconds age) {
    const Request request = parse_request(
        "GET /a/b?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Date=20300131T000000Z&X-Amz-Signature=0&"
        "X-Amz-Credential=id%2F20300131%2Fany%2Fs3%2Faws4_request&X-Amz-Expires=" +
            lifetime_s + " HTTP/1.1\r\n\r\n",
        {});
    return get_error_code([&] { parse_signature_claim(request, kNow + age); });
  };
  EXPECT_EQ(check_url("60", 60s), "");
  EXPECT_EQ(check_url("60", 61s), "AccessDenied");
  EXPECT_EQ(check_url("60", -16min), "AccessDenied");
  EXPECT_EQ(check_url("604801", 0s), "AuthorizationQueryParametersError");
}

TEST(FormPolicyTest, ChecksEveryConditionAndCoversEveryField) {
  FieldList fields;
  fields.add_field("key", "user/1.jpg");
  fields.add_field("x-ignore-this", "1");
  const auto check_conditions = [&](const std::string& conditions) {
    const std::string policy =
        R"({"expiration": "2030-01-31T00:00:00Z", "conditions": [)" + conditions + "]}";
    return get_error_code([&] { check_form_policy(policy, "photos", fields, kNow); });
  };
  const std::string valid = R"({"bucket": "photos"}, ["starts-with", "$Key", "user/"])";
  EXPECT_EQ(check_conditions(valid), "");
  EXPECT_EQ(check_conditions(valid + R"(, ["eq", "$acl", "private"])"), "AccessDenied");
  EXPECT_EQ(check_conditions(R"({"bucket": "photos"})"), "AccessDenied");
  EXPECT_EQ(check_conditions(R"({"key": "user/1.jpg"})"), "AccessDenied");
  for (const char* condition :
       {R"(["ends-with", "$key", "g"])", R"(["content-length-range", -1, 5])", "[]", "7", "{",
        R"(["content-length-range", 1, 5, 3])", R"(["starts-with", "$key", "", "other/"])",
        R"({"key": "other", "key": "user/1.jpg"})", R"({}], "condition": [{"key": "other"})",
        R"({"key": "other"}], "conditions": [{"bucket": "photos", "key": "user/1.jpg"})"}) {
    EXPECT_EQ(check_conditions(valid + "," + condition), "InvalidPolicyDocument") << condition;
  }
}

TEST(CorsTest, WildcardDoesNotLetItsEndsOverlap) {
  const CorsRules rules = parse_cors_rules(
      "<CORSConfiguration><CORSRule><AllowedOrigin>https://a.*.a.com</AllowedOrigin>"
      "<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>");
  EXPECT_NE(find_cors_rule(rules, "https://a.b.a.com", "GET", ""), nullptr);
  EXPECT_EQ(find_cors_rule(rules, "https://a.a.com", "GET", ""), nullptr);
  EXPECT_EQ(find_cors_rule(rules, "https://a.b.a.com", "GET", "range"), nullptr);
}

TEST(ErrorTest, OnlyAnInternalErrorLeavesTheOutcomeOpen) {
  EXPECT_EQ(make_s3_error({StatusCode::kOutcomeUnknown, ""}).get_kind().status, 500);
  EXPECT_EQ(make_s3_error({StatusCode::kOverloaded, ""}).get_kind().code, "SlowDown");
}

}  // namespace
}  // namespace picket::gateway
