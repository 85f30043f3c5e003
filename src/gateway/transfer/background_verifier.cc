#include "gateway/transfer/background_verifier.h"

namespace picket::gateway {
namespace {

constexpr uint32_t kDigestQueue = 1;

}  // namespace

BackgroundVerifier::BackgroundVerifier(Runtime& runtime, AdmissionGate& admission,
                                       const ExpectedDigests& expected)
    : runtime_(runtime), admission_(admission), state_(std::make_shared<State>(expected)) {}

Task<> BackgroundVerifier::add_bytes(const Buffer& bytes) {
  if (state_->job_count == 0 && bytes.size() < kMinJobBytes) {
    co_return state_->verifier.add_bytes(bytes.view());
  }
  co_await wait_for_jobs(1);
  ++state_->job_count;
  runtime_.run_in_background(
      kDigestQueue,
      [state = state_, bytes] {
        const TimePoint start_time = Reactor::get_time();
        state->verifier.add_bytes(bytes.view());
        state->unreported_time += (Reactor::get_time() - start_time).count();
      },
      [state = state_, &admission = admission_] {
        admission.add_digest_time(Duration(state->unreported_time.exchange(0)));
        --state->job_count;
        if (state->waiter != nullptr) std::exchange(state->waiter, nullptr)->complete(true);
      });
}

Task<PayloadDigests> BackgroundVerifier::verify_payload(const FieldList& trailers) {
  co_await wait_for_jobs(0);
  co_return state_->verifier.verify_payload(trailers);
}

Task<> BackgroundVerifier::wait_for_jobs(size_t max_job_count) {
  while (state_->job_count > max_job_count) {
    Completion<bool> job_end;
    state_->waiter = &job_end;
    co_await job_end;
  }
}

}  // namespace picket::gateway
