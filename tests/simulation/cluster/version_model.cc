#include "simulation/cluster/version_model.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "base/storage_key.h"
#include "client/objects/attributes.h"
#include "client/records/version_id.h"
#include "proto/envelope.pb.h"
#include "store/index/index_rows.h"

namespace picket::sim {
namespace {

struct ModelVersion {
  Version version;
  bool is_versioned = false;
  bool is_delete_marker = false;
  std::string etag;
  Tags tags;
  Version change_version;

  bool operator==(const ModelVersion&) const = default;
};

using Stack = std::vector<ModelVersion>;  // Newest first.

ModelVersion make_model_version(const ObjectInfo& info) {
  return {info.version,
          info.version_id != kNullVersionId,
          info.is_delete_marker,
          info.etag,
          info.tags,
          info.change_version};
}

std::string describe_version(Version version) {
  return fmt::format("{}.{}", to_number(version.epoch), version.sequence);
}

std::string describe_stack(const Stack& stack) {
  std::string text = "[";
  for (const ModelVersion& item : stack) {
    text += fmt::format(" {}{}{} tags {} changed at {};", describe_version(item.version),
                        item.is_versioned ? "" : " null", item.is_delete_marker ? " marker" : "",
                        item.tags, describe_version(item.change_version));
  }
  return text + " ]";
}

// Returns stack.size() if `selector`, as in a history key, names no version.
size_t find_version(const Stack& stack, Version selector) {
  if (selector == kCurrentVersionSelector) {
    return stack.empty() || stack.front().is_delete_marker ? stack.size() : 0;
  }
  return std::ranges::find_if(stack,
                              [&](const ModelVersion& item) {
                                return selector == kNullVersionSelector ? !item.is_versioned
                                                                        : item.version == selector;
                              }) -
         stack.begin();
}

size_t find_target(const Stack& stack, const proto::WriteRequest& request) {
  const std::string& key = request.object().key();
  return find_version(stack,
                      is_history_key(key) ? get_history_version(key) : kCurrentVersionSelector);
}

bool do_conditions_hold(const Stack& stack, const proto::WriteRequest& request) {
  const size_t index = find_target(stack, request);
  const bool exists = index < stack.size();
  if (request.condition() == proto::CONDITION_ABSENT) return !exists;
  if (request.condition() == proto::CONDITION_VERSION) {
    return exists && stack[index].version ==
                         Version{Epoch{request.condition_epoch()}, request.condition_sequence()};
  }
  if (!is_history_key(request.object().key()) && !request.has_version_condition()) return true;
  if (!is_history_key(request.object().key()) && !request.is_delete()) {
    const proto::VersionCondition& condition = request.version_condition();
    return !stack.empty() &&
           stack.front().change_version ==
               Version{Epoch{condition.change_epoch()}, condition.change_sequence()};
  }
  if (!exists || (!request.is_delete() && stack[index].is_delete_marker)) return false;
  const proto::VersionCondition& condition = request.version_condition();
  const Version change_version{Epoch{condition.change_epoch()}, condition.change_sequence()};
  uint32_t newer_count = 0;
  for (size_t newer = 1; newer < index; ++newer)
    newer_count += stack[newer].is_delete_marker ? 0 : 1;
  return (change_version == Version{} || change_version == stack[index].change_version) &&
         (!condition.is_noncurrent() || index != 0) &&
         (!condition.is_only_version() || stack.size() == 1) &&
         newer_count >= condition.min_newer_count();
}

// Returns the version that the reply must describe.
ModelVersion execute_write(const proto::WriteRequest& request, Version version,
                           Versioning versioning, Stack& stack) {
  const Tags tags = *decode_tags(request.object().version_state().tags());
  const auto record_move = [&] {
    if (!stack.empty() && !stack.front().is_delete_marker) stack.front().change_version = version;
  };
  if (is_history_key(request.object().key())) {
    const auto target = stack.begin() + static_cast<ptrdiff_t>(find_target(stack, request));
    ModelVersion result = *target;
    const bool is_newest = target == stack.begin();
    if (request.is_delete()) {
      stack.erase(target);
      if (is_newest) record_move();
    } else {
      target->tags = tags;
      target->change_version = version;
    }
    return result;
  }
  record_move();
  if (versioning != Versioning::kEnabled) {
    std::erase_if(stack, [](const ModelVersion& item) { return !item.is_versioned; });
  }
  if (request.is_delete() && versioning == Versioning::kOff) return {version};
  ModelVersion added{version,
                     versioning == Versioning::kEnabled,
                     request.is_delete(),
                     decode_attributes(request.object().attributes())->etag(),
                     tags,
                     version};
  stack.insert(stack.begin(), added);
  return added;
}

// Off and suspended make no difference to a put.
std::vector<Versioning> list_logged_states(const proto::WriteRequest& request,
                                           const proto::VersionResult& result) {
  if (result.is_versioned()) return {Versioning::kEnabled};
  if (!request.is_delete()) return {Versioning::kOff, Versioning::kSuspended};
  return {result.is_delete_marker() ? Versioning::kSuspended : Versioning::kOff};
}

bool is_reply_correct(const proto::ClientReply& reply, const std::optional<ModelVersion>& result) {
  if (reply.status() != proto::REPLY_OK || !result)
    return reply.status() != proto::REPLY_OK && !result;
  const proto::VersionState& state = reply.object().version_state();
  return get_version(reply.object()) == result->version &&
         state.is_versioned() == result->is_versioned &&
         state.is_delete_marker() == result->is_delete_marker;
}

bool matches_state(const VersionRead& read, const Stack& stack) {
  const size_t index =
      find_version(stack, read.version_id.empty() ? kCurrentVersionSelector
                                                  : *parse_version_id(read.version_id));
  if (index == stack.size() ||
      (read.type == VersionRead::Type::kGet && stack[index].is_delete_marker)) {
    return read.versions.empty();
  }
  return !read.versions.empty() && make_model_version(read.versions.front()) == stack[index] &&
         read.versions.front().is_latest == (index == 0 && !stack[index].is_delete_marker);
}

// A listing may take several requests. It shows only what one of `stacks` has, and all that each
// has.
bool matches_states(const VersionRead& listing, std::span<const Stack> stacks) {
  const auto& listed = listing.versions;
  const auto has_existed = [&](const ObjectInfo& info) {
    return std::ranges::any_of(stacks, [&](const Stack& stack) {
      return std::ranges::count(stack, make_model_version(info)) != 0;
    });
  };
  const auto is_omitted = [&](const ModelVersion& item) {
    return std::ranges::count(listed, item.version, &ObjectInfo::version) == 0 &&
           find_version(stacks.back(), item.version) < stacks.back().size();
  };
  return std::ranges::all_of(listed, has_existed) &&
         std::ranges::none_of(stacks.front(), is_omitted) &&
         std::ranges::adjacent_find(listed, std::less_equal(), &ObjectInfo::version) ==
             listed.end() &&
         (stacks.size() > 1 || listed.empty() || listed.front().is_latest);
}

std::string describe_wrong_read(const VersionRead& read, std::span<const Stack> stacks) {
  Stack returned;
  std::ranges::transform(read.versions, std::back_inserter(returned), make_model_version);
  std::string text = fmt::format(
      "the read of type {} and version id {:?} from {} ns to {} ns returned {}, but the key had",
      to_number(read.type), read.version_id, read.start_time.count(), read.end_time.count(),
      describe_stack(returned));
  for (const Stack& stack : stacks) text += "\n  " + describe_stack(stack);
  return text;
}

}  // namespace

// V3: a call's state has ended once a later call has succeeded.
bool VersionModel::may_have_state(Versioning versioning, const Write& write) const {
  return std::ranges::any_of(versioning_calls_, [&](const VersioningCall& call) {
    const auto ends_state = [&](const VersioningCall& later) {
      return later.is_ok && later.start_time > call.end_time && later.end_time < write.send_time;
    };
    return call.versioning == versioning && call.start_time <= write.commit_time &&
           std::ranges::none_of(versioning_calls_, ends_state);
  });
}

std::optional<std::string> VersionModel::check_key(const std::string& key,
                                                   const std::vector<const Write*>& writes) const {
  std::vector<Stack> stacks(1);  // After each prefix of `writes`.
  for (const Write* write : writes) {
    const proto::WriteRequest& request = write->request;
    const proto::RequestRecord& record = write->record.value();
    Stack stack = stacks.back();
    const auto describe = [&](std::string_view fault) {
      return fmt::format("entry {} {}: {} on {}", describe_version(get_version(record)), fault,
                         request.ShortDebugString(), describe_stack(stacks.back()));
    };
    // The put of a manifest also fails if its upload has ended.
    const bool has_effect = do_conditions_hold(stack, request) &&
                            (request.consumed_key().empty() || !record.condition_failed());
    if (has_effect == record.condition_failed()) return describe("has the wrong outcome");
    const std::vector<Versioning> states = list_logged_states(request, record.version_result());
    const auto is_possible = [&](Versioning state) { return may_have_state(state, *write); };
    if (has_effect && !is_history_key(request.object().key()) &&
        std::ranges::none_of(states, is_possible)) {
      return describe("follows a state that the bucket did not have");
    }
    const auto result =
        has_effect
            ? std::optional(execute_write(request, get_version(record), states.front(), stack))
            : std::nullopt;
    for (const proto::ClientReply& reply : write->replies) {
      if (!is_reply_correct(reply, result))
        return describe("had the reply " + reply.ShortDebugString());
    }
    stacks.push_back(std::move(stack));
  }

  // Each read gets the earliest state that is possible, which restricts the later reads least.
  std::vector<VersionRead> reads =
      reads_.contains(key) ? reads_.at(key) : std::vector<VersionRead>();
  std::ranges::sort(reads, {}, &VersionRead::start_time);
  std::vector<std::pair<Duration, size_t>> reached_states;  // By a time, an index of `stacks`.
  for (size_t index = 0; index < writes.size(); ++index)
    reached_states.emplace_back(writes[index]->commit_time, index + 1);
  for (const VersionRead& read : reads) {
    size_t first = 0;
    for (const auto& [time, index] : reached_states) {
      if (time < read.start_time) first = std::max(first, index);
    }
    const size_t last =
        std::ranges::find_if(writes,
                             [&](const Write* write) { return write->send_time > read.end_time; }) -
        writes.begin();
    const auto window =
        std::span<const Stack>(stacks).subspan(first, last + 1 - std::min(first, last + 1));
    if (read.type == VersionRead::Type::kList) {
      if (window.empty() || !matches_states(read, window)) return describe_wrong_read(read, window);
      continue;
    }
    const auto match = std::ranges::find_if(
        window, [&](const Stack& stack) { return matches_state(read, stack); });
    if (match == window.end()) return describe_wrong_read(read, window);
    reached_states.emplace_back(read.end_time, first + (match - window.begin()));
  }
  return std::nullopt;
}

std::vector<std::string> VersionModel::find_violations() const {
  std::vector<std::string> violations;
  std::map<std::string, std::vector<const Write*>> writes_by_key;
  for (const auto& [key, reads] : reads_) writes_by_key[key];
  for (const auto& [id, write] : recorder_.get_writes()) {
    if (get_bucket_id(write.request.object().key()) != bucket_) continue;
    const std::string key(get_user_key(write.request.object().key()));
    if (write.record) {
      writes_by_key[key].push_back(&write);
    } else if (!write.replies.empty()) {
      violations.push_back(fmt::format("P1: no node applied an acknowledged write of key {}", key));
    }
  }
  for (auto& [key, writes] : writes_by_key) {
    std::ranges::sort(writes, {}, [](const Write* write) { return get_version(*write->record); });
    if (const std::optional<std::string> violation = check_key(key, writes)) {
      violations.push_back(fmt::format("P2: the versions of key {}: {}", key, *violation));
    }
  }
  return violations;
}

}  // namespace picket::sim
