#include "node/group_driver.h"

#include "node/hosted_groups.h"

namespace picket {

// A replica that is erased and created again ignores the earlier one's tickets.
template <class Event>
auto GroupDriver::bind_event(GroupId id, Event event) {
  return [this, id, event = std::move(event)](const auto&... arguments) {
    if (Group* group = groups_.find_group(id)) event(*group, arguments...);
  };
}

proto::GroupMessage& GroupDriver::add_message(NodeId receiver, Delivery delivery, GroupId group,
                                              Epoch interval_epoch, std::span<const Buffer> bodies,
                                              size_t size_bytes) {
  return context_.peers.add_message(receiver, delivery, group, interval_epoch, bodies, size_bytes);
}

void GroupDriver::request_echo(NodeId peer) {
  if (context_.echoes.try_request_echo(peer, context_.runtime.get_time()))
    context_.peers.send_stamp(peer, true);
}

void GroupDriver::wait_for_echo(GroupId group) { groups_.wait_for_echo(group); }

void GroupDriver::stage_body(GroupId group, Ticket ticket, const Buffer& body,
                             uint64_t transfer_key, const std::vector<NodeId>& receivers) {
  context_.peers.get_stager().stage_body(
      body, transfer_key, receivers,
      bind_event(group, [ticket](Group& target, const Buffer& staged) {
        target.on_body_staged(ticket, staged);
      }));
}

void GroupDriver::send_result(const ClientCall& call, Epoch interval_epoch,
                              const WriteResult& result) {
  proto::ClientReply& reply = context_.clients.begin_reply(
      result.condition_failed ? proto::REPLY_CONDITION_FAILED : proto::REPLY_OK, interval_epoch);
  proto::ObjectRecord& object = *reply.mutable_object();
  set_version(object,
              result.changed_version == Version{} ? result.version : result.changed_version);
  if (result.is_versioned) object.mutable_version_state()->set_is_versioned(true);
  if (result.is_delete_marker) object.mutable_version_state()->set_is_delete_marker(true);
  context_.clients.send_reply(call);
}

void GroupDriver::send_status(const ClientCall& call, proto::ReplyStatus status) {
  context_.clients.send_status(call, status);
}

void GroupDriver::send_stale_epoch(const ClientCall& call, GroupId group) {
  context_.clients.send_stale_epoch(call, group);
}

void GroupDriver::persist_entry(GroupId group, Ticket ticket, const proto::LogEntry& entry,
                                const std::optional<Buffer>& body, uint64_t commit_sequence) {
  const StorePosition position = context_.store.append(group, entry, body, commit_sequence);
  groups_.wait_for_durable({position, group, ticket, body ? body->size() : 0});
}

void GroupDriver::clear_rolled_back(GroupId group, Ticket ticket) {
  groups_.wait_for_durable({context_.store.set_rolled_back(group, false), group, ticket});
}

void GroupDriver::persist_needs_snapshot(GroupId group) {
  context_.store.set_needs_snapshot(group);
}

void GroupDriver::apply_entry(GroupId group, const proto::LogEntry& entry, const Buffer& body) {
  context_.store.apply(group, entry, body);
  if (entry.has_feed()) groups_.get_feed_listener().on_entry(group, entry);
}

void GroupDriver::trim_requests(GroupId group, uint64_t sequence) {
  context_.store.trim_requests(group, sequence);
}

// The store may answer at once, and the group must not be entered twice.
void GroupDriver::look_up_version(GroupId group, Ticket ticket, const std::string& key) {
  context_.store.read(
      group, key, false, {}, [this, group, ticket](const Result<ReadResult>& result) {
        Result<std::optional<Version>> version = std::optional<Version>();
        if (!result.ok()) {
          version = result.status();
        } else if (const auto& record = result->record) {
          version = std::optional(get_version(*record));
        }
        context_.runtime.defer(bind_event(
            group, [ticket, version](Group& target) { target.on_lookup(ticket, version); }));
      });
}

void GroupDriver::find_version(GroupId group, Ticket ticket, const std::string& history_key,
                               uint32_t max_newer_count) {
  context_.store.find_version(
      group, history_key, max_newer_count,
      [this, group, ticket](const Result<std::optional<VersionPosition>>& position) {
        if (Group* target = groups_.find_group(group)) target->on_version_found(ticket, position);
      });
}

void GroupDriver::compute_digest(GroupId group, uint64_t sequence) {
  if (groups_.on_scrub_point) groups_.on_scrub_point(group, sequence);
  const SnapshotId snapshot = context_.store.open_snapshot(group);
  context_.store.compute_digest(
      snapshot, [this, group, sequence, snapshot](const Result<GroupDigest>& result) {
        context_.store.close_snapshot(snapshot);
        Group* target = groups_.find_group(group);
        if (target != nullptr && result.ok()) target->on_digest(sequence, *result);
      });
}

void GroupDriver::accept_scan(GroupId group) { context_.store.accept_scan(group); }

void GroupDriver::start_archive(GroupId group, Version base,
                                std::span<const proto::LogEntry> entries) {
  context_.store.start_archive(group, base, entries);
}

void GroupDriver::stop_archive(GroupId group) { context_.store.stop_archive(group); }

void GroupDriver::read_archive(GroupId group, Ticket ticket, uint64_t sequence, bool is_urgent) {
  context_.store.read_archive(group, sequence, [=, this](Result<ArchivePage> page) {
    const uint64_t size_bytes = page.ok() ? page->size_bytes : 0;
    const auto deliver_page = bind_event(group, [ticket, page = std::move(page)](Group& target) {
      target.on_archive_read(ticket, page);
    });
    is_urgent ? deliver_page() : context_.budget.acquire(size_bytes, deliver_page);
  });
}

void GroupDriver::open_snapshot(GroupId group, Ticket snapshot) {
  snapshots_[snapshot] = context_.store.open_snapshot(group);
}

void GroupDriver::read_snapshot(GroupId group, Ticket snapshot, const std::string& start_after) {
  context_.store.read_snapshot(
      snapshots_.at(snapshot), start_after, [this, group, snapshot](Result<RecordPage> page) {
        context_.runtime.defer(bind_event(group, [snapshot, page = std::move(page)](Group& target) {
          target.on_snapshot_read(snapshot, page);
        }));
      });
}

void GroupDriver::close_snapshot(Ticket snapshot) {
  context_.store.close_snapshot(snapshots_.extract(snapshot).mapped());
}

void GroupDriver::reset_staging(GroupId group) { context_.store.reset_staging(group); }

void GroupDriver::stage_records(GroupId group, Ticket ticket,
                                std::vector<proto::ObjectRecord> records) {
  context_.budget.charge_snapshot_rows(records.size());
  context_.store.stage_records(
      group, std::move(records),
      bind_event(group, [ticket](Group& target) { target.on_records_staged(ticket); }));
}

void GroupDriver::install_snapshot(GroupId group, const proto::LogBase& base,
                                   std::vector<proto::RequestRecord> requests) {
  context_.store.install_snapshot(group, base, std::move(requests),
                                  bind_event(group, std::mem_fn(&Group::on_snapshot_installed)));
}

void GroupDriver::start_timer(GroupId group, Duration delay) {
  context_.runtime.start_timer(delay, bind_event(group, std::mem_fn(&Group::on_timer)));
}

void GroupDriver::report_trust_change(GroupId group) { groups_.update_marker(group); }

void GroupDriver::report_activation() { groups_.on_group_active(); }

void GroupDriver::report_change() { groups_.on_report_change(); }

void GroupDriver::record_commit_latency(Duration latency) {
  context_.budget.record_latency(latency);
}

uint64_t GroupDriver::get_queued_bytes() const { return groups_.get_queued_bytes(); }

proto::SpaceLevel GroupDriver::get_space_level(NodeId node) const {
  return node == context_.self.node ? context_.store.get_space_level()
                                    : watcher_.get_space_level(node);
}

uint64_t GroupDriver::get_available_bytes(NodeId node) const {
  return node == context_.self.node ? context_.store.get_available_bytes()
                                    : watcher_.get_available_bytes(node);
}

uint64_t GroupDriver::get_outbox_bytes(SubscriptionId subscription) const {
  return groups_.get_feed_listener().get_bounded_bytes(subscription);
}

bool GroupDriver::is_suspect(NodeId node) const { return watcher_.is_suspect(node); }

uint64_t GroupDriver::get_missing_body_count(GroupId group) const {
  return context_.store.get_missing_body_count(group);
}

bool GroupDriver::has_every_body(GroupId group) const {
  return context_.store.is_missing_body_count_exact(group) && get_missing_body_count(group) == 0;
}

bool GroupDriver::is_staged_size(uint64_t size_bytes) const {
  return context_.peers.get_stager().is_bulk_size(size_bytes);
}

bool GroupDriver::can_stage_to(const std::vector<NodeId>& receivers) const {
  return context_.peers.get_stager().has_capacity(receivers);
}

}  // namespace picket
