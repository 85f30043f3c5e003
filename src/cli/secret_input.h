// Reads and checks the credentials that an operator supplies. Both functions throw StatusError.
#pragma once

#include <string>

namespace picket {

// `path` is the value of --secret-file. "-" is standard input.
std::string read_secret(const std::string& path);
void check_access_key_id(const std::string& id);

}  // namespace picket
