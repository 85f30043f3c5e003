// The calls that change a bucket's versioning or one version. The arguments and outcomes are those
// of Client.
#pragma once

#include <string>

#include "client/objects/client_context.h"

namespace picket {

// Returns the storage key that names `version_id` of `key`, or the object's if that is empty.
Result<std::string> make_version_key(const ClusterMap& map, BucketId bucket, const std::string& key,
                                     const std::string& version_id);

void set_bucket_versioning(ClientContext& context, const std::string& bucket, Versioning versioning,
                           const CommandAuthor& author, StatusCallback done);
void remove_object_version(ClientContext& context, std::string bucket, std::string key,
                           const std::string& version_id, VersionWriteOptions options,
                           Callback<WriteInfo> done);
void set_object_tags(ClientContext& context, std::string bucket, std::string key,
                     const std::string& version_id, const Tags& tags, VersionWriteOptions options,
                     Callback<WriteInfo> done);

}  // namespace picket
