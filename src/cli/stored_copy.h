// The selected replica in the data directory of a stopped node, as of the end of its log. Entries
// that the replica does not know to be committed count too, since clients may have been answered.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/group_layout.h"
#include "disk/file_disk.h"
#include "net/event_loop.h"
#include "store/entry_effects.h"
#include "store/store.h"
#include "store/store_settings.h"

namespace picket {

// Every call blocks, and throws StatusError for a failure.
class StoredCopy {
 public:
  // Returns the body of a pending or coded record from its fragments, if they suffice.
  using AssembleBody = std::function<std::optional<Buffer>(const proto::ObjectRecord&)>;

  // Recovers the store as a starting node does.
  StoredCopy(const std::string& data_directory, const std::string& body_directory,
             GroupLayout layout, AssembleBody assemble_body);

  [[nodiscard]] std::vector<GroupId> list_groups() const;
  // Whether the store has lost its index or a part of its log, and with it perhaps whole replicas.
  [[nodiscard]] bool is_damaged() const { return state_.damaged; }
  // A `retained_number` above 0 selects what that rebuild of the replica removed (S21) instead,
  // counted from the newest.
  void select_group(GroupId group, uint32_t retained_number);

  [[nodiscard]] uint64_t get_cluster_id() const { return state_.boot.cluster_id; }
  // The version of the log's last entry. Empty for a retained copy, which has no log.
  [[nodiscard]] std::optional<Version> get_last_version() const;
  // Whether the replica is known to have lost entries.
  [[nodiscard]] bool is_rolled_back() const;
  // S21: whether a scan of the replica's index matches its stored checksum.
  bool has_intact_index();
  // Visits the records in the index, and then those that the log changes.
  void visit_records(const std::function<void(const proto::ObjectRecord&)>& visit);
  // Empty if the disk lacks the body of `record`, or if that is damaged.
  std::optional<Buffer> read_body(const proto::ObjectRecord& record);
  // Looks in every copy of `group` and its ancestors on this disk, for a key that has only one
  // possible body.
  std::optional<Buffer> find_body(GroupId group, const std::string& key);

 private:
  // What the uncommitted entries do to the index.
  struct Changes {
    std::map<std::string, RowEditor::Row, std::less<>> rows;  // Also those that the entries read.
    std::map<Version, std::optional<Buffer>> bodies;
  };
  class ChangeEditor;

  [[nodiscard]] std::vector<GroupId> list_aliases(GroupId group) const;
  // Applies the group's committed entries at the first call, and returns its other ones.
  const Changes& replay_log(GroupId group);
  std::optional<Buffer> read_key(GroupId group, const std::string& key);
  template <class T>
  T call_store(const std::function<void(Store::Done<T>)>& start_call);

  std::string data_directory_;
  GroupLayout layout_;
  GroupId group_{};
  AssembleBody assemble_body_;
  DiskSettings disk_settings_;
  StoreSettings store_settings_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<FileDisk> disk_;
  std::unique_ptr<FileDisk> body_disk_;  // Null if `body_directory` is empty.
  std::unique_ptr<Store> store_;
  RecoveredState state_;
  std::map<GroupId, Changes> uncommitted_changes_;
};

}  // namespace picket
