// Reads of objects. The arguments and outcomes are those of Client.
//
// A manifest names chunks that are immutable and belong to that version alone. A reader therefore
// gets the bytes of one version, or an error once the chunks of a replaced version are reclaimed.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/objects/client_context.h"

namespace picket {

void get_object(ClientContext& context, std::string bucket, std::string key,
                const ReadOptions& options, Callback<Object> done);
// If `version_id` is empty, of the current object.
void stat_object(ClientContext& context, std::string bucket, std::string key,
                 std::string version_id, Callback<ObjectInfo> done);
void open_object_reader(ClientContext& context, std::string bucket, std::string key,
                        const ReadOptions& options, Callback<std::shared_ptr<ObjectReader>> done);

// Returns the sizes of the parts of a multipart object. Fails with kConditionFailed unless the
// version of `info` still exists.
void read_part_sizes(Dispatcher& dispatcher, BucketId bucket, const ObjectInfo& info,
                     Callback<std::vector<uint64_t>> done);

}  // namespace picket
