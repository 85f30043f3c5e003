// Moves the documents that release 0.2.0 stored as objects of kConfigurationBucket to the monitors.
//
// No document applies until the import has finished. Any number of gateways may import at once,
// because the monitors ignore imports after the first finish.
#pragma once

#include "gateway/configuration/configuration_cache.h"

namespace picket::gateway {

Task<Status> run_monitor_command(ClientCore& client, const proto::AdminRequest& request);

std::string make_document_object_key(DocumentKey key);

// Throws S3Error.
Task<> import_documents(ClientCore& client);

// Repeats import_documents() until it has finished, and then deletes the objects.
Task<> migrate_documents(Runtime& runtime, ClientCore& client, const ConfigurationCache& cache);

// Runs migrate_documents(), and again whenever a rebuild of the monitors from an older backup has
// undone the import. Never returns.
Task<> keep_documents_migrated(Runtime& runtime, ClientCore& client,
                               const ConfigurationCache& cache);

}  // namespace picket::gateway
