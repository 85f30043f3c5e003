// Encodes replicated bodies, and sends each fragment to its holder.
//
// The fragments precede the entry that makes their row pending, so no body waits in memory for a
// commit. If that entry is never logged, the next agreed list erases them.
#pragma once

#include <functional>
#include <vector>

#include "node/erasure/coding_context.h"
#include "node/erasure/job_pipeline.h"

namespace picket {

class BodyEncoder {
 public:
  // `on_encoded` gets each record, with its pending Coding, whose fragments all holders have taken.
  // `done` may destroy this object. The first failure of a holder ends the work.
  BodyEncoder(CodingContext& context, GroupCoding& state, std::vector<proto::ObjectRecord> records,
              std::function<void(const proto::ObjectRecord&)> on_encoded,
              std::function<void()> done);

  void stop_jobs() { pipeline_.stop_jobs(); }

 private:
  void read_body(size_t index, const std::function<void()>& done);
  void send_fragments(size_t index, const std::vector<Buffer>& fragments,
                      const std::function<void()>& done);

  CodingContext& context_;
  GroupCoding& state_;
  const ErasureCode code_ = context_.node.map.erasure_code;
  std::vector<proto::ObjectRecord> records_;
  std::function<void(const proto::ObjectRecord&)> on_encoded_;
  JobPipeline pipeline_;
  Lifetime lifetime_;
};

}  // namespace picket
