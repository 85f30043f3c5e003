// Recovers and uses a store whose index has arbitrary, changed or absent rows.
#include <fuzzer/FuzzedDataProvider.h>

#include "store/index/index_rows.h"
#include "store_fuzz_exercise.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace picket;
  FuzzedDataProvider input(data, size);
  test::SimulatedStore node;
  test::write_sample_store(node);
  MemoryIndexState::Entries& rows = node.index_state.entries;
  rows.erase(make_row_key(RowKind::kImageChecksum, 0));  // It would reject most inputs early.
  for (int count = 0; count < 8 && input.remaining_bytes() > 0; ++count) {
    const auto row = std::next(rows.begin(), input.ConsumeIntegral<uint8_t>() % rows.size());
    const std::string bytes = input.ConsumeRandomLengthString(256);
    switch (input.ConsumeIntegralInRange(0, 3)) {
      case 0:
        row->second += bytes;  // A later field of a message overrides an earlier one.
        break;
      case 1:
        row->second = bytes;
        break;
      case 2:
        rows.emplace(row->first.substr(0, input.ConsumeIntegral<uint8_t>()) + bytes, row->second);
        break;
      default:
        if (rows.size() > 1) rows.erase(row);
    }
  }
  test::exercise_store(node);
  return 0;
}
