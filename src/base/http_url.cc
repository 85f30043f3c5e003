#include "base/http_url.h"

#include <fmt/format.h>

#include <regex>

namespace picket {

Result<HttpUrl> HttpUrl::parse(std::string_view text) {
  // std::regex recurses for each character.
  constexpr size_t kMaxUrlBytes = 1024;
  constexpr int kMaxPort = 65535;
  static const std::regex kPattern(
      R"((https?)://((?:\[([0-9a-fA-F:.]+)\]|([\w.-]+))(?::([1-9]\d{0,4}))?)([/?][!"$-~]*)?)");
  std::match_results<std::string_view::const_iterator> match;
  if (text.size() > kMaxUrlBytes || !std::regex_match(text.begin(), text.end(), match, kPattern) ||
      (match[5].matched && std::stoi(match[5]) > kMaxPort)) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("the URL must be http[s]://HOST[:PORT][/PATH], with at most {} ASCII "
                              "characters, and without spaces, a user name or a fragment",
                              kMaxUrlBytes));
  }
  HttpUrl url{.uses_tls = match[1] == "https",
              .host = match[3].matched ? match[3] : match[4],
              .port = match[5],
              .authority = match[2],
              .target = match[6]};
  if (url.port.empty()) url.port = url.uses_tls ? "443" : "80";
  if (!url.target.starts_with('/')) url.target.insert(0, "/");
  return url;
}

std::string HttpUrl::format_origin() const {
  return fmt::format("{}://{}", uses_tls ? "https" : "http", authority);
}

}  // namespace picket
