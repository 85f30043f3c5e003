#include "gateway/operations/document_calls.h"

#include "gateway/transfer/payload.h"

namespace picket::gateway {

Task<BucketId> resolve_bucket(Exchange& exchange) {
  Completion<Result<BucketInfo>> lookup;
  exchange.client.stat_bucket(exchange.request.bucket, lookup.get_callback());
  const Result<BucketInfo> info = co_await lookup;
  check_status(info.status(), kNoSuchBucket);
  const std::optional<BucketId> id = find_bucket_id(exchange.client, exchange.request.bucket);
  if (!id) throw_s3_error(kNoSuchBucket, "bucket {:?} was deleted", exchange.request.bucket);
  co_return *id;
}

Task<DocumentPointer> load_document(Exchange& exchange, proto::DocumentKind kind,
                                    const ErrorKind& not_found) {
  const BucketId id = co_await resolve_bucket(exchange);
  DocumentPointer document = co_await exchange.services.configuration.get_document(id, kind);
  if (document->text.empty()) throw_s3_error(not_found, "the bucket has no such configuration");
  co_return document;
}

Task<> send_xml_document(Exchange& exchange, proto::DocumentKind kind, const ErrorKind& not_found) {
  const DocumentPointer document = co_await load_document(exchange, kind, not_found);
  exchange.set_xml_body(document->text);
}

Task<std::string> receive_text(Exchange& exchange, size_t max_bytes) {
  const ExpectedDigests expected = ExpectedDigests::from_request(exchange.request);
  std::string text = co_await read_document(exchange, expected, max_bytes);
  co_return text;
}

Task<> store_text(Exchange& exchange, proto::DocumentKind kind, const std::string& text,
                  Authorizer authorize, bool has_varying_transition_size) {
  const BucketId id = co_await resolve_bucket(exchange);
  BucketConfiguration::Write write{{id, kind},
                                   text,
                                   exchange.access_key->get_id(),
                                   exchange.make_write_options(),
                                   has_varying_transition_size};
  if (authorize != nullptr)
    write.authorize = [&exchange, authorize, id] { return authorize(exchange, id); };
  co_await exchange.services.configuration.write_document(write);
}

Task<> delete_document(Exchange& exchange, proto::DocumentKind kind, Authorizer authorize) {
  const std::string no_text;
  co_await store_text(exchange, kind, no_text, authorize);
  exchange.status = 204;
}

}  // namespace picket::gateway
