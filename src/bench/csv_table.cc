#include "bench/csv_table.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <numeric>
#include <optional>

#include "bench/files.h"

namespace picket::bench {
namespace {

constexpr size_t kMaxTitleLineCount = 20;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

using Row = std::vector<std::string>;

class RowParser {
 public:
  explicit RowParser(char delimiter) {
    csv_init(&parser_, CSV_STRICT);
    csv_set_delim(&parser_, delimiter);
    csv_set_space_func(&parser_, [](unsigned char byte) -> int { return byte == ' '; });
  }
  RowParser(const RowParser&) = delete;
  RowParser& operator=(const RowParser&) = delete;
  ~RowParser() { csv_free(&parser_); }

  // Appends the rows that end in `line` to `rows`. Returns false for a misplaced quote.
  bool parse_line(std::string line) {
    line += '\n';
    return csv_parse(&parser_, line.data(), line.size(), on_field, on_row_end, this) == line.size();
  }
  bool is_inside_quotes() {
    return csv_fini(&parser_, nullptr, on_row_end, this) != 0 || !rows.empty();
  }

  std::vector<Row> rows;

 private:
  static void on_field(void* bytes, size_t size, void* context) {
    static_cast<RowParser*>(context)->row_.emplace_back(
        std::string_view(static_cast<const char*>(bytes), size));
  }
  static void on_row_end(int /*terminator*/, void* context) {
    auto* parser = static_cast<RowParser*>(context);
    parser->rows.push_back(std::exchange(parser->row_, {}));
  }

  csv_parser parser_{};
  Row row_;
};

struct Layout {
  char delimiter = ',';
  size_t first_line_index = 0;
  size_t column_count = 0;
  std::vector<size_t> column_indexes;
};

std::optional<std::vector<size_t>> match_header(const Row& row,
                                                std::span<const std::string_view> column_names) {
  std::vector<size_t> indexes;
  for (const std::string_view name : column_names) {
    const auto found = std::ranges::find_if(row, [&](const std::string& field) {
      if (field.size() > 2 * name.size() + 4) return false;
      const std::string trimmed = boost::trim_copy_if(field, boost::is_any_of("# \t"));
      return boost::iequals(boost::replace_all_copy(trimmed, " ", "_"), name);
    });
    if (found == row.end()) return {};
    indexes.push_back(found - row.begin());
  }
  return indexes;
}

Layout find_layout(const std::vector<std::string>& lines,
                   std::span<const std::string_view> column_names) {
  for (size_t index = 0; index < lines.size(); ++index) {
    for (const char delimiter : {',', ';', '\t', '|'}) {
      RowParser parser(delimiter);
      if (!parser.parse_line(lines[index]) || parser.rows.empty()) continue;
      if (auto indexes = match_header(parser.rows.front(), column_names)) {
        return {delimiter, index, parser.rows.front().size(), std::move(*indexes)};
      }
    }
  }
  Layout layout{.column_count = column_names.size(),
                .column_indexes = std::vector<size_t>(column_names.size())};
  std::iota(layout.column_indexes.begin(), layout.column_indexes.end(), 0);
  return layout;
}

Status process_row(Row& row, const Layout& layout, std::span<const std::string_view> column_names,
                   const RowHandler& handle_row) {
  while (!row.empty() && row.back().empty()) row.pop_back();
  if (row.empty() || (row.size() == 1 && row[0].starts_with('#')) ||
      match_header(row, column_names)) {
    return {};
  }
  if (row.size() > layout.column_count) {
    return {StatusCode::kInvalidArgument,
            fmt::format("{} fields, expected {}; quote a field that contains {:?}", row.size(),
                        layout.column_count, layout.delimiter)};
  }
  row.resize(layout.column_count);
  Row fields;
  for (const size_t index : layout.column_indexes) fields.push_back(std::move(row[index]));
  return handle_row(fields);
}

}  // namespace

Status read_csv_table(std::istream& input, const std::string& file_name,
                      std::span<const std::string_view> column_names,
                      const RowHandler& handle_row) {
  std::vector<std::string> first_lines;
  std::string line;
  while (first_lines.size() <= kMaxTitleLineCount && std::getline(input, line)) {
    first_lines.push_back(
        line.substr(line.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
  }
  const Layout layout = find_layout(first_lines, column_names);
  RowParser parser(layout.delimiter);
  size_t index = layout.first_line_index;
  const auto make_error = [&](std::string_view message) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("{} line {}: {} (the columns are {})", file_name, index + 1, message,
                              fmt::join(column_names, ",")));
  };
  for (; index < first_lines.size() || std::getline(input, line); ++index) {
    const std::string& text = index < first_lines.size() ? first_lines[index] : line;
    if (text.find('\0') != std::string::npos) return make_error("NUL byte; save the file as UTF-8");
    if (!parser.parse_line(text)) return make_error("misplaced quote");
    for (Row& row : parser.rows) {
      const Status status = process_row(row, layout, column_names, handle_row);
      if (!status.ok()) return make_error(status.message());
    }
    parser.rows.clear();
  }
  if (input.bad()) return make_file_error("read", file_name);
  return parser.is_inside_quotes() ? make_error("the file ends inside quotes") : Status();
}

}  // namespace picket::bench
