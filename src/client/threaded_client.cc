#include "client/threaded_client.h"

#include "client/client_thread.h"
#include "client/objects/gateway_metadata.h"
#include "io/descriptor.h"
#include "picket/blocking_client.h"
#include "proto/admin.pb.h"

namespace picket {
namespace {

// Shares a writer or reader of the core with a handle on another thread. Only the client's thread
// uses the stream, or releases it.
template <class Stream>
class SharedStream {
 public:
  using Slot = std::shared_ptr<std::shared_ptr<Stream>>;

  explicit SharedStream(std::shared_ptr<ClientThread> thread) : thread_(std::move(thread)) {}
  SharedStream(const SharedStream&) = delete;
  ~SharedStream() {
    thread_->post([slot = std::move(slot_)](ClientCore&) { slot->reset(); });
  }

  [[nodiscard]] const Slot& get_slot() const { return slot_; }

  // Calls `work(stream)` on the client's thread. The stream must have been opened.
  template <class Work>
  void post(Work work) {
    thread_->post([slot = slot_, work = std::move(work)](ClientCore&) { work(**slot); });
  }

  // Calls `start(stream, callback)` on the client's thread.
  template <class Outcome, class Start>
  void call(std::function<void(Outcome)> done, Start start) {
    thread_->call(std::move(done), [slot = slot_, start = std::move(start)](ClientCore&,
                                                                            auto callback) mutable {
      if (*slot) return start(**slot, std::move(callback));
      callback(Status(StatusCode::kUnavailable, "the stream was released before the first map"));
    });
  }

 private:
  std::shared_ptr<ClientThread> thread_;
  Slot slot_ = std::make_shared<std::shared_ptr<Stream>>();
};

class ThreadedWriter final : public ObjectWriter {
 public:
  template <class Open>
  ThreadedWriter(const std::shared_ptr<ClientThread>& thread, Open open) : stream_(thread) {
    thread->post([slot = stream_.get_slot(), open = std::move(open)](ClientCore& core) {
      *slot = open(core);
    });
  }

  void write(Buffer bytes, StatusCallback done) override {
    stream_.call(std::move(done), [bytes = std::move(bytes)](ObjectWriter& writer, auto callback) {
      writer.write(bytes, std::move(callback));
    });
  }
  void commit(WriteOptions options, Callback<WriteInfo> done) override {
    erase_gateway_metadata(options);
    stream_.call(std::move(done),
                 [options = std::move(options)](ObjectWriter& writer, auto callback) {
                   writer.commit(options, std::move(callback));
                 });
  }

 private:
  SharedStream<ObjectWriter> stream_;
};

class ThreadedReader final : public ObjectReader {
 public:
  // Runs on the client's thread.
  ThreadedReader(std::shared_ptr<ClientThread> thread, std::shared_ptr<ObjectReader> reader)
      : stream_(std::move(thread)), info_(reader->get_info()), range_(reader->get_range()) {
    *stream_.get_slot() = std::move(reader);
  }

  [[nodiscard]] const ObjectInfo& get_info() const override { return info_; }
  [[nodiscard]] ByteRange get_range() const override { return range_; }
  void read(Callback<Buffer> done) override {
    stream_.call(std::move(done),
                 [](ObjectReader& reader, auto callback) { reader.read(std::move(callback)); });
  }
  void set_window_limit(uint64_t bytes) override {
    stream_.post([bytes](ObjectReader& reader) { reader.set_window_limit(bytes); });
  }

 private:
  SharedStream<ObjectReader> stream_;
  const ObjectInfo info_;
  const ByteRange range_;
};

class ForwardingClient final : public ThreadedClient {
 public:
  explicit ForwardingClient(std::unique_ptr<ClientLoop> client_loop)
      : thread_(ClientThread::create(std::move(client_loop))) {}
  ~ForwardingClient() override { thread_->stop(); }

  Status wait_for_map() {
    return wait_for_result<Status>(
        [&](StatusCallback done) { forward(&ClientCore::wait_for_map, std::move(done)); });
  }

  void create_bucket(std::string bucket, StatusCallback done) override {
    forward(&Client::create_bucket, std::move(done), std::move(bucket));
  }
  void create_partitioned_bucket(std::string bucket, uint32_t partition_depth,
                                 StatusCallback done) override {
    forward(&Client::create_partitioned_bucket, std::move(done), std::move(bucket),
            partition_depth);
  }
  void delete_bucket(std::string bucket, StatusCallback done) override {
    forward(&Client::delete_bucket, std::move(done), std::move(bucket));
  }
  void list_buckets(Callback<std::vector<BucketInfo>> done) override {
    forward(&Client::list_buckets, std::move(done));
  }
  void stat_bucket(std::string bucket, Callback<BucketInfo> done) override {
    forward(&Client::stat_bucket, std::move(done), std::move(bucket));
  }
  void get_bucket_usage(std::string bucket, Callback<BucketUsage> done) override {
    forward(&Client::get_bucket_usage, std::move(done), std::move(bucket));
  }

  void put(std::string bucket, std::string key, Buffer body, WriteOptions options,
           Callback<WriteInfo> done) override {
    erase_gateway_metadata(options);
    forward(&Client::put, std::move(done), std::move(bucket), std::move(key), std::move(body),
            std::move(options));
  }
  void get(std::string bucket, std::string key, ReadOptions options,
           Callback<Object> done) override {
    forward(&Client::get, std::move(done), std::move(bucket), std::move(key), std::move(options));
  }
  void stat(std::string bucket, std::string key, Callback<ObjectInfo> done) override {
    forward(&Client::stat, std::move(done), std::move(bucket), std::move(key));
  }
  void remove(std::string bucket, std::string key, WriteOptions options,
              StatusCallback done) override {
    forward(&Client::remove, std::move(done), std::move(bucket), std::move(key),
            std::move(options));
  }
  void list(std::string bucket, ListOptions options, Callback<ListPage> done) override {
    forward(&Client::list, std::move(done), std::move(bucket), std::move(options));
  }
  void locate(std::string bucket, std::string key, Callback<Location> done) override {
    forward(&Client::locate, std::move(done), std::move(bucket), std::move(key));
  }

  void set_versioning(std::string bucket, Versioning versioning, StatusCallback done) override {
    forward(&Client::set_versioning, std::move(done), std::move(bucket), versioning);
  }
  void list_versions(std::string bucket, VersionListOptions options,
                     Callback<VersionPage> done) override {
    forward(&Client::list_versions, std::move(done), std::move(bucket), std::move(options));
  }
  void stat_version(std::string bucket, std::string key, std::string version_id,
                    Callback<ObjectInfo> done) override {
    forward(&Client::stat_version, std::move(done), std::move(bucket), std::move(key),
            std::move(version_id));
  }
  void remove_current(std::string bucket, std::string key, WriteOptions options,
                      Callback<WriteInfo> done) override {
    forward(&Client::remove_current, std::move(done), std::move(bucket), std::move(key),
            std::move(options));
  }
  void remove_version(std::string bucket, std::string key, std::string version_id,
                      VersionWriteOptions options, Callback<WriteInfo> done) override {
    forward(&Client::remove_version, std::move(done), std::move(bucket), std::move(key),
            std::move(version_id), std::move(options));
  }
  void set_tags(std::string bucket, std::string key, std::string version_id, Tags tags,
                VersionWriteOptions options, Callback<WriteInfo> done) override {
    forward(&Client::set_tags, std::move(done), std::move(bucket), std::move(key),
            std::move(version_id), std::move(tags), std::move(options));
  }

  std::shared_ptr<ObjectWriter> open_writer(std::string bucket, std::string key) override {
    return std::make_shared<ThreadedWriter>(
        thread_, [bucket = std::move(bucket), key = std::move(key)](ClientCore& core) {
          return core.open_writer(bucket, key);
        });
  }
  void open_reader(std::string bucket, std::string key, ReadOptions options,
                   Callback<std::shared_ptr<ObjectReader>> done) override {
    Callback<std::shared_ptr<ObjectReader>> on_opened =
        [this, done = std::move(done)](Result<std::shared_ptr<ObjectReader>> reader) {
          if (reader.ok()) *reader = std::make_shared<ThreadedReader>(thread_, std::move(*reader));
          done(std::move(reader));
        };
    forward(&Client::open_reader, std::move(on_opened), std::move(bucket), std::move(key),
            std::move(options));
  }

  void create_upload(std::string bucket, std::string key,
                     std::map<std::string, std::string> metadata,
                     Callback<UploadInfo> done) override {
    forward(&Client::create_upload, std::move(done), std::move(bucket), std::move(key),
            std::move(metadata));
  }
  void stat_upload(UploadRef upload, Callback<UploadInfo> done) override {
    forward(&Client::stat_upload, std::move(done), std::move(upload));
  }
  std::shared_ptr<ObjectWriter> open_part_writer(UploadRef upload, uint32_t part_number) override {
    return std::make_shared<ThreadedWriter>(
        thread_, [upload = std::move(upload), part_number](ClientCore& core) {
          return core.open_part_writer(upload, part_number);
        });
  }
  void list_parts(UploadRef upload, uint32_t start_after_number, uint32_t limit,
                  Callback<PartPage> done) override {
    forward(&Client::list_parts, std::move(done), std::move(upload), start_after_number, limit);
  }
  void list_uploads(std::string bucket, UploadListOptions options,
                    Callback<UploadPage> done) override {
    forward(&Client::list_uploads, std::move(done), std::move(bucket), std::move(options));
  }
  void complete_upload(UploadRef upload, std::vector<PartRef> parts, WriteOptions options,
                       Callback<WriteInfo> done) override {
    erase_gateway_metadata(options);
    forward(&Client::complete_upload, std::move(done), std::move(upload), std::move(parts),
            std::move(options));
  }
  void abort_upload(UploadRef upload, StatusCallback done) override {
    forward(&Client::abort_upload, std::move(done), std::move(upload));
  }

  Result<proto::AdminResult> run_command(const proto::AdminRequest& request) override {
    return wait_for_result<Result<proto::AdminResult>>(
        [&](auto done) { thread_->run_command(request, done); });
  }
  ClusterMap copy_map() override {
    return wait_for_result<ClusterMap>(
        [&](auto done) { post([done](ClientCore& core) { done(core.get_map()); }); });
  }
  void post(std::function<void(ClientCore&)> work) override { thread_->post(std::move(work)); }

 private:
  // Calls `method` of the core with `arguments`, on the client's thread.
  template <class Method, class Outcome, class... Arguments>
  void forward(Method method, std::function<void(Outcome)> done, Arguments... arguments) {
    thread_->call(std::move(done), [method, ... arguments = std::move(arguments)](
                                       ClientCore& core, auto callback) mutable {
      (core.*method)(std::move(arguments)..., std::move(callback));
    });
  }

  const std::shared_ptr<ClientThread> thread_;
};

}  // namespace

Result<std::unique_ptr<ThreadedClient>> ThreadedClient::start(const ClientOptions& options,
                                                              bool wait_for_map) {
  Result<std::unique_ptr<ClientLoop>> client_loop = ClientLoop::create(options);
  if (!client_loop.ok()) return client_loop.status();
  std::unique_ptr<ForwardingClient> client;
  try {
    client = std::make_unique<ForwardingClient>(*std::move(client_loop));
  } catch (const std::system_error& error) {
    return make_system_error("start the client's thread", error.code().value());
  }
  if (wait_for_map) {
    if (Status status = client->wait_for_map(); !status.ok()) return status;
  }
  return std::unique_ptr<ThreadedClient>(std::move(client));
}

Result<std::unique_ptr<Client>> Client::connect(const ClientOptions& options) {
  Result<std::unique_ptr<ThreadedClient>> client = ThreadedClient::start(options);
  if (!client.ok()) return client.status();
  return std::unique_ptr<Client>(*std::move(client));
}

}  // namespace picket
