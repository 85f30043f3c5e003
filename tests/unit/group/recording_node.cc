#include "unit/group/recording_node.h"

#include <fmt/format.h>

#include <utility>

#include "base/storage_key.h"

namespace picket {
namespace {

std::string format_version(Version version) {
  return fmt::format("{}.{}", to_number(version.epoch), version.sequence);
}

std::string describe_entry(const proto::LogEntry& entry) {
  std::string version = format_version(get_version(entry.object()));
  if (entry.type() == proto::ENTRY_NO_OP) return version;
  if (entry.type() == proto::ENTRY_CONDITION_FAILED) return version + " failed condition";
  return fmt::format("{} {} {}", version, entry.type() == proto::ENTRY_PUT ? "put" : "delete",
                     entry.object().key().substr(kStorageKeyPrefixBytes));
}

}  // namespace

std::string describe_message(const proto::GroupMessage& message) {
  if (message.has_query_reply()) {
    const proto::QueryReply& reply = message.query_reply();
    return fmt::format("log ends at {}{}{}", format_version(get_version(reply.last_entry())),
                       reply.verified() ? "" : ", unverified",
                       reply.rolled_back() ? ", rolled back" : "");
  }
  if (message.has_append()) {
    const proto::Append& append = message.append();
    std::string text =
        fmt::format("append after {}.{}", append.previous_epoch(), append.previous_sequence());
    for (const proto::LogEntry& entry : append.entries()) text += ", " + describe_entry(entry);
    return fmt::format("{}; commit {}", text, append.watermarks().commit_sequence());
  }
  if (message.has_progress()) {
    return fmt::format("durable {}{}", message.progress().durable_sequence(),
                       message.progress().caught_up() ? ", caught up" : "");
  }
  return proto::GroupMessage::descriptor()->FindFieldByNumber(message.kind_case())->name();
}

RecordingNode::RecordingNode(Recording& recording, const GroupSettings& settings,
                             ClusterMap initial_map, NodeId id, RecoveredGroup recovered,
                             InitialTrust trust)
    : map(std::move(initial_map)),
      echoes(map, map.get_node(id).boot_id),
      environment{settings, map, {id, 1}, map.get_node(id).boot_id, echoes, *this},
      recording_(recording) {
  group.emplace(environment, *this, std::move(recovered), trust);
}

void RecordingNode::add_line(const std::string& text) {
  recording_.text += fmt::format("{} {}\n", to_number(environment.self.node), text);
}

SentMessage& RecordingNode::add_batch(NodeId receiver) {
  SentMessage& sent = recording_.messages.emplace_back(environment.self.node, receiver);
  echoes.fill_header(receiver, recording_.time, sent.batch);
  return sent;
}

proto::GroupMessage& RecordingNode::add_message(NodeId receiver, Delivery /*delivery*/,
                                                GroupId /*id*/, Epoch interval_epoch,
                                                std::span<const Buffer> bodies,
                                                size_t /*size_bytes*/) {
  SentMessage& sent = add_batch(receiver);
  sent.bodies.assign(bodies.begin(), bodies.end());
  proto::GroupMessage& message = *sent.batch.add_messages();
  message.set_interval_epoch(to_number(interval_epoch));
  return message;
}

void RecordingNode::receive_message(const SentMessage& message) {
  echoes.on_message(message.sender, message.batch, recording_.time);
  if (message.batch.reply_requested()) add_batch(message.sender);
  group->on_echo();
  for (const proto::GroupMessage& item : message.batch.messages()) {
    group->on_message({message.sender, 1}, item, message.bodies);
  }
}

void RecordingNode::finish_commands() {
  for (const auto& answer : std::exchange(answers_, {})) answer();
}

void RecordingNode::send_result(const ClientCall& call, Epoch /*interval_epoch*/,
                                const WriteResult& result) {
  add_line(fmt::format("answers request {}: {}{}", call.tag, format_version(result.version),
                       result.condition_failed ? ", condition failed" : ""));
}

void RecordingNode::send_status(const ClientCall& call, proto::ReplyStatus status) {
  add_line(fmt::format("answers request {}: {}", call.tag, proto::ReplyStatus_Name(status)));
}

void RecordingNode::persist_entry(GroupId /*id*/, Ticket ticket, const proto::LogEntry& entry,
                                  const std::optional<Buffer>& /*body*/,
                                  uint64_t /*commit_sequence*/) {
  add_line("persists " + describe_entry(entry));
  answers_.emplace_back([this, ticket] { group->on_durable(ticket); });
}

void RecordingNode::clear_rolled_back(GroupId /*id*/, Ticket ticket) {
  add_line("is no longer rolled back");
  answers_.emplace_back([this, ticket] { group->on_durable(ticket); });
}

void RecordingNode::apply_entry(GroupId /*id*/, const proto::LogEntry& entry,
                                const Buffer& /*body*/) {
  if (entry.type() == proto::ENTRY_PUT) index[entry.object().key()] = entry.object();
  if (entry.type() == proto::ENTRY_DELETE) index.erase(entry.object().key());
  if (!entry.object().key().empty()) add_line("applies " + describe_entry(entry));
}

void RecordingNode::look_up_version(GroupId /*id*/, Ticket ticket, const std::string& key) {
  const auto found = index.find(key);
  const auto version =
      found == index.end() ? std::nullopt : std::optional(get_version(found->second));
  answers_.emplace_back([this, ticket, version] { group->on_lookup(ticket, version); });
}

void RecordingNode::read_snapshot(GroupId /*id*/, Ticket snapshot,
                                  const std::string& /*start_after*/) {
  RecordPage page;
  IndexChecksum checksum;
  for (const auto& [key, record] : index) {
    page.records.push_back(record);
    checksum.add_row(key, record);
  }
  page.check = {checksum, checksum};
  if (alter_snapshot_page) alter_snapshot_page(page);
  answers_.emplace_back([this, snapshot, page] { group->on_snapshot_read(snapshot, page); });
}

void RecordingNode::stage_records(GroupId /*id*/, Ticket ticket,
                                  std::vector<proto::ObjectRecord> records) {
  staged_records_.insert(staged_records_.end(), records.begin(), records.end());
  answers_.emplace_back([this, ticket] { group->on_records_staged(ticket); });
}

void RecordingNode::install_snapshot(GroupId /*id*/, const proto::LogBase& base,
                                     std::vector<proto::RequestRecord> /*requests*/) {
  add_line(fmt::format("installs {} records at {}", staged_records_.size(),
                       format_version(get_version(base))));
  index.clear();
  for (const proto::ObjectRecord& record : staged_records_) index[record.key()] = record;
  answers_.emplace_back([this] { group->on_snapshot_installed(); });
}

}  // namespace picket
