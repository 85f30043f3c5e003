#include "bench/history_store.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

namespace picket::bench {
namespace {

std::string make_line(std::string_view op, std::string_view value, int start_ns,
                      std::string_view rest = R"("outcome": "ok")") {
  return fmt::format(
      R"({{"client": 3, "op": "{}", "key": "a", "value": {}, "start_ns": {}, "end_ns": {}, {}}})"
      "\n",
      op, value, start_ns, start_ns + 1, rest);
}

// Returns the error, the explanation of a violation, or "linearizable".
std::string check_files(const std::vector<std::string>& texts) {
  HistoryStore store;
  for (const std::string& text : texts) {
    std::istringstream input(text);
    if (const Status status = store.read_lines(input, "h"); !status.ok()) return status.message();
  }
  const HistorySummary summary = store.check_keys({});
  return summary.explanations.empty() ? "linearizable" : summary.explanations.front();
}

TEST(HistoryStoreTest, AViolationMaySpanFiles) {
  const std::string writes =
      make_line("put", "\"x\"", 0) + "\r\n" + make_line("delete", "null", 10);
  EXPECT_EQ(check_files({writes, make_line("get", "\"x\"", 5)}), "linearizable");
  EXPECT_THAT(check_files({writes, make_line("get", "\"x\"", 20)}),
              testing::EndsWith("[20, 21] client 3: get -> \"x\""));
}

TEST(HistoryStoreTest, OnlyAMarkedReadMayReturnAValueWithoutAPut) {
  const std::string marked =
      make_line("get", "\"x\"", 5, R"("outcome": "ok", "preexisting": true)");
  EXPECT_THAT(check_files({make_line("get", "\"x\"", 5)}), testing::HasSubstr("no put wrote"));
  EXPECT_EQ(check_files({marked}), "linearizable");
  EXPECT_NE(check_files({make_line("put", "\"y\"", 0), marked}), "linearizable");
  EXPECT_NE(check_files({make_line("put", "\"x\"", 0, R"("outcome": "failed")"), marked}),
            "linearizable");
}

TEST(HistoryStoreTest, ReadsConditions) {
  const auto make_put = [](std::string_view outcome) {
    return make_line("put", "\"y\"", 5,
                     fmt::format(R"("outcome": "{}", "if_value": null)", outcome));
  };
  EXPECT_EQ(check_files({make_line("put", "\"x\"", 0), make_put("condition_failed")}),
            "linearizable");
  EXPECT_NE(check_files({make_line("put", "\"x\"", 0), make_put("ok")}), "linearizable");
}

TEST(HistoryStoreTest, AnErrorNamesTheLineAndTheField) {
  const std::string valid = make_line("get", "null", 0);
  EXPECT_EQ(check_files({valid + make_line("put", "null", 0)}),
            "h line 2: \"value\" must be a string");
  EXPECT_THAT(check_files({make_line("cas", "null", 0)}), testing::HasSubstr("\"op\" is \"cas\""));
  EXPECT_THAT(check_files({valid + valid.substr(0, 30)}), testing::StartsWith("h line 2: "));
}

}  // namespace
}  // namespace picket::bench
