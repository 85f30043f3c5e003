// F7: makes one key of the destination equal to the source's present state.
#pragma once

#include "gateway/replication/copy_comparison.h"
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
  // Sampled once, because the gateways of a cluster that is being upgraded answer differently.
  bool is_picket = false;
  bool omits_tags = false;            // The destination has refused the object with its tags.
  bool encodes_all_metadata = false;  // The destination has changed a standard header.
  KeyLimits limits = 0;
  WriteLease lease;
  // Runs after each read of the key's state, which is null for an absent key. It throws if that
  // state must not be sent.
  std::function<Task<>(SourceObject*)> check_source;
  std::string stored_etag;  // In the response to the last write of the object.
};

class KeyCopier {
 public:
  KeyCopier(Runtime& runtime, ClientCore& client, std::string bucket, RemoteBucket& remote);

  // F8: a request of an earlier delivery of the key may still be in the network. After a success,
  // it cannot take effect. Throws StatusError.
  Task<> abort_earlier_uploads(const KeyCopy& copy);
  // After a success, the destination has a state that the key had during the call. Throws
  // StatusError or S3Error.
  Task<> copy_key(KeyCopy& copy);

 private:
  Task<> copy_present_state(KeyCopy& copy);
  Task<> write_copy(KeyCopy& copy, SourceObject& source);
  [[nodiscard]] bool needs_new_age(const KeyCopy& copy, const ObjectInfo& info,
                                   const CopyComparison& comparison) const;
  // For a store that is not Picket. If that refuses the tags, it still gets the bytes, and the call
  // fails.
  Task<> write_foreign_copy(KeyCopy& copy, SourceObject& source, CopyState state);
  Task<> require_no_parent(const std::string& key);
  Task<> require_no_remote_parent(const std::string& key);
  Task<> require_no_child(const std::string& key);
  Task<> delete_copy(KeyCopy& copy);
  // These three return whether the request also carried the tags.
  Task<bool> send_object(KeyCopy& copy, SourceObject& source);
  Task<bool> put_copy(KeyCopy& copy, SourceObject& source);
  // `body` is the whole object, if the caller has read it within its share of the window.
  Task<bool> upload_copy(KeyCopy& copy, SourceObject& source, const SourceRange* body = nullptr);
  Task<> put_tags(KeyCopy& copy, const Tags& tags);
  bool add_attributes(FieldList& headers, const KeyCopy& copy, const ObjectInfo& info) const;
  void add_body_attributes(HttpRequest& request, const KeyCopy& copy, const ObjectInfo& info,
                           bool has_checksum) const;

  struct Upload;
  Task<> upload_parts(Upload& upload);
  Task<std::string> upload_part(Upload& upload, size_t index);
  Task<> complete_upload(Upload& upload, bool has_checksum);

  Runtime& runtime_;
  ClientCore& client_;
  std::string bucket_;
  RemoteBucket& remote_;
  std::shared_ptr<UploadWindow> window_ = std::make_shared<UploadWindow>(runtime_);
  // Until `limit_end_time_`, Picket gets a larger object as parts, which have no deadline.
  uint64_t put_limit_bytes_ = 0;
  TimePoint limit_end_time_;
  // The keys whose metadata the store has changed. Until `rejection_end_time_`, a retry does not
  // send the same form again, which could add a version at the store each time.
  struct Rejection {
    Version version;
    bool is_final = false;  // It has dropped the encoded entries too.
  };
  std::map<std::string, Rejection> rejections_;
  TimePoint rejection_end_time_;
};

}  // namespace picket::gateway
