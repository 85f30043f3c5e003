#include "gateway/configuration/document_import.h"

#include <boost/algorithm/string/replace.hpp>

#include "base/log.h"
#include "gateway/configuration/document_objects.h"
#include "gateway/protocol/s3_error.h"
#include "monitor_client/command_kind.h"

namespace picket::gateway {
namespace {

Task<DocumentObject> load_object(ClientCore& client, DocumentKey key) {
  Completion<Result<DocumentObject>> read;
  read_document_object(client, key, read.get_callback());
  Result<DocumentObject> result = co_await read;
  co_return take_value(std::move(result));
}

// Release 0.2.0 limited only the size of a document as it was sent, and stored it with escapes.
// Returns `text`, if necessary without those that XML does not need, or nothing if it stays too
// large.
std::optional<std::string> fit_document(std::string text) {
  if (text.size() <= kMaxStoredDocumentBytes) return text;
  boost::replace_all(text, "&gt;", ">");
  boost::replace_all(text, "]]>", "]]&gt;");
  return text.size() <= kMaxStoredDocumentBytes ? std::optional(text) : std::nullopt;
}

// In place of a document that is too large, it imports text that cannot be parsed, which the status
// reports.
Task<> import_document(ClientCore& client, DocumentKey key) {
  const DocumentObject object = co_await load_object(client, key);
  if (object.document->text.empty()) co_return;
  proto::AdminRequest request;
  proto::DocumentChange& change = *request.mutable_change_document();
  change = make_document_change(key, *object.document);
  change.set_is_import(true);
  change.set_has_disabled_rules(object.has_disabled_rules);
  change.mutable_document()->set_text(
      fit_document(object.document->text)
          .value_or(fmt::format("This document exceeds {} bytes. It is kept in the bucket {}.",
                                kMaxStoredDocumentBytes, kConfigurationBucket)));
  const Status status = co_await run_monitor_command(client, request);
  if (status.code() != StatusCode::kNoBucket) check_status(status);
}

Task<> delete_objects(ClientCore& client) {
  const std::vector<DocumentKey> keys = co_await list_document_objects(client);
  const std::string no_text;
  const WriteOptions options;
  for (const DocumentKey& key : keys) {
    const DocumentObject object = co_await load_object(client, key);
    if (fit_document(object.document->text))
      co_await write_document_object(client, key, no_text, options);
  }
}

}  // namespace

Task<Status> run_monitor_command(ClientCore& client, const proto::AdminRequest& request) {
  Completion<Result<proto::AdminResult>> command;
  client.run_command(request, command.get_callback());
  const Result<proto::AdminResult> result = co_await command;
  co_return result.status();
}

Task<bool> import_documents(ClientCore& client) {
  proto::AdminRequest request;
  request.mutable_sync_map();
  Status status = co_await run_monitor_command(client, request);
  check_status(status);
  if (client.get_map().feature_version < kDocumentFeatureVersion) co_return false;
  // Without this bucket, a gateway of release 0.2.0 would take every document for absent, and ask
  // no node that could refuse it.
  if (!client.get_map().refuses_old_gateways && client.get_map().buckets.size() < kMaxBucketCount) {
    co_await create_configuration_bucket(client);
  }
  request.set_advance_document_import(proto::IMPORT_STARTED);
  status = co_await run_monitor_command(client, request);
  if (status.code() == StatusCode::kConditionFailed) co_return false;
  check_status(status);
  const std::vector<DocumentKey> keys = co_await list_document_objects(client);
  for (const DocumentKey& key : keys) co_await import_document(client, key);
  request.set_advance_document_import(proto::IMPORT_FINISHED);
  status = co_await run_monitor_command(client, request);
  check_status(status);
  co_return true;
}

Task<> migrate_documents(Runtime& runtime, ClientCore& client, const ConfigurationCache& cache) {
  while (true) {
    try {
      bool is_imported = cache.get_documents().has_value();
      if (!is_imported) is_imported = co_await import_documents(client);
      if (is_imported) {
        // Until then, a fresh copy may still refer to the objects.
        const Duration delay = 2 * ConfigurationCache::kLifetime;
        co_await sleep_for(runtime, delay);
        co_await delete_objects(client);
        co_return;
      }
    } catch (const S3Error& error) {
      log(LogLevel::kInfo, "the import of the buckets' documents will be repeated: {}",
          error.what());
    }
    co_await sleep_for(runtime, ConfigurationCache::kRefreshInterval);
  }
}

Task<> keep_documents_migrated(Runtime& runtime, ClientCore& client,
                               const ConfigurationCache& cache) {
  while (true) {
    co_await migrate_documents(runtime, client, cache);
    while (cache.get_documents()) co_await sleep_for(runtime, ConfigurationCache::kRefreshInterval);
  }
}

}  // namespace picket::gateway
