// The text encodings and time formats of HTTP and S3.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace picket::gateway {

using WallTime = std::chrono::system_clock::time_point;
using WallSeconds = std::chrono::sys_seconds;

std::string to_lower_case(std::string_view text);
std::string_view trim_whitespace(std::string_view text);
// Removes the text up to the first `separator` and the separator from `text`, and returns the
// former.
std::string_view take_until(std::string_view& text, char separator);
// Returns the trimmed items that are not empty.
std::vector<std::string_view> split_items(std::string_view text, char separator);
std::string_view remove_quotes(std::string_view text);

bool is_header_name(std::string_view text);
// False for a control character other than tab.
bool is_header_value(std::string_view text);

std::string encode_hex(std::string_view bytes);
std::string encode_base64(std::string_view bytes);
std::optional<std::string> decode_hex(std::string_view text);
std::optional<std::string> decode_base64(std::string_view text);

enum class UriPart : uint8_t { kPath, kQuery };
// Escapes all but RFC 3986's unreserved characters and, in a path, '/'.
std::string encode_uri(std::string_view text, UriPart part);
// As in S3, '+' is a space, also in a path. Throws S3Error for a malformed escape, unless
// `is_strict` is false, which keeps its text.
std::string decode_uri(std::string_view text, bool is_strict = true);

std::string format_http_time(WallTime time);     // Sun, 06 Nov 1994 08:49:37 GMT
std::string format_iso_time(WallTime time);      // 1994-11-06T08:49:37.000Z
std::string format_compact_time(WallTime time);  // 19941106T084937Z
// As format_iso_time(), which rounds down to a second, but with the milliseconds.
std::string format_millisecond_time(WallTime time);
// Also accepts the two obsolete formats of RFC 9110, section 5.6.7.
std::optional<WallSeconds> parse_http_time(std::string_view text);
std::optional<WallSeconds> parse_iso_time(std::string_view text);
std::optional<WallSeconds> parse_compact_time(std::string_view text);

}  // namespace picket::gateway
