#include "cli/secret_input.h"

#include <algorithm>
#include <iostream>

#include "config/small_file.h"
#include "config/status_error.h"

namespace picket {
namespace {

constexpr size_t kMinSecretBytes = 8;

bool is_printable_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](char byte) { return byte > ' ' && byte <= '~'; });
}

}  // namespace

std::string read_secret(const std::string& path) {
  std::string text;
  if (path == "-") {
    std::getline(std::cin, text);
    if (text.ends_with('\r')) text.pop_back();
  } else {
    text = get_or_throw(read_secret_file(path));
  }
  if (text.size() < kMinSecretBytes || !is_printable_ascii(text)) {
    throw_error(
        StatusCode::kInvalidArgument,
        "--secret-file {:?} must hold only the secret: at least {} ASCII characters, without "
        "spaces or a byte order mark",
        path, kMinSecretBytes);
  }
  return text;
}

void check_access_key_id(const std::string& id) {
  // A signature separates its fields with these characters.
  if (!is_printable_ascii(id) || id.find_first_of("/:,") != std::string::npos) {
    throw_error(StatusCode::kInvalidArgument,
                "the id {:?} must be ASCII without spaces, '/', ':' and ','", id);
  }
}

}  // namespace picket
