#include "gateway/protocol/text.h"

#include <fmt/compile.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ctime>

#include "gateway/protocol/s3_error.h"
#include "net/openssl.h"

namespace picket::gateway {
namespace {

namespace chrono = std::chrono;

bool is_alphanumeric(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9');
}

std::optional<char> decode_hex_byte(std::string_view digits) {
  uint8_t value = 0;
  const char* end = std::from_chars(digits.begin(), digits.end(), value, 16).ptr;
  if (digits.size() != 2 || end != digits.end()) return std::nullopt;
  return static_cast<char>(value);
}

// Returns the time at the start of `text`, and leaves the rest in `text`.
std::optional<WallSeconds> take_time(std::string_view& text, const char* format) {
  const std::string terminated(text);
  std::tm fields{};
  const char* end = strptime(terminated.c_str(), format, &fields);
  if (end == nullptr) return std::nullopt;
  const chrono::year_month_day date(chrono::year(fields.tm_year + 1900),
                                    chrono::month(fields.tm_mon + 1), chrono::day(fields.tm_mday));
  if (!date.ok()) return std::nullopt;
  text.remove_prefix(end - terminated.c_str());
  return chrono::sys_days(date) + chrono::hours(fields.tm_hour) + chrono::minutes(fields.tm_min) +
         chrono::seconds(fields.tm_sec);
}

// gmtime_r() would take a process-wide lock.
struct CivilTime {
  explicit CivilTime(WallTime time)
      : day(chrono::floor<chrono::days>(time)),
        date(day),
        clock(chrono::floor<chrono::seconds>(time - day)) {}

  chrono::sys_days day;
  chrono::year_month_day date;
  chrono::hh_mm_ss<chrono::seconds> clock;
};

void write_digits(std::string& text, size_t offset, size_t digit_count, uint64_t value) {
  for (; digit_count > 0; value /= 10) {
    text[offset + --digit_count] = static_cast<char>('0' + (value % 10));
  }
}

// Writes the year, month and day at the start of `text`.
void write_date(std::string& text, const CivilTime& time, size_t separator_length) {
  write_digits(text, 0, 4, int{time.date.year()});
  write_digits(text, 4 + separator_length, 2, unsigned{time.date.month()});
  write_digits(text, 6 + (2 * separator_length), 2, unsigned{time.date.day()});
}

void write_clock(std::string& text, size_t offset, const CivilTime& time, size_t stride = 3) {
  write_digits(text, offset, 2, time.clock.hours().count());
  write_digits(text, offset + stride, 2, time.clock.minutes().count());
  write_digits(text, offset + (2 * stride), 2, time.clock.seconds().count());
}

}  // namespace

std::string to_lower_case(std::string_view text) {
  std::string result(text);
  for (char& character : result) {
    if (character >= 'A' && character <= 'Z') character += 'a' - 'A';
  }
  return result;
}

std::string_view trim_whitespace(std::string_view text) {
  while (text.starts_with(' ') || text.starts_with('\t')) text.remove_prefix(1);
  while (text.ends_with(' ') || text.ends_with('\t')) text.remove_suffix(1);
  return text;
}

std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view item = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), item.size() + 1));
  return item;
}

std::vector<std::string_view> split_items(std::string_view text, char separator) {
  std::vector<std::string_view> items;
  while (!text.empty()) {
    const std::string_view item = trim_whitespace(take_until(text, separator));
    if (!item.empty()) items.push_back(item);
  }
  return items;
}

std::string_view remove_quotes(std::string_view text) {
  const bool is_quoted = text.size() >= 2 && text.starts_with('"') && text.ends_with('"');
  return is_quoted ? text.substr(1, text.size() - 2) : text;
}

bool is_header_name(std::string_view text) {
  constexpr std::string_view kSymbols = "-_.!#$%&'*+^`|~";
  return !text.empty() && std::ranges::all_of(text, [&](char character) {
    return is_alphanumeric(character) || kSymbols.find(character) != std::string_view::npos;
  });
}

bool is_header_value(std::string_view text) {
  return std::ranges::none_of(
      text, [](unsigned char byte) { return (byte < ' ' && byte != '\t') || byte == 0x7f; });
}

std::string encode_hex(std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text(bytes.size() * 2, '\0');
  for (size_t index = 0; index < bytes.size(); ++index) {
    text[2 * index] = kDigits[static_cast<uint8_t>(bytes[index]) >> 4];
    text[(2 * index) + 1] = kDigits[bytes[index] & 15];
  }
  return text;
}

std::optional<std::string> decode_hex(std::string_view text) {
  std::string bytes;
  for (size_t index = 0; index < text.size(); index += 2) {
    const std::optional<char> byte = decode_hex_byte(text.substr(index, 2));
    if (!byte) return std::nullopt;
    bytes += *byte;
  }
  return bytes;
}

std::string encode_base64(std::string_view bytes) {
  std::string text(((bytes.size() + 2) / 3 * 4) + 1, '\0');
  text.resize(EVP_EncodeBlock(get_writable_data(text), get_unsigned_data(bytes),
                              static_cast<int>(bytes.size())));
  return text;
}

std::optional<std::string> decode_base64(std::string_view text) {
  if (text.empty()) return "";
  std::string bytes(text.size(), '\0');
  const int size = EVP_DecodeBlock(get_writable_data(bytes), get_unsigned_data(text),
                                   static_cast<int>(text.size()));
  if (size < 3) return std::nullopt;
  // OpenSSL counts the padding as data, and accepts it anywhere.
  bytes.resize(size - (text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0));
  if (encode_base64(bytes) != text) return std::nullopt;
  return bytes;
}

std::string encode_uri(std::string_view text, UriPart part) {
  std::string result;
  result.reserve(text.size());
  for (const char character : text) {
    if (is_alphanumeric(character) || character == '-' || character == '_' || character == '.' ||
        character == '~' || (character == '/' && part == UriPart::kPath)) {
      result += character;
    } else {
      result += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return result;
}

std::string decode_uri(std::string_view text, bool is_strict) {
  std::string result;
  result.reserve(text.size());
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      result += text[index] == '+' ? ' ' : text[index];
      continue;
    }
    const std::optional<char> byte = decode_hex_byte(text.substr(index + 1, 2));
    if (!byte && is_strict) {
      throw_s3_error(kInvalidUri, "{:?} is not a percent escape", text.substr(index, 3));
    }
    result += byte.value_or('%');
    if (byte) index += 2;
  }
  return result;
}

std::string format_http_time(WallTime time) {
  constexpr std::string_view kDays = "SunMonTueWedThuFriSat";
  constexpr std::string_view kMonths = "JanFebMarAprMayJunJulAugSepOctNovDec";
  const CivilTime civil(time);
  std::string text = "Day, 00 Mon 0000 00:00:00 GMT";
  kDays.copy(text.data(), 3, size_t{3} * chrono::weekday(civil.day).c_encoding());
  write_digits(text, 5, 2, unsigned{civil.date.day()});
  kMonths.copy(&text[8], 3, size_t{3} * (unsigned{civil.date.month()} - 1));
  write_digits(text, 12, 4, int{civil.date.year()});
  write_clock(text, 17, civil);
  return text;
}

// Whole seconds, so that a listing agrees with the Last-Modified header.
std::string format_iso_time(WallTime time) {
  const CivilTime civil(time);
  std::string text = "0000-00-00T00:00:00.000Z";
  write_date(text, civil, 1);
  write_clock(text, 11, civil);
  return text;
}

std::string format_millisecond_time(WallTime time) {
  constexpr size_t kSecondsSize = std::string_view("1994-11-06T08:49:37").size();
  std::string text = format_iso_time(time);
  text.resize(kSecondsSize);
  fmt::format_to(std::back_inserter(text), FMT_COMPILE(".{:03}Z"),
                 time.time_since_epoch() / std::chrono::milliseconds(1) % 1000);
  return text;
}

std::string format_compact_time(WallTime time) {
  const CivilTime civil(time);
  std::string text = "00000000T000000Z";
  write_date(text, civil, 0);
  write_clock(text, 9, civil, 2);
  return text;
}

std::optional<WallSeconds> parse_http_time(std::string_view text) {
  if (const auto time = take_time(text, "%a %b %d %H:%M:%S %Y")) {
    return text.empty() ? time : std::nullopt;
  }
  std::optional<WallSeconds> time = take_time(text, "%a, %d %b %Y %H:%M:%S ");
  if (!time) time = take_time(text, "%a, %d-%b-%y %H:%M:%S ");
  return text == "GMT" || text == "UTC" || text == "+0000" || text == "-0000" ? time : std::nullopt;
}

std::optional<WallSeconds> parse_iso_time(std::string_view text) {
  const std::optional<WallSeconds> time = take_time(text, "%Y-%m-%dT%H:%M:%S");
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(".0123456789")));
  return text == "Z" ? time : std::nullopt;
}

std::optional<WallSeconds> parse_compact_time(std::string_view text) {
  if (text.size() != std::string_view("19941106T084937Z").size()) return std::nullopt;
  const std::optional<WallSeconds> time = take_time(text, "%Y%m%dT%H%M%SZ");
  return text.empty() ? time : std::nullopt;
}

}  // namespace picket::gateway
