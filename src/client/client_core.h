// The client library as an I/O-free state machine over Runtime. It has every operation of Client,
// but is not thread-safe: call it, and its writers and readers, only on the runtime's thread.
// Callbacks run there too, never before the call returns.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "base/runtime.h"
#include "client/client_settings.h"
#include "client/command_author.h"
#include "client/records/client_counters.h"
#include "map/cluster_map.h"
#include "picket/client.h"

namespace picket {

namespace proto {
class AdminRequest;
class AdminResult;
}  // namespace proto

class Dispatcher;

// Resizes a call's memory reservation to `byte_count`, or returns false. Shrinking must succeed.
using MemoryReserver = std::function<bool(size_t byte_count)>;

class ClientCore : public Client, public MessageHandler {
 public:
  // Registers as the runtime's handler. Operations may start at once; they wait for the first map.
  // The runtime must run no callback after the core is destroyed, which drops pending callbacks.
  static std::unique_ptr<ClientCore> create(Runtime& runtime, const ClientSettings& settings,
                                            std::vector<std::string> monitor_addresses);

  // Succeeds once the first map has arrived, or fails after the request timeout.
  virtual void wait_for_map(StatusCallback done) = 0;
  // Connects to every node at a paced rate, and from then on keeps idle links warm. `done` may be
  // empty; it runs when each node that is up has answered, or the request timeout after the last
  // was contacted.
  virtual void warm_up(std::function<void()> done) = 0;
  // Runs an administrative command as MonitorClient::run_command() does, with the request timeout.
  virtual void run_command(const proto::AdminRequest& request,
                           Callback<proto::AdminResult> done) = 0;
  // Reports that `source` holds the map of `epoch`, as MonitorClient::note_epoch() does.
  virtual void note_epoch(Epoch epoch, const Endpoint& source) = 0;

  // Like the listings of Client, which hold the nodes' pages until the last one arrives. They
  // fail with kOverloaded if `reserve_memory` refuses a page. It is not called after `done`.
  virtual void list_within_budget(std::string bucket, ListOptions options,
                                  MemoryReserver reserve_memory, Callback<ListPage> done) = 0;
  virtual void list_uploads_within_budget(std::string bucket, UploadListOptions options,
                                          MemoryReserver reserve_memory,
                                          Callback<UploadPage> done) = 0;
  virtual void list_versions_within_budget(std::string bucket, VersionListOptions options,
                                           MemoryReserver reserve_memory,
                                           Callback<VersionPage> done) = 0;
  // The last reservation covers the page, and the second copy of it that complete_upload() reads.
  virtual void list_parts_within_budget(UploadRef upload, uint32_t start_after_number,
                                        uint32_t limit, MemoryReserver reserve_memory,
                                        Callback<PartPage> done) = 0;

  // Like the calls of Client, for an S3 request. They fail with kPermissionDenied unless the access
  // key is in force when the monitors execute them.
  virtual void create_bucket_with_key(std::string bucket, CommandAuthor author,
                                      StatusCallback done) = 0;
  virtual void delete_bucket_with_key(std::string bucket, CommandAuthor author,
                                      StatusCallback done) = 0;
  virtual void set_versioning_with_key(std::string bucket, Versioning versioning,
                                       CommandAuthor author, StatusCallback done) = 0;
  // Like the calls of Client, with `is_cancelled` as in WriteOptions.
  virtual void create_upload_unless_cancelled(std::string bucket, std::string key,
                                              std::map<std::string, std::string> metadata,
                                              std::function<bool()> is_cancelled,
                                              Callback<UploadInfo> done) = 0;
  virtual void abort_upload_unless_cancelled(UploadRef upload, std::function<bool()> is_cancelled,
                                             StatusCallback done) = 0;

  // For the calls of records/record.h.
  virtual Dispatcher& get_dispatcher() = 0;
  [[nodiscard]] virtual const ClusterMap& get_map() const = 0;
  // Counts the requests that client_max_in_flight limits, background work included.
  [[nodiscard]] virtual size_t get_in_flight_count() const = 0;
  [[nodiscard]] virtual const ClientCounters& get_counters() const = 0;
  virtual void collect_metrics(MetricSink& sink) const = 0;
};

}  // namespace picket
