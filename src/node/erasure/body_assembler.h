// Reads the body of a pending or coded row from its fragments.
#pragma once

#include <functional>

#include "node/erasure/fragment_client.h"

namespace picket {

class BodyAssembler {
 public:
  using Done = std::function<void(Result<Buffer>)>;

  BodyAssembler(NodeContext& context, FragmentClient& client)
      : context_(context), client_(client) {}

  // Reads the whole body for background work, from k holders or former holders, without the cache
  // and without hedging. The result has the record's checksum. `done` never runs at once. Failures
  // are kUnavailable, and never mean that the object is absent (E1).
  void assemble_body(const proto::ObjectRecord& record, Done done);

 private:
  NodeContext& context_;
  FragmentClient& client_;
};

}  // namespace picket
