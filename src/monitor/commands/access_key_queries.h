// Answers a query for the access keys and the buckets' documents.
#pragma once

#include "monitor/draft.h"

namespace picket {

// Returns only the changed keys if `query` accepts that and `draft` knows them.
proto::AdminResult list_access_keys(const Draft& draft, const proto::ConfigurationQuery& query,
                                    uint32_t sender_feature_version);

}  // namespace picket
