// The documents as release 0.2.0 stores them: objects of kConfigurationBucket, named after the kind
// and the bucket's id. They apply during a rolling upgrade, until the monitors have imported them.
// The tasks throw S3Error.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "gateway/configuration/bucket_document.h"
#include "gateway/server/task.h"

namespace picket::gateway {

// Succeeds if the bucket exists.
Task<> create_configuration_bucket(ClientCore& client);
// Lists the keys with `prefix` in kConfigurationBucket, if the client's map has that.
Task<std::vector<std::string>> list_configuration_keys(ClientCore& client, std::string_view prefix);

Task<std::vector<DocumentKey>> list_document_objects(ClientCore& client);
// Empty `text` deletes the object.
Task<> write_document_object(ClientCore& client, DocumentKey key, const std::string& text,
                             const WriteOptions& options);

// Release 0.2.0 read <Filter Prefix="a/"/> as a rule for the whole bucket, and stored it like an
// intended one. Every rule that expires the whole bucket therefore reads as disabled.
struct DocumentObject {
  DocumentPointer document;
  bool has_disabled_rules = false;
};
void read_document_object(ClientCore& client, DocumentKey key, Callback<DocumentObject> done);

// One thread's reader. An object serves a request only if its read began after the request, so that
// no clock decides. Requests share their reads. CORS rules also serve while they cannot be read
// again.
class DocumentObjects {
 public:
  DocumentObjects(Runtime& runtime, ClientCore& client) : runtime_(runtime), client_(client) {}

  Task<DocumentPointer> get_document(DocumentKey key);

 private:
  struct Entry {
    DocumentPointer document;
    Status status;            // Of the latest finished read.
    uint64_t read_count = 0;  // Of finished reads.
    TimePoint attempt_time;   // The start of the latest read.
    TimePoint finish_time;    // Of the latest finished read.
    bool is_reading = false;
  };

  void refresh_entry(DocumentKey key, Entry& entry);

  Runtime& runtime_;
  ClientCore& client_;
  std::map<DocumentKey, Entry> entries_;
};

}  // namespace picket::gateway
