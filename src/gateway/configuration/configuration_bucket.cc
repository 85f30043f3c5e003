#include "gateway/configuration/configuration_bucket.h"

#include "gateway/configuration/bucket_document.h"
#include "gateway/protocol/s3_error.h"

namespace picket::gateway {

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

}  // namespace picket::gateway
