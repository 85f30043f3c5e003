#include "bench/csv_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <sstream>

namespace picket::bench {
namespace {

// Returns the rows as "key=size ", or the error.
std::string read_table(const std::string& text) {
  constexpr std::array<std::string_view, 2> kColumns{"key", "size"};
  std::istringstream input(text);
  std::string rows;
  const Status status = read_csv_table(input, "preload.csv", kColumns, [&](auto& fields) {
    rows += fields[0] + "=" + fields[1] + " ";
    return Status();
  });
  return status.ok() ? rows : status.message();
}

TEST(CsvTableTest, ReadsTheFormsThatSpreadsheetsSave) {
  for (const char* text : {
           "key,size\na,1\nb,2\n",
           "a,1\nb,2",
           "\xEF\xBB\xBFkey,size\r\na,1\r\nb,2\r\n",
           "sep=;\nKey;Size\na;1\n;\n\nb;2\n",
           "Photos of \"May\"\n\nsize\tnote\tkey\n1\t\ta\n2\tx\tb\n",
           "\"key\", \"size\",\n \"a\" , 1,\n# a comment\nkey,size\nb,2,,\n",
           "key,size\ra,1\rb,2\r",
       }) {
    EXPECT_EQ(read_table(text), "a=1 b=2 ") << text;
  }
}

TEST(CsvTableTest, QuotedFieldsKeepTheirText) {
  EXPECT_EQ(read_table("key,size\n\" a,\"\"b\"\"\nc\",1\n#d,2\n"), " a,\"b\"\nc=1 #d=2 ");
}

TEST(CsvTableTest, AnErrorNamesTheLineAndTheCause) {
  using testing::HasSubstr;
  EXPECT_THAT(read_table("key,size\na,1\nb,4,096\n"), HasSubstr("preload.csv line 3: 3 fields"));
  EXPECT_THAT(read_table("key,size\n\"a\"b,1\n"), HasSubstr("line 2: misplaced quote"));
  EXPECT_THAT(read_table("key,size\n\"a,1\n"), HasSubstr("ends inside quotes"));
  EXPECT_THAT(read_table(std::string("k\0e\0y\0", 6)), HasSubstr("UTF-8"));
}

}  // namespace
}  // namespace picket::bench
