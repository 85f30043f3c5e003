#include "simulation/cluster/write_recorder.h"

#include "base/check.h"
#include "proto/envelope.pb.h"
#include "store/index/index_rows.h"
#include "store/key_groups.h"

namespace picket::sim {

void WriteRecorder::on_message(const MessageView& message, Duration now) {
  if (buckets_.empty()) return;
  const proto::ClientRequest& request = message.envelope.client_request();
  const std::string& key = request.write().object().key();
  if ((is_history_key(key) || key.starts_with(to_number(KeySpace::kObject))) &&
      buckets_.contains(get_bucket_id(key))) {
    const RequestId id{request.write().client_id(), request.write().request_sequence()};
    writes_.try_emplace(id, request.write(), now);
    attempts_[{message.sender, request.tag()}] = id;
  }
  if (!message.envelope.has_client_reply()) return;
  const proto::ClientReply& reply = message.envelope.client_reply();
  const auto attempt = attempts_.extract({message.receiver, reply.tag()});
  if (attempt &&
      (reply.status() == proto::REPLY_OK || reply.status() == proto::REPLY_CONDITION_FAILED)) {
    RecordedWrite& write = writes_.at(attempt.mapped());
    write.replies.push_back(reply);
    write.commit_time = std::min(write.commit_time, now);
  }
}

void WriteRecorder::on_index_write(std::span<const IndexChange> changes, GroupLayout layout,
                                   Duration now) {
  if (buckets_.empty()) return;
  for (const IndexChange& change : changes) {
    if (!change.key.starts_with(to_number(RowKind::kRequests))) continue;
    disk_format::RequestRow row;
    PICKET_CHECK(row.ParseFromString(change.value));
    for (int index = 0; index < row.sequences_size(); ++index) {
      const auto write = writes_.find({row.client_ids(index), row.request_sequences(index)});
      if (write == writes_.end() || write->second.record) continue;
      // S20e: an uncommitted entry of a parent may survive only in the child that lacks its key.
      const GroupId group{static_cast<uint32_t>(get_row_owner(change.key))};
      if (!is_key_in_group(layout, group, write->second.request.object().key())) continue;
      proto::RequestRecord& record = write->second.record.emplace();
      set_version(record, {Epoch{row.epochs(index)}, row.sequences(index)});
      record.set_condition_failed(row.conditions_failed(index));
      if (index < row.version_results_size())
        *record.mutable_version_result() = row.version_results(index);
      write->second.commit_time = std::min(write->second.commit_time, now);
    }
  }
}

}  // namespace picket::sim
