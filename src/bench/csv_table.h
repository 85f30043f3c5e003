// Reads named columns from a CSV file, as programs and spreadsheets save it.
//
// The file is UTF-8. A header, in any case and column order and with a comma, semicolon, tab or
// bar between its names, may follow a few title lines. Without one, the file has exactly the given
// columns, separated by commas. Empty rows, comment rows (`#`) and repeated headers are skipped.
#pragma once

#include <functional>
#include <istream>
#include <span>
#include <string>
#include <vector>

#include "picket/result.h"

namespace picket::bench {

// Receives one field for each of the requested columns. Fields beyond a row's end are empty.
using RowHandler = std::function<Status(std::vector<std::string>& fields)>;

// Errors, those of `handle_row` included, name `file_name` and the line.
Status read_csv_table(std::istream& input, const std::string& file_name,
                      std::span<const std::string_view> column_names, const RowHandler& handle_row);

}  // namespace picket::bench
