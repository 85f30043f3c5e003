// Computes an upload's digests on another thread while its next bytes arrive. MD5 takes 1.5 ms for
// each MiB, which on the loop would delay every other request of the thread.
#pragma once

#include <atomic>
#include <memory>

#include "gateway/protocol/checksums.h"
#include "gateway/server/admission_gate.h"
#include "gateway/server/task.h"

namespace picket::gateway {

class BackgroundVerifier {
 public:
  // Fewer bytes are not worth a handoff between threads.
  static constexpr size_t kMinJobBytes = size_t{128} << 10;

  BackgroundVerifier(Runtime& runtime, AdmissionGate& admission, const ExpectedDigests& expected);

  // Waits while two earlier buffers are in progress.
  Task<> add_bytes(const Buffer& bytes);
  // As PayloadVerifier's.
  Task<PayloadDigests> verify_payload(const FieldList& trailers);

 private:
  // The jobs keep it alive after a failed request.
  struct State {
    explicit State(const ExpectedDigests& expected) : verifier(expected) {}

    PayloadVerifier verifier;                        // The jobs own it while there are any.
    std::atomic<Duration::rep> unreported_time = 0;  // That the jobs have taken.
    size_t job_count = 0;
    Completion<bool>* waiter = nullptr;
  };

  Task<> wait_for_jobs(size_t max_job_count);

  Runtime& runtime_;
  AdmissionGate& admission_;
  std::shared_ptr<State> state_;
};

}  // namespace picket::gateway
