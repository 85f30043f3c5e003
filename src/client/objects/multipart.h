// Multipart uploads. The arguments and outcomes are those of Client.
//
// No chunk of an upload is deleted while its upload record exists, so the parts that
// complete_upload lists are intact when its manifest consumes that record. Before the manifest it
// writes a sweep record, which makes the reclaimer delete what the manifest does not name.
#pragma once

#include <string>
#include <vector>

#include "client/client_core.h"
#include "client/objects/attributes.h"
#include "client/objects/client_context.h"

namespace picket {

void create_multipart_upload(ClientContext& context, std::string bucket, std::string key,
                             Metadata metadata, std::function<bool()> is_cancelled,
                             Callback<UploadInfo> done);
void stat_multipart_upload(ClientContext& context, UploadRef reference, Callback<UploadInfo> done);
void list_upload_parts(ClientContext& context, UploadRef reference, uint32_t start_after_number,
                       uint32_t limit, MemoryReserver reserve_memory, Callback<PartPage> done);
void complete_multipart_upload(ClientContext& context, UploadRef reference,
                               std::vector<PartRef> parts, WriteOptions options,
                               Callback<WriteInfo> done);
void abort_multipart_upload(ClientContext& context, UploadRef reference,
                            std::function<bool()> is_cancelled, StatusCallback done);

}  // namespace picket
