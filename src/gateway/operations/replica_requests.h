// The extension of S3 that a cluster offers as the destination of a replication.
// docs/formats/replication.md specifies the headers.
#pragma once

#include "gateway/server/exchange.h"

namespace picket::gateway {

// In a request, the second since 1970 after which it must not be committed, or 0.
inline constexpr std::string_view kReplicationHeader = "x-picket-replication";
// In a response, the cluster's id in decimal.
inline constexpr std::string_view kClusterIdHeader = "x-picket-cluster-id";
inline constexpr std::string_view kReplicaEtagHeader = "x-picket-etag";
inline constexpr std::string_view kDigestHeader = "x-picket-sha256";
// A new replication starts an upload of this key, and aborts it.
inline constexpr const char* kReplicationCheckKey = "picket-replication-check";
inline constexpr uint64_t kMaxDigestBytes = uint64_t{64} << 20;

// For a request with kReplicationHeader. Sets the exchange's commit deadline. Throws S3Error if
// the key may not choose an etag, and for the check of a new replication into a bucket that is
// itself replicated. Every loop would end with one.
Task<> admit_replica_request(Exchange& exchange);
// Replaces `etag` with the original's, if the request has that. Throws S3Error.
void apply_replica_etag(const Exchange& exchange, std::string& etag);
// Adds the SHA-256 of the reader's range, if the request asks for it. Throws S3Error.
Task<> add_digest_header(Exchange& exchange, ObjectReader& reader);

// Reads to the end, and appends the bytes to `pieces` unless that is null. Throws S3Error.
Task<std::string> digest_reader(Runtime& runtime, ObjectReader& reader, Algorithm algorithm,
                                std::vector<Buffer>* pieces = nullptr);

}  // namespace picket::gateway
