// The commands on the documents that configure buckets: policies, CORS rules and lifecycle rules.
#pragma once

#include "monitor/commands/admin_commands.h"

namespace picket {

// For keys and documents. Every thread of every gateway may ask for a page at the same time.
inline constexpr size_t kConfigurationPageBytes = size_t{128} << 10;

CommandResult change_document(ClusterView& view, const proto::DocumentChange& change);
CommandResult advance_document_import(ClusterView& view, proto::DocumentImport state);

// For tables from a backup that may be outdated: a policy may have been revoked since, and a
// lifecycle rule removed. Returns a clause for the operator, or nothing.
std::string suspend_documents(MonitorTables& tables, Epoch epoch);
void add_suspension_problem(const ClusterView& view, proto::ClusterStatus& status);

// These add no document before the import has finished.
void add_documents(const Draft& draft, const proto::ConfigurationQuery& query,
                   uint32_t sender_feature_version, proto::AdminResult& result);
void add_lifecycle_rules(const Draft& draft, const proto::ConfigurationQuery& query,
                         proto::AdminResult& result);
void add_public_keys(const MonitorTables& tables, proto::AdminResult& result);

// For monitors that start without tables. They import nothing, because any client can write the
// objects that the import reads.
void skip_document_import(Draft& draft);
// Release 0.3.0 created its clusters with the import pending. So the objects' policies and
// lifecycle rules are suspended, unless the cluster has run release 0.2.0. This records the
// evidence for that, which does not last. Call it before the first change of a stored state.
void record_document_trust(Draft& draft);

}  // namespace picket
