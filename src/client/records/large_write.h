// Decides when a write may send a large body. See journal/large-bodies.md.
//
// The body waits for the client's write window. Only a first attempt to a node that is not
// congested sends it unasked. Every other attempt is a query (WriteRequest.omits_body), so neither
// a resend nor a refusal costs the body's bytes.
#pragma once

#include <memory>

#include "client/records/dispatcher.h"

namespace picket {

class LargeWrite {
 public:
  enum class Step : uint8_t { kWait, kQuery, kSendBody };

  // `transfer` may be null. After Step::kWait, `on_window` gets the outcome of the wait, unless
  // this object has been destroyed.
  LargeWrite(Dispatcher& dispatcher, uint64_t bytes, TimePoint deadline,
             std::shared_ptr<Transfer> transfer, StatusCallback on_window)
      : dispatcher_(dispatcher),
        bytes_(bytes),
        deadline_(deadline),
        transfer_(std::move(transfer)),
        on_window_(std::make_shared<StatusCallback>(std::move(on_window))) {}

  // The caller must take the step at once.
  Step choose_step(NodeId primary);
  // A query has been answered with a request for the body. Returns false if the caller should ask
  // again shortly instead: a body that `is_body_unanswered` may not have reached the log yet.
  [[nodiscard]] bool accept_body_request(bool is_body_unanswered);
  // Any other reply, a result or a refusal, ends the transfer.
  void on_reply(proto::ReplyStatus status);

 private:
  bool acquire_transfer();

  Dispatcher& dispatcher_;
  const uint64_t bytes_;
  const TimePoint deadline_;
  std::shared_ptr<Transfer> transfer_;
  const std::shared_ptr<StatusCallback> on_window_;
  bool has_attempted_ = false;
  bool is_body_requested_ = false;
  bool has_ignored_request_ = false;
  bool has_met_overload_ = false;
  bool is_waiting_ = false;
};

}  // namespace picket
