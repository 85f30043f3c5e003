// A node's storage: one segment log shared by all groups, and the object index.
//
// Threading: every call is made on the node's loop and none blocks. Unlike the Runtime, a read may
// call back before it returns (when memory has the answer); no other call does.
//
// Durability: calls that return a StorePosition are durable once get_durable_position() reaches
// it. Positions increase in call order, also across restarts, and recovery yields a prefix of
// those calls that includes every durable one. The store batches them itself (group commit).
//
// With Listener::allows_reordering, an append() need not wait for the large bodies of other groups.
// It is then durable once get_durable_position(group) reaches it, and recovery yields a prefix for
// each group. All other calls keep their order, and get_durable_position() counts the durable
// calls, so it still shows whether a disk has lost any.
//
// Space: with that option, an append() whose body has no space delays only the later calls of its
// own group, and every other call overtakes it. It waits until there is space, or the entry is
// committed (it is then stored without its body), or a later call replaces it (it is then omitted).
//
// Failure: after a failed write or sync the store calls Runtime::stop() and confirms nothing more.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/metrics.h"
#include "base/types.h"
#include "picket/buffer.h"
#include "picket/result.h"
#include "proto/object.pb.h"
#include "proto/report.pb.h"
#include "proto/space.pb.h"
#include "store/body_device/read_ticket.h"
#include "store/index/index_checksum.h"
#include "store/segments/body_location.h"

namespace picket {

class FragmentStore;

using StorePosition = uint64_t;

inline constexpr size_t kMaxStoredPeerCount = 256;
// A page of a snapshot must pass a narrow link before its receiver abandons the transfer.
inline constexpr uint64_t kMaxSnapshotPageBytes = uint64_t{64} << 10;

// All zero on an empty disk.
struct BootRecord {
  uint64_t cluster_id = 0;
  NodeId node{};
  uint32_t incarnation = 0;
  BootId boot_id{};
};

struct RecoveredEntry {
  proto::LogEntry entry;
  Buffer body;  // Loaded and verified for every put above commit_sequence; otherwise empty.
};

struct RecoveredGroup {
  GroupId group{};
  proto::LogBase base;              // The index reflects exactly the entries up to here.
  std::vector<RecoveredEntry> log;  // Gapless from base.sequence + 1. None is applied yet.
  uint64_t commit_sequence = 0;     // From base.sequence to the end of `log`.
  std::vector<proto::RequestRecord> requests;  // Of entries up to `base`, oldest first.
  // S14: set_rolled_back(true) is in force, or synced data of this group may have been lost to
  // damage. `log` then ends before the first damaged entry or uncommitted body. Damage that the
  // store finds stays reported, across restarts, until set_rolled_back(false).
  bool rolled_back = false;
  bool needs_snapshot = false;    // set_needs_snapshot() is in force. It implies `rolled_back`.
  bool has_failed_check = false;  // S21: since the last accept_scan() or install_snapshot().
  // Only for a replica that a split hands on in memory (S20e): this many entries of `log` are
  // applied, so the index and `requests` reflect them too.
  uint64_t applied_count = 0;
};

// S21: the records of a wrong index that its rebuild removed.
struct RetainedCopy {
  GroupId group{};
  GroupId alias{};  // Reads and scans of this group id return them.
};

struct RecoveredState {
  BootRecord boot;
  StorePosition position = 0;  // The durable position that recovery reached.
  // Synced data of unknown groups may have been lost: a group that is not in `groups` is rolled
  // back too. It stays set, across restarts, until the next write_boot_record() is durable.
  bool damaged = false;
  std::vector<RecoveredGroup> groups;
  std::vector<NodeId> peers;                  // As stored with `boot`.
  std::vector<RetainedCopy> retained_copies;  // Oldest first.
  Epoch map_epoch{};                          // Of the last durable set_map_epoch().
  uint32_t initial_group_count = 0;           // As stored with `boot`.
  uint32_t feature_version = 0;               // Likewise.
  std::string boot_details;                   // Likewise.
  uint64_t body_cluster_id = 0;  // Of the body directory, which may have outlived `boot`.
};

enum class Caching : uint8_t { kOn, kOff };

struct BodyRange {
  uint64_t offset = 0;
  uint64_t length = UINT64_MAX;
  // If more of the range lies within the object, the body is neither read nor returned.
  uint64_t max_bytes = UINT64_MAX;
  bool skips_body_directory = false;  // Likewise if the body would have to be read from there.

  [[nodiscard]] uint64_t get_length_within(uint64_t size) const {
    return offset < size ? std::min(length, size - offset) : 0;
  }
};

struct ReadResult {
  std::optional<proto::ObjectRecord> record;  // Empty if the key does not exist.
  // Empty if it was not requested, or is missing. A body whose read or checksum fails is missing
  // until it is restored or a later read succeeds.
  std::optional<Buffer> body;
  uint64_t unreadable_segment = 0;  // The segment of such a body, if its file exists.
  bool is_from_disk = false;        // `body` was not cached.
  // Ranges of this coded body are read so often that it should be assembled whole, and cached.
  bool is_worth_caching = false;
  bool is_body_omitted = false;  // By BodyRange::skips_body_directory.
};

// Says that the body of `record` waits for a body directory, for about `delay`. `ticket` exists
// until the read ends.
using BodyDelayCallback = std::function<void(const proto::ObjectRecord& record, Duration delay,
                                             const ReadTicketPointer& ticket)>;

struct ScanRequest {
  std::vector<GroupId> groups;
  std::string prefix;
  std::string start_after;
  uint32_t limit = 0;
  // If set, keys that are equal up to and including the first delimiter after `prefix` count as
  // one: the scan returns the first of them and skips the others.
  std::string delimiter;
  // With a prefix in KeySpace::kHistory: the scan also returns the current objects, under their
  // history keys, from the same instant.
  bool includes_current = false;
};

// One version among those of its key.
struct VersionPosition {
  proto::ObjectRecord record;  // With `is_current`.
  bool is_newest = false;
  bool is_only_version = false;
  // If it is the newest: the next version, unless that is a delete marker.
  std::optional<Version> previous_object;
  uint32_t newer_count = 0;       // Of the noncurrent objects that are newer.
  std::string newest_attributes;  // Unless `is_newest`: those of the newest object or marker.
};

// At most about 1 MiB. `truncated` implies that `records` is not empty.
struct RecordPage {
  std::vector<proto::ObjectRecord> records;  // In key order.
  bool truncated = false;
  std::optional<IndexCheck> check;  // Of all pages. Set in the last one of a snapshot.
};

struct ArchivePage {
  Epoch previous_epoch{};
  std::vector<proto::LogEntry> entries;  // Gapless. Empty if the archive lacks the first.
  uint64_t size_bytes = 0;
};

struct BucketTotals {
  uint64_t object_count = 0;     // Records in KeySpace::kObject.
  uint64_t body_bytes = 0;       // Of the bucket's records in every key space, missing bodies too.
  uint64_t history_count = 0;    // Records in KeySpace::kHistory.
  uint64_t versioned_count = 0;  // The current objects that have a version id.

  bool operator==(const BucketTotals&) const = default;
  BucketTotals& operator+=(const BucketTotals& other) {
    object_count += other.object_count;
    body_bytes += other.body_bytes;
    history_count += other.history_count;
    versioned_count += other.versioned_count;
    return *this;
  }
};

struct OutboxTotals {
  uint64_t row_count = 0;
  uint64_t size_bytes = 0;
  uint64_t gap_count = 0;

  bool operator==(const OutboxTotals&) const = default;
};

struct GroupDigest {
  IndexCheck check;
  bool retains_rows = false;  // S21: a retained table of the group or of an ancestor exists.
  uint64_t trace_count = 0;   // V9: the trace rows among the scanned rows.
};

struct VerifyProgress {
  uint64_t verified_bytes = 0;
  std::optional<std::string> next_start_after;
};

struct VerifyRequest {
  std::vector<GroupId> groups;
  BodyLocation start;                           // Bodies at lower locations are skipped.
  uint64_t min_round_size = uint64_t{1} << 19;  // Bodies for each scan of the index.
};

struct VerifyStep {
  uint64_t cost_bytes = 0;               // About what the step read.
  std::optional<GroupId> damaged_group;  // One of its bodies is now missing.
};

// Reads from the disk and verifies the bodies that were stored when it was created.
class BodyVerifier {
 public:
  using Done = std::function<void(Result<VerifyStep>)>;

  virtual ~BodyVerifier() = default;
  // Reads up to `byte_limit` bytes, or one body, or a part of the index. If the index fails, that
  // group is skipped. Call nothing else until `done`, which never runs at once.
  virtual void run_step(uint64_t byte_limit, Done done) = 0;
  // The `start` from which another verifier would complete the work. Empty at the end.
  [[nodiscard]] virtual std::optional<BodyLocation> get_resume_location() const = 0;
};

// What a node's periodic scrub needs after a restart. All zero on an empty disk.
struct ScrubSchedule {
  int64_t end_time_ms = 0;     // Wall time of the last scrub's end.
  BodyLocation next_location;  // The bodies at lower locations have been verified since.
};

// What both children have inherited (S20e), and what the copy of their rows has found (S20g).
struct SplitResult {
  std::vector<Version> log_versions;  // Of the durable entries that are not applied.
  bool lacks_rows = false;            // The children are rolled back, and need a snapshot.
  bool has_failed_check = false;
};

enum class SnapshotId : uint64_t {};

class Store {
 public:
  template <class T>
  using Done = std::function<void(Result<T>)>;

  struct Listener {
    std::function<void()> on_durable;  // get_durable_position() advanced.
    // get_missing_body_count() or is_missing_body_count_exact() of the group may have changed.
    std::function<void(GroupId)> on_missing_bodies_change;
    bool allows_reordering = false;
    // Whether the group's entry with this version is committed. It must not call the store.
    std::function<bool(GroupId, Version)> is_committed;
  };

  virtual ~Store() = default;

  // Call once, first. What it returns is durable (S3).
  virtual RecoveredState start(Listener listener) = 0;
  [[nodiscard]] virtual StorePosition get_durable_position() const = 0;
  [[nodiscard]] virtual StorePosition get_durable_position(GroupId group) const = 0;
  // No call with a higher position is durable.
  [[nodiscard]] virtual StorePosition get_highest_durable_position() const = 0;
  // `peers`, at most kMaxStoredPeerCount, `feature_version` and `details` are only stored with it.
  // `initial_group_count` (S20a) is needed before any split and any use of a child. 0 keeps the
  // stored one.
  virtual StorePosition write_boot_record(const BootRecord& boot, const std::vector<NodeId>& peers,
                                          uint32_t initial_group_count, uint32_t feature_version,
                                          std::string details) = 0;
  StorePosition write_boot_record(const BootRecord& boot, const std::vector<NodeId>& peers = {},
                                  uint32_t initial_group_count = 0, uint32_t feature_version = 0) {
    return write_boot_record(boot, peers, initial_group_count, feature_version, {});
  }

  // The log. A group is created by its first use.

  // Stores `entry`, which replaces any entries at and after its sequence; those are never applied
  // or committed ones. `commit_sequence` (at most the entry's sequence) is stored with it. A put
  // without `body` is committed, and its body is missing once it is applied.
  virtual StorePosition append(GroupId group, const proto::LogEntry& entry,
                               std::optional<Buffer> body, uint64_t commit_sequence) = 0;
  // Writes a large body to the body directory ahead of its entry, so that an append() of the same
  // Buffer in the next few seconds waits for no hard disk. `done` runs when that is as good as
  // done. Returns false, without `done`, if the body would not go to a body directory.
  virtual bool write_body_ahead(const Buffer& body, std::function<void()> done) = 0;
  // Applies the group's next entry, which is committed and durable, to the index, and adds its
  // request id to the persistent table. Every later read, scan and snapshot reflects it, but its
  // derived rows (entry_effects.h) may appear later in reads and scans. `body` is the appended
  // body, or empty if the caller no longer has it; it only feeds the cache, which shares its
  // memory, so it should not be a slice of a much larger buffer.
  virtual void apply(GroupId group, const proto::LogEntry& entry, const Buffer& body) = 0;
  // The request records up to `sequence` need not be recovered any more.
  virtual void trim_requests(GroupId group, uint64_t sequence) = 0;
  virtual StorePosition set_rolled_back(GroupId group, bool rolled_back) = 0;
  // Records that the group's index is wrong, and marks the group as rolled back. Only
  // install_snapshot() and remove_group() clear this flag, atomically with their other effects.
  // Until then set_rolled_back(false) has no effect; after an install it is still needed.
  virtual StorePosition set_needs_snapshot(GroupId group) = 0;
  // Erases all state of the group. It may be used again at once, and is then empty.
  virtual void remove_group(GroupId group) = 0;

  // The archive (S12): applied entries, for a member that lacks them. It survives a restart
  // together with the applied position, and ends with a snapshot's install.

  // `entries` are all applied entries after `base`. apply() adds the later ones.
  virtual void start_archive(GroupId group, Version base,
                             std::span<const proto::LogEntry> entries) = 0;
  virtual void stop_archive(GroupId group) = 0;
  // Returns the sequence of that `base`, unless the group has no archive.
  [[nodiscard]] virtual std::optional<uint64_t> find_archive_start(GroupId group) const = 0;
  // Reads the first entries after `sequence`, or none if a snapshot is far smaller than the rest.
  virtual void read_archive(GroupId group, uint64_t sequence, Done<ArchivePage> done) = 0;

  // Reads. Each reflects the index at one instant between the call and its callback. A history key
  // reads the version that it names, whether current or not.

  // If the record's version equals `known_version`, the body is not read.
  virtual void read(GroupId group, std::string_view key, bool include_body, Version known_version,
                    Done<ReadResult> done) = 0;
  // The same with `include_body`, but the result's body is only the part of `range` that lies
  // within the object. It is verified, and of a large body only the blocks in `range` are read.
  // `on_body_delay` may be empty. It runs at most once, before `done`.
  virtual void read_range(GroupId group, std::string_view key, BodyRange range,
                          Version known_version, BodyDelayCallback on_body_delay,
                          Done<ReadResult> done) = 0;
  // Reads the record and its body, and adds the body to no cache.
  virtual void read_once(GroupId group, std::string_view key, Done<ReadResult> done) = 0;
  // Lets the cache answer with `body`, which was assembled for the coded `record` of a read.
  virtual void cache_body(GroupId group, const proto::ObjectRecord& record, const Buffer& body) = 0;
  // Finds the version that `history_key` names. It stops counting at `max_newer_count`.
  virtual void find_version(GroupId group, std::string history_key, uint32_t max_newer_count,
                            Done<std::optional<VersionPosition>> done) = 0;
  // Merges the groups. Each key reflects one instant between the call and its callback.
  virtual void scan(ScanRequest request, Done<RecordPage> done) = 0;
  // Sums over `groups`, which are distinct, with one lookup for each.
  virtual void read_bucket_totals(std::vector<GroupId> groups, BucketId bucket,
                                  Done<BucketTotals> done) = 0;

  // The outbox (F1). These two lag behind apply() by one index batch.

  // Omits the subscriptions without rows.
  [[nodiscard]] virtual std::map<SubscriptionId, OutboxTotals> get_outbox_totals(
      GroupId group) const = 0;
  // Likewise, summed over every table of the disk.
  [[nodiscard]] virtual const std::map<SubscriptionId, uint64_t>& get_outbox_bytes() const = 0;

  // Snapshots (S12).

  // Freezes the group's index as it is now. It must be closed.
  virtual SnapshotId open_snapshot(GroupId group) = 0;
  // `start_after` is empty, or the last key of a page that was read earlier.
  virtual void read_snapshot(SnapshotId snapshot, std::string start_after,
                             Done<RecordPage> done) = 0;
  virtual void compute_digest(SnapshotId snapshot, Done<GroupDigest> done) = 0;
  // S21: if the group's newest digest failed its check, that scan replaces the stored totals.
  virtual void accept_scan(GroupId group) = 0;
  virtual void close_snapshot(SnapshotId snapshot) = 0;
  // Discards what was staged for the group. Staged records are invisible, and lost in a crash.
  virtual void reset_staging(GroupId group) = 0;
  // While the index's journal is nearly full, `done` waits for space or for reset_staging().
  virtual void stage_records(GroupId group, std::vector<proto::ObjectRecord> records,
                             std::function<void()> done) = 0;
  // Atomically replaces the group's index, request table and whole log with the staged records,
  // `requests` and an empty log at `base`. A record keeps the body that the old index held for the
  // same key and version; the others are missing. `done` runs when that is durable, and
  // get_durable_position() has then advanced. Until `done`, the caller does not append, apply,
  // stage or remove in this group, and reads may see either state. After set_needs_snapshot(), the
  // records that the snapshot lacks are retained with their bodies, for a quarter of the erase
  // time. No entry of the group may be waiting for space.
  virtual void install_snapshot(GroupId group, const proto::LogBase& base,
                                std::vector<proto::RequestRecord> requests,
                                std::function<void()> done) = 0;

  // Splits (S20).

  // Starts or continues to copy the group's rows in the background, so that split_group() need not.
  // Returns the copy's check while it is complete. It is lost in a crash.
  virtual std::optional<IndexCheck> prepare_split(GroupId group) = 0;
  // Discards that copy. Not for a group that split_group() was called for.
  virtual void cancel_split(GroupId group) = 0;
  // Atomically replaces the group by its two children, which get `requests` as their request
  // tables. It first waits for a running install and for the group's log, but discards staged
  // records and the entries that wait for space. The caller changes the group no more, apart from
  // restoring bodies, and uses neither child until `done`, which runs when the split is durable.
  virtual void split_group(GroupId group, std::vector<proto::RequestRecord> requests,
                           std::function<void(SplitResult)> done) = 0;

  // Missing bodies: records of the index whose body this node lacks.

  [[nodiscard]] virtual uint64_t get_missing_body_count(GroupId group) const = 0;
  // False while an applied entry without a body is not yet counted, and until a change from coded
  // to pending is in a checkpoint (E8).
  [[nodiscard]] virtual bool is_missing_body_count_exact(GroupId group) const = 0;
  virtual void list_missing_bodies(GroupId group, std::string start_after, uint32_t limit,
                                   Done<RecordPage> done) = 0;
  // Stores a body whose checksum the caller verified, unless its version has been removed by now.
  // The body stops counting as missing, and `done` runs, only once it would survive a power loss.
  virtual void restore_body(GroupId group, const proto::ObjectRecord& record, Buffer body,
                            std::function<void()> done) = 0;
  // Whether only unreadable bodies keep `segment`, and compaction has the space for their copies.
  [[nodiscard]] virtual bool can_release_segment(uint64_t segment) const = 0;
  // As restore_body(), for an unreadable body of `segment`, and into the space of compaction. Does
  // nothing unless can_release_segment(segment).
  virtual void replace_unreadable_body(uint64_t segment, GroupId group,
                                       const proto::ObjectRecord& record, Buffer body,
                                       std::function<void()> done) = 0;
  virtual std::shared_ptr<BodyVerifier> create_body_verifier(VerifyRequest request) = 0;
  // Reads the next file of the index from the disk and verifies it. Corruption stops the node.
  virtual void verify_index_file(std::string start_after, Done<VerifyProgress> done) = 0;
  [[nodiscard]] virtual ScrubSchedule get_scrub_schedule() const = 0;
  // Is durable after the next probe of the disk, or write_checkpoint().
  virtual void set_scrub_schedule(ScrubSchedule schedule) = 0;
  // Records the node's map, and whether a replica may be a kept copy in it (S17). Is durable
  // likewise. The first call follows the boot's set_rolled_back() calls.
  virtual void set_map_epoch(Epoch epoch, bool may_have_kept_copy) = 0;
  // Calls `done` once that epoch is durable, or never if the disk has no space for it.
  virtual void sync_map_epoch(std::function<void()> done) = 0;
  // S32: passes on the monitors' decision. Each start begins with ORPHANS_KEEP.
  virtual void set_orphan_release(proto::OrphanRelease release) = 0;

  // The fragments of erasure-coded bodies (fragment_store.h). RecoveredState omits their tables.
  virtual FragmentStore& get_fragments() = 0;

  // Space and health.

  // Its missing bodies may then be on the disk, and a read of one finds that out (S30).
  [[nodiscard]] virtual bool has_body_directory() const = 0;
  // Bytes that new bodies may take. The store keeps a reserve beyond this for deletes, peering,
  // in-flight entries and compaction, and append() uses it; if that runs out too, bodies wait.
  [[nodiscard]] virtual uint64_t get_available_bytes() const = 0;
  // The part of them that may be written before either device reaches kMaxFill.
  [[nodiscard]] virtual uint64_t get_headroom_bytes() const = 0;
  // Whether the device of the index is below kMaxFill.
  [[nodiscard]] virtual bool has_index_headroom() const = 0;
  // Whether the file system is full, and the index needs the rest of its journal for deletes.
  [[nodiscard]] virtual bool is_index_space_short() const = 0;
  [[nodiscard]] virtual proto::SpaceLevel get_space_level() const = 0;
  // Within this time, the store erases the bytes of a deleted body.
  [[nodiscard]] virtual Duration get_erase_time() const = 0;
  // Sets the rate that compaction may use while space is not short.
  virtual void set_compaction_rate(uint64_t bytes_per_s) = 0;
  // The store probes an idle disk itself.
  virtual proto::DiskReport get_disk_report() = 0;
  virtual void collect_metrics(MetricSink& sink) const = 0;
  // Writes a checkpoint, so that the next start replays nothing.
  virtual void write_checkpoint(std::function<void()> done) = 0;
};

}  // namespace picket
