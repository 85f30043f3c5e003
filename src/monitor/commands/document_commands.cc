#include "monitor/commands/document_commands.h"

#include <fmt/format.h>

#include "base/test_hooks.h"
#include "monitor/commands/gateway_versions.h"
#include "monitor/commands/public_access.h"
#include "monitor_client/command_kind.h"

namespace picket {
namespace {

// An older gateway would apply suspended CORS rules, so it does not get them.
constexpr uint32_t kSuspendedCorsFeatureVersion = 6;
// Each thread of a gateway holds all documents. Only an import may exceed this.
constexpr size_t kMaxTotalDocumentBytes = size_t{32} << 20;
constexpr int kMaxEventKeyCount = 10;
constexpr size_t kMaxEventFieldBytes = 256;

size_t count_other_bytes(const MonitorTables& tables, const DocumentKey& excluded_key) {
  size_t byte_count = 0;
  for (const auto& [key, document] : tables.documents) {
    if (key != excluded_key) byte_count += document.text().size();
  }
  return byte_count;
}

std::string describe_public_keys(const proto::BucketDocument& policy) {
  if (policy.public_keys().empty()) return "nothing is public";
  std::string text = policy.has_fixed_sources() ? "some addresses may read" : "everyone may read";
  for (int index = 0; index < std::min(policy.public_keys_size(), kMaxEventKeyCount); ++index) {
    text += fmt::format(" {:?}", policy.public_keys(index).substr(0, kMaxEventFieldBytes));
  }
  const int omitted_count = policy.public_keys_size() - kMaxEventKeyCount;
  return omitted_count > 0 ? fmt::format("{} and {} more", text, omitted_count) : text;
}

const char* get_kind_name(proto::DocumentKind kind) {
  static constexpr std::array<const char*, proto::DocumentKind_ARRAYSIZE> kNames{
      "CORS rules",        "policy", "lifecycle rules", "tags", "public-access block",
      "ownership controls"};
  return proto::DocumentKind_IsValid(kind) ? kNames.at(kind) : "document";
}

// An outdated one could publish or delete objects.
bool is_suspendable(proto::DocumentKind kind) {
  return kind == proto::DOCUMENT_POLICY || kind == proto::DOCUMENT_LIFECYCLE;
}

// A suspended public-access block needs no operator unless its bucket is to be public.
bool needs_confirmation(proto::DocumentKind kind) {
  return is_suspendable(kind) || kind == proto::DOCUMENT_CORS;
}

// Like the deletion of a policy, a public-access block must succeed at the limit. It is small.
bool exceeds_total_size(const MonitorTables& tables, const proto::BucketDocument& document) {
  const DocumentKey key(BucketId{document.bucket_id()}, document.kind());
  const auto stored = tables.documents.find(key);
  return key.second != proto::DOCUMENT_PUBLIC_ACCESS_BLOCK &&
         document.text().size() >
             (stored == tables.documents.end() ? 0 : stored->second.text().size()) &&
         count_other_bytes(tables, key) + document.text().size() > kMaxTotalDocumentBytes;
}

// The rights that a change of a public-access block needs depend on the policy too.
bool is_change_outdated(const MonitorTables& tables, const DocumentKey& key, uint64_t known_epoch) {
  const auto is_newer = [&](proto::DocumentKind kind) {
    const auto stored = tables.documents.find({key.first, kind});
    return stored != tables.documents.end() && stored->second.epoch() > known_epoch;
  };
  return is_newer(key.second) ||
         (key.second == proto::DOCUMENT_PUBLIC_ACCESS_BLOCK && is_newer(proto::DOCUMENT_POLICY) &&
          !PICKET_WEAKENED("block_change_ignores_policy"));
}

// `document` follows `stored`.
uint64_t get_replacement_epoch(const proto::BucketDocument& stored,
                               const proto::BucketDocument& document) {
  return stored.text().empty() || stored.text() == document.text() ? stored.replacement_epoch()
                                                                   : document.epoch();
}

std::string describe_change(const proto::DocumentChange& change, const std::string& bucket) {
  const proto::BucketDocument& document = change.document();
  const bool is_deleted =
      document.text().empty() != (document.kind() == proto::DOCUMENT_OWNERSHIP_DELETION);
  std::string text = fmt::format(
      "{} the {} of bucket {:?}",
      change.is_import()
          ? "imported"
          : fmt::format("access key {:?} {}", change.access_key_id().substr(0, kMaxEventFieldBytes),
                        is_deleted ? "deleted" : "set"),
      get_kind_name(document.kind()), bucket);
  if (document.kind() == proto::DOCUMENT_POLICY) text += ": " + describe_public_keys(document);
  if (document.blocks_public_policy()) text += ", with BlockPublicPolicy";
  if (document.restricts_public_buckets()) text += ", with RestrictPublicBuckets";
  if (change.has_disabled_rules()) {
    text +=
        ", and disabled those that expire the whole bucket, because release 0.2.0 may have "
        "dropped their prefix; put them again if they are intended";
  }
  return text;
}

void list_documents(const MonitorTables& tables, const proto::ConfigurationQuery& query,
                    bool is_paged, const std::function<bool(const DocumentKey&)>& is_listed,
                    proto::AdminResult& result) {
  proto::DocumentList& list = *result.mutable_documents();
  const proto::BucketDocument& last = query.start_after_document();
  const auto first = query.has_start_after_document()
                         ? tables.documents.upper_bound({BucketId{last.bucket_id()}, last.kind()})
                         : tables.documents.begin();
  size_t byte_count = 0;
  for (const auto& [key, document] : std::ranges::subrange(first, tables.documents.end())) {
    if ((document.text().empty() && !query.includes_deleted_documents()) || !is_listed(key))
      continue;
    if (is_paged && byte_count >= kConfigurationPageBytes) return list.set_has_more_documents(true);
    proto::BucketDocument& entry = *list.add_documents();
    entry.set_bucket_id(document.bucket_id());
    entry.set_kind(document.kind());
    entry.set_epoch(document.epoch());
    entry.set_is_suspended(document.is_suspended() || document.is_blocked());
    // The block of a suspended policy may be outdated too.
    entry.set_is_blocked(document.is_blocked() && !document.is_suspended());
    entry.set_has_varying_transition_size(document.has_varying_transition_size());
    if (document.epoch() > query.known_epoch()) {
      entry.set_text(document.text());
      *entry.mutable_age_origins() = document.age_origins();
      entry.set_replacement_epoch(document.replacement_epoch());
      entry.set_epoch_before_suspension(document.epoch_before_suspension());
    }
    byte_count += entry.ByteSizeLong();
  }
}

}  // namespace

CommandResult change_document(ClusterView& view, const proto::DocumentChange& change) {
  const MonitorTables& tables = view.get_draft().get_tables();
  proto::BucketDocument document = change.document();
  const DocumentKey key(BucketId{document.bucket_id()}, document.kind());
  if (!proto::DocumentKind_IsValid(document.kind())) {
    return Status(StatusCode::kInvalidArgument, "the kind of the document is unknown");
  }
  if (change.is_import() && tables.document_import == proto::IMPORT_FINISHED &&
      !PICKET_WEAKENED("late_document_import")) {
    return proto::AdminResult();
  }
  if (tables.document_import <
      (change.is_import() ? proto::IMPORT_STARTED : proto::IMPORT_FINISHED)) {
    return Status(StatusCode::kUnavailable, "the buckets' documents have not been imported yet");
  }
  const auto bucket = view.get_map().buckets.find(key.first);
  if (bucket == view.get_map().buckets.end()) {
    return Status(StatusCode::kNoBucket, "the bucket has been deleted");
  }
  const auto stored = tables.documents.find(key);
  const bool is_stored = stored != tables.documents.end();
  if (change.is_import()) {
    if (is_stored && stored->second.text() == document.text()) return proto::AdminResult();
    document.set_is_suspended(is_suspendable(key.second) && !tables.trusts_document_objects);
  } else if (is_change_outdated(tables, key, change.known_epoch())) {
    return Status(StatusCode::kConditionFailed, "another change of the document came first");
  } else if (exceeds_total_size(tables, document)) {
    return Status(
        StatusCode::kNoSpace,
        fmt::format("the policies, rules and tags of all buckets may have {} bytes in total",
                    kMaxTotalDocumentBytes));
  }
  if (change.needs_current_gateways() && !change.is_import()) {
    Status status = check_gateway_versions(view.get_draft(), kVersioningFeatureVersion);
    if (!status.ok()) return status;
  }
  if (Status status = check_public_access(tables, document); !status.ok()) return status;
  std::string event = describe_change(change, bucket->second.name);
  if (document.is_suspended())
    event += "; suspended, because a client may have written that object";
  document.set_epoch(to_number(view.get_draft().get_next_epoch()));
  document.set_replacement_epoch(is_stored ? get_replacement_epoch(stored->second, document) : 0);
  view.get_draft().put_document(document);
  apply_public_access_block(view.get_draft(), key.first);
  view.get_draft().add_event(event);
  return proto::AdminResult();
}

CommandResult advance_document_import(ClusterView& view, proto::DocumentImport state) {
  const proto::DocumentImport current_state = view.get_draft().get_tables().document_import;
  if (state <= current_state) return proto::AdminResult();
  if (!proto::DocumentImport_IsValid(state) || state != current_state + 1) {
    return Status(StatusCode::kInvalidArgument, "the import of documents has not started");
  }
  view.get_draft().set_document_import(state);
  view.get_draft().edit_globals().access_key_version = to_number(view.get_draft().get_next_epoch());
  return proto::AdminResult();
}

void skip_document_import(Draft& draft) {
  if (!PICKET_WEAKENED("import_in_new_cluster")) draft.set_document_import(proto::IMPORT_FINISHED);
}

void record_document_trust(Draft& draft) {
  const MonitorTables& tables = draft.get_tables();
  if (tables.document_import == proto::IMPORT_FINISHED || tables.trusts_document_objects) return;
  // Releases with an earlier feature version kept the documents as objects.
  constexpr uint32_t kDocumentTableVersion = 3;
  const auto uses_objects = [](const proto::GatewayStatus& gateway) {
    return gateway.feature_version() < kDocumentTableVersion;
  };
  // Release 0.3.0 logged this at the end of an upgrade, and not in a cluster that it created.
  const auto is_upgrade = [](const proto::Event& event) {
    return event.text().starts_with("the feature version is 3:");
  };
  if (draft.get_map().feature_version < kDocumentTableVersion ||
      std::ranges::any_of(tables.gateways.gateways(), uses_objects) ||
      std::ranges::any_of(tables.events, is_upgrade)) {
    draft.trust_document_objects();
    draft.edit_globals().access_key_version = to_number(draft.get_next_epoch());
  }
}

std::string suspend_documents(MonitorTables& tables, Epoch epoch) {
  size_t count = 0;
  for (auto& [key, document] : tables.documents) {
    if (document.text().empty() || !needs_confirmation(key.second)) continue;
    document.set_is_suspended(true);
    if (document.epoch_before_suspension() == 0) {
      document.set_epoch_before_suspension(document.epoch());
    }
    document.set_epoch(to_number(epoch));
    document.set_replacement_epoch(to_number(epoch));
    ++count;
  }
  if (count == 0) return "";
  return fmt::format(
      "; {} bucket policies, CORS and lifecycle rules may be outdated, and are suspended", count);
}

void add_suspension_problem(const ClusterView& view, proto::ClusterStatus& status) {
  constexpr size_t kMaxExampleCount = 10;
  std::vector<std::string> examples;
  size_t count = 0;
  for (const auto& [key, document] : view.get_draft().get_tables().documents) {
    if (!document.is_suspended() || !needs_confirmation(key.second) ||
        !view.get_map().buckets.contains(key.first)) {
      continue;
    }
    if (count++ >= kMaxExampleCount) continue;
    examples.push_back(fmt::format("the {} of {:?}", get_kind_name(key.second),
                                   view.get_map().buckets.at(key.first).name));
  }
  if (count == 0) return;
  status.add_problems(fmt::format(
      "{} documents from a backup are suspended, such as {}: put each again, or delete it", count,
      fmt::join(examples, ", ")));
}

void add_documents(const Draft& draft, const proto::ConfigurationQuery& query,
                   uint32_t sender_feature_version, proto::AdminResult& result) {
  if (!query.includes_documents()) return;
  const MonitorTables& tables = draft.get_tables();
  if (tables.document_import != proto::IMPORT_FINISHED)
    return result.set_suspends_document_objects(!tables.trusts_document_objects);
  const auto is_listed = [&](const DocumentKey& key) {
    return key.second != proto::DOCUMENT_CORS ||
           sender_feature_version >= kSuspendedCorsFeatureVersion ||
           !tables.documents.at(key).is_suspended();
  };
  list_documents(tables, query, query.has_start_after_key_id(), is_listed, result);
}

void add_lifecycle_rules(const Draft& draft, const proto::ConfigurationQuery& query,
                         proto::AdminResult& result) {
  if (draft.get_tables().document_import != proto::IMPORT_FINISHED) return;
  const auto is_listed = [&](const DocumentKey& key) {
    return key.second == proto::DOCUMENT_LIFECYCLE && draft.get_map().buckets.contains(key.first);
  };
  list_documents(draft.get_tables(), query, true, is_listed, result);
}

void add_public_keys(const MonitorTables& tables, proto::AdminResult& result) {
  if (tables.document_import != proto::IMPORT_FINISHED) return;
  proto::DocumentList& list = *result.mutable_documents();
  for (const auto& [key, document] : tables.documents) {
    if (document.public_keys().empty() || document.is_suspended() || document.is_blocked())
      continue;
    (*list.add_documents() = document).clear_text();
  }
}

}  // namespace picket
