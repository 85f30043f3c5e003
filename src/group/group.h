// One placement group on one node: its replica, and the role that the current map gives it.
//
// It is a state machine without I/O: these methods are its events, and Output its commands.
//
// This is also the fence (S2, S3). A role lasts for one interval and is destroyed in the event that
// applies the next interval's map, and only messages of the current interval reach it.
#pragma once

#include <boost/container/static_vector.hpp>
#include <memory>
#include <span>

#include "group/backup.h"
#include "group/primary.h"
#include "group/replica.h"

namespace picket {

// Where a read finds its answer, and what else the reader needs to rely on it.
struct ReadPosition {
  uint64_t last_sequence = 0;  // The newest entry of the log that counts.
  // S9: if not empty, one of these backups must report an epoch of at most `map_epoch`.
  boost::container::static_vector<std::pair<NodeId, BootId>, kReplicaCount - 1> witnesses;
  Epoch map_epoch{};
};

class Group {
 public:
  Group(Environment& environment, Output& output, RecoveredGroup recovered, InitialTrust trust)
      : environment_(environment),
        output_(output),
        replica_(environment, output, std::move(recovered), trust) {}

  // Call after construction, and after every new map.
  void on_map();
  // S20c: call instead of on_map() if the group has split. It must then be destroyed.
  void end_interval();
  // `sender` is the current process of its node.
  void on_message(Member sender, const proto::GroupMessage& message,
                  std::span<const Buffer> bodies);
  void on_echo();
  void on_timer();
  void on_tick();
  // Whether, until its next event, on_tick() has only work that may be several ticks late: it
  // expires old records and repeats notices.
  [[nodiscard]] bool is_idle() const;

  // Clients' requests. All but the first require can_serve(), and a request that is not stale.

  // Whether this replica's role allows the read, write or listing now.
  [[nodiscard]] bool can_serve(const proto::ClientRequest& request) const;
  void on_write(const ClientCall& call, const proto::WriteRequest& request, const Buffer& body) {
    find_writes()->on_write(call, request, body);
  }
  // Returns nothing if the read must call wait_for_read_position().
  [[nodiscard]] std::optional<ReadPosition> find_read_position(
      const proto::ReadRequest& request) const;
  // `done` receives nothing if the interval ended, or the wait took too long.
  void wait_for_read_position(const ClientCall& call, const proto::ReadRequest& request,
                              std::function<void(std::optional<ReadPosition>)> done);
  // Waits until the index may be listed. `mark_epoch` is that of the listed bucket, or 0. Returns
  // whether the reader must itself confirm the interval.
  bool wait_for_listing(const ClientCall& call, const proto::ListRequest& request, Epoch mark_epoch,
                        ReadGate::Done done);

  // The answers to the commands of Output.
  void on_durable(Ticket ticket);
  void on_body_staged(Ticket ticket, const Buffer& body);
  void on_lookup(Ticket ticket, const Result<std::optional<Version>>& version);
  void on_version_found(Ticket ticket, const Result<std::optional<VersionPosition>>& position);
  void on_digest(uint64_t sequence, const GroupDigest& digest) {
    replica_.on_digest(sequence, digest);
  }
  void on_copy_checked(const IndexCheck& check) { replica_.record_check(check); }
  void on_snapshot_read(Ticket snapshot, const Result<RecordPage>& records);
  void on_archive_read(Ticket ticket, const Result<ArchivePage>& page);
  void on_records_staged(Ticket ticket);
  void on_snapshot_installed();

  // Adds this replica to the report's `idle_replicas` if it belongs there.
  void report_if_idle(proto::NodeReport& report) const;

  [[nodiscard]] const Replica& get_replica() const { return replica_; }
  // At most one is set. A former member has no role.
  [[nodiscard]] Primary* get_primary() const { return primary_.get(); }
  [[nodiscard]] Backup* get_backup() const { return backup_.get(); }

 private:
  void start_interval(const GroupRecord& record);
  [[nodiscard]] ReadPosition list_witnesses(const proto::ReadRequest& request) const;
  [[nodiscard]] LogSource* find_source() const;
  [[nodiscard]] LogReceiver* find_receiver() const;
  [[nodiscard]] WriteHandler* find_writes() const {
    return primary_ ? primary_->find_writes() : nullptr;
  }

  Environment& environment_;
  Output& output_;
  Replica replica_;
  Epoch interval_epoch_{};
  std::optional<NodeId> interval_primary_;
  std::unique_ptr<Primary> primary_;
  std::unique_ptr<Backup> backup_;
};

// Rejects a request of an older interval with the group's current record (S2).
void reject_stale_message(Environment& environment, Output& output, NodeId sender,
                          const proto::GroupMessage& message);

}  // namespace picket
