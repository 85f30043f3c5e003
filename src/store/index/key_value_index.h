// The ordered key-value map under the object index. Every call may block, so the store makes them
// only during start-up and through Runtime::run_in_background(). Reads may run on any thread,
// concurrently with each other and with one write and one flush.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "picket/result.h"

namespace picket {

struct IndexChange {
  enum class Type : uint8_t { kPut, kRemove };
  Type type = Type::kPut;
  std::string key;
  std::string value;
};

struct VerifiedIndexFile {
  std::string name;  // Empty if no file was left.
  uint64_t size_bytes = 0;
};

// Every failure that means damaged or missing index files has the code kCorruption.
class IndexReader {
 public:
  using Values = std::vector<std::optional<std::string>>;
  // Returns false to end the scan.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~IndexReader() = default;
  // Returns one element for each of `keys`, all from one instant.
  virtual Result<Values> get_values(std::span<const std::string_view> keys) = 0;
  // Visits the keys in [begin, end) in order, as of one instant.
  virtual Status scan_range(std::string_view begin, std::string_view end, const Visitor& visit) = 0;
  // Like scan_range(), for a range that no checksum covers. An implementation whose iterator could
  // omit keys verifies the result, and fails if it cannot.
  virtual Status scan_verified_range(std::string_view begin, std::string_view end,
                                     const Visitor& visit) {
    return scan_range(begin, end, visit);
  }
};

class KeyValueIndex : public IndexReader {
 public:
  // Creates an empty index if there is none. It may delete files that the index does not refer to.
  virtual Status open() = 0;
  // Allows reads, and changes no data of an existing index. Call open() or reset() afterwards.
  virtual Status open_read_only() { return open(); }
  // The read error of a journal file that open_read_only() skipped. The index may then lack flushed
  // writes, and open() discards them.
  [[nodiscard]] virtual Status get_journal_error() { return {}; }
  // Replaces the index, open or not, with an empty and open one. The old data is set aside.
  virtual Status reset() = 0;
  // Applies `changes` atomically and in order. A crash keeps a prefix of the calls that includes
  // every call that returned before a successful flush() began.
  virtual Status write(std::span<const IndexChange> changes) = 0;
  // After kNoSpace the index stays usable, and the call may be repeated.
  virtual Status flush() = 0;
  // Verifies the file after `previous_name` (empty for the first), bypassing every cache. Files
  // written since the first call may be skipped. A missing file yields kIoError, because its
  // directory may only be unmounted.
  virtual Result<VerifiedIndexFile> verify_next_file(const std::string& /*previous_name*/) {
    return VerifiedIndexFile{};
  }
  // The result may outlive the index, and only then can destroying it block.
  virtual std::shared_ptr<IndexReader> create_snapshot() = 0;
  // The same, for scans that need scan_verified_range().
  virtual std::shared_ptr<IndexReader> create_verified_snapshot() { return create_snapshot(); }
  // Does not block. It may lag behind the truth.
  [[nodiscard]] virtual uint64_t get_disk_bytes() const = 0;
  // Whether the index uses the space that it keeps for deletes on a full file system.
  // Does not block.
  [[nodiscard]] virtual bool is_space_short() const { return false; }
  // While is_space_short(), the share of that space that a flush needs, and otherwise 0. Above 1,
  // a flush may fail with kNoSpace. Does not block.
  [[nodiscard]] virtual double get_journal_fill() const { return 0; }
  // While this is set, a flush starts a compaction after far fewer removals. Does not block.
  virtual void set_early_compaction(bool /*is_enabled*/) {}
  // Whether a flush could lower get_disk_bytes(). Does not block.
  [[nodiscard]] virtual bool may_shrink_by_flush() const { return false; }
};

}  // namespace picket
