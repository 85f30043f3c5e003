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
// A staged body that no message has named by then is forgotten. BodyInbox keeps it for longer.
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

void BodyStager::stage_body(const Buffer& body, uint64_t checksum,
                            const std::vector<NodeId>& receivers, StagedCallback on_staged) {
  for (Transfer& transfer : transfers_) {
    if (transfer.checksum == checksum && !transfer.callbacks.empty() &&
        std::ranges::equal(transfer.receivers, receivers, {}, &Receiver::node) &&
        transfer.body.view() == body.view()) {
      PICKET_COVER("resent_body_staged_once");
      transfer.callbacks.push_back(std::move(on_staged));
      return;
    }
  }
  Transfer& transfer = transfers_.emplace_back(++last_body_id_, checksum, body);
  transfer.callbacks.push_back(std::move(on_staged));
  transfer.progress_time = runtime_.get_time();
  for (const NodeId node : receivers) {
    transfer.receivers.push_back({node, map_.get_node(node).boot_id,
                                  runtime_.get_bulk_progress(make_endpoint(node)).sent_bytes});
    send_body_(node, transfer.body_id, body);
  }
  schedule_check();
}

uint64_t BodyStager::take_body_id(NodeId receiver, const Buffer& body) {
  const auto is_receiver = [&](const Receiver& entry) {
    return entry.node == receiver && entry.boot_id == map_.get_node(receiver).boot_id;
  };
  for (auto transfer = transfers_.begin(); transfer != transfers_.end(); ++transfer) {
    if (transfer->body.data() != body.data() || transfer->body.size() != body.size() ||
        !transfer->callbacks.empty() || std::erase_if(transfer->receivers, is_receiver) == 0) {
      continue;
    }
    const uint64_t body_id = transfer->body_id;
    if (transfer->receivers.empty()) transfers_.erase(transfer);
    return body_id;
  }
  send_body_(receiver, ++last_body_id_, body);
  return last_body_id_;
}

void BodyStager::on_body_received(NodeId receiver, uint64_t body_id) {
  finish_transfers([&](const Transfer& transfer) {
    return transfer.body_id <= body_id &&
           std::ranges::count(transfer.receivers, receiver, &Receiver::node) > 0;
  });
}

void BodyStager::schedule_check() {
  if (transfers_.empty() || std::exchange(is_check_scheduled_, true)) return;
  runtime_.start_timer(kCheckInterval, [this] { check_progress(); });
}

void BodyStager::check_progress() {
  is_check_scheduled_ = false;
  const TimePoint now = runtime_.get_time();
  transfers_.remove_if([now](const Transfer& transfer) {
    return transfer.callbacks.empty() && now - transfer.progress_time > kRetentionTime;
  });
  for (Transfer& transfer : transfers_) {
    if (transfer.callbacks.empty()) continue;
    for (Receiver& receiver : transfer.receivers) {
      const uint64_t sent_bytes =
          runtime_.get_bulk_progress(make_endpoint(receiver.node)).sent_bytes;
      if (std::exchange(receiver.sent_bytes, sent_bytes) != sent_bytes)
        transfer.progress_time = now;
    }
  }
  finish_transfers(
      [now](const Transfer& transfer) { return now - transfer.progress_time >= kProgressTimeout; });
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
