#include "disk/marker_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "base/checksum.h"
#include "base/log.h"

namespace picket {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkerDirectory = "/dev/shm";

std::string get_marker_prefix(const std::string& directory) {
  std::error_code error;
  const fs::path path = fs::weakly_canonical(fs::absolute(directory, error), error) / "";
  return fmt::format("{}/picket-{}-{:016x}", kMarkerDirectory, geteuid(),
                     compute_checksum(path.native()));
}

Status remove_if_present(const std::string& path) {
  return unlink(path.c_str()) == 0 || errno == ENOENT ? Status()
                                                      : make_system_error("remove " + path);
}

Result<MarkerFile> map_and_lock_marker(const std::string& path) {
  auto mapping = MappedFile::open(path, Disk::kMarkerBytes);
  // S14 needs no marker, provided that the next process cannot find an older one.
  if (mapping.status().code() == StatusCode::kNoSpace && remove_if_present(path).ok()) {
    log(LogLevel::kWarning, "running without a marker: {}", mapping.status().message());
    return MarkerFile();
  }
  if (!mapping.ok()) return mapping.status();
  Descriptor lock(::open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (!lock.is_open()) return make_system_error("open " + path);
  // An exiting process releases this record lock before the flock() of its data directory.
  if (lockf(lock.get(), F_TLOCK, 0) != 0) {
    return make_system_error("lock " + path + " (each server needs its own disk_marker_file)");
  }
  return MarkerFile{*std::move(mapping), std::move(lock)};
}

}  // namespace

std::string get_default_marker_path(const std::string& directory, const std::string& owner) {
  return fmt::format("{}-{}.marker", get_marker_prefix(directory), owner);
}

Result<MarkerFile> open_marker_file(const std::string& directory, const DiskSettings& settings) {
  if (!settings.marker_file.empty()) return map_and_lock_marker(settings.marker_file);
  if (settings.marker_owner.empty()) return MarkerFile();
  return map_and_lock_marker(get_default_marker_path(directory, settings.marker_owner));
}

Status remove_marker_files(const std::string& directory, const DiskSettings& settings) {
  if (!settings.marker_file.empty()) return remove_if_present(settings.marker_file);
  const std::string prefix = get_marker_prefix(directory);
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(kMarkerDirectory, error)) {
    if (!path.native().starts_with(prefix)) continue;
    if (const Status status = remove_if_present(path); !status.ok()) return status;
  }
  return error ? make_system_error(fmt::format("list {}", kMarkerDirectory), error.value())
               : Status();
}

}  // namespace picket
