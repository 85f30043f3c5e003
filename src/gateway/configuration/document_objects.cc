#include "gateway/configuration/document_objects.h"

#include <array>

#include "config/config_file.h"
#include "gateway/protocol/s3_error.h"

namespace picket::gateway {
namespace {

// CORS rules do not wait for a read that has taken longer, nor for this long after a failed one.
constexpr Duration kMaxCorsReadTime = std::chrono::seconds(1);
constexpr Duration kReadPollInterval = std::chrono::milliseconds(2);
// Indexed by DocumentKind.
constexpr std::array<std::string_view, 3> kKeyPrefixes{"cors/", "policy/", "lifecycle/"};

std::string make_object_key(DocumentKey key) {
  return fmt::format("{}{}", kKeyPrefixes[key.second], to_number(key.first));
}

DocumentObject parse_object(proto::DocumentKind kind, std::string_view text) {
  const DocumentPointer document = parse_document(kind, std::string(text));
  LifecycleRules rules = document->lifecycle_rules;
  if (std::ranges::none_of(rules, expires_whole_bucket)) return {document};
  for (LifecycleRule& rule : rules) {
    if (expires_whole_bucket(rule)) rule.is_enabled = false;
  }
  return {parse_document(kind, format_lifecycle_rules(rules)), true};
}

}  // namespace

Task<> create_configuration_bucket(ClientCore& client) {
  if (find_bucket_id(client, kConfigurationBucket)) co_return;
  Completion<Status> creation;
  client.create_bucket(std::string(kConfigurationBucket), creation.get_callback());
  const Status status = co_await creation;
  if (status.code() != StatusCode::kAlreadyExists) check_status(status);
}

Task<std::vector<std::string>> list_configuration_keys(ClientCore& client,
                                                       std::string_view prefix) {
  std::vector<std::string> keys;
  if (!find_bucket_id(client, kConfigurationBucket)) co_return keys;
  ListOptions options{.prefix = std::string(prefix)};
  do {
    Completion<Result<ListPage>> listing;
    client.list(std::string(kConfigurationBucket), options, listing.get_callback());
    Result<ListPage> result = co_await listing;
    const ListPage page = take_value(std::move(result));
    for (const ObjectInfo& object : page.objects) keys.push_back(object.key);
    options.start_after = page.next_start_after.value_or("");
  } while (!options.start_after.empty());
  co_return keys;
}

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

Task<> write_document_object(ClientCore& client, DocumentKey key, const std::string& text,
                             const WriteOptions& options) {
  const std::string bucket(kConfigurationBucket);
  if (text.empty()) {
    Completion<Status> removal;
    client.remove(bucket, make_object_key(key), options, removal.get_callback());
    const Status status = co_await removal;
    if (status.code() != StatusCode::kNoBucket) check_status(status);
    co_return;
  }
  co_await create_configuration_bucket(client);
  Completion<Result<Version>> write;
  client.put(bucket, make_object_key(key), Buffer::copy_from(text), options, write.get_callback());
  const Result<Version> version = co_await write;
  check_status(version.status());
}

void read_document_object(ClientCore& client, DocumentKey key, Callback<DocumentObject> done) {
  client.get(std::string(kConfigurationBucket), make_object_key(key), {},
             [key, done = std::move(done)](const Result<Object>& object) {
               if (object.ok()) return done(parse_object(key.second, object->body.view()));
               const StatusCode code = object.status().code();
               const bool is_absent =
                   code == StatusCode::kNotFound || code == StatusCode::kNoBucket;
               is_absent ? done(parse_object(key.second, {})) : done(object.status());
             });
}

Task<DocumentPointer> DocumentObjects::get_document(DocumentKey key) {
  // Asking the monitors for the missing bucket would make every request depend on them.
  if (!find_bucket_id(client_, kConfigurationBucket)) co_return parse_document(key.second, {});
  Entry& entry = entries_[key];
  // A read that is under way may have begun before a change.
  const uint64_t required_count = entry.read_count + (entry.is_reading ? 2 : 1);
  const bool may_be_stale = key.second == proto::DOCUMENT_CORS && entry.document;
  while (entry.read_count < required_count) {
    refresh_entry(key, entry);
    const TimePoint min_time = runtime_.get_time() - kMaxCorsReadTime;
    const bool has_recent_failure = !entry.status.ok() && entry.finish_time >= min_time;
    if (may_be_stale && (has_recent_failure || entry.attempt_time < min_time)) break;
    const uint64_t previous_count = entry.read_count;
    co_await sleep_for(runtime_, kReadPollInterval);
    if (entry.read_count != previous_count && !entry.status.ok() && !may_be_stale) {
      throw_s3_error(kServiceUnavailable, "cannot read the bucket's document {}: {}",
                     make_object_key(key), entry.status.message());
    }
  }
  co_return entry.document;
}

void DocumentObjects::refresh_entry(DocumentKey key, Entry& entry) {
  if (std::exchange(entry.is_reading, true)) return;
  entry.attempt_time = runtime_.get_time();
  read_document_object(client_, key, [this, &entry](const Result<DocumentObject>& object) {
    if (object.ok()) entry.document = object->document;
    entry.status = object.status();
    entry.finish_time = runtime_.get_time();
    entry.is_reading = false;
    ++entry.read_count;
  });
}

}  // namespace picket::gateway
