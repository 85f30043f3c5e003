#include "cli/saved_attributes.h"

#include "cli/cluster_records.h"
#include "cli/output_file.h"
#include "config/small_file.h"
#include "config/status_error.h"

namespace picket {

void save_attributes(const proto::ObjectRecord& record, const std::string& path) {
  OutputFile file(path);
  throw_if_failed(file.write(record.SerializeAsString()));
  file.commit();
}

ObjectInfo load_attributes(const std::string& path) {
  proto::ObjectRecord record;
  if (!record.ParseFromString(get_or_throw(read_small_file(path))) ||
      !is_object_key(record.key())) {
    throw_error(StatusCode::kInvalidArgument,
                "--attributes {} is not a .attributes file of `picket read-copy`", path);
  }
  return decode_object_info(record);
}

}  // namespace picket
