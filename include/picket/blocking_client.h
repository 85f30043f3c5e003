// A blocking wrapper of Client, with the same guarantees. It is thread-safe, and must not be called
// from a callback of the client that it wraps.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "picket/client.h"

namespace picket {

// Calls `start` with a callback, and returns the Status or Result that the callback receives:
//
//   auto page = wait_for_result<Result<UploadPage>>(
//       [&](auto done) { client.list_uploads("videos", {}, done); });
template <class Outcome, class Start>
Outcome wait_for_result(const Start& start) {
  auto promise = std::make_shared<std::promise<Outcome>>();
  auto future = promise->get_future();
  start([promise](Outcome outcome) { promise->set_value(std::move(outcome)); });
  return future.get();
}

class BlockingClient {
 public:
  // Returns the next bytes of an object, or an empty buffer at its end.
  using ByteSource = std::function<Result<Buffer>()>;
  // Receives the next bytes of an object. A failure stops the read.
  using ByteSink = std::function<Status(const ObjectInfo& info, const Buffer& bytes)>;

  static Result<BlockingClient> connect(const ClientOptions& options);
  explicit BlockingClient(std::shared_ptr<Client> client) : client_(std::move(client)) {}

  [[nodiscard]] Client& get_async_client() const { return *client_; }

  Status create_bucket(const std::string& bucket);
  Status create_partitioned_bucket(const std::string& bucket, uint32_t partition_depth);
  Status delete_bucket(const std::string& bucket);
  Result<std::vector<BucketInfo>> list_buckets();
  Result<BucketUsage> get_bucket_usage(const std::string& bucket);

  Result<WriteInfo> put(const std::string& bucket, const std::string& key, const Buffer& body,
                        const WriteOptions& options = {});
  Result<Object> get(const std::string& bucket, const std::string& key,
                     const ReadOptions& options = {});
  Result<ObjectInfo> stat(const std::string& bucket, const std::string& key);
  Status remove(const std::string& bucket, const std::string& key,
                const WriteOptions& options = {});
  Result<ListPage> list(const std::string& bucket, const ListOptions& options = {});
  Result<Location> locate(const std::string& bucket, const std::string& key);

  Status set_versioning(const std::string& bucket, Versioning versioning);
  Result<VersionPage> list_versions(const std::string& bucket,
                                    const VersionListOptions& options = {});
  Result<ObjectInfo> stat_version(const std::string& bucket, const std::string& key,
                                  const std::string& version_id);
  Result<WriteInfo> remove_current(const std::string& bucket, const std::string& key,
                                   const WriteOptions& options = {});
  Result<WriteInfo> remove_version(const std::string& bucket, const std::string& key,
                                   const std::string& version_id,
                                   const VersionWriteOptions& options = {});
  Result<WriteInfo> set_tags(const std::string& bucket, const std::string& key,
                             const std::string& version_id, const Tags& tags,
                             const VersionWriteOptions& options = {});

  // These take objects of any size in bounded memory. `source` and `sink` run on this thread.
  Result<WriteInfo> put_stream(const std::string& bucket, const std::string& key,
                               const ByteSource& source, const WriteOptions& options = {});
  Result<ObjectInfo> get_stream(const std::string& bucket, const std::string& key,
                                const ByteSink& sink, const ReadOptions& options = {});

 private:
  std::shared_ptr<Client> client_;
};

}  // namespace picket
