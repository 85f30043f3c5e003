// Writes of objects and parts. The arguments and outcomes are those of Client.
//
// An object of more than chunk_bytes becomes an upload record, then immutable chunks, then one
// manifest whose put consumes the upload record. Until that put, the object is unchanged. Aborting
// deletes the same record, so exactly one of the two takes effect.
#pragma once

#include <memory>
#include <string>

#include "client/objects/client_context.h"

namespace picket {

void put_object(ClientContext& context, std::string bucket, std::string key, Buffer body,
                WriteOptions options, Callback<WriteInfo> done);
void remove_object(ClientContext& context, std::string bucket, std::string key,
                   const WriteOptions& options, Callback<WriteInfo> done);
std::shared_ptr<ObjectWriter> open_object_writer(ClientContext& context, std::string bucket,
                                                 std::string key);
std::shared_ptr<ObjectWriter> open_upload_part_writer(ClientContext& context, UploadRef upload,
                                                      uint32_t part_number);

}  // namespace picket
