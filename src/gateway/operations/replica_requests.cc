#include "gateway/operations/replica_requests.h"

#include <algorithm>

#include "gateway/auth/authorization.h"
#include "gateway/configuration/bucket_document.h"
#include "gateway/transfer/storage.h"
#include "proto/admin.pb.h"

namespace picket::gateway {
namespace {

// Caches and conditions rely on ETags, so only a key that controls the whole bucket may choose one.
void require_replication_rights(const Exchange& exchange) {
  for (const Rights right : {kGetRight, kListRight, kPutRight, kDeleteRight, kConfigureRight}) {
    if (has_rights(exchange, right, exchange.request.bucket, "")) continue;
    throw_s3_error(kAccessDenied,
                   "a replication needs --read and --write for the whole bucket {:?}, and access "
                   "key {} lacks the right {}",
                   exchange.request.bucket, exchange.access_key->get_id(), format_rights(right));
  }
}

}  // namespace

Task<> admit_replica_request(Exchange& exchange) {
  const Request& request = exchange.request;
  if (!exchange.access_key) throw_s3_error(kAccessDenied, "{} needs a key", kReplicationHeader);
  const uint64_t last_second = request.headers.find_number(kReplicationHeader).value_or(0);
  if (last_second > 0) {
    exchange.last_commit_time = WallSeconds(std::chrono::seconds(last_second));
  }
  exchange.add_common_header(kReplicationHeader, "1");
  exchange.add_common_header(kClusterIdHeader,
                             fmt::to_string(exchange.client.get_map().cluster_id));
  const bool is_check = request.key == kReplicationCheckKey && request.method == "POST";
  if (is_check || request.headers.contains(kReplicaEtagHeader))
    require_replication_rights(exchange);
  if (!is_check) co_return;
  // Of two opposite replications that are created at once, the later check must see the other.
  proto::AdminRequest query;
  query.mutable_sync_map();
  Completion<Result<proto::AdminResult>> sync;
  exchange.client.run_command(query, sync.get_callback());
  const Result<proto::AdminResult> result = co_await sync;
  check_status(result.status());
  const std::optional<BucketId> bucket = find_bucket_id(exchange.client, request.bucket);
  if (bucket && std::ranges::any_of(exchange.client.get_map().buckets.at(*bucket).subscriptions,
                                    &Subscription::is_replication)) {
    throw_s3_error(kAccessDenied,
                   "bucket {:?} is the source of a replication, so it cannot become a destination",
                   request.bucket);
  }
}

void apply_replica_etag(const Exchange& exchange, std::string& etag) {
  const FieldList& headers = exchange.request.headers;
  const std::optional<std::string_view> text = headers.find_value(kReplicaEtagHeader);
  if (!text || !headers.contains(kReplicationHeader)) return;
  std::optional<std::string> decoded = decode_base64(*text);
  if (!decoded) throw_s3_error(kInvalidArgument, "{} is not Base64", kReplicaEtagHeader);
  etag = *std::move(decoded);
}

Task<> add_digest_header(Exchange& exchange, ObjectReader& reader) {
  if (!exchange.request.headers.contains(kReplicationHeader)) co_return;
  const uint64_t length = reader.get_range().length;
  if (length > kMaxDigestBytes) {
    throw_s3_error(kInvalidArgument, "the range of {} has {} bytes; the limit is {}", kDigestHeader,
                   length, kMaxDigestBytes);
  }
  const uint64_t window_bytes = std::min<uint64_t>(length, kMaxBodyBytes);
  exchange.reserve_memory(window_bytes);
  reader.set_window_limit(window_bytes);
  const std::string digest =
      co_await digest_reader(exchange.services.runtime, reader, Algorithm::kSha256);
  exchange.add_header(kDigestHeader, encode_base64(digest));
}

Task<std::string> digest_reader(Runtime& runtime, ObjectReader& reader, Algorithm algorithm,
                                std::vector<Buffer>* pieces) {
  constexpr size_t kMinBackgroundBytes = size_t{64} << 10;
  const auto digest = std::make_shared<Digest>(algorithm);
  for (uint64_t byte_count = 0; byte_count < reader.get_range().length;) {
    Buffer piece = co_await read_piece(reader);
    if (piece.size() < kMinBackgroundBytes) {
      digest->add_bytes(piece.view());
    } else {
      Completion<bool> job_end;
      runtime.run_in_background(
          Runtime::kUnorderedQueue, [digest, piece] { digest->add_bytes(piece.view()); },
          [&job_end] { job_end.complete(true); });
      co_await job_end;
    }
    byte_count += piece.size();
    if (pieces != nullptr) pieces->push_back(std::move(piece));
  }
  co_return digest->finish_digest();
}

}  // namespace picket::gateway
