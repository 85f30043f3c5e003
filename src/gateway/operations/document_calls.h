// The steps that the calls on a bucket's documents share. Each throws S3Error.
#pragma once

#include "gateway/server/exchange.h"

namespace picket::gateway {

// Asks the monitors, so the client's map is current afterwards.
Task<BucketId> resolve_bucket(Exchange& exchange);
// Throws `not_found` if the bucket has no document of `kind`.
Task<DocumentPointer> load_document(Exchange& exchange, proto::DocumentKind kind,
                                    const ErrorKind& not_found);
Task<> send_xml_document(Exchange& exchange, proto::DocumentKind kind, const ErrorKind& not_found);
Task<std::string> receive_text(Exchange& exchange, size_t max_bytes);
// Checks the rights that depend on the stored documents of `bucket`, before each attempt to write.
using Authorizer = Task<> (*)(Exchange& exchange, BucketId bucket);
// Empty `text` deletes the document.
Task<> store_text(Exchange& exchange, proto::DocumentKind kind, const std::string& text,
                  Authorizer authorize = nullptr, bool has_varying_transition_size = false);
Task<> delete_document(Exchange& exchange, proto::DocumentKind kind,
                       Authorizer authorize = nullptr);

}  // namespace picket::gateway
