// The parts of one client, which the operations on objects and uploads share.
#pragma once

#include "client/bucket_directory.h"
#include "client/dispatcher.h"
#include "client/read_cache.h"

namespace picket {

struct ClientContext {
  ClientContext(Runtime& runtime, const ClientSettings& settings,
                std::vector<std::string> monitor_addresses)
      : dispatcher(runtime, settings, std::move(monitor_addresses)) {}
  ClientContext(const ClientContext&) = delete;
  // Pending callbacks may own writers, which must not start an abort when they are dropped.
  ~ClientContext() { dispatcher.end_lifetime(); }

  Dispatcher dispatcher;
  BucketDirectory buckets{dispatcher};
  ReadCache cache{dispatcher};
};

}  // namespace picket
