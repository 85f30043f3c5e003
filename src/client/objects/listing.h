// Pages of objects, versions and uploads, and a bucket's usage. The arguments and outcomes are
// those of Client.
#pragma once

#include <string>

#include "client/client_core.h"
#include "client/objects/client_context.h"

namespace picket {

// Returns the groups that can hold a key with `prefix`, or nothing if all can.
std::optional<std::vector<GroupId>> find_prefix_groups(const ClusterMap& map, BucketId bucket,
                                                       std::string_view prefix);
// Limits `spec` to the versions of `key`, the current one included.
void select_versions(const ClusterMap& map, BucketId bucket, std::string_view key, ScanSpec& spec);

void list_objects(ClientContext& context, std::string bucket, ListOptions options,
                  MemoryReserver reserve_memory, Callback<ListPage> done);
void list_multipart_uploads(ClientContext& context, std::string bucket, UploadListOptions options,
                            MemoryReserver reserve_memory, Callback<UploadPage> done);
void list_object_versions(ClientContext& context, std::string bucket, VersionListOptions options,
                          MemoryReserver reserve_memory, Callback<VersionPage> done);
void sum_bucket_usage(ClientContext& context, std::string bucket, Callback<BucketUsage> done);

}  // namespace picket
