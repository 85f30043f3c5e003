// Moves the documents that release 0.2.0 stored as objects to the monitors.
//
// The monitors let the import start once no server of that release runs. From then on, no gateway
// acknowledges a write of such an object without repeating it at the monitors after the import. Any
// number of gateways may import at once, because the monitors ignore imports after the first
// finish.
#pragma once

#include "gateway/configuration/configuration_cache.h"

namespace picket::gateway {

Task<Status> run_monitor_command(ClientCore& client, const proto::AdminRequest& request);

// Returns false if the import has not started and cannot start yet. Throws S3Error.
Task<bool> import_documents(ClientCore& client);

// Repeats import_documents() until it has finished, and then deletes the objects, so that a gateway
// of release 0.2.0 that was cut off applies no rule that has been removed since.
Task<> migrate_documents(Runtime& runtime, ClientCore& client, const ConfigurationCache& cache);

// Runs migrate_documents(), and again whenever a rebuild of the monitors from an older backup has
// undone the import. Never returns.
Task<> keep_documents_migrated(Runtime& runtime, ClientCore& client,
                               const ConfigurationCache& cache);

}  // namespace picket::gateway
