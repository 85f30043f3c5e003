#include "picket/blocking_client.h"

namespace picket {

Result<BlockingClient> BlockingClient::connect(const ClientOptions& options) {
  Result<std::unique_ptr<Client>> client = Client::connect(options);
  if (!client.ok()) return client.status();
  return BlockingClient(*std::move(client));
}

Status BlockingClient::create_bucket(const std::string& bucket) {
  return wait_for_result<Status>([&](auto done) { client_->create_bucket(bucket, done); });
}

Status BlockingClient::create_partitioned_bucket(const std::string& bucket,
                                                 uint32_t partition_depth) {
  return wait_for_result<Status>(
      [&](auto done) { client_->create_partitioned_bucket(bucket, partition_depth, done); });
}

Status BlockingClient::delete_bucket(const std::string& bucket) {
  return wait_for_result<Status>([&](auto done) { client_->delete_bucket(bucket, done); });
}

Result<std::vector<BucketInfo>> BlockingClient::list_buckets() {
  return wait_for_result<Result<std::vector<BucketInfo>>>(
      [&](auto done) { client_->list_buckets(done); });
}

Result<BucketUsage> BlockingClient::get_bucket_usage(const std::string& bucket) {
  return wait_for_result<Result<BucketUsage>>(
      [&](auto done) { client_->get_bucket_usage(bucket, done); });
}

Result<WriteInfo> BlockingClient::put(const std::string& bucket, const std::string& key,
                                      const Buffer& body, const WriteOptions& options) {
  return wait_for_result<Result<WriteInfo>>(
      [&](auto done) { client_->put(bucket, key, body, options, done); });
}

Result<Object> BlockingClient::get(const std::string& bucket, const std::string& key,
                                   const ReadOptions& options) {
  return wait_for_result<Result<Object>>(
      [&](auto done) { client_->get(bucket, key, options, done); });
}

Result<ObjectInfo> BlockingClient::stat(const std::string& bucket, const std::string& key) {
  return wait_for_result<Result<ObjectInfo>>([&](auto done) { client_->stat(bucket, key, done); });
}

Status BlockingClient::remove(const std::string& bucket, const std::string& key,
                              const WriteOptions& options) {
  return wait_for_result<Status>([&](auto done) { client_->remove(bucket, key, options, done); });
}

Result<ListPage> BlockingClient::list(const std::string& bucket, const ListOptions& options) {
  return wait_for_result<Result<ListPage>>(
      [&](auto done) { client_->list(bucket, options, done); });
}

Result<Location> BlockingClient::locate(const std::string& bucket, const std::string& key) {
  return wait_for_result<Result<Location>>([&](auto done) { client_->locate(bucket, key, done); });
}

Status BlockingClient::set_versioning(const std::string& bucket, Versioning versioning) {
  return wait_for_result<Status>(
      [&](auto done) { client_->set_versioning(bucket, versioning, done); });
}

Result<VersionPage> BlockingClient::list_versions(const std::string& bucket,
                                                  const VersionListOptions& options) {
  return wait_for_result<Result<VersionPage>>(
      [&](auto done) { client_->list_versions(bucket, options, done); });
}

Result<ObjectInfo> BlockingClient::stat_version(const std::string& bucket, const std::string& key,
                                                const std::string& version_id) {
  return wait_for_result<Result<ObjectInfo>>(
      [&](auto done) { client_->stat_version(bucket, key, version_id, done); });
}

Result<WriteInfo> BlockingClient::remove_current(const std::string& bucket, const std::string& key,
                                                 const WriteOptions& options) {
  return wait_for_result<Result<WriteInfo>>(
      [&](auto done) { client_->remove_current(bucket, key, options, done); });
}

Result<WriteInfo> BlockingClient::remove_version(const std::string& bucket, const std::string& key,
                                                 const std::string& version_id,
                                                 const VersionWriteOptions& options) {
  return wait_for_result<Result<WriteInfo>>(
      [&](auto done) { client_->remove_version(bucket, key, version_id, options, done); });
}

Result<WriteInfo> BlockingClient::set_tags(const std::string& bucket, const std::string& key,
                                           const std::string& version_id, const Tags& tags,
                                           const VersionWriteOptions& options) {
  return wait_for_result<Result<WriteInfo>>(
      [&](auto done) { client_->set_tags(bucket, key, version_id, tags, options, done); });
}

Result<WriteInfo> BlockingClient::put_stream(const std::string& bucket, const std::string& key,
                                             const ByteSource& source,
                                             const WriteOptions& options) {
  const std::shared_ptr<ObjectWriter> writer = client_->open_writer(bucket, key);
  while (true) {
    const Result<Buffer> bytes = source();
    if (!bytes.ok()) return bytes.status();
    if (bytes->empty()) break;
    auto status = wait_for_result<Status>([&](auto done) { writer->write(*bytes, done); });
    if (!status.ok()) return status;
  }
  return wait_for_result<Result<WriteInfo>>([&](auto done) { writer->commit(options, done); });
}

Result<ObjectInfo> BlockingClient::get_stream(const std::string& bucket, const std::string& key,
                                              const ByteSink& sink, const ReadOptions& options) {
  const auto opened = wait_for_result<Result<std::shared_ptr<ObjectReader>>>(
      [&](auto done) { client_->open_reader(bucket, key, options, done); });
  if (!opened.ok()) return opened.status();
  ObjectReader& reader = **opened;
  while (true) {
    const auto bytes = wait_for_result<Result<Buffer>>([&](auto done) { reader.read(done); });
    if (!bytes.ok()) return bytes.status();
    if (bytes->empty()) return reader.get_info();
    if (Status status = sink(reader.get_info(), *bytes); !status.ok()) return status;
  }
}

}  // namespace picket
