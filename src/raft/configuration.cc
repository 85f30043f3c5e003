#include "raft/configuration.h"

#include "raft/replicated_log.h"

namespace picket::raft {

proto::RaftConfiguration make_configuration(uint64_t cluster_id, const MonitorIds& voter_ids) {
  proto::RaftConfiguration configuration;
  configuration.set_cluster_id(cluster_id);
  for (const uint32_t id : voter_ids) {
    proto::RaftMember& member = *configuration.add_members();
    member.set_id(id);
    member.set_is_voter(true);
  }
  return configuration;
}

const proto::RaftMember* find_member(const proto::RaftConfiguration& configuration, uint32_t id) {
  for (const proto::RaftMember& member : configuration.members()) {
    if (member.id() == id) {
      return &member;
    }
  }
  return nullptr;
}

bool is_voter(const proto::RaftConfiguration& configuration, uint32_t id) {
  const proto::RaftMember* member = find_member(configuration, id);
  return member != nullptr && member->is_voter();
}

bool is_valid_address(std::string_view address) {
  return address.size() <= kMaxAddressBytes &&
         std::ranges::all_of(address, [](char byte) { return byte > ' ' && byte <= '~'; });
}

bool is_valid_configuration(const proto::RaftConfiguration& configuration) {
  uint32_t minimum_id = 0;
  bool has_voter = false;
  for (const proto::RaftMember& member : configuration.members()) {
    if (member.id() < minimum_id || member.id() > kMaxMonitorId ||
        !is_valid_address(member.address())) {
      return false;
    }
    minimum_id = member.id() + 1;
    has_voter = has_voter || member.is_voter();
  }
  return has_voter;
}

bool are_valid_entries(const Entries& entries, uint64_t previous_term, uint64_t current_term) {
  uint64_t minimum_term = std::max<uint64_t>(previous_term, 1);
  for (const proto::RaftEntry& entry : entries) {
    if (entry.term() < minimum_term || entry.term() > current_term ||
        (entry.has_configuration() && !is_valid_configuration(entry.configuration()))) {
      return false;
    }
    minimum_term = entry.term();
  }
  return true;
}

bool is_valid_snapshot_header(const proto::RaftSnapshotHeader& header, uint64_t current_term) {
  return header.index() > 0 && header.index() < kCounterLimit && header.term() > 0 &&
         header.term() <= current_term && is_valid_configuration(header.configuration());
}

}  // namespace picket::raft
