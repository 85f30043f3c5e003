// F7: makes one key of the destination equal to the source's present state.
#pragma once

#include "gateway/replication/key_probe.h"
#include "gateway/replication/source_object.h"
#include "gateway/replication/upload_window.h"

namespace picket::gateway {

struct KeyCopy {
  std::string key;
  // The destination may have the object already, so comparing first may save its upload.
  bool may_be_equal = false;
  // A sync gives a Picket cluster other tags with a new version, so that versioning keeps the old.
  bool is_from_sync = false;
  KeyLimits limits = 0;
  WriteLease lease;
};

class KeyCopier {
 public:
  KeyCopier(Runtime& runtime, ClientCore& client, std::string bucket, RemoteBucket& remote);

  // After a success, the destination has a state that the key had during the call. Throws
  // StatusError or S3Error.
  Task<> copy_key(KeyCopy& copy);

 private:
  Task<> copy_present_state(KeyCopy& copy);
  Task<> write_copy(KeyCopy& copy, SourceObject& source);
  Task<> require_no_parent(const std::string& key);
  Task<> require_no_child(const std::string& key);
  Task<> delete_copy(KeyCopy& copy);
  // These two return whether the request also carried the tags.
  Task<bool> put_copy(KeyCopy& copy, SourceObject& source);
  Task<bool> upload_copy(KeyCopy& copy, SourceObject& source);
  Task<> put_tags(KeyCopy& copy, const Tags& tags);
  bool add_attributes(FieldList& headers, const ObjectInfo& info) const;
  void add_body_attributes(HttpRequest& request, const ObjectInfo& info, bool has_checksum) const;

  struct Upload;
  Task<> upload_parts(Upload& upload);
  Task<std::string> upload_part(Upload& upload, size_t index);
  Task<> complete_upload(Upload& upload, bool has_checksum);

  Runtime& runtime_;
  ClientCore& client_;
  std::string bucket_;
  RemoteBucket& remote_;
  std::shared_ptr<UploadWindow> window_ = std::make_shared<UploadWindow>(runtime_);
  // Until `limit_end_time_`, a larger object is sent as parts, which have no deadline.
  uint64_t put_limit_bytes_ = 0;
  TimePoint limit_end_time_;
};

}  // namespace picket::gateway
