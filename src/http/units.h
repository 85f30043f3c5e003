// Formats quantities for people, on the status page and in the output of commands.
#pragma once

#include <string>

namespace picket {

std::string format_bytes(double bytes);
std::string format_duration(double duration_s);

}  // namespace picket
