#include "client/records/large_write.h"

#include "base/test_hooks.h"

namespace picket {

LargeWrite::Step LargeWrite::choose_step(NodeId primary) {
  if (PICKET_WEAKENED("every_write_attempt_has_body")) return Step::kSendBody;
  if (has_attempted_ && !is_body_requested_) return Step::kQuery;
  if (!acquire_transfer()) return Step::kWait;
  const TimePoint now = dispatcher_.get_time();
  transfer_->assign_node(primary, now);
  if (!std::exchange(has_attempted_, true) && dispatcher_.get_limiter().is_congested(primary)) {
    PICKET_COVER("client_write_asks_first");
    return Step::kQuery;
  }
  is_body_requested_ = false;
  has_ignored_request_ = false;
  return Step::kSendBody;
}

// A resend always passes through the queue, which refuses it if too little time is left.
bool LargeWrite::acquire_transfer() {
  if (transfer_ && transfer_->is_counted()) return true;
  if (is_waiting_) return false;
  TransferWindow& window = dispatcher_.get_write_window();
  if (!has_attempted_ && window.has_room()) {
    transfer_ = window.start_transfer(bytes_);
    return true;
  }
  is_waiting_ = true;
  // After an overload, a commit is slow, so the body needs the margin of a first attempt.
  const bool is_resend = (has_attempted_ || transfer_) && !has_met_overload_;
  window.wait_for_transfer(
      {.bytes = bytes_, .deadline = deadline_, .is_resend = is_resend},
      [this, weak_callback = std::weak_ptr(on_window_)](Result<std::shared_ptr<Transfer>> result) {
        const auto callback = weak_callback.lock();
        if (!callback) return;
        is_waiting_ = false;
        is_body_requested_ = is_body_requested_ && result.ok();
        if (result.ok()) transfer_ = *result;
        (*callback)(result.status());
      });
  return false;
}

bool LargeWrite::accept_body_request(bool is_body_unanswered) {
  if (is_body_unanswered && !std::exchange(has_ignored_request_, true)) return false;
  is_body_requested_ = true;
  return true;
}

void LargeWrite::on_reply(proto::ReplyStatus status) {
  const bool is_logged = status == proto::REPLY_OK || status == proto::REPLY_CONDITION_FAILED;
  if (transfer_ && is_logged) transfer_->finish();
  transfer_.reset();
  has_met_overload_ = has_met_overload_ || status == proto::REPLY_OVERLOADED;
}

}  // namespace picket
