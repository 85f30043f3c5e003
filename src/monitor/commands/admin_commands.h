// The commands that change the cluster. Each validates its request completely before its first
// edit of the draft, so one that fails changes nothing.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/utf8.h"
#include "monitor/cluster_view.h"
#include "picket/result.h"

namespace picket {

using CommandResult = Result<proto::AdminResult>;
using SettingValidator = std::function<Status(const std::string& name, const std::string& value)>;
// Returns the value that a setting has without its override, if it is known.
using BaseValueFinder = std::function<std::optional<std::string>(const std::string& name)>;

inline proto::AdminResult make_message_result(const std::string& message) {
  proto::AdminResult result;
  result.set_message(make_valid_utf8(message));
  return result;
}

class BucketCommands {
 public:
  explicit BucketCommands(ClusterView& view) : view_(view) {}

  CommandResult create_bucket(const std::string& name, uint32_t partition_depth);
  CommandResult mark_bucket(const std::string& name);
  CommandResult remove_bucket(const proto::BucketMark& mark);
  CommandResult unmark_bucket(const proto::BucketMark& mark);
  CommandResult renew_mark(const proto::BucketMark& mark);
  CommandResult set_versioning(const proto::VersioningChange& change);
  // Call it after each successful change. The author of one that configures a bucket will use it,
  // so an unfinished deletion, whose own author may have given up, must not remove it.
  void cancel_deletion(const proto::AdminRequest& request);
  // Abandons the deletions whose client has gone.
  void expire_marks();

 private:
  [[nodiscard]] bool is_in_force(const proto::BucketMark& mark) const;
  void clear_mark(BucketId id);
  void restart_intervals();

  ClusterView& view_;
  std::map<BucketId, TimePoint> mark_times_;
};

// Returns the selected nodes in increasing order, or an error that names an unknown one.
Result<std::vector<NodeId>> select_nodes(const ClusterView& view,
                                         const proto::NodeSelector& selector);
Status validate_group(const ClusterView& view, uint32_t group);

CommandResult change_nodes(ClusterView& view, const proto::NodeChange& change,
                           const Status& drain_trial_result);

CommandResult start_scrub(ClusterView& view);
CommandResult set_recovery_paused(ClusterView& view, bool paused);
CommandResult set_settings(ClusterView& view, const std::map<std::string, std::string>& values,
                           const SettingValidator& validate);
CommandResult change_setting(ClusterView& view, const proto::SettingChange& change,
                             const SettingValidator& validate,
                             const BaseValueFinder& find_base_value);
CommandResult put_access_key(ClusterView& view, const proto::AccessKey& key);
CommandResult revoke_access_key(ClusterView& view, const std::string& id);

}  // namespace picket
