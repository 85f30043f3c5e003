#include "store/index/rocksdb_status.h"

#include <string>

namespace picket {
namespace {

// DBImpl::CheckConsistency() reports every failed stat() of a table as corruption.
bool is_failed_stat(const rocksdb::Status& status) {
  const std::string message = status.ToString();
  return message.find("Can't access") != std::string::npos &&
         message.find(rocksdb::Status::PathNotFound().ToString()) == std::string::npos;
}

}  // namespace

Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  StatusCode code = StatusCode::kIoError;
  if ((status.IsCorruption() && !is_failed_stat(status)) || status.IsPathNotFound() ||
      status.IsNotFound()) {
    code = StatusCode::kCorruption;
  } else if (status.IsNoSpace()) {
    code = StatusCode::kNoSpace;
  }
  return {code, "RocksDB: " + status.ToString()};
}

}  // namespace picket
