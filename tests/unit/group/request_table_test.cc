#include "group/request_table.h"

#include <gtest/gtest.h>

namespace picket {
namespace {

RequestTable make_table(uint64_t record_count) {
  RequestTable table;
  for (uint64_t sequence = 1; sequence <= record_count; ++sequence) {
    proto::LogEntry entry;
    entry.set_type(proto::ENTRY_DELETE);
    entry.set_client_id(7);
    entry.set_request_sequence(100 + sequence);
    entry.set_origin_bound_ns(static_cast<int64_t>(10 * (sequence - 1)));
    set_version(*entry.mutable_object(), {Epoch{1}, sequence});
    table.add_entry(entry, {});
  }
  table.set_indexed(true);
  return table;
}

TEST(RequestTable, ForgetsTruncatedEntries) {
  RequestTable table = make_table(3);
  table.remove_after(2);
  EXPECT_EQ(table.find_result({7, 102}).value_or(WriteResult()).version, (Version{Epoch{1}, 2}));
  EXPECT_FALSE(table.find_result({7, 103}));
}

TEST(RequestTable, KeepsRecordsBeyondTheLongestTimeoutAndUntilApplied) {
  RequestTable table = make_table(3);
  EXPECT_EQ(table.expire_records(3, TimePoint(kMaxRequestTimeout * 11 / 10)), 0);
  EXPECT_EQ(table.expire_records(2, TimePoint(std::chrono::hours(1))), 1);
  EXPECT_FALSE(table.find_result({7, 101}));
  EXPECT_TRUE(table.find_result({7, 102}));
}

// Otherwise the first write to an idle group would make the table refuse the other pending ones.
TEST(RequestTable, KeepsAnOldRecordUntilItsSuccessorIsOld) {
  RequestTable table = make_table(1);
  const TimePoint now(std::chrono::hours(1));
  proto::LogEntry entry;
  entry.set_type(proto::ENTRY_DELETE);
  entry.set_origin_bound_ns(1);
  set_version(*entry.mutable_object(), {Epoch{2}, 2});
  table.add_entry(entry, now);
  EXPECT_EQ(table.expire_records(2, now + kMaxRequestTimeout), 0);
  EXPECT_FALSE(table.may_have_expired({7, 101}, {Epoch{1}, 5}));
  EXPECT_EQ(table.expire_records(2, now + 2 * kMaxRequestTimeout), 1);
  EXPECT_TRUE(table.may_have_expired({7, 101}, {Epoch{1}, 5}));
}

// The entries were logged at ten a second, and all arrive at once.
TEST(RequestTable, KeepsOnlyTheRecentRecordsOfACatchUp) {
  constexpr Duration kInterval = std::chrono::milliseconds(100);
  constexpr uint64_t kCount = 10'000;
  RequestTable table;
  for (uint64_t sequence = 1; sequence <= kCount; ++sequence) {
    proto::LogEntry entry;
    entry.set_type(proto::ENTRY_DELETE);
    entry.set_client_id(7);
    entry.set_request_sequence(sequence);
    // The second interval begins at sequence 5,001, on another clock.
    const int64_t step_count = static_cast<int64_t>(sequence % (kCount / 2 + 1));
    entry.set_origin_bound_ns(std::max<int64_t>(kInterval.count() * step_count, 1));
    set_version(*entry.mutable_object(), {Epoch{sequence <= kCount / 2 ? 1U : 2U}, sequence});
    table.add_entry(entry, {});
  }
  EXPECT_EQ(table.expire_records(100, {}), 99);
  table.expire_records(kCount, {});
  const uint64_t kept_count = (RequestTable::kRetention + kMaxRequestTimeout) / kInterval;
  EXPECT_NEAR(table.size(), kept_count, 2);
  table.set_indexed(true);
  const Duration newest_origin = kInterval * (kCount / 2 - 1);
  const Duration oldest_origin = newest_origin - RequestTable::kRetention - kMaxRequestTimeout;
  EXPECT_FALSE(table.may_have_expired({7, kCount + 1}, {Epoch{2}, oldest_origin.count()}));
  EXPECT_TRUE(table.may_have_expired({7, 1}, {Epoch{1}, 1}));
}

TEST(RequestTable, KnowsWhichOriginsMayHaveExpired) {
  RequestTable table = make_table(3);
  EXPECT_FALSE(table.may_have_expired({7, 101}, {Epoch{1}, 5}));
  EXPECT_EQ(table.expire_records(3, TimePoint(std::chrono::hours(1))), 2);
  RequestTable copy;
  copy.reset(table.export_records(3), {});
  EXPECT_TRUE(copy.may_have_expired({7, 101}, {Epoch{1}, 20}));
  EXPECT_FALSE(copy.may_have_expired({7, 101}, {Epoch{1}, 21}));
  EXPECT_FALSE(copy.may_have_expired({7, 101}, {Epoch{2}, 1}));
}

TEST(RequestTable, KnowsWhichIdsItHasRemovedUntilTheyAreOfTooManyClients) {
  RequestTable table = make_table(3);
  const TimePoint now(std::chrono::hours(1));
  const WriteOrigin origin(Epoch{1}, 5);
  table.expire_records(3, now);
  EXPECT_TRUE(table.may_have_expired({7, 102}, origin));
  EXPECT_FALSE(table.may_have_expired({7, 104}, origin));
  EXPECT_FALSE(table.may_have_expired({8, 1}, origin));
  for (uint64_t sequence = 4; sequence < RequestTable::kMaxExpiredClientCount + 6; ++sequence) {
    proto::LogEntry entry;
    entry.set_type(proto::ENTRY_DELETE);
    entry.set_client_id(100 + sequence);
    entry.set_origin_bound_ns(30);
    set_version(*entry.mutable_object(), {Epoch{1}, sequence});
    table.add_entry(entry, {});
  }
  table.expire_records(UINT64_MAX, now);
  EXPECT_TRUE(table.may_have_expired({7, 102}, origin));
  EXPECT_TRUE(table.may_have_expired({8, 1}, origin));
}

TEST(RequestTable, SnapshotCarriesOnlyAppliedRecords) {
  RequestTable copy;
  copy.reset(make_table(3).export_records(2), {});
  copy.set_indexed(true);
  EXPECT_TRUE(copy.find_result({7, 102}));
  EXPECT_FALSE(copy.find_result({7, 103}));
}

}  // namespace
}  // namespace picket
