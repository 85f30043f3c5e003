#include "node/body_stager.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace picket {
namespace {

using namespace std::chrono_literals;

// Half of the default of net_send_queue_bytes, which leaves room for a slower receiver.
constexpr uint64_t kMaxQueuedBytes = uint64_t{32} << 20;
constexpr Duration kCheckInterval = 100ms;
// A write goes on without an acknowledgement once no byte has left for this long.
constexpr Duration kProgressTimeout = 300ms;
// The same while it waits only for hard disks. BodyInbox keeps it for longer.
constexpr Duration kStoreTimeout = 1500ms;
// A body is forgotten this long after it has arrived without being named, or after its lane has
// become idle without an acknowledgement. BodyInbox keeps it for longer.
constexpr Duration kRetentionTime = 500ms;

}  // namespace

bool BodyStager::is_bulk_size(uint64_t size_bytes) const {
  return size_bytes >= settings_.staged_body_bytes;
}

bool BodyStager::has_capacity(const std::vector<NodeId>& receivers) const {
  return std::ranges::any_of(receivers, [this](NodeId node) {
    return runtime_.get_bulk_progress(make_endpoint(node)).queued_bytes < kMaxQueuedBytes;
  });
}

void BodyStager::stage_body(const Buffer& body, uint64_t transfer_key,
                            const std::vector<NodeId>& receivers, StagedCallback on_staged) {
  for (Transfer& transfer : transfers_) {
    if (transfer.transfer_key == transfer_key && !transfer.callbacks.empty() &&
        std::ranges::equal(transfer.receivers, receivers, {}, &Receiver::node) &&
        transfer.body.view() == body.view()) {
      PICKET_COVER("resent_body_staged_once");
      transfer.callbacks.push_back(std::move(on_staged));
      return;
    }
  }
  Transfer& transfer = start_transfer(body, receivers, true);
  transfer.is_stored = !store_.write_body_ahead(body, [this, body_id = transfer.body_id] {
    const auto found = std::ranges::find(transfers_, body_id, &Transfer::body_id);
    if (found != transfers_.end()) found->is_stored = true;
    finish_stored_transfers();
  });
  transfer.transfer_key = transfer_key;
  transfer.callbacks.push_back(std::move(on_staged));
}

BodyStager::Transfer& BodyStager::start_transfer(const Buffer& body,
                                                 const std::vector<NodeId>& receivers,
                                                 bool is_new) {
  Transfer& transfer = transfers_.emplace_back(++last_body_id_, 0, body);
  transfer.progress_time = runtime_.get_time();
  for (const NodeId node : receivers) {
    transfer.receivers.push_back({node, map_.get_node(node).boot_id,
                                  runtime_.get_bulk_progress(make_endpoint(node)).sent_bytes,
                                  transfer.progress_time});
    send_body_(node, transfer.body_id, body, is_new);
  }
  schedule_check();
  return transfer;
}

uint64_t BodyStager::take_body_id(NodeId receiver, const Buffer& body) {
  for (auto transfer = transfers_.begin(); transfer != transfers_.end(); ++transfer) {
    if (transfer->body.data() != body.data() || transfer->body.size() != body.size() ||
        !transfer->callbacks.empty()) {
      continue;
    }
    const auto entry = std::ranges::find(transfer->receivers, receiver, &Receiver::node);
    if (entry == transfer->receivers.end() || entry->boot_id != map_.get_node(receiver).boot_id) {
      continue;
    }
    if (std::exchange(entry->is_named, true)) {
      if (PICKET_WEAKENED("resend_queued_body")) continue;
      PICKET_COVER("queued_body_named_again");
    }
    const uint64_t body_id = transfer->body_id;
    if (entry->is_received) transfer->receivers.erase(entry);
    if (transfer->receivers.empty()) transfers_.erase(transfer);
    return body_id;
  }
  Transfer& transfer = start_transfer(body, {receiver}, false);
  transfer.receivers.front().is_named = true;
  return transfer.body_id;
}

void BodyStager::on_body_received(NodeId receiver, uint64_t body_id, uint64_t unstored_body_id) {
  for (auto transfer = transfers_.begin();
       transfer != transfers_.end() && transfer->body_id <= body_id;) {
    const auto entry = std::ranges::find(transfer->receivers, receiver, &Receiver::node);
    if (entry != transfer->receivers.end()) {
      entry->is_received = true;
      entry->is_stored = unstored_body_id == 0 || transfer->body_id < unstored_body_id;
      if (entry->is_named) transfer->receivers.erase(entry);
    }
    const bool is_done = transfer->receivers.empty() && transfer->callbacks.empty();
    transfer = is_done ? transfers_.erase(transfer) : std::next(transfer);
  }
  finish_stored_transfers();
}

void BodyStager::finish_stored_transfers() {
  finish_transfers([](const Transfer& transfer) {
    return std::ranges::count(transfer.receivers, true, &Receiver::is_stored) >=
           (transfer.is_stored ? 1 : 2);
  });
}

void BodyStager::schedule_check() {
  if (transfers_.empty() || std::exchange(is_check_scheduled_, true)) return;
  runtime_.start_timer(kCheckInterval, [this] { check_progress(); });
}

void BodyStager::check_progress() {
  is_check_scheduled_ = false;
  const TimePoint now = runtime_.get_time();
  for (Transfer& transfer : transfers_) {
    for (Receiver& receiver : transfer.receivers) {
      if (receiver.is_received) continue;
      const BulkProgress lane = runtime_.get_bulk_progress(make_endpoint(receiver.node));
      const bool has_sent = std::exchange(receiver.sent_bytes, lane.sent_bytes) != lane.sent_bytes;
      if (has_sent || lane.queued_bytes != 0) receiver.progress_time = now;
      if (has_sent && !transfer.callbacks.empty()) transfer.progress_time = now;
    }
    if (!transfer.callbacks.empty()) continue;
    std::erase_if(transfer.receivers, [&](const Receiver& receiver) {
      return now - std::max(transfer.progress_time, receiver.progress_time) > kRetentionTime ||
             receiver.boot_id != map_.get_node(receiver.node).boot_id;
    });
  }
  transfers_.remove_if([](const Transfer& transfer) {
    return transfer.receivers.empty() && transfer.callbacks.empty();
  });
  finish_transfers([now](const Transfer& transfer) {
    const bool has_arrived = std::ranges::any_of(transfer.receivers, &Receiver::is_received);
    return now - transfer.progress_time >= (has_arrived ? kStoreTimeout : kProgressTimeout);
  });
  schedule_check();
}

void BodyStager::finish_transfers(const std::function<bool(const Transfer&)>& is_finished) {
  // A callback takes ids, and so erases transfers.
  std::vector<std::pair<StagedCallback, Buffer>> calls;
  for (Transfer& transfer : transfers_) {
    if (transfer.callbacks.empty() || !is_finished(transfer)) continue;
    transfer.progress_time = runtime_.get_time();
    for (StagedCallback& callback : std::exchange(transfer.callbacks, {})) {
      calls.emplace_back(std::move(callback), transfer.body);
    }
  }
  for (const auto& [callback, body] : calls) callback(body);
}

}  // namespace picket
