#include "simulation/simulator/source_markers.h"

#include <filesystem>
#include <fstream>
#include <iterator>

namespace picket::sim {

std::set<std::string> find_marker_names(const std::string& macro) {
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(PICKET_SOURCE_DIRECTORY)) {
    if (!entry.is_regular_file() || entry.path().filename() == "test_hooks.h") {
      continue;
    }
    std::ifstream file(entry.path());
    const std::string text(std::istreambuf_iterator<char>(file), {});
    for (size_t offset = text.find(macro + "("); offset != std::string::npos;
         offset = text.find(macro + "(", offset + 1)) {
      const size_t start = text.find('"', offset) + 1;
      names.insert(text.substr(start, text.find('"', start) - start));
    }
  }
  return names;
}

}  // namespace picket::sim
