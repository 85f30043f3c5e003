// The Picket client library.
//
// Every call is linearizable for its object. A write that fails with kOutcomeUnknown may have taken
// effect, but never after its timeout; any other failure means that it had none.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "picket/buffer.h"
#include "picket/result.h"
#include "picket/version.h"

namespace picket {

template <class T>
using Callback = std::function<void(Result<T>)>;
using StatusCallback = std::function<void(Status)>;

struct ObjectInfo {
  std::string key;
  Version version;
  uint64_t size = 0;
  std::chrono::system_clock::time_point modified_time;
  std::string etag;
  std::map<std::string, std::string> metadata;
};

struct Object {
  ObjectInfo info;
  Buffer body;  // The whole body, or the requested range.
};

struct WriteOptions {
  bool if_absent = false;
  std::optional<Version> if_version;
  std::string etag;                             // Stored with a put, not interpreted.
  std::map<std::string, std::string> metadata;  // Stored with a put, not interpreted.
};

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct ReadOptions {
  std::optional<ByteRange> range;
};

struct ListOptions {
  std::string prefix;
  std::string start_after;
  std::string delimiter;
  uint32_t limit = 1000;
};

struct ListPage {
  std::vector<ObjectInfo> objects;  // In byte order of their keys.
  std::vector<std::string> common_prefixes;
  std::optional<std::string> next_start_after;  // Set if more may follow.
};

struct BucketInfo {
  std::string name;
  std::chrono::system_clock::time_point creation_time;
};

struct Location {
  uint32_t group = 0;
  uint32_t primary = 0;
  std::vector<uint32_t> members;
  Epoch epoch{};
};

struct ClientOptions {
  std::string config_path;                      // client.toml
  std::map<std::string, std::string> settings;  // Override the file, as `--set` does.
};

// The asynchronous client. It is thread-safe. Each callback runs exactly once, on the client's own
// thread, and must not block; it may start further calls.
class Client {
 public:
  // Returns once the cluster map is known.
  static Result<std::unique_ptr<Client>> connect(const ClientOptions& options);
  virtual ~Client() = default;

  virtual void create_bucket(std::string bucket, StatusCallback done) = 0;
  virtual void delete_bucket(std::string bucket, StatusCallback done) = 0;
  virtual void list_buckets(Callback<std::vector<BucketInfo>> done) = 0;

  virtual void put(std::string bucket, std::string key, Buffer body, WriteOptions options,
                   Callback<Version> done) = 0;
  virtual void get(std::string bucket, std::string key, ReadOptions options,
                   Callback<Object> done) = 0;
  virtual void stat(std::string bucket, std::string key, Callback<ObjectInfo> done) = 0;
  // Succeeds for an absent key too.
  virtual void remove(std::string bucket, std::string key, WriteOptions options,
                      StatusCallback done) = 0;
  virtual void list(std::string bucket, ListOptions options, Callback<ListPage> done) = 0;
  virtual void locate(std::string bucket, std::string key, Callback<Location> done) = 0;
};

}  // namespace picket
