#include "gateway/configuration/document_import.h"

#include <array>
#include <boost/algorithm/string/replace.hpp>

#include "base/log.h"
#include "config/config_file.h"
#include "gateway/configuration/configuration_bucket.h"
#include "gateway/protocol/s3_error.h"
#include "monitor_client/command_kind.h"

namespace picket::gateway {
namespace {

// Indexed by DocumentKind. The bucket's id follows.
constexpr std::array<std::string_view, 3> kKeyPrefixes{"cors/", "policy/", "lifecycle/"};

struct DocumentObject {
  DocumentPointer document;
  bool has_disabled_rules = false;
};

Task<std::vector<DocumentKey>> list_document_objects(ClientCore& client) {
  std::vector<DocumentKey> keys;
  for (size_t kind = 0; kind < kKeyPrefixes.size(); ++kind) {
    const std::string_view prefix = kKeyPrefixes[kind];
    const std::vector<std::string> names = co_await list_configuration_keys(client, prefix);
    for (const std::string& name : names) {
      const auto id = parse_unsigned<uint64_t>(name.substr(prefix.size()));
      if (id) keys.emplace_back(BucketId{*id}, static_cast<proto::DocumentKind>(kind));
    }
  }
  co_return keys;
}

// Release 0.2.0 read <Filter Prefix="a/"/> as a rule for the whole bucket, and stored it like an
// intended one. Every rule that expires the whole bucket therefore reads as disabled.
DocumentObject parse_object(proto::DocumentKind kind, std::string_view text) {
  const DocumentPointer document = parse_document(kind, std::string(text));
  LifecycleRules rules = document->lifecycle_rules;
  if (std::ranges::none_of(rules, expires_whole_bucket)) return {document};
  for (LifecycleRule& rule : rules) {
    if (expires_whole_bucket(rule)) rule.is_enabled = false;
  }
  return {parse_document(kind, format_lifecycle_rules(rules)), true};
}

Task<DocumentObject> load_object(ClientCore& client, DocumentKey key) {
  Completion<Result<Object>> read;
  client.get(std::string(kConfigurationBucket), make_document_object_key(key), {},
             read.get_callback());
  Result<Object> object = co_await read;
  const StatusCode code = object.status().code();
  if (code == StatusCode::kNotFound || code == StatusCode::kNoBucket) {
    co_return parse_object(key.second, {});
  }
  co_return parse_object(key.second, take_value(std::move(object)).body.view());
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
  for (const DocumentKey& key : keys) {
    const DocumentObject object = co_await load_object(client, key);
    if (!fit_document(object.document->text)) continue;
    Completion<Status> removal;
    client.remove(std::string(kConfigurationBucket), make_document_object_key(key), {},
                  removal.get_callback());
    const Status status = co_await removal;
    if (status.code() != StatusCode::kNoBucket) check_status(status);
  }
}

}  // namespace

std::string make_document_object_key(DocumentKey key) {
  return fmt::format("{}{}", kKeyPrefixes[key.second], to_number(key.first));
}

Task<Status> run_monitor_command(ClientCore& client, const proto::AdminRequest& request) {
  Completion<Result<proto::AdminResult>> command;
  client.run_command(request, command.get_callback());
  const Result<proto::AdminResult> result = co_await command;
  co_return result.status();
}

Task<> import_documents(ClientCore& client) {
  proto::AdminRequest request;
  // An outdated map may lack the bucket of the objects.
  request.mutable_sync_map();
  Status status = co_await run_monitor_command(client, request);
  check_status(status);
  request.set_advance_document_import(proto::IMPORT_STARTED);
  status = co_await run_monitor_command(client, request);
  check_status(status);
  const std::vector<DocumentKey> keys = co_await list_document_objects(client);
  for (const DocumentKey& key : keys) co_await import_document(client, key);
  request.set_advance_document_import(proto::IMPORT_FINISHED);
  status = co_await run_monitor_command(client, request);
  check_status(status);
}

Task<> migrate_documents(Runtime& runtime, ClientCore& client, const ConfigurationCache& cache) {
  while (true) {
    try {
      if (!cache.get_documents()) co_await import_documents(client);
      // Until then, a gateway of release 0.4.0 may still read the objects.
      const Duration delay = 2 * ConfigurationCache::kLifetime;
      co_await sleep_for(runtime, delay);
      co_await delete_objects(client);
      co_return;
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
