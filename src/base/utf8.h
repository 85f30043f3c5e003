#pragma once

#include <boost/locale/utf.hpp>
#include <string_view>

namespace picket {

// Overlong forms and surrogates are invalid. NUL is valid.
inline bool is_valid_utf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const auto* position = text.begin(); position != text.end();) {
    const utf::code_point code_point = utf::utf_traits<char>::decode(position, text.end());
    if (code_point == utf::illegal || code_point == utf::incomplete) return false;
  }
  return true;
}

}  // namespace picket
