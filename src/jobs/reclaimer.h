// Deletes the chunks of replaced, deleted, aborted and abandoned large objects. Each node process
// runs one Reclaimer, which handles the groups that its node is primary for.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "base/runtime.h"
#include "client/client_core.h"

namespace picket {

class Reclaimer {
 public:
  // Only upload and reclaim records sort after this storage key. A node whose groups have none
  // needs no reclaimer, and saves its copy of the map.
  static constexpr const char* kWorkStartKey = "q";

  // The reclaimer is a client of the cluster: `runtime` is a client's runtime of its own, not the
  // node's, and gets that client as its handler. It must run no callback after the reclaimer is
  // destroyed.
  static std::unique_ptr<Reclaimer> start(Runtime& runtime, const ClientSettings& settings,
                                          std::vector<std::string> monitor_addresses, NodeId node);
  virtual ~Reclaimer() = default;

  // The node's other jobs share it.
  virtual ClientCore& get_client() = 0;
  virtual void collect_metrics(MetricSink& sink) const = 0;
};

}  // namespace picket
