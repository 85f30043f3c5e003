#include "store/index/rocksdb_files.h"

#include <fcntl.h>
#include <google/protobuf/io/coded_stream.h>
#include <rocksdb/file_system.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <filesystem>
#include <optional>

#include "base/checksum.h"
#include "base/test_hooks.h"
#include "io/descriptor.h"

namespace picket {
namespace {

// RocksDB's log format, for which it installs no reader: blocks of records that each start with a
// masked CRC-32C (4 bytes), a length (2) and a type (1). The CRC covers the type and the payload.
constexpr size_t kLogBlockBytes = 32768;
constexpr size_t kLengthOffset = 4;
constexpr size_t kTypeOffset = 6;
constexpr size_t kHeaderBytes = 7;

uint32_t compute_masked_crc(std::string_view bytes) {
  boost::crc_optimal<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true> crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return std::rotr(static_cast<uint32_t>(crc.checksum()), 15) + 0xa282ead8;
}

size_t find_valid_length(std::string_view log) {
  size_t offset = 0;
  while (offset + kHeaderBytes <= log.size()) {
    const auto* header = reinterpret_cast<const unsigned char*>(log.data()) + offset;
    const size_t end_offset =
        offset + kHeaderBytes + boost::endian::load_little_u16(header + kLengthOffset);
    if (end_offset > log.size() ||
        boost::endian::load_little_u32(header) !=
            compute_masked_crc(log.substr(0, end_offset).substr(offset + kTypeOffset))) {
      break;
    }
    const size_t remaining_bytes = kLogBlockBytes - (end_offset % kLogBlockBytes);
    offset = end_offset + (remaining_bytes < kHeaderBytes ? remaining_bytes : 0);
  }
  return offset;
}

// RocksDB's table format up to version 5. The footer starts with the checksum's type (1 byte) and
// the handle of the metaindex block. A block is followed by its compression type (1) and checksum
// (4).
constexpr size_t kFooterBytes = 53;
constexpr size_t kTrailerBytes = 5;
constexpr uint64_t kMaxMetaBlockBytes = uint64_t{1} << 20;
constexpr std::string_view kPropertiesKey = "rocksdb.properties";

// Returns fewer bytes if they cannot be read.
std::string read_bytes(rocksdb::FSRandomAccessFile& file, uint64_t offset, size_t length) {
  std::string scratch(length, '\0');
  rocksdb::Slice bytes;
  return file.Read(offset, length, {}, &bytes, scratch.data(), nullptr).ok() ? bytes.ToString()
                                                                             : "";
}

struct TableBlock {
  std::string bytes;
  bool is_intact = false;  // As an uncompressed block with an XXH3 checksum.
};

// `handle` starts with the block's offset and size, as varints.
std::optional<TableBlock> read_block(rocksdb::FSRandomAccessFile& file, std::string_view handle) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(handle.data()),
                                               static_cast<int>(handle.size()));
  uint64_t offset = 0;
  uint64_t size = 0;
  if (!input.ReadVarint64(&offset) || !input.ReadVarint64(&size) || size > kMaxMetaBlockBytes) {
    return std::nullopt;
  }
  TableBlock block{read_bytes(file, offset, size + kTrailerBytes)};
  if (block.bytes.size() != size + kTrailerBytes) return std::nullopt;
  const auto* trailer = reinterpret_cast<const unsigned char*>(block.bytes.data()) + size;
  const uint32_t checksum = boost::endian::load_little_u32(trailer + 1);
  block.bytes.resize(size);
  block.is_intact = static_cast<uint32_t>(compute_checksum(block.bytes)) == checksum;
  return block;
}

// A table whose metaindex does not pass the same check is left to RocksDB, so one of another format
// is never taken for corrupt.
bool has_corrupt_properties(rocksdb::FSRandomAccessFile& file, uint64_t file_size) {
  if (file_size < kFooterBytes) return false;
  const std::string footer = read_bytes(file, file_size - kFooterBytes, kFooterBytes);
  if (footer.empty()) return false;
  const std::optional<TableBlock> metaindex = read_block(file, std::string_view(footer).substr(1));
  if (!metaindex || !metaindex->is_intact) return false;
  const size_t key_offset = metaindex->bytes.find(kPropertiesKey);
  if (key_offset == std::string::npos) return false;
  const std::optional<TableBlock> properties = read_block(
      file, std::string_view(metaindex->bytes).substr(key_offset + kPropertiesKey.size()));
  return properties && !properties->is_intact;
}

class StringFile final : public rocksdb::FSSequentialFile {
 public:
  explicit StringFile(std::string content) : content_(std::move(content)), unread_(content_) {}

  rocksdb::IOStatus Read(size_t length, const rocksdb::IOOptions& /*options*/,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* /*context*/) override {
    *result = {scratch, unread_.copy(scratch, length)};
    return Skip(length);
  }

  rocksdb::IOStatus Skip(uint64_t length) override {
    unread_.remove_prefix(std::min(length, unread_.size()));
    return {};
  }

 private:
  std::string content_;
  std::string_view unread_;
};

class IndexFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  IndexFileSystem() : FileSystemWrapper(FileSystem::Default()) {}

  [[nodiscard]] const char* Name() const override { return "IndexFileSystem"; }

  rocksdb::IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                                      std::unique_ptr<rocksdb::FSSequentialFile>* file,
                                      rocksdb::IODebugContext* context) override {
    if (!std::filesystem::path(path).filename().string().starts_with("MANIFEST-") ||
        PICKET_WEAKENED("store_read_torn_manifest")) {
      return target()->NewSequentialFile(path, options, file, context);
    }
    // A killed process may have left records unsynced, and the journal continues from them.
    const Status synced = sync_file_and_directory(path);
    if (!synced.ok() && synced.code() != StatusCode::kNotFound) {
      return rocksdb::IOStatus::IOError(synced.message());
    }
    std::string content;
    rocksdb::IOStatus status = ReadFileToString(target(), path, &content);
    if (!status.ok()) return status;
    content.resize(std::min(content.size(), find_valid_length(content)));
    *file = std::make_unique<StringFile>(std::move(content));
    return status;
  }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
    if (!status.ok() || !path.ends_with(".sst")) return status;
    uint64_t size = 0;
    status = GetFileSize(path, options.io_options, &size, context);
    if (!status.ok() || !has_corrupt_properties(**file, size)) return status;
    PICKET_COVER("store_found_corrupt_table_properties");
    return rocksdb::IOStatus::Corruption("the properties block fails its checksum", path);
  }

  // RocksDB points CURRENT at a new MANIFEST before it has synced that file's directory entry.
  rocksdb::IOStatus RenameFile(const std::string& from, const std::string& to,
                               const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override {
    const std::filesystem::path path(to);
    if (path.filename() == "CURRENT" && syncs_manifest_name_) {
      std::unique_ptr<rocksdb::FSDirectory> directory;
      rocksdb::IOStatus status = NewDirectory(path.parent_path(), options, &directory, context);
      if (status.ok()) status = directory->Fsync(options, context);
      if (!status.ok()) return status;
    }
    return target()->RenameFile(from, to, options, context);
  }

 private:
  // Test hooks are thread-local, and RocksDB opens on another thread.
  bool syncs_manifest_name_ = !PICKET_WEAKENED("store_name_unsynced_manifest");
};

Result<std::string> read_uncached_file(const std::filesystem::path& path) {
  const Status evicted = evict_cached_pages(path);
  if (!evicted.ok()) return evicted;
  std::string content;
  const rocksdb::IOStatus status =
      ReadFileToString(rocksdb::FileSystem::Default().get(), path, &content);
  if (!status.ok()) return Status(StatusCode::kIoError, status.ToString());
  return content;
}

}  // namespace

std::shared_ptr<rocksdb::FileSystem> create_index_file_system() {
  return std::make_shared<IndexFileSystem>();
}

Status evict_cached_pages(const std::filesystem::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const int error = file.is_open() ? ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED) : errno;
  if (error == 0) return {};
  return {StatusCode::kIoError, "cannot evict " + path.string() + " from the page cache: " +
                                    std::generic_category().message(error)};
}

Status verify_manifest(const std::filesystem::path& path, uint64_t size_bytes) {
  const Result<std::string> manifest = read_uncached_file(path);
  if (!manifest.ok()) return manifest.status();
  if (const size_t length = find_valid_length(*manifest); length < size_bytes) {
    return {StatusCode::kCorruption,
            path.string() + " has an invalid record at offset " + std::to_string(length)};
  }
  const std::filesystem::path current_path = path.parent_path() / "CURRENT";
  Result<std::string> name = read_uncached_file(current_path);
  if (!name.ok()) return name.status();
  if (name->starts_with("MANIFEST-") && name->ends_with('\n')) {
    name->pop_back();
    // While RocksDB replaces the MANIFEST, this is already the successor of `path`.
    std::error_code error;
    if (*name == path.filename() || std::filesystem::exists(path.parent_path() / *name, error)) {
      return {};
    }
    if (error) return {StatusCode::kIoError, "cannot stat " + *name + ": " + error.message()};
  }
  return {StatusCode::kCorruption, current_path.string() + " names no MANIFEST"};
}

Status sync_file_and_directory(const std::filesystem::path& path) {
  for (const std::filesystem::path& synced_path : {path, path.parent_path()}) {
    const Descriptor file(::open(synced_path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_open() || ::fsync(file.get()) != 0) {
      return make_system_error("sync " + synced_path.string());
    }
  }
  return {};
}

}  // namespace picket
