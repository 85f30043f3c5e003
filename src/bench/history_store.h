// The history of many keys, read from files or recorded in memory, and its check.
#pragma once

#include <istream>
#include <string>
#include <unordered_map>
#include <vector>

#include "bench/history/checker.h"
#include "picket/result.h"

namespace picket::bench {

struct HistorySummary {
  static constexpr size_t kMaxExplanationCount = 5;

  size_t operation_count = 0;
  size_t key_count = 0;
  size_t violation_count = 0;  // Both counts are of keys.
  size_t undecided_count = 0;
  std::vector<std::string> explanations;
};

class HistoryStore {
 public:
  // `is_preexisting` marks a read of a value from an earlier run, which may be the initial state.
  void add_operation(const std::string& key, const history::Operation& operation,
                     bool is_preexisting);
  // Reads one JSON object from each line. `name` labels errors.
  Status read_lines(std::istream& input, const std::string& name);

  [[nodiscard]] HistorySummary check_keys(const history::CheckOptions& options) const;

 private:
  struct KeyHistory {
    std::vector<history::Operation> operations;
    std::vector<history::Value> preexisting_values;
  };

  // Throws an exception that names the invalid field.
  void parse_line(const std::string& line);
  history::Value intern_value(const std::string& text);

  std::unordered_map<std::string, KeyHistory> keys_;
  std::unordered_map<std::string, history::Value> values_;
  std::vector<const std::string*> value_texts_;  // Of values from files, indexed by value - 1.
};

}  // namespace picket::bench
