// Replication, commitment, membership changes and leadership transfer.
//
// Entries go to the followers while the leader's own write is in flight, and any quorum of durable
// copies commits them. Each follower has one message with data outstanding. That message is sent
// again only once the follower has answered a later heartbeat, so a slow link gets no duplicates.
#include <algorithm>
#include <utility>

#include "base/log.h"
#include "base/test_hooks.h"
#include "raft/raft_core.h"

namespace picket::raft {
namespace {

// Each fragment takes a round trip, and a command's fragments count towards the leader's backlog.
constexpr uint64_t kMaxFragmentCount = 1024;
constexpr int kHungDiskFactor = 10;  // A multiple of `disk_timeout`.

uint64_t get_fragment_bytes(const RaftSettings& settings, uint64_t total_bytes) {
  return std::max(settings.chunk_bytes, total_bytes / kMaxFragmentCount + 1);
}

// Returns `current` with monitor `id` added as a learner, readdressed or removed.
proto::RaftConfiguration edit_configuration(const proto::RaftConfiguration& current, uint32_t id,
                                            const std::string& address) {
  std::map<uint32_t, proto::RaftMember> members;
  for (const proto::RaftMember& member : current.members()) {
    members[member.id()] = member;
  }
  if (address.empty()) {
    members.erase(id);
  } else {
    members[id].set_id(id);
    members[id].set_address(address);
  }
  proto::RaftConfiguration edited;
  edited.set_cluster_id(current.cluster_id());
  for (const auto& [member_id, member] : members) {
    *edited.add_members() = member;
  }
  return edited;
}

}  // namespace

void RaftCore::become_leader(BallotResult result) {
  log(LogLevel::kInfo, "monitor {} leads term {}", identity_.id, term_);
  state_ = State::kLeader;
  leader_ = identity_.id;
  election_count_ = 0;
  heartbeat_deadline_ = now_ + settings_.heartbeat_interval;
  has_heard_own_cluster_ = true;
  leading_ = {.ballot_result = result, .start_time = now_};
  if (result == BallotResult::kUnanimous) {
    PICKET_COVER("raft_unanimous_election");
    leading_.votes = votes_;
  } else if (result == BallotResult::kMajorityPlusOne) {
    PICKET_COVER("raft_election_by_majority_plus_one");
    leading_.votes = votes_;
  }
  update_followers();
  leading_.first_index = log_.get_last_index() == 0 ? append_configuration(bootstrap_configuration_)
                                                    : append_entry({});
  record_unverified_votes(term_, leading_.first_index);
}

bool RaftCore::is_leading() const {
  return state_ == State::kLeader && commit_index_ >= leading_.first_index &&
         !leading_.transfer_deadline;
}

uint64_t RaftCore::append_entry(proto::RaftEntry entry) {
  entry.set_term(term_);
  log_.append(std::move(entry));
  return log_.get_last_index();
}

uint64_t RaftCore::append_configuration(proto::RaftConfiguration configuration) {
  proto::RaftEntry entry;
  *entry.mutable_configuration() = std::move(configuration);
  const uint64_t index = append_entry(std::move(entry));
  update_followers();
  return index;
}

void RaftCore::update_followers() {
  const MonitorIds electorate = get_electorate();
  std::erase_if(leading_.followers,
                [&](const auto& follower) { return !electorate.contains(follower.first); });
  for (const uint32_t id : electorate) {
    if (id != identity_.id) {
      leading_.followers.try_emplace(id, Follower{.next_index = log_.get_last_index() + 1});
    }
  }
}

void RaftCore::propose(std::string_view command) {
  const uint64_t fragment_bytes = get_fragment_bytes(settings_, command.size());
  do {
    const std::string_view fragment = command.substr(0, fragment_bytes);
    command.remove_prefix(fragment.size());
    proto::RaftEntry entry;
    entry.mutable_command()->assign(fragment);
    entry.set_is_continued(!command.empty());
    append_entry(std::move(entry));
  } while (!command.empty());
}

Result<uint64_t> RaftCore::change_monitor(uint32_t id, const std::string& address) {
  if (id > kMaxMonitorId || !is_valid_address(address)) {
    return Status(
        StatusCode::kInvalidArgument,
        fmt::format("cannot change monitor {}: the id must be at most {}, and the address "
                    "at most {} printable ASCII characters",
                    id, kMaxMonitorId, kMaxAddressBytes));
  }
  if (log_.get_configuration_index() > commit_index_) {
    return Status(StatusCode::kUnavailable,
                  fmt::format("cannot change monitor {}: another change has not committed", id));
  }
  if (address.empty() && find_member(log_.get_configuration(), id) == nullptr) {
    return Status(StatusCode::kNotFound, fmt::format("monitor {} does not exist", id));
  }
  // The connections that the monitor opens itself would hide a wrong address, until the others have
  // wrong ones too.
  if (const MonitorCondition condition = get_condition(id);
      condition.contradicts_address(address)) {
    return Status(
        StatusCode::kInvalidArgument,
        fmt::format("monitor {} runs with the address {:?} in its `monitors` setting, not "
                    "{:?}: give that address, or change the setting and restart it first",
                    id, condition.address, address));
  }
  // Removing a working voter before its replacement votes could leave no fault to spare.
  const auto& members = log_.get_configuration().members();
  const auto learner = std::ranges::find(members, false, &proto::RaftMember::is_voter);
  if (address.empty() && learner != members.end() && is_voter(log_.get_configuration(), id) &&
      is_responsive(id)) {
    return Status(StatusCode::kUnavailable,
                  fmt::format("cannot remove monitor {} until monitor {} has caught up: start "
                              "that monitor, or remove it first",
                              id, learner->id()));
  }
  proto::RaftConfiguration edited = edit_configuration(log_.get_configuration(), id, address);
  if (!has_majority(edited, [&](uint32_t voter) { return is_responsive(voter); })) {
    return Status(StatusCode::kInvalidArgument,
                  fmt::format("cannot change monitor {}: no majority of the remaining voters is "
                              "reachable and verified, and has a working disk",
                              id));
  }
  return append_configuration(std::move(edited));
}

uint64_t RaftCore::request_confirmation() {
  schedule_heartbeats();
  return ++last_sequence_;
}

uint64_t RaftCore::get_confirmed_sequence() const {
  return get_quorum_value(last_sequence_, &Follower::received_sequence);
}

bool RaftCore::can_succeed(uint32_t id) const {
  return is_voter(log_.get_configuration(), id) && is_responsive(id);
}

void RaftCore::transfer_leadership() {
  const bool has_successor = std::ranges::any_of(
      leading_.followers, [&](const auto& follower) { return can_succeed(follower.first); });
  if (has_successor) {
    leading_.transfer_deadline = now_ + get_contact_timeout() / 2;
    finish_transfer();
  }
}

// Stepping down at once is safe, and if the message is lost an ordinary election follows.
void RaftCore::finish_transfer() {
  for (const auto& [id, follower] : leading_.followers) {
    if (follower.durable_index == log_.get_last_index() && can_succeed(id)) {
      PICKET_COVER("raft_transfer_leadership");
      add_message(id).mutable_timeout_now();
      become_follower();
      return;
    }
  }
}

void RaftCore::on_leader_tick() {
  heartbeat_deadline_ = now_ + settings_.heartbeat_interval;
  const proto::RaftConfiguration& configuration = log_.get_configuration();
  // Unverified followers do not count here either: only an election can make them count.
  const bool has_quorum = now_ - leading_.start_time < get_contact_timeout() ||
                          compute_quorum_value([&](uint32_t id) { return is_heard(id); }) != 0;
  if (!has_quorum || log_.get_last_index() - commit_index_ > kMaxBacklogEntries ||
      (leading_.transfer_deadline && now_ >= *leading_.transfer_deadline)) {
    log(LogLevel::kWarning, "monitor {} steps down in term {}: its followers do not keep up",
        identity_.id, term_);
    become_follower();
    return;
  }
  update_followers();
  schedule_heartbeats();
  if (!is_leading() || log_.get_configuration_index() > commit_index_ || is_removal_unrecorded()) {
    return;
  }
  if (!is_voter(configuration, identity_.id)) {
    transfer_leadership();
  } else if (should_yield_for_disk()) {
    PICKET_COVER("raft_leader_disk_stalled");
    transfer_leadership();
  } else {
    promote_learner();
  }
}

// Unless the followers commit without this disk, the election may need it too. That is worth trying
// only if it hangs, and is not merely slow.
bool RaftCore::should_yield_for_disk() const {
  if (!write_start_time_ || !is_disk_stalled()) {
    return false;
  }
  const auto is_ahead = [this](const auto& follower) {
    return follower.second.durable_index > log_.get_durable_index();
  };
  return commit_index_ > log_.get_durable_index() ||
         (now_ - *write_start_time_ >= kHungDiskFactor * settings_.disk_timeout &&
          std::ranges::any_of(leading_.followers, is_ahead));
}

void RaftCore::promote_learner() {
  proto::RaftConfiguration configuration = log_.get_configuration();
  for (proto::RaftMember& member : *configuration.mutable_members()) {
    if (!member.is_voter() && is_responsive(member.id()) &&
        !get_condition(member.id()).contradicts_address(member.address()) &&
        leading_.followers.at(member.id()).durable_index >= log_.get_configuration_index() &&
        leading_.followers.at(member.id()).next_index > commit_index_) {
      PICKET_COVER("raft_promote_learner");
      member.set_is_voter(true);
      append_configuration(configuration);
      return;
    }
  }
}

void RaftCore::on_progress(uint32_t sender, const proto::RaftMessage& message) {
  const proto::RaftProgress& progress = message.progress();
  const auto found = leading_.followers.find(sender);
  if (found == leading_.followers.end() || progress.requester_boot() != identity_.boot ||
      progress.matched_index() > log_.get_last_index() ||
      progress.durable_index() > progress.matched_index() || progress.sequence() > last_sequence_) {
    return;
  }
  Follower& follower = found->second;
  if (follower.boot != message.boot()) {
    // A new boot may have lost what the previous one acknowledged.
    follower = {.boot = message.boot(), .next_index = follower.next_index};
  }
  if (message.trust() == proto::RAFT_TRUST_VERIFIED) {
    follower.is_verified = true;
  } else if (follower.verification_index == 0 && !should_await_stop_token(message)) {
    follower.verification_index = is_elector(sender) ? leading_.first_index : append_entry({});
    verifications_.raise_position(sender, term_, follower.verification_index);
    void_stop_tokens(sender);
  }
  follower.heard_time = now_;
  follower.durable_index = std::max(follower.durable_index, progress.durable_index());
  if (progress.sequence() >= follower.received_sequence) {
    follower.received_sequence = progress.sequence();
    follower.snapshot_index = progress.snapshot_index();
    follower.snapshot_offset = progress.snapshot_offset();
    follower.is_backlogged = progress.is_backlogged();
  }
  if (progress.rejected_index() != 0 && progress.rejected_index() == follower.next_index - 1) {
    follower.next_index = std::min(progress.retry_index(), progress.rejected_index() - 1) + 1;
  }
  follower.next_index = std::max(follower.next_index, progress.matched_index() + 1);
  advance_commit_index();
  if (leading_.transfer_deadline) {
    finish_transfer();
  }
}

// A verification would void the follower's token, and cannot commit without a quorum.
bool RaftCore::should_await_stop_token(const proto::RaftMessage& message) const {
  return message.stop_token_value() != 0 &&
         compute_quorum_value([&](uint32_t id) { return is_heard(id); }) == 0;
}

void RaftCore::advance_commit_index() {
  const uint64_t index = get_quorum_value(log_.get_durable_index(), &Follower::durable_index);
  // A quorum for an entry of an earlier term does not commit it (figure 8 of the Raft paper).
  if (index > commit_index_ &&
      (index >= leading_.first_index || PICKET_WEAKENED("raft_commit_earlier_term_by_counting"))) {
    const bool commits_removal =
        commit_index_ < log_.get_configuration_index() &&
        log_.get_members_since(commit_index_).size() > log_.get_members_since(index).size();
    set_commit_index(index);
    // Each disk that gets this entry gets the commit index with it, and so does every winner's.
    if (commits_removal) {
      leading_.removal_record_index = append_entry({});
    }
    schedule_heartbeats();
  }
  if (std::min(commit_index_, log_.get_durable_index()) >= leading_.first_index) {
    mark_verified();
  }
}

void RaftCore::schedule_heartbeats() {
  for (auto& [id, follower] : leading_.followers) {
    follower.is_heartbeat_due = true;
  }
}

void RaftCore::replicate(uint32_t id, Follower& follower) {
  const bool is_data_due = follower.next_index <= log_.get_last_index() &&
                           follower.received_sequence >= follower.data_sequence &&
                           !follower.is_backlogged;
  if (!std::exchange(follower.is_heartbeat_due, false) && !is_data_due) {
    return;
  }
  const bool needs_snapshot = follower.next_index <= log_.get_base_index();
  if (is_data_due && needs_snapshot) {
    send_snapshot_chunk(id, follower);
    return;
  }
  proto::RaftAppend& append = *add_message(id).mutable_append();
  append.set_sequence(++last_sequence_);
  append.set_commit_index(commit_index_);
  append.set_receiver_boot(follower.boot);
  append.set_verification_index(follower.verification_index);
  if (!needs_snapshot) {
    append.set_previous_index(follower.next_index - 1);
    append.set_previous_term(log_.get_term(follower.next_index - 1));
  }
  if (is_data_due) {
    follower.data_sequence = last_sequence_;
    size_t byte_count = 0;
    for (uint64_t index = follower.next_index;
         index <= log_.get_last_index() && byte_count < settings_.chunk_bytes; ++index) {
      byte_count += log_.get_entry(index).ByteSizeLong();
      *append.add_entries() = log_.get_entry(index);
    }
  }
}

void RaftCore::send_snapshot_chunk(uint32_t id, Follower& follower) {
  const Snapshot& snapshot = log_.get_snapshot();
  const uint64_t offset =
      follower.snapshot_index == snapshot.header.index() ? follower.snapshot_offset : 0;
  const Buffer data =
      snapshot.data.slice(offset, get_fragment_bytes(settings_, snapshot.data.size()));
  follower.data_sequence = ++last_sequence_;
  proto::RaftSnapshotChunk& chunk = *add_message(id).mutable_snapshot_chunk();
  chunk.set_sequence(last_sequence_);
  *chunk.mutable_header() = snapshot.header;
  chunk.set_offset(offset);
  chunk.mutable_data()->assign(data.view());
  chunk.set_is_last(offset + data.size() == snapshot.data.size());
}

// Whether the current boot of monitor `id` voted in this leader's election by unverified monitors.
bool RaftCore::is_elector(uint32_t id) const {
  const auto vote = leading_.votes.find(id);
  return vote != leading_.votes.end() &&
         vote->second.boot ==
             (id == identity_.id ? identity_.boot : leading_.followers.at(id).boot);
}

// Whether monitor `id` counts towards a majority.
bool RaftCore::is_counted(uint32_t id) const {
  if (id != identity_.id && !leading_.followers.contains(id)) {
    return false;
  }
  return (id == identity_.id ? is_verified() : leading_.followers.at(id).is_verified) ||
         (is_elector(id) && (leading_.ballot_result == BallotResult::kUnanimous ||
                             PICKET_WEAKENED("raft_commit_by_unverified_majority")));
}

bool RaftCore::is_heard(uint32_t id) const {
  return id == identity_.id || now_ - leading_.followers.at(id).heard_time < get_contact_timeout();
}

// Returns the highest value that `get_value(id)` reaches for a quorum.
uint64_t RaftCore::compute_quorum_value(
    const std::function<uint64_t(uint32_t id)>& get_value) const {
  const proto::RaftConfiguration& configuration = log_.get_configuration();
  const uint64_t value = compute_majority_value(
      configuration, [&](uint32_t id) { return is_counted(id) ? get_value(id) : 0; });
  if (leading_.ballot_result != BallotResult::kMajorityPlusOne) {
    return value;
  }
  const auto get_elector_value = [&](uint32_t id) {
    return is_counted(id) || is_elector(id) ? get_value(id) : 0;
  };
  return std::max(value, compute_majority_value(configuration, get_elector_value, 1));
}

uint64_t RaftCore::get_quorum_value(uint64_t own_value, uint64_t Follower::* field) const {
  return compute_quorum_value([&](uint32_t id) {
    return id == identity_.id ? own_value : leading_.followers.at(id).*field;
  });
}

}  // namespace picket::raft
