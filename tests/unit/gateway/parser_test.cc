#include <gtest/gtest.h>

#include <boost/algorithm/string/replace.hpp>

#include "gateway/lifecycle/lifecycle_rules.h"
#include "gateway/operations/router.h"
#include "gateway/protocol/chunk_decoder.h"
#include "gateway/protocol/form_parser.h"
#include "gateway/protocol/xml.h"
#include "gateway/transfer/storage.h"
#include "unit/gateway/expect_error.h"

namespace picket::gateway {
namespace {

Request parse_line(const std::string& line, const std::string& headers = "") {
  const std::vector<std::string> domains{"example.com", "s3.example.com"};
  return parse_request(line + " HTTP/1.1\r\n" + headers + "\r\n", domains);
}

TEST(RequestTest, FindsTheBucketInThePathOrTheHost) {
  const auto locate = [](const std::string& host) {
    const Request request = parse_line("GET /a/../b+%20%2B//c", "Host: " + host + "\r\n");
    return request.bucket + "|" + request.key;
  };
  for (const char* host : {"10.0.0.1:9000", "[::1]:9000", "s3.example.com", "notexample.com", ""}) {
    EXPECT_EQ(locate(host), "a|../b  +//c") << host;
  }
  EXPECT_EQ(locate("My.Photos.S3.example.com:443"), "my.photos|a/../b  +//c");
}

TEST(RequestTest, RefusesAmbiguousRequests) {
  EXPECT_EQ(get_error_code([] { parse_line("GET /a?x=1&x=2"); }), "InvalidArgument");
  EXPECT_EQ(get_error_code([] { parse_line("GET //key"); }), "InvalidURI");
  EXPECT_EQ(get_error_code([] { parse_line("GET /a%2Fb/key"); }), "InvalidBucketName");
  EXPECT_EQ(get_error_code([] { parse_line("PUT /a/b", "Transfer-Encoding: gzip\r\n"); }),
            "NotImplemented");
  EXPECT_EQ(get_error_code([] { parse_line("PUT /a/b", "Content-Length : 1\r\n"); }), "BadRequest");
}

TEST(RouterTest, SelectsTheOperation) {
  EXPECT_EQ(find_route(parse_line("PUT /a/b?x-id=PutObject")).name, "PutObject");
  EXPECT_EQ(find_route(parse_line("PUT /a/b", "x-amz-copy-source: a/c\r\n")).name, "CopyObject");
  EXPECT_EQ(find_route(parse_line("PUT /a/b?uploadId=&partNumber=1")).name, "UploadPart");
  EXPECT_EQ(find_route(parse_line("DELETE /a/?cors")).name, "DeleteBucketCors");
  for (const char* line : {"DELETE /a?cors&policy", "DELETE /a/b?=x", "PUT /", "POST /a/b"}) {
    EXPECT_EQ(get_error_code([&] { find_route(parse_line(line)); }), "NotImplemented") << line;
  }
}

TEST(LifecycleRulesTest, RefusesEveryRuleThatItCannotApplyExactly) {
  const std::string valid =
      "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>\n<Prefix>tmp/</Prefix></"
      "Filter>"
      "<Expiration><Days>7</Days></Expiration></Rule></LifecycleConfiguration>";
  EXPECT_EQ(parse_lifecycle_rules(valid).at(0).ages.object_days, 7);
  const std::string prefix = "<Prefix>tmp/</Prefix>";
  const std::string tag = "<Tag><Key>a</Key><Value>b</Value></Tag>";
  const std::vector<std::array<std::string, 3>> edits{
      {prefix, "tmp/", "MalformedXML"},
      {prefix, "<Prefix/>" + prefix, "MalformedXML"},
      {"<Filter>\n" + prefix + "</Filter>", "<Filter Prefix='tmp/'/>", "MalformedXML"},
      {prefix, "<Prefix value='tmp/'/>", "MalformedXML"},
      {prefix, "<?Prefix tmp/?>", "MalformedXML"},
      {"<Rule>", "tmp/<Rule>", "MalformedXML"},
      {"<Filter>\n" + prefix + "</Filter>", "", "MalformedXML"},
      {"</Filter>", "</Filter><Prefix/>", "MalformedXML"},
      {"Enabled", "enabled", "MalformedXML"},
      {"<Expiration><Days>7</Days></Expiration>", "", "MalformedXML"},
      {prefix, prefix + tag, "MalformedXML"},
      {prefix, "<And>" + tag + tag + "</And>", "InvalidTag"},
      {prefix, "<Tag><Key>a</Key></Tag>", "MalformedXML"},
      {prefix, "<And>" + prefix + "<ObjectSizeLessThan/></And>", "InvalidArgument"},
      {prefix + "</Filter>",
       tag + "</Filter><AbortIncompleteMultipartUpload><DaysAfterInitiation>1"
             "</DaysAfterInitiation></AbortIncompleteMultipartUpload>",
       "InvalidRequest"},
      {"</Days>", "</Days><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker>",
       "MalformedXML"},
      {"<Days>7</Days>", "<ExpiredObjectDeleteMarker>1</ExpiredObjectDeleteMarker>",
       "MalformedXML"},
      {"</Rule>", "<NoncurrentVersionExpiration/></Rule>", "MalformedXML"},
      {"</Rule>",
       "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>101"
       "</NewerNoncurrentVersions></NoncurrentVersionExpiration></Rule>",
       "InvalidArgument"},
      {"tmp/", "<Prefix>tmp/</Prefix>", "NotImplemented"},
      {"<Days>7</Days>", "<Date>2040-01-01T00:00:00Z</Date>", "NotImplemented"},
      {"</Rule>", "<Transition/></Rule>", "NotImplemented"},
      {"7", "0", "InvalidArgument"},
      {"7", "-1", "InvalidArgument"},
      {"7", "4294967297", "InvalidArgument"}};
  for (const auto& [original, replacement, code] : edits) {
    const std::string text = boost::replace_first_copy(valid, original, replacement);
    EXPECT_EQ(get_error_code([&] { parse_lifecycle_rules(text); }), code) << text;
  }
}

TEST(RangeTest, IgnoresWhatIsNotOneByteRange) {
  EXPECT_EQ(parse_range("bytes=2-4").range->length, 3);
  EXPECT_EQ(parse_range("bytes=-4").suffix_length, 4);
  EXPECT_GT(parse_range("bytes=0-18446744073709551615").range->length, kMaxObjectBytes);
  for (const char* text : {"", "bytes=", "bytes=-", "bytes=4-2", "bytes=0-1,3-4", "lines=0-1"}) {
    EXPECT_FALSE(parse_range(text).range || parse_range(text).suffix_length) << text;
  }
}

TEST(ChunkDecoderTest, StopsAtTheEndOfTheBodyWhereverItIsCut) {
  const std::string_view body =
      "3;a=1\r\nabc\r\nA\r\n0\r\n\r\n56789\r\n0;a=2\r\nSum: x \r\n\r\nnext";
  for (size_t cut = 0; cut <= body.size(); ++cut) {
    std::string output;
    std::string rest;
    ChunkDecoder decoder([&](std::string_view extension) { output.append(extension) += '|'; });
    for (std::string_view input : {body.substr(0, cut), body.substr(cut)}) {
      while (!input.empty() && !decoder.is_complete()) output += decoder.decode_bytes(input);
      rest += input;
    }
    EXPECT_EQ(output, "abca=1|0\r\n\r\n56789|a=2|");
    EXPECT_EQ(rest, "next");
    EXPECT_EQ(decoder.get_trailers().get_value("sum"), "x");
  }
}

TEST(ChunkDecoderTest, RefusesMalformedFraming) {
  for (const std::string& body :
       {std::string("1\r\nab\r\n"), std::string("1\na\n"), std::string("-1\r\n"),
        std::string("\r\n"), std::string(17, 'f') + "\r\n", "1;" + std::string(600, 'x')}) {
    const auto decode = [&] {
      ChunkDecoder decoder;
      for (std::string_view input = body; !input.empty();) decoder.decode_bytes(input);
    };
    EXPECT_EQ(get_error_code(decode), "InvalidRequest") << body;
  }
}

TEST(FormParserTest, FindsTheFileWhereverTheBodyIsCut) {
  const std::string_view body =
      "--xy\r\nContent-Disposition: form-data; name=\"Key\"\r\n\r\na\r\nb\r\n"
      "--xy\r\ncontent-disposition: form-data; filename=\"a; name=b\"; name=file\r\n"
      "Content-Type: image/png\r\n\r\n\r\n--x--xy\r\n\r\n--xy\r\nignored";
  for (size_t step = 1; step <= body.size(); ++step) {
    FormParser parser("multipart/form-data; charset=utf-8; boundary=\"xy\"");
    std::string file;
    for (size_t offset = 0; offset < body.size(); offset += step) {
      parser.add_bytes(body.substr(offset, step));
      file += parser.take_file_bytes();
    }
    EXPECT_TRUE(parser.is_file_complete());
    EXPECT_EQ(file, "\r\n--x--xy\r\n");
    EXPECT_EQ(parser.get_file_name(), "a; name=b");
    EXPECT_EQ(parser.get_fields().get_value("key"), "a\r\nb");
  }
}

TEST(FormParserTest, RefusesASecondFileWhereverTheBodyIsCut) {
  const std::string part = "\r\n--xy\r\nContent-Disposition: form-data; ";
  const std::string start = part + "name=file\r\n\r\nfirst" + part + "name=submit\r\n\r\n";
  for (const auto& [end, expected_code] : std::vector<std::pair<std::string, std::string>>{
           {part + "name=file\r\n\r\nsecond", "InvalidArgument"},
           {part + "name=other; filename=b.jpg\r\n\r\n", "InvalidArgument"},
           {part + "name=file; filename=\"\"\r\n\r\n", ""},
           {"\r\n--xy--" + part + "name=file\r\n\r\nepilogue", ""},
           {part + std::string(kMaxHeaderBytes, 'a'), "MalformedPOSTRequest"}}) {
    const std::string body = start + end + "\r\n--xy--\r\n";
    for (size_t step = 1; step <= 250; ++step) {
      const auto parse_body = [&] {
        FormParser parser("multipart/form-data; boundary=xy");
        for (size_t offset = 0; offset < body.size(); offset += step) {
          parser.add_bytes(body.substr(offset, step));
          parser.take_file_bytes();
        }
      };
      ASSERT_EQ(get_error_code(parse_body), expected_code) << step << body;
    }
  }
}

TEST(XmlTest, TextSurvivesARoundTrip) {
  for (const std::string text : {" ", "<a>&amp;]]>", "\r\n\t\x01", "&#0;", "\xc3\xa9"}) {
    const std::string document = XmlWriter("Root").add_element("Key", text).finish_document();
    EXPECT_EQ(parse_xml(document, "Root").get_text("Key"), text);
  }
}

TEST(XmlTest, JoinsTheTextAroundCommentsAndSections) {
  EXPECT_EQ(parse_xml("<s:R><K>a<!---->b<![CDATA[<c]]></K></s:R>\n", "R").get_text("K"), "ab<c");
}

TEST(XmlTest, AcceptsOnlyADeclarationNamespacesAndCommentsBesideTheContent) {
  EXPECT_EQ(parse_xml("\xef\xbb\xbf<?xml version='1.0'?>\n<!-- & --><R xmlns='a' xmlns:s='b'>"
                      "&apos;<![CDATA[&b]]></R>\n",
                      "R")
                .get_text(),
            "'&b");
  for (const char* text :
       {"a<R/>", "<R/>a", "<R/><R/>", "<R a='1'/>", "<R><K s:a=''/></R>", "", "<?a?><R/>",
        "<!DOCTYPE R><R/>", "<R><?a?></R>", "<R><?xml a='1'?></R>", "<?xml a='1'?><R/>",
        "<R xmlns='<!--'>a&#0;b</R>", "<?xml version='<![CDATA['?><R>a&#0;b</R>"}) {
    EXPECT_EQ(get_error_code([&] { parse_xml(text, "R"); }), "MalformedXML") << text;
  }
}

TEST(XmlTest, RefusesReferencesThatWouldChangeAKey) {
  for (const std::string text :
       {"&#0;", "&#x000;", "&#4294967296;", "&#x110000;", "&nbsp;", "&", "&;", "&#65", "&#6x;"}) {
    EXPECT_EQ(get_error_code([&] { parse_xml("<R>a" + text + "</R>", "R"); }), "MalformedXML");
  }
}

}  // namespace
}  // namespace picket::gateway
